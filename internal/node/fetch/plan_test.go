package fetch

import (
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
		p.Blocks = append(p.Blocks, part.Block{Keys: keys, Offset: int64(i) * size, Size: size, Rows: size / partRowBytes})
	}
	return p
}

func sourceOf(node quorum.NodeID, parts ...store.OfferedPart) *source {
	return &source{
		Offer: store.Offer{Parts: parts}, node: node, want: &Want{Extent: writes(1, 1000)},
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
	got, bytes := fetched(plan(writes(1, 100), []*source{b, c}))
	require.Equal(t, writes(1, 100), got)
	require.InDelta(t, 50*mebibyte, bytes["b"], mebibyte)
	require.InDelta(t, 50*mebibyte, bytes["c"], mebibyte)
}

func TestASourceThatMergedTooMuchIsPassedOver(t *testing.T) {
	merged, apart := sourceOf("b", offered(1, 100, 400)), sourceOf("c", offered(81, 100, 80))
	got, bytes := fetched(plan(writes(81, 100), []*source{merged, apart}))
	require.Equal(t, writes(81, 100), got)
	require.Zero(t, bytes["b"])
}

func TestAFewWritesOfALargePartComeFromTheLog(t *testing.T) {
	b := sourceOf("b", offered(1, 100, 400))
	b.Logged, b.LoggedRows = writes(7, 8), 4000
	jobs := plan(writes(7, 8), []*source{b})
	require.Len(t, jobs, 1)
	require.Equal(t, writes(7, 8), jobs[0].writes)
}

func TestManyUnflushedRowsAreFlushedFirstUnlessThatFailed(t *testing.T) {
	b := sourceOf("b")
	b.Unflushed, b.Logged, b.LoggedRows = writes(1, 900), writes(1, 900), 2*DefaultFlushRows
	jobs := plan(writes(1, 900), []*source{b})
	require.Len(t, jobs, 1)
	require.Equal(t, writes(1, 900), jobs[0].flush)

	b.mayFlush = false
	got, _ := fetched(plan(writes(1, 900), []*source{b}))
	require.Equal(t, writes(1, 900), got)
}

func withLargeHead(node quorum.NodeID, unflushed extent.Extent, rowsPerWrite int64) *source {
	s := sourceOf(node)
	s.Unflushed, s.Logged, s.LoggedRows = unflushed, writes(1, 1000), 1000*rowsPerWrite
	s.Pieces, s.PiecesRows = extent.All.Split(4), s.LoggedRows
	return s
}

func TestAFewWritesDoNotKeepASourceFromSharingAFlush(t *testing.T) {
	b, c := withLargeHead("b", writes(1, 1000), 1000), withLargeHead("c", writes(3, 1000), 1000)
	jobs := plan(writes(1, 1000), []*source{b, c})
	require.Len(t, jobs, 5)
	for i, keys := range b.Pieces {
		require.Equal(t, writes(3, 1000).Clip(keys), jobs[i].flush)
	}
	require.Equal(t, writes(1, 2), jobs[4].writes)
}

func TestFewRowsComeByIDIfACycleCannotTakeAllTheirPieces(t *testing.T) {
	b := withLargeHead("b", writes(1, 1000), 50)
	b.sliceBytes = 2000
	got, _ := fetched(plan(writes(1, 1000), []*source{b})[:1])
	require.Equal(t, writes(1, 1000), got)
}

func TestFewRowsOfManySeriesAreFlushedIfTheyAreMostOfTheirHead(t *testing.T) {
	for last, kind := range map[uint32]jobKind{400: byID, 600: flushing} {
		jobs := plan(writes(1, last), []*source{withLargeHead("b", writes(1, last), 50)})
		require.Equal(t, kind, jobs[0].kind())
	}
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
	load := map[quorum.NodeID]int64{}
	plans := [][]job{planBeside(load, writes(1, 900), day()), planBeside(load, writes(1, 900), day())}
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
			got, _ := fetched(plan(want, sources)[:1])
			require.True(t, got.Overlaps(want))
			want = want.Subtract(got)
		}
	})
}

func TestRowsThatCompressBadlyComeByIDIfMostOfTheirPartIsHeld(t *testing.T) {
	const rows = 100_000
	require.True(t, logIsCheaper(rows/4, rows/4*logRowBytes, rows, 10*rows))
	require.False(t, logIsCheaper(rows/4, rows/4*logRowBytes, rows, 2*rows), "the whole part is smaller")
	require.False(t, logIsCheaper(rows, rows*logRowBytes, rows, 50*rows), "a part that is mostly labels has them in the log too")
	require.False(t, logIsCheaper(rows/4, 300*rows, rows, 200*rows), "histograms are far larger in the log")
}
