package fetch

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
)

const rowsPerWrite, denseSeries = 10_000, 250_000

// dense returns a source that has writes 1 to last in its log, and has flushed those of some parts.
func dense(node quorum.NodeID, last uint32, parts ...store.OfferedPart) *source {
	s, rows := sourceOf(node, parts...), int64(last)*rowsPerWrite
	s.Logged, s.LoggedRows, s.Unflushed = writes(1, last), rows, writes(1, last).Subtract(s.covered())
	s.Shippable = store.Shippable{
		Stocks: []segment.Stock{{Writes: s.Logged, Rows: rows, Bytes: 8 * rows, LabelBytes: 56 * denseSeries}}, Series: denseSeries, Rows: rows,
	}
	s.shipping = shipping{room: math.MaxInt64, processors: 4}
	return s
}

func TestHowUnflushedRowsCome(t *testing.T) {
	for name, c := range map[string]struct {
		last   uint32
		change func(*source)
		want   jobKind
	}{
		"many":                          {1000, func(*source) {}, shipped},
		"many, to a fast receiver":      {1000, func(s *source) { s.shipping.speed = 1e9 }, shipped},
		"many, to a slow receiver":      {1000, func(s *source) { s.shipping.speed = 50e6 }, flushing},
		"fewer, to a slow receiver":     {100, func(s *source) { s.shipping.speed = 50e6 }, shipped},
		"many, if a flush has failed":   {1000, func(s *source) { s.shipping.speed, s.mayFlush = 50e6, false }, shipped},
		"many, to a disk without room":  {1000, func(s *source) { s.shipping.room = 50e6 }, flushing},
		"few":                           {5, func(*source) {}, byID},
		"few, beside other cells' many": {5, func(s *source) { s.shipping.many = true }, shipped},
		"few for the cell's series":     {20, func(s *source) { s.Shippable.Series = 10 * denseSeries }, byID},
	} {
		s := dense("b", c.last)
		c.change(s)
		jobs := plan(writes(1, c.last), []*source{s})
		require.Len(t, jobs, 1, name)
		require.Equal(t, c.want, jobs[0].kind(), name)
	}
}

func TestOnlyWhatNoSourceHasFlushedIsShipped(t *testing.T) {
	for name, c := range map[string]struct {
		b, c    []store.OfferedPart
		sharing bool
	}{
		"one flush each": {[]store.OfferedPart{offered(1, 190, 400)}, []store.OfferedPart{offered(1, 212, 400)}, false},
		"many flushes": {
			[]store.OfferedPart{offered(1, 170, 400), offered(171, 190, 40)}, []store.OfferedPart{offered(1, 180, 400), offered(181, 212, 60)}, true,
		},
	} {
		sources := []*source{dense("b", 300, c.b...), dense("c", 300, c.c...)}
		for _, s := range sources {
			s.LoggedRows = 300 * mebibyte / partRowBytes // as in the parts
		}
		jobs := plan(writes(1, 300), sources)
		require.Equal(t, shipped, jobs[0].kind(), name)
		require.Equal(t, writes(213, 300), jobs[0].writes, name)
		got, bytes := fetched(jobs[1:])
		require.Equal(t, writes(1, 212), got, name)
		require.Equal(t, c.sharing, bytes["b"] > 0, name)
		require.True(t, aboutAsCheap(bytes["b"]+bytes["c"], 212*mebibyte), name)
	}
}

// shipping gives the queue a cycle whose shipment is planned from the first of two sources, of which the second lacks the last write.
func (q *queue) shipping(day extent.Day, last uint32) *cycle {
	c := &cycle{want: Want{Day: day, Extent: writes(1, last)}, sources: []*source{dense("b", last), dense("c", last-1)}, ends: cycleTime}
	c.add(plan(c.want.Extent, c.sources), math.MaxInt64)
	q.cycles = append(q.cycles, c)
	return c
}

func TestTheLargestShipmentsGoFirstToWhicheverSourceIsFree(t *testing.T) {
	q := newQueue()
	for day := range extent.Day(10) {
		q.shipping(day, 500+100*uint32(day))
	}
	batches := q.start(0)
	require.Equal(t, []extent.Day{9, 8, 7, 6, 5, 4, 3, 2}, daysOf(batches))
	for i, b := range batches {
		require.Equal(t, []quorum.NodeID{"b", "c"}[i%2], b.node)
	}
	q.endBatch(batches[3], time.Second)
	next := q.start(time.Second)
	require.Equal(t, []extent.Day{1}, daysOf(next))
	require.Equal(t, quorum.NodeID("c"), next[0].node)
}

func TestBothSourcesShipTheSegmentsOfOneLargeCell(t *testing.T) {
	q, sources := newQueue(), []*source{dense("b", 4000), dense("c", 4000)}
	for i, s := range sources {
		whole := s.Shippable.Stocks[0]
		s.Shippable.Stocks = nil
		for _, ends := range [][2]uint32{{1, 1000}, {1001, 2000 + uint32(i)}, {2001 + uint32(i), 3000}, {3001, 4000}} {
			s.Shippable.Stocks = append(s.Shippable.Stocks, segment.Stock{Writes: writes(ends[0], ends[1]), Rows: whole.Rows / 4, Bytes: whole.Bytes / 4})
		}
	}
	c := &cycle{want: Want{Extent: writes(1, 4000)}, sources: sources, ends: cycleTime}
	c.add(plan(c.want.Extent, sources), math.MaxInt64)
	q.cycles = append(q.cycles, c)
	got, bytes := fetched(jobsOf(q.start(0)))
	require.Equal(t, writes(1, 4000), got)
	require.InEpsilon(t, bytes["b"], bytes["c"], 0.01)
}

func TestAStalledShipmentIsTakenOver(t *testing.T) {
	q := newQueue()
	q.shipping(1, 1000)
	stalled := q.start(0)[0]
	stalled.state = waiting
	q.recordOf("c").speed = speed{bytes: 100e6, took: time.Second}
	next := q.start(time.Second)
	require.Equal(t, stopped, stalled.state)
	require.Equal(t, quorum.NodeID("c"), next[0].node)
	require.Equal(t, shipped, next[0].kind)
}

func TestAnUntriedSourceTakesOverAShipmentThatIsFarBehindTheOthers(t *testing.T) {
	for others, want := range map[int64]batchState{100e6: stopped, 2e6: waiting, 0: waiting} {
		q := newQueue()
		q.shipping(1, 1000)
		behind := q.start(0)[0]
		behind.state = waiting
		q.recordOf("of another shard").speed = speed{bytes: others, took: time.Second}
		q.start(time.Second)
		require.Equal(t, want, behind.state, "beside %d bytes a second", others)
	}
}

func TestSourcesThatComputeDoNotMakeTheReceiverLookSlow(t *testing.T) {
	in := intake{total: new(atomic.Int64), bytes: 50e6, busy: time.Second, underWay: 10 * time.Second, computing: 5 * time.Second}
	require.Zero(t, in.speed(0))
	in.computing = time.Second
	require.InDelta(t, 50e6, in.speed(0), 1)
}

func TestWaitingShipmentsArePlannedAgainOnceTheReceiverHasProvedSlow(t *testing.T) {
	q := newQueue()
	large, small := q.shipping(1, 1000), q.shipping(2, 100)
	q.intake = intake{total: new(atomic.Int64), bytes: 50e6, busy: time.Second}
	q.replanSlowShipments(0)
	require.Empty(t, large.jobs)
	require.NotEmpty(t, small.jobs)
}

func TestAWantThatGainsAHolderIsPlannedAgain(t *testing.T) {
	q := newQueue()
	c := q.shipping(1, 1000)
	c.want.Holders = []quorum.NodeID{"b"}
	listed := c.want
	q.setWants([]*Want{&listed})
	require.NotEmpty(t, c.jobs)

	listed.Holders = []quorum.NodeID{"b", "c"}
	q.setWants([]*Want{&listed})
	unsupplied, relist := q.endCycles(0)
	require.Empty(t, unsupplied)
	require.True(t, relist)
	q.setWants([]*Want{&listed})
	require.Equal(t, listed.Holders, q.nextAsk(0, Bulk)[0].want.Holders)
}

func TestTheReceiversSpeedCountsOnlyTheTimeOfItsShipments(t *testing.T) {
	in := intake{total: new(atomic.Int64)}
	in.total.Add(1e9)
	in.change(1, time.Hour)
	in.total.Add(50e6)
	require.Zero(t, in.speed(time.Hour+measuredAfter/2))
	in.change(-1, time.Hour+time.Second/2)
	require.InDelta(t, 100e6, in.speed(time.Hour+10*time.Second), 1)
	require.Zero(t, in.speed(2*time.Hour))
}

func TestLargeParcelsAreAskedForOneByOne(t *testing.T) {
	const ceiling = 32 << 20
	for size, want := range map[int64]int{1 << 20: mostParcelsAhead, 7 << 20: 3, 15 << 20: 1, 100 << 20: 1} {
		sizes := append(slices.Repeat([]int64{1000}, 1000), size)
		ahead, memory := parcelsAhead(sizes, ceiling)
		require.Equal(t, want, ahead, "parcels of %d bytes", size)
		require.Greater(t, memory, int64(ahead)*size, "the one that is being written is not charged")
		require.LessOrEqual(t, memory, max(ceiling, 2*size))
	}
}
