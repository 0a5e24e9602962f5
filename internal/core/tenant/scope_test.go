package tenant_test

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func scopeOf(t require.TestingT, id tenant.DeletionID, texts ...string) *tenant.Scope {
	selectors, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(texts)
	require.NoError(t, err)
	s := &tenant.Scope{ID: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	require.NoError(t, s.Select(selectors))
	return s
}

// A stored deletion must select the same series for good, whatever a later version of a library makes of its text.
func TestStoredSelectorsKeepTheirMeaning(t *testing.T) {
	for stored, values := range map[string]struct{ in, out []string }{
		`{v="a"}`:             {[]string{"a"}, []string{"", "A", "aa", "a\n"}},
		`{v="\xff\"é\n"}`:     {[]string{"\xff\"é\n"}, []string{"é"}},
		`{v!=""}`:             {[]string{"a"}, []string{""}},
		`{v=~"a|b"}`:          {[]string{"a", "b"}, []string{"", "ab", "a\n", "xa"}},
		`{v=~".+@.+"}`:        {[]string{"a@b", "\n@\n", "é@é"}, []string{"@b", "a@", "ab"}},
		`{v=~"a.c"}`:          {[]string{"abc", "a\nc", "aéc"}, []string{"ac", "abbc", "abcd"}},
		`{v=~"(?i)k"}`:        {[]string{"k", "K", "\u212a"}, []string{"kk"}},
		`{v=~"\\d{2}\\w\\s"}`: {[]string{"12_ "}, []string{"12é ", "١٢a ", "12a\u00a0"}},
		`{v=~"^a$"}`:          {[]string{"a"}, []string{"a\n", "\na"}},
		`{v!~"a.*",v!=""}`:    {[]string{"ba"}, []string{"", "a", "a\n"}},
	} {
		s := &tenant.Scope{Selectors: []string{stored}}
		for _, value := range slices.Concat(values.in, values.out) {
			selects := s.Selects(rows.EncodeLabels(labels.FromStrings(rows.MetricName, "m", "v", value)))
			require.Equal(t, slices.Contains(values.in, value), selects, "%s on %q", stored, value)
		}
	}
	redacted := &tenant.Scope{Salt: 1, Selectors: []string{`{v="#rmEhyIulVfZMPYEhI-t5nRKA"}`}}
	require.True(t, redacted.Selects(rows.EncodeLabels(labels.FromStrings("v", "a"))))
}

func TestSelectorsThatAreEmptyOrCostlyAreRefused(t *testing.T) {
	for text, why := range map[string]string{
		`{v=""}`: "needs a matcher", `{v=~".*"}`: "needs a matcher", `{v!="a"}`: "needs a matcher", `{}`: "needs a matcher",
		`{v=~".*(a.*(b.*c).*).*x"}`: "too costly", `{v=~"[ab]{1000}"}`: "too costly",
		`{v="` + strings.Repeat("a", tenant.MaxSelectorBytes) + `"}`: "over the limit",
	} {
		selectors, err := parser.NewParser(parser.Options{}).ParseMetricSelectors([]string{"fine", text})
		require.NoError(t, err)
		require.ErrorContains(t, (&tenant.Scope{ID: 1}).Select(selectors), why, "%.40s", text)
	}
	require.Error(t, (&tenant.Scope{ID: 1}).Select(nil))
	require.False(t, (&tenant.Scope{ID: 1, Selectors: []string{`{v="a"}`, `{v=~"("}`}}).Selects(rows.EncodeLabels(labels.FromStrings("v", "a"))))
}

func TestASieveFindsWhatEachMatcherWould(t *testing.T) {
	names, values := rapid.SampledFrom([]string{rows.MetricName, "a", "b.c"}), rapid.SampledFrom([]string{"", "secret", "y", "secret|y"})
	rapid.Check(t, func(t *rapid.T) {
		series := labels.NewBuilder(labels.EmptyLabels())
		for range 3 {
			series.Set(names.Draw(t, "name"), values.Draw(t, "value"))
		}
		var sieve tenant.Sieve
		var want tenant.Scopes
		for id := range tenant.DeletionID(12) {
			s, selects := &tenant.Scope{ID: id + 1, Salt: rapid.Uint64Max(2).Draw(t, "salt")}, false
			selectors := rapid.SliceOfN(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *labels.Matcher {
				return labels.MustNewMatcher(labels.MatchType(rapid.IntRange(0, 3).Draw(t, "type")), names.Draw(t, "name"), values.Draw(t, "value"))
			}), 1, 2), 1, 2).Draw(t, "selectors")
			if s.Select(selectors) != nil {
				continue
			}
			for _, matchers := range selectors {
				selects = selects || !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
			}
			encoded, err := cbor.Marshal(tenant.SeriesDeletion{Scope: s})
			require.NoError(t, err)
			require.False(t, s.Salt != 0 && strings.Contains(string(encoded), "secret"))
			var stored tenant.SeriesDeletion
			require.NoError(t, cbor.Unmarshal(encoded, &stored))
			if sieve.Scopes = append(sieve.Scopes, stored.Scope); selects {
				want = append(want, stored.Scope)
			}
		}
		sieve.Selecting(rows.EncodeLabels(labels.FromStrings(names.Draw(t, "another's name"), values.Draw(t, "its value"))))
		for range 2 { // the second verdict may be remembered
			require.ElementsMatch(t, want, sieve.Selecting(rows.EncodeLabels(series.Labels())))
		}
	})
}

func TestAnExemptRowIsSparedAndReadAsItWasSent(t *testing.T) {
	older, newer := scopeOf(t, 9, "m"), scopeOf(t, 2, `{v="a"}`)
	policy := tenant.Policy{Series: tenant.SeriesDeletions{}.With(tenant.SeriesDeletion{Scope: older, Stage: tenant.Hidden})}
	series := rows.NewSeries("acme", rows.EncodeLabels(labels.FromStrings(rows.MetricName, "m", "v", "a")))
	for _, extra := range []rows.Extra{{}, {Start: 5}, {Start: 5, Histogram: &histogram.Histogram{Schema: 3, Count: 1, ZeroCount: 1}}} {
		sent, batch := rows.EncodeExtra(extra), rows.NewBatch(1)
		batch.Add(series, 7, 1, sent)
		require.True(t, policy.DeletesAny(batch))
		policy.Exempt(batch)
		require.False(t, policy.DeletesAny(batch))
		require.True(t, newer.Takes(7, batch.Extra(0)))
		decoded, err := rows.DecodeExtra(batch.Extra(0))
		require.NoError(t, err)
		require.Equal(t, extra, decoded)

		both := batch.Clone()
		both.Append(7, 1, sent)
		both.Normalize()
		afterUndo := both.Clone()
		older.Drop(&both)
		for _, read := range []rows.Samples{both, afterUndo} {
			read.ForgetExemptions()
			require.Equal(t, 1, read.Len())
			require.Equal(t, rows.Row{Time: 7, Value: 1, Extra: sent}, read.Row(0))
		}
	}
}

func TestAJoinKeepsEveryPurgeAndLeavesWhatOneBranchDeletesUnconfirmed(t *testing.T) {
	branch := func(tenure uint64, stages ...tenant.SeriesStage) tenant.Policies {
		table, policy := tenant.Policies{}.StampedBy(tenure, 5), &tenant.Policy{Name: "acme", Version: 5}
		for i, stage := range stages {
			if stage != 0 {
				policy.Series = policy.Series.With(tenant.SeriesDeletion{Scope: scopeOf(t, tenant.DeletionID(i+1), "m"), Stage: stage})
			}
		}
		policy.By = table.Stamp()
		return table.With(5, []*tenant.Policy{policy})
	}
	stagesOf := func(list tenant.SeriesDeletions) (stages []tenant.SeriesStage) {
		for id := range tenant.DeletionID(5) {
			stages = append(stages, list.Find(id+1).Stage)
		}
		return stages
	}
	const hidden, givenUp, purged = tenant.Hidden, tenant.GivenUp, tenant.Purged
	a, b := branch(1, hidden, hidden, purged, 0, givenUp), branch(2, hidden, 0, 0, givenUp, hidden)
	for _, joined := range []tenant.Policies{tenant.Join(a, b), tenant.Join(b, a)} {
		policy := joined.Of("acme").Clone()
		require.Equal(t, []tenant.SeriesStage{hidden, 0, purged, 0, hidden}, stagesOf(policy.Series))
		require.Len(t, policy.Scopes(nil), 5, "writes are exempt from them all")
		require.Equal(t, []tenant.SeriesStage{0, 0, purged, 0, 0}, stagesOf(policy.Suspended().Series))
		policy.Confirm(0)
		require.Equal(t, []tenant.SeriesStage{hidden, hidden, purged, givenUp, givenUp}, stagesOf(policy.Series))
	}
	require.Empty(t, a.WithdrawUnseenPurges([]tenant.Policies{b}).Purges(), "no witness has that purge")
}

// Release 0.8.0 has stored such deletions. Each expression is another class of 256 characters, which Prometheus would list.
func TestStoredDeletionsTakeBoundedMemory(t *testing.T) {
	const deletions, each = 50, 140
	liveBytes := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, sieve := liveBytes(), &tenant.Sieve{}
	for d := range deletions {
		scope := &tenant.Scope{ID: tenant.DeletionID(1 + d)}
		for i := range each {
			first := rune(0x100 + d*each + i)
			scope.Selectors = append(scope.Selectors, fmt.Sprintf(`{a=~"[%c-%c]"}`, first, first+255))
		}
		sieve.Scopes = append(sieve.Scopes, scope)
	}
	require.Empty(t, sieve.Selecting(rows.EncodeLabels(labels.FromStrings("a", "x"))))
	require.Equal(t, sieve.Scopes[:1], sieve.Selecting(rows.EncodeLabels(labels.FromStrings("a", "\u0100"))))
	require.Less(t, liveBytes()-before, int64(pattern.StoredBytes+4<<20))
	require.Equal(t, each, sieve.Scopes[0].Expressions())
}

func TestASelectorWithTheReplacementCharacterIsStored(t *testing.T) {
	s := scopeOf(t, 1, `{"c\ufffd"="M\ufffdnchen"}`)
	require.True(t, s.Selects(rows.EncodeLabels(labels.FromStrings("c\ufffd", "M\ufffdnchen"))))
}
