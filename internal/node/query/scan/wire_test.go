package scan

import (
	"math"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

func FuzzSeries(f *testing.F) {
	samples := rows.Samples{Times: []int64{math.MinInt64, 0, math.MaxInt64}, Values: []uint64{0, math.MaxUint64, 1}, Extras: []string{"", "x", ""}}
	seed := []Series{{rows.NewSeries("t", "labels"), samples}}
	decoded, err := DecodeSeries(EncodeSeries(seed), "t")
	require.NoError(f, err)
	require.Equal(f, seed, decoded)

	f.Add(EncodeSeries(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		series, err := DecodeSeries(data, "t")
		if err != nil {
			return
		}
		again, err := DecodeSeries(EncodeSeries(series), "t")
		require.NoError(t, err)
		require.Equal(t, series, again)
	})
}

func FuzzGroups(f *testing.F) {
	plan := &pushdown.Plan{Steps: 10}
	seed := []*pushdown.Group{{Labels: "labels", From: 7, Aggregates: []pushdown.Aggregate{{Value: 1, Count: 1}, {}, {Value: 1e100, Carry: 1, Count: 200}}}}
	decoded, err := DecodeGroups(EncodeGroups(seed), plan)
	require.NoError(f, err)
	require.Equal(f, seed, decoded)

	f.Add(EncodeGroups(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		groups, _ := DecodeGroups(data, plan)
		for _, g := range groups {
			require.True(t, g.From >= 0 && g.From+len(g.Aggregates) <= plan.Steps)
		}
	})
}

func FuzzSelection(f *testing.F) {
	seed, err := cbor.Marshal(Selection{Tenant: "t", Matchers: matchers{
		labels.MustNewMatcher(labels.MatchRegexp, "__name__", "a|b"), labels.MustNewMatcher(labels.MatchNotEqual, "pod", "\xff"),
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var sel Selection
		if cbor.Unmarshal(data, &sel) != nil {
			return
		}
		for _, keys := range sel.Keys() {
			require.True(t, rows.TenantRange(sel.Tenant).Covers(keys))
		}
	})
}
