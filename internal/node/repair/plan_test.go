package repair

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const mebibyte = 1 << 20

func writes(first, last uint32) extent.Extent {
	return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
}

// offered is a part of writes first to last, a mebibyte each, in equal blocks.
func offered(first, last uint32, blocks int) store.OfferedPart {
	p := store.OfferedPart{Info: part.Info{Keys: extent.All, Extent: writes(first, last)}}
	size := int64(last-first+1) * mebibyte / int64(blocks)
	for i, keys := range extent.All.Split(blocks) {
		p.Blocks = append(p.Blocks, part.Block{Keys: keys, Offset: int64(i) * size, Size: size})
	}
	return p
}

func sourceOf(node quorum.NodeID, parts ...store.OfferedPart) *source {
	return &source{
		Offer: store.Offer{Parts: parts}, node: node,
		sliceBytes: maxSliceBytes, flushRows: DefaultFlushRows, shareBytes: DefaultShareBytes, mayFlush: true,
	}
}

// fetched returns what jobs bring, and the bytes from each source.
func fetched(jobs []job) (extent.Extent, map[quorum.NodeID]int64) {
	var all extent.Extent
	bytes := map[quorum.NodeID]int64{}
	for _, j := range jobs {
		if all = all.Union(j.writes); j.slice != nil {
			all = all.Union(supplied(j.slice))
		}
		bytes[j.from.node] += j.bytes
	}
	return all, bytes
}

func TestDifferentShapesShareTheWorkWithoutOverlap(t *testing.T) {
	b := sourceOf("b", offered(1, 100, 400))
	c := sourceOf("c", offered(1, 60, 240), offered(61, 100, 170))
	got, bytes := fetched(plan(0, writes(1, 100), []*source{b, c}))
	require.Equal(t, writes(1, 100), got)
	require.InDelta(t, 50*mebibyte, bytes["b"], mebibyte)
	require.InDelta(t, 50*mebibyte, bytes["c"], mebibyte)
}

func TestASourceThatMergedTooMuchIsPassedOver(t *testing.T) {
	merged, apart := sourceOf("b", offered(1, 100, 400)), sourceOf("c", offered(81, 100, 80))
	got, bytes := fetched(plan(0, writes(81, 100), []*source{merged, apart}))
	require.Equal(t, writes(81, 100), got)
	require.Zero(t, bytes["b"])
}

func TestAFewWritesOfALargePartComeFromTheLog(t *testing.T) {
	b := sourceOf("b", offered(1, 100, 400))
	b.Logged, b.LoggedRows = writes(7, 8), 4000
	jobs := plan(0, writes(7, 8), []*source{b})
	require.Len(t, jobs, 1)
	require.Equal(t, writes(7, 8), jobs[0].writes)
}

func TestManyUnflushedRowsAreFlushedFirstUnlessThatFailed(t *testing.T) {
	b := sourceOf("b")
	b.Unflushed, b.Logged, b.LoggedRows = writes(1, 900), writes(1, 900), 2*DefaultFlushRows
	jobs := plan(0, writes(1, 900), []*source{b})
	require.Len(t, jobs, 1)
	require.Equal(t, writes(1, 900), jobs[0].flush)

	b.mayFlush = false
	got, _ := fetched(plan(0, writes(1, 900), []*source{b}))
	require.Equal(t, writes(1, 900), got)
}

func TestTwoDaysAreFlushedByDifferentSources(t *testing.T) {
	day := func() (sources []*source) {
		for i, node := range []quorum.NodeID{"b", "c"} {
			s := sourceOf(node)
			s.Unflushed, s.Logged, s.LoggedRows = writes(1, 900), writes(1, 900), int64(2*DefaultFlushRows+i)
			sources = append(sources, s)
		}
		return sources
	}
	plans := planEach([]want{{day: 1, extent: writes(1, 900)}, {day: 2, extent: writes(1, 900)}}, [][]*source{day(), day()})
	require.Len(t, slices.Concat(plans...), 2)
	require.NotEqual(t, plans[0][0].from.node, plans[1][0].from.node)
}

// However two sources are cut, and with only the first job of each plan done, the want is met.
func TestEveryPlanMakesProgress(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sources []*source
		for _, node := range []quorum.NodeID{"b", "c"} {
			s := sourceOf(node)
			s.sliceBytes = rapid.Int64Range(0, maxSliceBytes).Draw(t, "slice")
			for first := uint32(1); first <= 24; {
				last := rapid.Uint32Range(first, 24).Draw(t, "last")
				s.Parts, first = append(s.Parts, offered(first, last, rapid.IntRange(1, 6).Draw(t, "blocks"))), last+1
			}
			sources = append(sources, s)
		}
		for want := writes(rapid.Uint32Range(1, 24).Draw(t, "first"), 24); !want.IsEmpty(); {
			got, _ := fetched(plan(0, want, sources)[:1])
			require.True(t, got.Overlaps(want))
			want = want.Subtract(got)
		}
	})
}

func TestWants(t *testing.T) {
	cells := func(known, held extent.Extent) []store.Cell {
		return []store.Cell{{Known: extent.Known{Extent: known}, Held: held}}
	}
	holder := func(node quorum.NodeID, held extent.Extent) copyOf {
		return copyOf{holding: &holding{node: node, cells: cells(held, held)}, reliance: present}
	}
	wantsWith := func(seat quorum.Member, own []store.Cell, copies ...copyOf) ([]want, lag) {
		return wantsOf(&quorum.Record{Members: [3]quorum.Member{seat, {Node: "b"}, {Node: "c"}}}, "a", own, copies, 0)
	}
	founder, newcomer, standIn := quorum.Member{Node: "a"}, quorum.Member{Node: "a", Since: 5}, quorum.Member{Node: "a", Since: 5, For: "z"}
	b, c := holder("b", writes(1, 20)), holder("c", writes(1, 20))
	joined := cells(writes(1, 20), writes(11, 20))

	t.Run("writes in flight are not wanted", func(t *testing.T) {
		sending := holder("b", writes(1, 20))
		sending.inFlight = writes(16, math.MaxUint32).IDs()
		wants, _ := wantsWith(founder, cells(writes(1, 10), writes(1, 10)), sending, c)
		require.Equal(t, []want{{extent: writes(11, 15), urgency: ordinary, holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("a new member copies history in bulk", func(t *testing.T) {
		wants, _ := wantsWith(newcomer, joined, b, c)
		require.Equal(t, []want{{extent: writes(1, 10), urgency: bulk, holders: []quorum.NodeID{"b", "c"}}}, wants)
	})
	t.Run("a stand-in defers history until it is down to one copy", func(t *testing.T) {
		wants, l := wantsWith(standIn, joined, b, c)
		require.Empty(t, wants)
		require.Equal(t, 1, l.wants)
		wants, _ = wantsWith(standIn, joined, b, copyOf{holding: c.holding})
		require.Equal(t, []want{{extent: writes(1, 10), urgency: oneCopy, holders: []quorum.NodeID{"b"}}}, wants)
	})
	t.Run("what nobody holds is not fetched", func(t *testing.T) {
		wants, l := wantsWith(founder, cells(writes(1, 21), writes(1, 20)), b, c)
		require.Empty(t, wants)
		require.True(t, l.unheld)
	})
}
