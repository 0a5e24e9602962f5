package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAReaderGoesOnWithoutADayThatExpiresUnderIt(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.flushed(1)
		var looks int
		require.Empty(t, n.PinParts(func(*store.Part) bool {
			looks++
			require.Less(t, looks, 100, "the reader spins")
			require.NoError(t, n.Expire(ctx, today+1))
			return true
		}))
	})
}
