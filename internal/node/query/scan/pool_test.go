package scan

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

func TestOneTenantsScansLeavePlacesForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := schedtest.InBubble()
		shares := pace.NewShares(rt, 4)
		c := newPool(rt, shares, 4, classOf(1<<30))
		shares.Standing("other") // which makes it present
		running := make(chan *place, maxScans)
		for range maxScans {
			go func() {
				if p, err := c.admit(t.Context(), "flood", false); err == nil {
					running <- p
				}
			}()
		}
		synctest.Wait()
		require.Len(t, running, c.places/2)
		_, err := c.admit(t.Context(), "flood", false)
		require.ErrorIs(t, err, ErrBusy)
		for range largeScans {
			go func() { _ = (<-running).take(t.Context(), c.large) }()
		}
		synctest.Wait()

		p, err := c.admit(t.Context(), "other", true)
		require.NoError(t, err)
		require.NoError(t, p.take(t.Context(), c.large))
	})
}

func TestLargeScansLeaveMemoryForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 30
		b := newBudget(schedtest.InBubble(), classOf(size))
		for range 8 {
			go func() { _ = b.Wait(t.Context(), size/8) }()
		}
		synctest.Wait()
		require.NoError(t, b.Wait(t.Context(), size/smallShare))
	})
}

func classOf(bytes int64) *memory.Class { return memory.NewPool(nil, 0).Class("scans", bytes) }
