package rows_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestCanonicalLabelsAreWhatRemoteWriteSends(t *testing.T) {
	text := rapid.OneOf(rapid.StringN(1, 8, -1), rapid.StringN(100, 200, -1))
	rapid.Check(t, func(t *rapid.T) {
		set := labels.FromMap(rapid.MapOf(text, text).Draw(t, "labels"))
		sent, err := (&prompb.TimeSeries{Labels: prompb.FromLabels(set, nil)}).Marshal()
		require.NoError(t, err)

		encoded := rows.EncodeLabels(set)
		require.Equal(t, string(sent), encoded)
		require.True(t, labels.Equal(set, rows.DecodeLabels(encoded)))
		set.Range(func(l labels.Label) { require.Equal(t, l.Value, rows.LabelValue(encoded, l.Name)) })
	})
}

func TestEmptyLabelValuesAreDropped(t *testing.T) {
	require.Equal(t, rowstest.Labels("up"), rowstest.Labels("up", "job", ""))
}

// Keys are on disk and decide placement, so a change here loses rows.
func TestKeysNeverChange(t *testing.T) {
	key := rows.KeyOf("acme", rowstest.Labels("up", "job", "node"))
	require.Equal(t, extent.Key{Hi: 0x44ad9865dd298ff3, Lo: 0xcea15715d363446f}, key)
	require.True(t, rows.MetricRange("acme", "up").Contains(key))
	require.True(t, rows.TenantRange("acme").Covers(rows.MetricRange("acme", "up")))
	require.False(t, rows.MetricRange("acme", "down").Contains(key))
	require.False(t, rows.TenantRange("other").Contains(key))
}

func TestSeriesWithOneKeyStayApart(t *testing.T) {
	a := rows.NewSeries("a", rowstest.Labels("up"))
	b := &rows.Series{Key: a.Key, Tenant: "b", Labels: a.Labels}
	require.False(t, rows.Same(a, b))
	require.Negative(t, rows.Compare(a, b))
	require.True(t, rows.Same(a, rows.NewSeries("a", a.Labels)))
}

type sample struct {
	time  int64
	value uint64
	extra string
}

// Few distinct parts make ties and repeats common.
var sampleLists = rapid.SliceOf(rapid.Custom(func(t *rapid.T) sample {
	return sample{
		rapid.Int64Range(-3, 8).Draw(t, "time"),
		rapid.SampledFrom([]uint64{0, 1, value.StaleNaN, math.MaxUint64}).Draw(t, "value"),
		rapid.SampledFrom([]string{"", "", "", "a", "b"}).Draw(t, "extra"),
	}
}))

func columns(list []sample) *rows.Samples {
	s := new(rows.Samples)
	for _, x := range list {
		s.Append(x.time, x.value, x.extra)
	}
	return s
}

func listOf(s *rows.Samples) (list []sample) {
	for i := range s.Len() {
		list = append(list, sample{s.Times[i], s.Values[i], s.Extra(i)})
	}
	return list
}

func sortedSet(lists ...[]sample) []sample {
	set := map[sample]bool{}
	for _, x := range slices.Concat(lists...) {
		set[x] = true
	}
	return slices.SortedFunc(maps.Keys(set), func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.value, b.value), strings.Compare(a.extra, b.extra))
	})
}

func TestSamplesBehaveAsASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := sampleLists.Draw(t, "a"), sampleLists.Draw(t, "b")
		s, other := columns(a), columns(b)
		s.Normalize()
		other.Normalize()
		require.Equal(t, sortedSet(a), listOf(s))

		s.Merge(other)
		require.Equal(t, sortedSet(a, b), listOf(s))
		require.Equal(t, sortedSet(b), listOf(other))

		minT, maxT := rapid.Int64Range(-4, 9).Draw(t, "min"), rapid.Int64Range(-4, 9).Draw(t, "max")
		s.Trim(minT, maxT)
		outside := func(x sample) bool { return x.time < minT || x.time > maxT }
		require.Equal(t, sortedSet(slices.DeleteFunc(sortedSet(a, b), outside)), listOf(s))
	})
}

func TestNormalizeSortsALongBackfill(t *testing.T) {
	var newestFirst []sample
	for i := range 1000 {
		newestFirst = append(newestFirst, sample{time: int64(-i / 3), value: uint64(i % 2)})
	}
	s := columns(newestFirst)
	s.Normalize()
	require.Equal(t, sortedSet(newestFirst), listOf(s))
}

func TestOnePerTimePrefersARealValueToAStaleMarker(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := sortedSet(sampleLists.Draw(t, "samples"))
		winners := map[int64]sample{}
		for _, stale := range []bool{true, false} {
			for _, x := range all {
				if stale == (x.value == value.StaleNaN) {
					winners[x.time] = x
				}
			}
		}
		s := columns(all)
		s.OnePerTime()
		require.Equal(t, sortedSet(slices.Collect(maps.Values(winners))), listOf(s))
	})
}

func TestExtrasSurviveBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		extra := rowstest.Extras().Draw(t, "extra")
		encoded := rows.EncodeExtra(extra)
		decoded, err := rows.DecodeExtra(encoded)
		require.NoError(t, err)

		require.Equal(t, extra.Start, decoded.Start)
		require.Equal(t, extra.Value(), decoded.Value())
		require.Equal(t, extra.Histogram != nil || extra.FloatHistogram != nil, rows.IsHistogram(encoded))
		require.Equal(t, extra == rows.Extra{}, encoded == "")
		if h := extra.Histogram; h != nil {
			require.True(t, h.Equals(decoded.Histogram))
			require.Equal(t, h.CounterResetHint, decoded.Histogram.CounterResetHint)
		}
		if h := extra.FloatHistogram; h != nil {
			require.True(t, h.Equals(decoded.FloatHistogram))
			require.Equal(t, h.CounterResetHint, decoded.FloatHistogram.CounterResetHint)
		}
	})
}

func FuzzDecodeExtra(f *testing.F) {
	for seed := range 8 {
		f.Add(rows.EncodeExtra(rowstest.Extras().Example(seed)))
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		extra, err := rows.DecodeExtra(encoded)
		if err != nil {
			require.ErrorIs(t, err, rows.ErrMalformed)
			return
		}
		canonical := rows.EncodeExtra(extra)
		again, err := rows.DecodeExtra(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, rows.EncodeExtra(again))
	})
}

func FuzzCutLabel(f *testing.F) {
	f.Add(rowstest.Labels("up", "long", strings.Repeat("x", 300)))
	f.Fuzz(func(t *testing.T, encoded string) {
		if name, value, rest, ok := rows.CutLabel(encoded); ok {
			require.Equal(t, encoded, string(rows.AppendLabel(nil, name, value))+rest)
		}
	})
}
