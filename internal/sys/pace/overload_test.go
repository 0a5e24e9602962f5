package pace

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// withHeavy is onSixProcessors once the tenant "heavy" has used much beside another.
func withHeavy(t *testing.T, test func(tenants)) {
	onSixProcessors(t, func(n tenants) {
		n.use("other", 0)
		turn := n.Shares.Turn("heavy")
		require.NoError(t, turn.Begin(t.Context()))
		turn.Spend(t.Context(), work(time.Hour))
		turn.End()
		test(n)
	})
}

// keepBusy has the process use so many processors from now on.
func (n tenants) keepBusy(processors float64) {
	n.Shares.mu.Lock()
	defer n.Shares.mu.Unlock()
	used, since := n.Shares.load.cpuTime(), time.Now()
	n.Shares.load.cpuTime = func() time.Duration { return used + time.Duration(processors*float64(time.Since(since))) }
}

// writeLate ends a late write now, and ten a second for some time.
func (n tenants) writeLate(lasting time.Duration) {
	n.Shares.NoteWrite(time.Second)
	for began := time.Now(); time.Since(began) < lasting; n.Shares.NoteWrite(time.Second) {
		time.Sleep(100 * time.Millisecond)
	}
}

// queue has a tenant ask for so many places, and returns those that it gets.
func (n tenants) queue(places *Places, tenant string, count int) chan Place {
	got := make(chan Place, count)
	for range count {
		go func() {
			if place, err := places.Take(n.t.Context(), tenant); err == nil {
				got <- place
			}
		}()
	}
	synctest.Wait()
	return got
}

func TestAWriteThatWaitsOffItsWorkHoldsUpOnlyWrites(t *testing.T) {
	withHeavy(t, func(n tenants) {
		var sent atomic.Int32
		for range 10 {
			go func() {
				if turn := n.Shares.WriteTurn("heavy"); turn.Begin(n.t.Context()) == nil {
					turn.Spend(n.t.Context(), work(time.Second))
					sent.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.Len(t, n.ask("heavy", 10), 3)
		require.EqualValues(t, 1, sent.Load())
		time.Sleep(time.Second)
		require.EqualValues(t, 4, sent.Load())
	})
}

func TestAWriteGoesBeforeItsTenantsQueries(t *testing.T) {
	withHeavy(t, func(n tenants) {
		queries, write := n.ask("heavy", 100), n.Shares.WriteTurn("heavy")
		go (<-queries).End()
		synctest.Wait()
		time.AfterFunc(time.Millisecond, (<-queries).End)
		require.NoError(t, write.Begin(n.t.Context()))
		require.Len(t, queries, 2)
	})
}

func TestIdleProcessorsAreLentForOneTurn(t *testing.T) {
	withHeavy(t, func(n tenants) {
		var crowded atomic.Bool
		n.Shares.crowded = crowded.Load
		turns := n.ask("heavy", 100)
		require.Len(t, turns, 6)
		crowded.Store(true)
		for range 6 {
			(<-turns).End()
			synctest.Wait()
		}
		require.Len(t, turns, 3)
	})
}

func TestQueriesThatWaitForNoProcessorAreLentPlaces(t *testing.T) {
	for name, c := range map[string]struct {
		busy        float64
		turns, want int
	}{"calm": {5, 3, 8}, "in line for a processor": {3, 4, 2}, "overloaded": {6, 0, 2}} {
		t.Run(name, func(t *testing.T) {
			withHeavy(t, func(n tenants) {
				n.keepBusy(c.busy)
				time.Sleep(time.Second)
				n.ask("heavy", c.turns)
				require.Len(t, n.queue(n.Shares.NewAssured(100, 4, Most{100, 32, 2}), "heavy", 20), c.want)
			})
		})
	}
}

func TestOnlyAHeavyTenantsStandingLineIsShedAndOnlyInAnOverload(t *testing.T) {
	withHeavy(t, func(n tenants) {
		places := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1})
		n.keepBusy(3) // as when a disk or the host is slow
		held := n.queue(places, "heavy", 2)
		n.queue(places, "other", 2)
		time.Sleep(stallLasts)
		require.False(t, places.Sheds("heavy"))

		n.keepBusy(6)
		time.Sleep(time.Second)
		require.True(t, places.Sheds("heavy"))
		require.False(t, places.Sheds("other"))

		first := <-held
		first.Leave()
		n.queue(places, "heavy", 30)
		require.False(t, places.Sheds("heavy"), "a burst may wait")
		time.Sleep(burstLasts)
		require.True(t, places.Sheds("heavy"))

		n.keepBusy(3)
		time.Sleep(2 * loadGap)
		require.False(t, places.Sheds("heavy"))
	})
}

func TestProcessorsThatAHeavyTenantsQueriesFillAreNoOverload(t *testing.T) {
	withHeavy(t, func(n tenants) {
		n.Shares.crowded = func() bool { return false }
		n.keepBusy(6)
		for range 100 {
			turns := n.ask("heavy", 5)
			time.Sleep(10 * time.Millisecond)
			for range 5 {
				(<-turns).End()
			}
		}
		require.False(t, n.Shares.Overloaded())
		time.Sleep(time.Second)
		require.True(t, n.Shares.Overloaded())
	})
}

func TestThoseWhoWouldWaitTooLongAreToldWithinASecond(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		const requests, each, limit = 600, 50 * time.Millisecond, 10 * time.Second
		places, began := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1}), time.Now()
		refusedAfter := make(chan time.Duration, requests)
		for range requests {
			go func() {
				place, _ := places.TakeWithin(n.t.Context(), "t", limit)
				if !place.Held() {
					refusedAfter <- time.Since(began)
					return
				}
				time.Sleep(each)
				place.Leave()
			}()
		}
		time.Sleep(2 * limit)
		synctest.Wait()
		close(refusedAfter)
		require.InDelta(t, 0.8*float64(limit/each), requests-len(refusedAfter), 15)
		for took := range refusedAfter {
			require.Less(t, took, time.Second)
		}
	})
}

func TestNothingIsLentOnAHostThatWithholdsTheCores(t *testing.T) {
	withHeavy(t, func(n tenants) {
		n.Shares.crowded = func() bool { return false }
		n.keepBusy(1)
		turns := n.ask("heavy", 3)
		time.Sleep(time.Second)
		for range 3 {
			(<-turns).End()
		}
		require.Len(t, n.ask("heavy", 100), 3)
	})
}

func TestALineThatHasStalledRefusesNobodyEarly(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		const requests = 60
		places := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1})
		var served atomic.Int32
		for range requests {
			go func() {
				if place, _ := places.TakeWithin(n.t.Context(), "t", 3*time.Second); place.Held() {
					if time.Sleep(time.Millisecond); served.Add(1) == 10 {
						time.Sleep(2 * time.Second)
					}
					place.Leave()
				}
			}()
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, requests, served.Load())
	})
}

func TestALoneTenantsQueriesAreShedOnlyForItsLateWrites(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		places := n.Shares.NewAssured(100, 4, Most{Alone: 100, Light: 32, Heavy: 2})
		n.Shares.crowded = func() bool { return false }
		n.keepBusy(3) // as when a disk is slow
		time.Sleep(time.Second)
		n.writeLate(lateLasts)
		n.keepBusy(6)
		time.Sleep(time.Second)
		n.Shares.NoteWrite(lateWrite / 2)
		require.Len(t, n.queue(places, "lone", 10), 10)

		n.writeLate(lateLasts)
		require.Empty(t, n.queue(places, "lone", 10))
		time.Sleep(burstLasts)
		require.True(t, places.Sheds("lone"))
		for range 20 {
			write := n.Shares.WriteTurn("lone")
			require.NoError(t, write.Begin(n.t.Context()), "its writes may still have the whole node")
		}

		time.Sleep(writesFirstFor)
		require.False(t, places.Sheds("lone"))
	})
}

func TestLateWritesOnACrowdedHostAreNoOverload(t *testing.T) {
	withHeavy(t, func(n tenants) {
		n.keepBusy(0.1)
		n.Shares.crowded = func() bool { return true }
		n.writeLate(2 * lateLasts)
		require.False(t, n.Shares.Overloaded())
	})
}

func TestAFewSecondsOfLateWritesHoldNoQueryBack(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		places := n.Shares.NewAssured(100, 4, Most{Alone: 100, Light: 32, Heavy: 2})
		n.keepBusy(6)
		for range 5 {
			n.writeLate(12 * time.Second)
			require.Len(t, n.queue(places, "lone", 10), 10)
			time.Sleep(starvedFor)
		}
		n.Shares.NoteWrite(time.Minute)
		require.Len(t, n.queue(places, "lone", 10), 10, "nor does one stall")
	})
}

func TestLateWritesAreAnOverloadEvenIfHeavyQueriesHaveMostProcessors(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		n.keepBusy(6)
		cpuTime := n.Shares.load.cpuTime
		n.Shares.load.cpuTime = func() time.Duration {
			n.Shares.load.heavySince = 5 * (n.Shares.rt.Uptime() - n.Shares.load.readAt)
			return cpuTime()
		}
		time.Sleep(time.Second)
		n.writeLate(lateLasts - time.Second)
		require.False(t, n.Shares.Overloaded())
		n.writeLate(time.Second)
		require.True(t, n.Shares.Overloaded())
		time.Sleep(starvedFor)
		require.False(t, n.Shares.Overloaded())
	})
}

func TestALineThatIsNeverEmptyButMovesQuicklyIsNotShed(t *testing.T) {
	withHeavy(t, func(n tenants) {
		places := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1})
		n.keepBusy(6) // as during a collection
		time.Sleep(time.Second)
		var inTurn []chan Place
		for range 3 {
			inTurn = append(inTurn, n.queue(places, "heavy", 1))
		}
		for range 100 {
			time.Sleep(20 * time.Millisecond)
			require.False(t, places.Sheds("heavy"))
			inTurn = append(inTurn, n.queue(places, "heavy", 1))
			first := <-inTurn[0]
			first.Leave()
			inTurn = inTurn[1:]
		}
		time.Sleep(stallLasts)
		require.True(t, places.Sheds("heavy"))
	})
}

func TestTheLineThatAStallLeavesIsNotShedButOneThatGrowsIs(t *testing.T) {
	const gap = 10 * time.Millisecond
	for each, sheds := range map[time.Duration]bool{gap * 8 / 10: false, gap * 15 / 10: true} {
		withHeavy(t, func(n tenants) {
			places := n.Shares.NewPlaces(math.MaxInt, Most{1, 1, 1})
			n.keepBusy(6)
			stalled := <-n.queue(places, "heavy", 1)
			time.AfterFunc(2*time.Second, stalled.Leave)
			var refused int
			var wait atomic.Int64
			for range 20 * time.Second / gap {
				if time.Sleep(gap); places.Sheds("heavy") {
					refused++
					continue
				}
				go func() {
					came := time.Now()
					place, _ := places.Take(n.t.Context(), "heavy")
					wait.Store(int64(time.Since(came)))
					time.Sleep(each)
					place.Leave()
				}()
			}
			require.Equal(t, sheds, refused > 0)
			require.Less(t, time.Duration(wait.Load()), stallLasts/2)
			time.Sleep(time.Minute)
		})
	}
}

func TestWorkThatOnlyFillsIdleTimeIsNoOverload(t *testing.T) {
	withHeavy(t, func(n tenants) {
		n.keepBusy(6)
		began := time.Now()
		n.Shares.load.spareTime = func() time.Duration { return time.Since(began) }
		time.Sleep(time.Second)
		n.writeLate(2 * lateLasts)
		require.False(t, n.Shares.Overloaded())

		n.Shares.load.spareTime = func() time.Duration { return n.Shares.load.spared }
		time.Sleep(time.Second)
		require.True(t, n.Shares.Overloaded())
	})
}
