package labelindex_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
)

var scope = labelindex.Scope{Tenant: "t", Keys: rows.TenantRange("t")}

func newIndex() *labelindex.Index {
	cache := labelindex.NewCache(1 << 30)
	cache.Get(scope)
	return cache.Get(scope)
}

func series(pairs ...string) *rows.Series {
	return rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings(pairs...)))
}

func writes(first, last uint32) extent.Extent {
	return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
}

func equal(name, value string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, name, value)}
}

func TestNoMatchingSeriesIsEverOmitted(t *testing.T) {
	value := rapid.SampledFrom([]string{"", "a", "b", "ab", "c"})
	name := rapid.SampledFrom([]string{"x", "y", "z", "unused"})
	matcher := rapid.Custom(func(t *rapid.T) *labels.Matcher {
		pattern := rapid.OneOf(value, rapid.SampledFrom([]string{"a|b", "a|a", "a|", ".*", ".+", "a.*", "(?i)A"}))
		return labels.MustNewMatcher(labels.MatchType(rapid.IntRange(0, 3).Draw(t, "type")), name.Draw(t, "name"), pattern.Draw(t, "value"))
	})
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *rows.Series {
			return series("x", value.Draw(t, "x"), "y", value.Draw(t, "y"), "z", value.Draw(t, "z"))
		}), 0, 200).Draw(t, "series")
		matchers := rapid.SliceOfN(matcher, 0, 3).Draw(t, "matchers")
		index := newIndex()
		index.Add(all)

		keys, narrowed := index.Keys(context.Background(), matchers)
		require.True(t, slices.IsSortedFunc(keys, extent.Key.Compare))
		witnesses := index.Witnesses(context.Background(), labelindex.Wording{Matchers: matchers, Name: "x", Within: extent.Ranges{extent.All}, Found: []string{"a"}}, true)
		for _, s := range all {
			if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(rows.LabelValue(s.Labels, m.Name)) }) {
				continue
			}
			require.True(t, !narrowed || slices.Contains(keys, s.Key), "%v", s)
			x := rows.LabelValue(s.Labels, "x")
			require.Equal(t, x != "" && x != "a", slices.Contains(witnesses, s.Key), "%v", s)
		}
	})
}

func TestSeriesThatShareAKeyAreBothIndexed(t *testing.T) {
	first, twin := series("pod", "a"), series("pod", "b")
	twin.Key = first.Key
	stranger := &rows.Series{Key: first.Key.Next(), Tenant: "other", Labels: twin.Labels}
	index := newIndex()
	index.Add([]*rows.Series{first, twin, stranger, series("pod", "c")})

	keys, narrowed := index.Keys(context.Background(), equal("pod", "b"))
	require.True(t, narrowed)
	require.Equal(t, []extent.Key{first.Key}, keys)
}

func TestCoversOnlyWhatWasAddedInFull(t *testing.T) {
	index := newIndex()
	index.Fill(writes(1, 4), func() bool { return false })
	require.False(t, index.Covers(writes(1, 1)))

	index.Fill(writes(1, 4), func() bool {
		index.Fill(writes(5, 9), func() bool { return true }) // gives way to the first
		return true
	})
	require.True(t, index.Covers(writes(2, 4)))
	require.False(t, index.Covers(writes(2, 5)))
}

func TestFollowsAGrowingHead(t *testing.T) {
	index, h := newIndex(), head.New()
	for seq := uint32(1); seq < 5; seq++ {
		s := series("pod", fmt.Sprint(seq))
		batch := &rows.Batch{}
		batch.Add(s, 0, 0, "")
		batch.Add(series("pod", "constant"), 0, 0, "")
		h.Add(batch.Pack())
		require.False(t, index.Follow(h, writes(1, seq), 0))
		require.False(t, index.Covers(writes(1, seq)))
		require.True(t, index.Follow(h, writes(1, seq), 2))

		require.True(t, index.Covers(writes(1, seq)))
		keys, _ := index.Keys(context.Background(), equal("pod", fmt.Sprint(seq)))
		require.Equal(t, []extent.Key{s.Key}, keys)
	}
}

func TestCacheStaysWithinItsLimit(t *testing.T) {
	const limit = 64 << 10
	cache := labelindex.NewCache(limit)
	fill := func(day extent.Day, n int) (labelindex.Scope, bool) {
		scope := labelindex.Scope{Tenant: "t", Day: day, Keys: extent.All}
		require.Nil(t, cache.Get(scope), "the first use scans")
		index := cache.Get(scope)
		for i := range n {
			index.Add([]*rows.Series{series("pod", fmt.Sprint(i))})
		}
		kept := cache.Keep(index)
		require.LessOrEqual(t, cache.Bytes(), int64(limit))
		return scope, kept
	}
	for day := range extent.Day(20) {
		_, kept := fill(day, 100)
		require.True(t, kept)
	}
	huge, kept := fill(20, 1000)
	require.False(t, kept)
	require.Nil(t, cache.Get(huge), "an index that cannot fit is not tried again")
}

func TestASearchThatIsGivenUpMatchesNoMoreAndOmitsNothing(t *testing.T) {
	index, matchers := newIndex(), []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "x", "a.*")}
	index.Add([]*rows.Series{series("x", "a"), series("x", "b"), series("x", "c")})
	ctx, cancel := context.WithCancel(t.Context())
	_, narrowed := index.Keys(ctx, matchers)
	require.True(t, narrowed)
	cancel()
	_, narrowed = index.Keys(ctx, matchers)
	require.False(t, narrowed)
}
