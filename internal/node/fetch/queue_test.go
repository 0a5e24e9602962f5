package fetch

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func newQueue() *queue {
	return &queue{budget: DefaultCycleBytes, room: math.MaxInt64, records: map[quorum.NodeID]*record{}}
}

// planned gives the queue a cycle that has planned writes 1 to last from the first of its sources alone.
func (q *queue) planned(day extent.Day, u Urgency, last uint32, sources ...*source) *cycle {
	c := &cycle{want: Want{Day: day, Urgency: u, Extent: writes(1, last)}, sources: sources, ends: cycleTime}
	c.add(cover(c.want.Extent, sources[0]), math.MaxInt64)
	q.cycles = append(q.cycles, c)
	q.sortCycles()
	return c
}

// start returns the next batches, as if they had been given tasks.
func (q *queue) start(now time.Duration) []*batch {
	batches := q.nextBatches(now, Bulk)
	for _, b := range batches {
		b.cancel, b.began, b.errs = func() {}, now, make([]error, len(b.jobs))
	}
	return batches
}

func jobsOf(batches []*batch) (jobs []job) {
	for _, b := range batches {
		jobs = append(jobs, b.jobs...)
	}
	return jobs
}

func daysOf(batches []*batch) (days []extent.Day) {
	for _, j := range jobsOf(batches) {
		days = append(days, j.cycle.want.Day)
	}
	return days
}

func TestJobsStartByUrgencyAndBulkByDayAtTheThrottle(t *testing.T) {
	fill := func() *queue {
		q := newQueue()
		for day, u := range []Urgency{Bulk, TwoCopies, Bulk, OneCopy} {
			q.planned(extent.Day(9-day), u, 1, sourceOf("b", offered(1, 1, 1)))
		}
		return q
	}
	batches := fill().start(0)
	require.Len(t, batches, 3, "cells of one urgency share a batch")
	require.Equal(t, []extent.Day{6, 8, 7, 9}, daysOf(batches))

	require.Equal(t, []extent.Day{6, 8}, daysOf(fill().nextBatches(0, TwoCopies)), "the brake holds back only bulk")

	q := fill()
	q.throttle.settle(0, 1000)
	require.Equal(t, []extent.Day{6, 8, 7}, daysOf(q.start(0)), "any rate allows one job")
	require.Positive(t, q.throttle.wait())

	q = fill()
	q.room = 2 * mebibyte
	require.Equal(t, []extent.Day{6, 8}, daysOf(q.start(0)), "only what fits on the disk")

	q = fill()
	q.budget = 1
	require.Equal(t, []extent.Day{6}, daysOf(q.start(0)), "any budget allows one job")
	require.Empty(t, q.start(0))
}

func TestASourceWithNothingToFlushTakesOverAFlush(t *testing.T) {
	q, busy, idle, lacking := newQueue(), sourceOf("b"), sourceOf("c"), sourceOf("d")
	busy.Unflushed, idle.Unflushed, lacking.Unflushed = writes(1, 9), writes(1, 9), writes(1, 8)
	for day := range extent.Day(5) {
		c := &cycle{want: Want{Day: day, Urgency: TwoCopies}, sources: []*source{busy, idle, lacking}, ends: cycleTime}
		c.add([]job{{from: busy, flush: busy.Unflushed, bytes: longFlushBytes + int64(day)}}, math.MaxInt64)
		q.cycles = append(q.cycles, c)
	}
	batches := q.start(0)
	require.Equal(t, []extent.Day{4, 3}, daysOf(batches))
	require.Equal(t, idle.node, batches[1].node)
	require.Empty(t, q.start(0))
	q.endBatch(batches[1], 0)
	require.Equal(t, []extent.Day{2}, daysOf(q.start(0)))
}

func TestAnUrgentWantIsAskedForHoweverMuchElseIsPlanned(t *testing.T) {
	q := newQueue()
	for day := range extent.Day(minCycles) {
		q.planned(day, TwoCopies, 16, sourceOf("b", offered(1, 16, 1)))
	}
	q.waiting = []*Want{{Day: 100, Urgency: TwoCopies}}
	require.Empty(t, q.nextAsk(0, Bulk))
	q.waiting[0].Urgency = OneCopy
	require.Len(t, q.nextAsk(0, Bulk), 1)
}

func TestAWantThatIsNoLongerListedStartsNoMoreJobs(t *testing.T) {
	q := newQueue()
	kept := q.planned(1, TwoCopies, 1, sourceOf("b", offered(1, 1, 1)))
	q.planned(2, TwoCopies, 1, sourceOf("b", offered(1, 1, 1)))
	q.setWants([]*Want{new(kept.want), {Day: 3}})
	require.Equal(t, []extent.Day{1}, daysOf(q.start(0)))
	require.Equal(t, []*Want{{Day: 3}}, q.waiting, "a want has one cycle at a time")
}

func TestOnlyFruitlessCyclesPauseTheAsking(t *testing.T) {
	q := newQueue()
	q.planned(1, TwoCopies, 1, sourceOf("b", offered(1, 1, 1))).want.Holders = []quorum.NodeID{"b"}
	b := q.start(0)[0]
	b.errs[0] = errors.New("gone")
	q.endBatch(b, 0)
	unsupplied, _ := q.endCycles(0)
	require.Equal(t, []quorum.NodeID{"b"}, unsupplied)
	q.waiting = []*Want{{Day: 1}}
	require.Empty(t, q.nextAsk(0, Bulk))

	q.planned(2, TwoCopies, 1, sourceOf("c", offered(1, 1, 1)))
	q.endBatch(q.start(0)[0], 0)
	require.Len(t, q.nextAsk(0, Bulk), 1)
}

func TestASourceWithRoomTakesOverWithoutOverlap(t *testing.T) {
	q := newQueue()
	c := q.planned(1, TwoCopies, 400, sourceOf("b", offered(1, 400, 1600)), sourceOf("c", offered(1, 240, 960), offered(241, 400, 700)))
	running := jobsOf(q.start(0))
	_, started := fetched(running)
	require.Positive(t, started["c"])
	got, bytes := fetched(slices.Concat(running, c.jobs))
	require.Equal(t, writes(1, 400), got)
	require.InDelta(t, 400*mebibyte, bytes["b"]+bytes["c"], mebibyte)
}

func TestASourceThatMergedTooMuchTakesNothingOver(t *testing.T) {
	q := newQueue()
	q.planned(1, TwoCopies, 100, sourceOf("b", offered(1, 100, 400)), sourceOf("c", offered(1, 900, 400)))
	_, bytes := fetched(jobsOf(q.start(0)))
	require.Zero(t, bytes["c"])
}

func TestABatchThatIsCommittingMakesRoomForTheNext(t *testing.T) {
	q := newQueue()
	q.planned(1, TwoCopies, 400, sourceOf("b", offered(1, 400, 1600)))
	var started int
	for batches := q.start(0); len(batches) > 0; batches = q.start(0) {
		for _, b := range batches {
			b.state, started = committing, started+1
		}
	}
	require.Equal(t, minBatches+overlappedCommits, started)
}

func TestASlowSourceHasFewerAndSmallerCalls(t *testing.T) {
	at := func(bytesPerSecond int64) window { return speed{bytesPerSecond, time.Second, time.Second, 0}.window() }
	require.Equal(t, window{callBytes, smallCallsAhead}, at(100*mebibyte))
	require.Equal(t, window{callBytes / 16, 1}, at(100<<10))
}

func TestOneCellThatOnlyASlowSourceHasDoesNotKeepItsBatch(t *testing.T) {
	q := newQueue()
	q.recordOf("c").speed = speed{bytes: 100 * mebibyte, took: time.Second}
	q.planned(1, TwoCopies, 1, sourceOf("b", offered(1, 1, 1)))
	logging := sourceOf("c", offered(1, 7, 7))
	logging.Logged, logging.Unflushed = writes(8, 8), writes(8, 8)
	q.planned(2, TwoCopies, 8, sourceOf("b", offered(1, 8, 8)), logging)
	slow := q.start(0)[0]
	slow.state = waiting
	require.True(t, q.isOutrun("b", []quorum.NodeID{"b", "c"}, 3*time.Second), "it gets no more work meanwhile")
	require.Equal(t, writes(1, 8), broughtBy(jobsOf(q.start(3*time.Second))))
	require.Equal(t, stopped, slow.state)
}

func TestABatchIsOvertakenOnlyIfItsSourceHoldsItUp(t *testing.T) {
	q := newQueue()
	q.recordOf("c").speed = speed{bytes: 100 * mebibyte, took: time.Second}
	q.planned(1, TwoCopies, 16, sourceOf("b", offered(1, 16, 64)), sourceOf("c", offered(1, 16, 64)))
	slow := q.start(0)[0]
	require.Empty(t, q.start(time.Second), "it is writing to this node's own disk")

	slow.state, slow.waitingSince = waiting, time.Second
	require.Empty(t, q.start(time.Second+reliefEvery))
	got, bytes := fetched(jobsOf(q.start(2 * time.Second)))
	require.Equal(t, stopped, slow.state)
	require.Equal(t, writes(1, 16), got)
	require.Zero(t, bytes["b"])
}

func TestTwoSourcesDoNotOvertakeEachOtherForEver(t *testing.T) {
	const answerTime = 300 * time.Millisecond
	small := offered(1, 1, 1)
	small.Blocks[0].Size = 100
	q := newQueue()
	q.planned(1, TwoCopies, 1, sourceOf("b", small), sourceOf("c", small))
	for _, node := range []quorum.NodeID{"b", "c"} {
		q.recordOf(node).speed = speed{mebibyte, time.Millisecond, time.Millisecond, 0}
	}
	for now := time.Duration(0); now < cycleTime; now += reliefEvery {
		for _, b := range q.start(now) {
			b.state, b.waitingSince, b.errs[0] = waiting, now, errStopped
		}
		for _, b := range slices.Clone(q.batches) {
			if b.state == stopped {
				b.waited = now - b.began
				q.endBatch(b, now)
			} else if now >= b.began+answerTime {
				return
			}
		}
	}
	require.Fail(t, "no source is given the time to answer")
}

func TestTheLastJobsAreLeftToTheFasterSource(t *testing.T) {
	fromBusy := func(days extent.Day) int64 {
		q := newQueue()
		q.recordOf("busy").speed = speed{bytes: mebibyte, took: 3 * time.Second, waited: 3 * time.Second}
		q.recordOf("free").speed = speed{bytes: mebibyte, took: time.Second, waited: time.Second}
		for day := range days {
			q.planned(day, TwoCopies, 1, sourceOf("busy", offered(1, 1, 1)), sourceOf("free", offered(1, 1, 1)))
		}
		jobs := jobsOf(q.start(0))
		require.Len(t, jobs, int(days))
		_, bytes := fetched(jobs)
		return bytes["busy"] / mebibyte
	}
	require.Zero(t, fromBusy(2))
	require.EqualValues(t, 3, fromBusy(12), "both end after nine seconds")
}

func TestAFasterSourceThatLacksTheRowsIsNotWaitedFor(t *testing.T) {
	q := newQueue()
	q.recordOf("busy").speed = speed{bytes: mebibyte, took: 3 * time.Second, waited: 3 * time.Second}
	q.recordOf("free").speed = speed{bytes: mebibyte, took: time.Second, waited: time.Second}
	q.planned(1, TwoCopies, 1, sourceOf("busy", offered(1, 1, 1)), sourceOf("free"))
	require.Len(t, jobsOf(q.start(0)), 1)
}

// One call that timed out makes a source seem endlessly slow, and only another batch can correct that.
func TestTheOnlyCopyDoesNotWaitForABusySourceThatLacksIt(t *testing.T) {
	q := newQueue()
	q.recordOf("only").speed = speed{bytes: callCostBytes, took: 5 * time.Second, waited: 5 * time.Second, credit: callCostBytes}
	q.recordOf("fast").speed = speed{bytes: mebibyte, took: time.Second, waited: time.Second}
	for day := range extent.Day(1000) {
		q.planned(day+1, TwoCopies, 1, sourceOf("fast", offered(1, 1, 1)))
	}
	require.NotEmpty(t, q.start(time.Hour))
	q.planned(0, OneCopy, 1, sourceOf("only", offered(1, 1, 1)), sourceOf("fast"))
	require.Contains(t, daysOf(q.start(time.Hour)), extent.Day(0))
}

func TestRowsThatBecomeUrgentDoNotWaitForTheirBulkBatch(t *testing.T) {
	for _, c := range []struct {
		name             string
		now              Want
		hurried, stopped bool
	}{
		{"still bulk", Want{Urgency: Bulk, Extent: writes(1, 1), Holders: []quorum.NodeID{"b"}}, false, false},
		{"other rows are urgent", Want{Urgency: TwoCopies, Extent: writes(2, 2), Holders: []quorum.NodeID{"b"}}, false, false},
		{"urgent", Want{Urgency: TwoCopies, Extent: writes(1, 1), Holders: []quorum.NodeID{"b", "c"}}, true, true},
		{"the source has lost them", Want{Urgency: OneCopy, Extent: writes(1, 1), Holders: []quorum.NodeID{"c"}}, true, false},
	} {
		q := newQueue()
		q.planned(0, Bulk, 1, sourceOf("b", offered(1, 1, 1)))
		b := q.start(0)[0]
		q.setWants([]*Want{&c.now})
		require.Equal(t, c.hurried, b.hurried.Load(), c.name)
		require.Equal(t, c.stopped, b.state == stopped, c.name)
	}
}

func TestAnUrgentWriteIsAskedForOnceBesideABulkCopyOfItsCell(t *testing.T) {
	q := newQueue()
	q.planned(0, Bulk, 1, sourceOf("b", offered(1, 1, 1)))
	q.start(0)
	missed := []*Want{{Urgency: TwoCopies, Extent: writes(2, 2), Holders: []quorum.NodeID{"b"}}}
	q.setWants(missed)
	cycles := q.nextAsk(0, Bulk)
	require.Len(t, cycles, 1)
	q.setWants(missed)
	require.Empty(t, q.waiting)
	require.False(t, cycles[0].withdrawn)
}
