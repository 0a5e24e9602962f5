package head_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

// numbered returns a new pointer each time. Series 2n and 2n+1 share a key.
func numbered(i int) *rows.Series {
	labels := rowstest.Labels("m"+strconv.Itoa(i/2%5), "i", strconv.Itoa(i/2))
	return &rows.Series{Key: rows.KeyOf("a", labels), Tenant: string(rune('a' + i%2)), Labels: labels}
}

func spell(handles []*rows.Handle) []*rows.Series {
	series := make([]*rows.Series, len(handles))
	for i, h := range handles {
		series[i] = h.Series()
	}
	return series
}

func listOf(s *rows.Series, samples *rows.Samples) []rowstest.Row {
	return rowstest.List(&rows.Batch{Series: slices.Repeat([]*rows.Handle{s.Handle()}, samples.Len()), Samples: *samples})
}

func TestHeadMatchesAMapOfSamples(t *testing.T) {
	series := rapid.Map(rapid.IntRange(0, 40), numbered)
	times := rapid.OneOf(rapid.Int64Range(0, 10), rapid.Int64())
	rapid.Check(t, func(t *rapid.T) {
		h := head.New()
		model := map[rows.Series]*rows.Samples{}
		want := func(s *rows.Series, minT, maxT int64) []rowstest.Row {
			var samples rows.Samples
			if all := model[*s]; all != nil {
				samples = all.Clone()
			}
			samples.Normalize()
			samples.Trim(minT, maxT)
			return listOf(s, &samples)
		}
		var announced []rows.Series
		var cursor int

		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				b := rowstest.Batches(series, times).Draw(t, "batch")
				for range rapid.IntRange(1, 2).Draw(t, "copies") {
					h.Add(b.Pack())
				}
				for i, handle := range b.Series {
					s := handle.Series()
					if model[*s] == nil {
						model[*s] = new(rows.Samples)
					}
					model[*s].Append(b.Times[i], b.Values[i], b.Extra(i))
				}
			},
			"read": func(t *rapid.T) {
				s, minT, maxT := series.Draw(t, "series"), times.Draw(t, "min"), times.Draw(t, "max")
				samples := rows.Samples{Times: []int64{1}, Values: []uint64{1}}
				h.Read(s, minT, maxT, &samples)
				require.Equal(t, want(s, minT, maxT), listOf(s, &samples))
			},
			"list": func(t *rapid.T) {
				keys := extent.Range{First: series.Draw(t, "first").Key, Last: series.Draw(t, "last").Key}
				if keys.Last.Less(keys.First) {
					keys = rapid.SampledFrom([]extent.Range{extent.All, {First: keys.First, Last: keys.First}}).Draw(t, "keys")
				}
				inRange, flushed := []*rows.Series{}, []*rows.Series{}
				for s := range model {
					if keys.Contains(s.Key) {
						inRange = append(inRange, &s)
					}
				}
				slices.SortFunc(inRange, rows.Compare)
				require.Equal(t, inRange, spell(h.HandlesIn(keys)))
				for s, samples := range h.Sorted(keys) {
					flushed = append(flushed, cloned(s))
					require.Equal(t, want(s, math.MinInt64, math.MaxInt64), listOf(s, samples))
				}
				require.Equal(t, inRange, flushed)
			},
			"follow some keys": func(t *rapid.T) {
				ends := []extent.Key{series.Draw(t, "first").Key, series.Draw(t, "last").Key}
				keys := extent.Range{First: slices.MinFunc(ends, extent.Key.Compare), Last: slices.MaxFunc(ends, extent.Key.Compare)}
				all, _ := h.HandlesSince(cursor, extent.All)
				some, _ := h.HandlesSince(cursor, keys)
				require.ElementsMatch(t, slices.DeleteFunc(all, func(s *rows.Handle) bool { return !keys.Contains(s.Key) }), some)
			},
			"follow": func(t *rapid.T) {
				var fresh []*rows.Handle
				fresh, cursor = h.HandlesSince(cursor, extent.All)
				for _, s := range fresh {
					announced = append(announced, *s.Series())
				}
				require.ElementsMatch(t, slices.Collect(maps.Keys(model)), announced)
			},
		})
	})
}

func TestOrderHoldsUnderChurn(t *testing.T) {
	h := head.New()
	var all []*rows.Series
	for round, arriving := range []int{3000, 1, 10, 0, 20, 500, 7, 5000, 5000, 9000, 2, 5000, 6000} {
		b := new(rows.Batch)
		for range arriving {
			all = append(all, numbered(len(all)))
			b.Add(all[len(all)-1], 1, 1, "")
		}
		h.Add(b.Pack())
		if round%3 == 0 {
			yields := 0
			h.Tidy(func() {
				if yields++; yields == 2 { // which is in the middle of a merge
					h.Tidy(func() {})
				}
			})
		}
		require.True(t, slices.EqualFunc(slices.SortedFunc(slices.Values(all), rows.Compare), spell(h.HandlesIn(extent.All)), rows.Same))
	}
}

func TestAReaderSeesEveryEarlierAdd(t *testing.T) {
	const workers, steps = 4, 300
	h := head.New()
	missed := make([]int, workers)
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			var samples rows.Samples
			for step := range steps {
				b := new(rows.Batch)
				b.Add(numbered(worker), int64(step), uint64(step), "")
				b.Add(numbered(workers+step), int64(worker), 0, "")
				h.Add(b.Pack())
				h.Read(numbered(worker), 0, steps, &samples)
				missed[worker] += step + 1 - samples.Len()
				h.Read(numbered((worker+1)%workers), 0, steps, &samples)
				spell(h.HandlesIn(extent.All))
			}
		})
	}
	group.Wait()
	require.Equal(t, make([]int, workers), missed)
	require.EqualValues(t, 2*workers*steps, h.Rows())
}

// Scrapes repeat their series and their step, but for a row that is missed, late or has an extra. A client may send several together.
func TestRegularScrapesReadBack(t *testing.T) {
	for _, span := range []int{1, 2, 25} {
		series, want := make([]*rows.Handle, 1100), make([]rows.Samples, 1100)
		for i := range series {
			series[i] = numbered(i).Handle()
		}
		h, random := head.New(), rand.New(rand.NewPCG(1, 2))
		for first := 0; first < 100; first += span {
			var b rows.Batch
			for i, s := range series {
				for step := first; step < first+span; step++ {
					at, value, extra := int64(step)*15_000, random.Uint64()>>(i%64), ""
					switch odd := random.IntN(200); {
					case odd == 0:
						continue
					case odd == 1:
						at++
					case odd == 2 && first%10 == 0:
						extra = rows.EncodeExtra(rows.Extra{Start: 1})
					}
					b.Add(s, at, value, extra)
					want[i].Append(at, value, extra)
				}
			}
			h.Add(b.Pack())
			require.True(t, h.MayHaveRows(0, 1, int64(first+span-1)*15_000, math.MaxInt64))
		}
		for i, s := range series {
			var got rows.Samples
			h.Read(s, math.MinInt64, math.MaxInt64, &got)
			require.Equal(t, listOf(s.Series(), &want[i]), listOf(s.Series(), &got))
		}
	}
}

func TestIndexingCompressesSteadySeries(t *testing.T) {
	const steps = 1000
	b, s := new(rows.Batch), numbered(0)
	for step := range steps {
		b.Add(s, int64(step)*15_000, math.Float64bits(float64(step*7)), "")
	}
	h := head.New()
	h.Add(b.Pack())
	require.Equal(t, b.Pack().Bytes(), h.Bytes())
	h.Index()
	require.Less(t, h.Bytes(), int64(4*steps))
}

func cloned(s *rows.Series) *rows.Series {
	return &rows.Series{Key: s.Key, Tenant: s.Tenant, Labels: strings.Clone(s.Labels)}
}
