package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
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

func TestAFlushIsAnnouncedBeforeItsPartsAreRead(t *testing.T) {
	for name, blockBytes := range map[string]int64{"beside its parts": 8, "after them": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				var told []store.Flush
				var parts func() []store.PartStatus
				n := w.started(store.Config{BlockBytes: blockBytes, Flushed: func(_ context.Context, f store.Flush) {
					w.sleep(time.Second)
					require.Empty(t, parts())
					told = append(told, f)
				}})
				parts = n.Parts
				n.writeNoise(1, 32<<10)
				n.flush()

				require.Len(t, told, 1)
				p := parts()[0]
				require.True(t, told[0].Extent.Equal(p.Extent))
				require.Equal(t, [2]int64{p.MinTime, p.MaxTime}, [2]int64{told[0].MinTime, told[0].MaxTime})
				require.LessOrEqual(t, told[0].Bytes, p.Size)
			})
		})
	}
}

func TestReadingTheLogBackGivesWayToRequests(t *testing.T) {
	simulate(t, 1, func(w *world) {
		budget := pace.New(pace.Config{Runtime: crowded{w.main}, Processors: 1})
		n := w.started(store.Config{Budget: budget})
		n.write(3)
		budget.Queried()
		began, held := w.main.Uptime(), n.Held(extent.All, today, today)
		intact, err := n.ReadBackLog(ctx, held)
		require.NoError(t, err)
		require.Empty(t, held.Subtract(intact))
		require.GreaterOrEqual(t, w.main.Uptime()-began, time.Second)
	})
}

func TestAFlushDoesNotWaitForItsAnnouncementOnceAWriteIsRefused(t *testing.T) {
	simulate(t, 1, func(w *world) {
		var givenUp int
		n := w.started(store.Config{BlockBytes: 8, MaxHeadBytes: 256 << 10, Flushed: func(ctx context.Context, _ store.Flush) {
			if !sched.Sleep(ctx, w.main, time.Hour) {
				givenUp++
			}
		}})
		for n.append(w.newWrite(today, extent.All, 40)) == nil {
			require.Zero(t, givenUp, "nothing has been refused yet")
		}
		w.sleep(time.Second)
		require.Positive(t, givenUp)
		n.write(1)
		n.checkWhole()
	})
}
