package extent

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const today Day = 20823

const minute = 60_000

type timedWrite struct {
	id         WriteID
	minT, maxT int64
}

func drawWrites(t *rapid.T, day Day) []timedWrite {
	writes := make([]timedWrite, rapid.IntRange(0, 30).Draw(t, "writes"))
	for i := range writes {
		minT := day.Start() + rapid.Int64Range(0, 1439).Draw(t, "minute")*minute
		maxT := min(day.End(), minT+rapid.Int64Range(0, 40*minute).Draw(t, "length"))
		writes[i] = timedWrite{WriteID{rapid.SampledFrom(streams).Draw(t, "stream"), uint32(i + 1)}, minT, maxT}
	}
	return writes
}

func knownOf(writes []timedWrite) Known {
	var k Known
	for _, w := range writes {
		k = k.Union(Known{OfWrite(All, w.id), Times{}.With(IDs{}.Add(w.id), w.minT, w.maxT)})
	}
	return k
}

func TestTimeBoundsNeverHideAWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		day := rapid.SampledFrom([]Day{-1, today}).Draw(t, "day")
		writes := drawWrites(t, day)
		known := knownOf(writes).Clip(All.Split(2)[1])
		for _, w := range writes {
			at := rapid.Int64Range(w.minT, w.maxT).Draw(t, "at")
			require.True(t, known.During(at, at).IDs().Has(w.id))
			minT, maxT := known.Bounds(OfWrite(All, w.id), day)
			require.True(t, day.Start() <= minT && minT <= w.minT && w.maxT <= maxT && maxT <= day.End())
		}
		require.Equal(t, known.Extent, known.During(math.MinInt64, math.MaxInt64))
		require.True(t, known.During(day.End()+1, math.MaxInt64).IsEmpty())
	})
}

func TestBuilderEqualsUnionAndLeavesEarlierValuesAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := drawWrites(t, today)
		var b TimesBuilder
		built := map[int]Times{}
		for i, w := range writes {
			b.Add(w.id, w.minT, w.maxT)
			if rapid.Bool().Draw(t, "build") {
				built[i+1] = b.Build()
			}
		}
		for n, times := range built {
			require.Equal(t, knownOf(writes[:n]).Times, times)
		}
		shuffled := rapid.Permutation(writes).Draw(t, "order")
		cut := rapid.IntRange(0, len(writes)).Draw(t, "cut")
		require.True(t, b.Build().Equal(knownOf(shuffled[:cut]).Times.Union(knownOf(shuffled[cut:]).Times)))
	})
}

func TestTimeBoundsNarrowAGap(t *testing.T) {
	noon := today.Start() + 12*60*minute
	known := knownOf([]timedWrite{
		{WriteID{1, 1}, noon - 60*minute, noon - 59*minute},
		{WriteID{1, 2}, noon + minute, noon + 16*minute},
	})
	require.Equal(t, "[0,f]{1:2}", known.During(noon, today.End()).String())
	minT, maxT := known.Bounds(OfWrite(All, WriteID{1, 2}), today)
	require.Equal(t, []int64{noon, noon + 30*minute - 1}, []int64{minT, maxT})
	minT, maxT = known.Bounds(Extent{}, today)
	require.Less(t, maxT, minT)
}

func TestWritesWithoutUsableBoundsLieAtAnyTime(t *testing.T) {
	unbounded := Known{Extent: OfWrite(All, WriteID{1, 1})}
	tooWide := knownOf([]timedWrite{{WriteID{1, 1}, math.MinInt64, math.MaxInt64}})
	for _, known := range []Known{unbounded, tooWide} {
		require.Equal(t, known.Extent, known.During(today.End(), today.End()))
		minT, maxT := known.Bounds(known.Extent, today)
		require.Equal(t, []int64{today.Start(), today.End()}, []int64{minT, maxT})
	}
}

// fleetKnown is a busy node's day: 40 shards, each with 3 streams that wrote all day.
func fleetKnown() Known {
	var (
		spans []Extent
		times TimesBuilder
	)
	for shard, keys := range All.Split(40) {
		for stream := StreamID(3 * shard); stream < StreamID(3*shard+3); stream++ {
			spans = append(spans, Of(keys, IDsOf(Run{stream, 1, 96_000})))
			for slot := range uint32(96) {
				at := today.Start() + int64(slot)*SlotMillis
				times.Add(WriteID{stream, slot*1000 + 1}, at, at)
				times.Add(WriteID{stream, slot*1000 + 1000}, at, at)
			}
		}
	}
	return Known{UnionAll(spans...), times.Build()}
}

func BenchmarkAddWrite(b *testing.B) {
	known := fleetKnown()
	var times TimesBuilder
	times.Merge(known.Times)
	keys, id := known.Extent.Spans()[7].Keys, WriteID{21, 96_000}
	for b.Loop() {
		id.Seq++
		known.Extent = known.Extent.Union(OfWrite(keys, id))
		times.Add(id, today.End(), today.End())
	}
}

func BenchmarkClipDuring(b *testing.B) {
	known := fleetKnown()
	keys := known.Extent.Spans()[7].Keys
	for b.Loop() {
		known.Clip(keys).During(today.End()-5*minute, today.End())
	}
	encoded, _ := known.Clip(keys).MarshalBinary()
	b.ReportMetric(float64(len(encoded)), "bytes/cell")
}

func BenchmarkDigest(b *testing.B) {
	known := fleetKnown()
	for b.Loop() {
		known.Extent.Digest()
	}
}
