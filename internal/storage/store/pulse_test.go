package store_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A paced write ends with its context's error, as when a fetch loses its source.
func TestAWriteThatWasGivenUpIsNoFailureOfTheDisk(t *testing.T) {
	for cause, failed := range map[error]bool{context.Canceled: false, context.DeadlineExceeded: false, syscall.EIO: true} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.flushed(3)
			n.failParts(simdisk.Write, cause)
			require.ErrorIs(t, n.compact(1), cause)
			require.Equal(t, failed, n.WriteFailure(time.Second, true) != nil, cause)
		})
	}
}
