package pace

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// tenants is a node of six processors, of which three are for turns.
type tenants struct {
	*Budget
	t *testing.T
}

func onSixProcessors(t *testing.T, test func(tenants)) {
	synctest.Test(t, func(t *testing.T) {
		test(tenants{New(Config{Runtime: schedtest.InBubble(), Processors: 6}), t})
	})
}

// work is so much, and far from the floor.
func work(d time.Duration) Work { return Work{Likely: d, Most: 10 * d} }

// use has a tenant compute for a time.
func (n tenants) use(tenant string, d time.Duration) {
	turn := n.Shares.Turn(tenant)
	require.NoError(n.t, turn.Begin(n.t.Context()))
	time.Sleep(d)
	turn.End()
}

// ask has a tenant ask for so many turns, and returns those that it gets.
func (n tenants) ask(tenant string, turns int) chan *Turn {
	got := make(chan *Turn, turns)
	for range turns {
		go func() {
			if turn := n.Shares.Turn(tenant); turn.Begin(n.t.Context()) == nil {
				got <- &turn
			}
		}()
	}
	synctest.Wait()
	return got
}

func TestALoneTenantMayUseEverything(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("gone", 0)
		time.Sleep(presentFor)
		n.use("lone", time.Second)
		require.Len(t, n.ask("lone", 100), 100)
	})
}

func TestHeavyTenantsLeaveProcessorsIdleAndALightOneNeverWaits(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("a", 2*time.Second)
		n.use("b", time.Second)
		require.Len(t, n.ask("a", 100), 3)
		require.Empty(t, n.ask("b", 100))
		for i := range 10 {
			require.Len(t, n.ask(fmt.Sprint("light", i), 1), 1)
		}
	})
}

func TestATenantThatUsesFarLessThanAnotherIsLight(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("wide", time.Second)
		n.use("other", 0)
		require.Equal(t, Heavy, n.Shares.Standing("wide"))
		turn := <-n.ask("flood", 1)
		turn.Spend(n.t.Context(), work(10*time.Second))
		require.Equal(t, []Standing{Light, Heavy}, []Standing{n.Shares.Standing("wide"), n.Shares.Standing("flood")})
		time.Sleep(5 * useTime)
		require.Equal(t, Light, n.Shares.Standing("flood"), "its use is forgotten")
	})
}

func TestTheTenantThatHasUsedLeastGoesFirst(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("less", 2*time.Second)
		n.use("more", 1500*time.Millisecond)
		more := n.ask("more", 100)
		less := n.ask("less", 2)
		for range 2 {
			(<-more).End()
		}
		synctest.Wait()
		require.Equal(t, []int{1, 2}, []int{len(more), len(less)})
	})
}

func TestAHeavyTenantLeavesARepairHalfOfTheProcessorsAndKeepsItsOwn(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("other", 0)
		n.use("heavy", time.Second)
		turns := n.ask("heavy", 100)
		require.NoError(t, Compute(n.For(n.t.Context(), OneCopy), func() error {
			(<-turns).End()
			synctest.Wait()
			require.Len(t, turns, 3)
			return nil
		}))
	})
}

func TestALongTurnYields(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("a", 2*time.Second)
		n.use("b", time.Second)
		turns, waiting := n.ask("a", 3), n.ask("b", 1)
		long := <-turns
		time.Sleep(sliceTime)
		go long.Yield(n.t.Context())
		synctest.Wait()
		require.Len(t, waiting, 1)
	})
}

func TestOnlyAHeavyTenantWaitsOffWhatItSpends(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("other", mostUnspent)
		turn, began := <-n.ask("t", 1), time.Now()
		turn.Spend(n.t.Context(), work(10*time.Second))
		require.Zero(t, time.Since(began))
		for range 301 {
			turn.Spend(n.t.Context(), work(3*sliceTime))
		}
		require.Equal(t, 300*sliceTime-mostUnspent, time.Since(began), "it has three processors")
		require.Len(t, n.ask("t", 100), 3, "and holds none of them meanwhile")
	})
}

func TestAHeavyTenantIsHeldBelowTheFloorOnlyForAMoment(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("other", 0)
		turn := <-n.ask("t", 1)
		turn.Spend(n.t.Context(), work(10*time.Second))
		spend := func(likely time.Duration) time.Duration {
			began := time.Now()
			for range 1000 {
				turn.Spend(n.t.Context(), Work{Likely: likely, Most: 30 * time.Millisecond})
			}
			return time.Since(began)
		}
		require.InEpsilon(t, time.Second, spend(3*time.Millisecond), 0.02)
		require.InEpsilon(t, 10*time.Second+floorAhead, spend(300*time.Millisecond), 0.02)
		require.InEpsilon(t, time.Second, spend(3*time.Millisecond), 0.02, "it owes nothing for what the floor let pass")
	})
}

// courteousRuntime counts the times that a task gives way.
type courteousRuntime struct {
	sched.Runtime
	times *int
}

func (r courteousRuntime) GiveWay(time.Duration) { *r.times++ }

func TestAWriteBelowTheFloorGivesWayOnlyIfItIsLong(t *testing.T) {
	withHeavy(t, func(n tenants) {
		var times int
		n.Shares.rt = courteousRuntime{n.Shares.rt, &times}
		givesWay := func(tenant string, after time.Duration) bool {
			turn := n.Shares.WriteTurn(tenant)
			require.NoError(t, turn.Begin(n.t.Context()))
			defer turn.End()
			time.Sleep(after)
			times = 0
			turn.GiveWay()
			return times > 0
		}
		require.False(t, givesWay("heavy", shortWrite))
		require.True(t, givesWay("heavy", 2*shortWrite))
		flood := n.Shares.WriteTurn("heavy")
		flood.Spend(n.t.Context(), work(time.Second))
		require.True(t, givesWay("heavy", 2*sliceTime))
		require.False(t, givesWay("other", shortWrite))
	})
}

// lateRuntime wakes every task late.
type lateRuntime struct{ sched.Runtime }

func (r lateRuntime) Wait(ctx context.Context, done <-chan struct{}, d time.Duration) bool {
	return r.Runtime.Wait(ctx, done, d+8*time.Millisecond)
}

func TestAHeavyTenantDoesNotPayForWakingLate(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.use("other", 0)
		turn, began := <-n.ask("t", 1), time.Now()
		turn.Spend(n.t.Context(), work(10*time.Second))
		n.Shares.rt = lateRuntime{n.Shares.rt}
		for range 1000 {
			turn.Spend(n.t.Context(), work(3*sliceTime))
		}
		require.InDelta(t, 1000*sliceTime, time.Since(began), float64(mostUnspent+sliceTime))
	})
}

func TestAWaitThatEndsLeavesNothingBehind(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		places := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1})
		first, err := places.Take(n.t.Context(), "t")
		require.NoError(t, err)
		second, err := places.TakeWithin(n.t.Context(), "t", time.Second)
		require.NoError(t, err)
		require.False(t, second.Held())
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
		defer cancel()
		_, err = places.Take(ctx, "t")
		require.Error(t, err)
		first.Leave()
		first.Leave()
		assert.Zero(t, places.counted)
		assert.Empty(t, places.lines)
		assert.Empty(t, places.waiting)
		time.Sleep(2 * presentFor)
		n.use("next", 0)
		require.Len(t, n.Shares.accounts, 1)
	})
}

func TestAFullLineRefusesOnlyItsOwnTenant(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		places, began := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1}), time.Now()
		for range 1 + maxLine {
			go func() { _, _ = places.TakeWithin(n.t.Context(), "flood", time.Hour) }()
		}
		synctest.Wait()
		flood, _ := places.TakeWithin(n.t.Context(), "flood", time.Hour)
		other, _ := places.TakeWithin(n.t.Context(), "other", time.Hour)
		require.Equal(t, []bool{false, true}, []bool{flood.Held(), other.Held()})
		require.Zero(t, time.Since(began))
	})
}
