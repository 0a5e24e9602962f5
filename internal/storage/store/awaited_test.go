package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// crowded is a runtime on which a task that gives way waits behind very many requests.
type crowded struct{ sched.Runtime }

func (c crowded) GiveWay(time.Duration) { sched.Sleep(ctx, c, time.Second) }

func TestAFlushStopsGivingWayBeforeTheHeadsAreFull(t *testing.T) {
	simulate(t, 1, func(w *world) {
		budget := pace.New(pace.Config{Runtime: crowded{w.main}, Processors: 1})
		n := w.started(store.Config{Budget: budget, MaxHeadBytes: 256 << 10})
		for range 1200 {
			budget.Queried()
			n.write(1) // fails the test if it is refused
			w.sleep(50 * time.Millisecond)
		}
		require.NotEmpty(t, n.Parts())
	})
}
