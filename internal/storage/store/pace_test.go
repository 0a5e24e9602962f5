package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// occupied returns a budget whose one processor a flush takes for a minute.
func (w *world) occupied() *pace.Budget {
	budget := pace.New(pace.Config{Runtime: w.main, Processors: 1})
	w.main.Go(func() {
		_ = pace.Compute(budget.For(ctx, pace.Flush), func() error {
			sched.Sleep(ctx, w.main, time.Minute)
			return nil
		})
	})
	w.sleep(time.Millisecond)
	return budget
}

func TestReplayWaitsForItsTurn(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.cfg.Budget = w.occupied()
		n.start()
		w.sleep(time.Second)
		require.False(t, n.Replayed(extent.All, today, today))
		w.sleep(time.Minute)
		require.True(t, n.Replayed(extent.All, today, today))
	})
}

func TestAFlushIsAsUrgentAsWhoeverAsksForIt(t *testing.T) {
	simulate(t, 1, func(w *world) {
		budget := w.occupied()
		n := w.started(store.Config{Budget: budget})
		began := w.main.Uptime()
		n.write(3)
		require.NoError(t, n.Flush(budget.For(ctx, pace.TwoCopies), extent.All))
		require.Less(t, w.main.Uptime()-began, time.Second)
		n.write(3)
		require.NoError(t, n.Flush(ctx, extent.All))
		require.Greater(t, w.main.Uptime()-began, 59*time.Second)
	})
}

func TestAFlushDoesNotWaitWhileMemoryIsShort(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{Budget: w.occupied(), MaxHeadBytes: 24 << 10})
		for range 200 {
			n.write(1) // fails the test if it is refused
			w.sleep(100 * time.Millisecond)
		}
		require.NotEmpty(t, n.Parts())
	})
}
