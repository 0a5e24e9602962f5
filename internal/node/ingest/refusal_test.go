package ingest

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

func TestOnlyTheFirstRefusalOfAStallTakesOverASecond(t *testing.T) {
	atDoor(t, func(d door) {
		d.fill(1000, eachItsOwn)
		d.cfg.Shares = pace.NewShares(d.rt, 2)
		refusalTakes := func() time.Duration {
			began := time.Now()
			_, _, err := d.Admit(d.t.Context(), "late", 1, true)
			require.ErrorIs(d.t, err, ErrOverloaded)
			return time.Since(began)
		}
		require.Equal(d.t, maxWait, refusalTakes())
		for range 10 {
			require.Less(d.t, refusalTakes(), time.Second)
		}
		require.Equal(d.t, []pace.Shed{{Tenant: "late", Writes: 11}}, d.cfg.Shares.Shedding())
		time.Sleep(time.Minute)
		require.Empty(d.t, d.cfg.Shares.Shedding())
		require.Equal(d.t, maxWait, refusalTakes())
	})
}

func TestThoseThatALineWillNotReachAreToldWithinASecond(t *testing.T) {
	atDoor(t, func(d door) {
		const requests, takes = 600, time.Second / 2
		began, refusedAfter := time.Now(), make(chan time.Duration, requests)
		var all sync.WaitGroup
		for i := range requests {
			all.Go(func() {
				_, leave, err := d.Admit(d.t.Context(), "t", burstRows, true)
				if err != nil {
					refusedAfter <- time.Since(began)
					return
				}
				time.Sleep(takes - time.Duration(i%fewRequests)*time.Millisecond)
				leave()
			})
		}
		all.Wait()
		close(refusedAfter)
		require.InDelta(d.t, 5*fewRequests, requests-len(refusedAfter), 2*fewRequests)
		for took := range refusedAfter {
			require.Less(d.t, took, time.Second)
		}
	})
}

func TestAHeavyTenantThatHasJustComeBeginsWithFewRequests(t *testing.T) {
	for since, curbed := range map[time.Duration]bool{0: true, curbFor: false} {
		atDoor(t, func(d door) {
			d.cfg.Shares = pace.NewShares(d.rt, 1000)
			d.cfg.Shares.Standing("other")
			d.cfg.Shares.Standing("large")
			time.Sleep(since)
			turn := d.cfg.Shares.Turn("large")
			require.NoError(d.t, turn.Begin(d.t.Context()))
			turn.Spend(d.t.Context(), pace.Work{Likely: time.Hour})
			turn.End()
			require.NoError(d.t, d.admitted(d.t.Context(), "large", 1, func(t *ticket) error {
				d.dispatch(d.t.Context(), t, nil, nil)
				return nil
			}))
			require.Equal(d.t, curbed, len(d.fill(1000, func(int) string { return "large" })) == leastCurb+1, "its first has earned one more")
		})
	}
}
