package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

func drawBatch(t *rapid.T) *rows.Batch {
	batch := &rows.Batch{}
	for range rapid.IntRange(1, 40).Draw(t, "rows") {
		n := rapid.IntRange(0, 59).Draw(t, "series")
		set := labels.FromStrings("__name__", fmt.Sprint("m", n%3), "pod", fmt.Sprint(n/3), fmt.Sprint("odd", n%7), "yes")
		series := rows.NewSeries(tenant, rows.EncodeLabels(set))
		series.Key.Lo &^= 1<<61 - 1 // many series share a key
		if rapid.IntRange(0, 9).Draw(t, "stranger") == 0 {
			series.Tenant = stranger
		}
		extra := rows.EncodeExtra(rows.Extra{Start: rapid.Int64Range(0, 1).Draw(t, "start")})
		batch.Add(series, drawTime(t), rapid.Uint64Range(0, 2).Draw(t, "value"), extra)
	}
	return batch
}

func drawTime(t *rapid.T) int64 { return noon + rapid.Int64Range(0, 12).Draw(t, "time")*4*hour }

func drawRequest(t *rapid.T) query.Request {
	req := query.Request{Tenant: tenant, MinTime: drawTime(t) - 12*hour, MaxTime: drawTime(t) + 12*hour}
	req.Matchers = rapid.SliceOfN(rapid.SampledFrom([]*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", "m0"),
		labels.MustNewMatcher(labels.MatchRegexp, "__name__", "m0|m2"),
		labels.MustNewMatcher(labels.MatchNotEqual, "__name__", "m1"),
		labels.MustNewMatcher(labels.MatchEqual, "pod", "1"),
		labels.MustNewMatcher(labels.MatchRegexp, "pod", "1.+"),
		labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "[0-7]"),
		labels.MustNewMatcher(labels.MatchEqual, "odd0", ""),
		labels.MustNewMatcher(labels.MatchEqual, "odd1", "yes"),
	}), 0, 2).Draw(t, "matchers")
	return req
}

// checkRequest compares every kind of answer with a plain filter of the saved rows.
func (s *story) checkRequest(through *querytest.Node, req query.Request, saved []*rows.Batch) {
	lines, series, names, pods := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, batch := range saved {
		for i, handle := range batch.Series {
			one := handle.Series()
			if one.Tenant == tenant && scan.Match(req.Matchers, one.Labels) && req.MinTime <= batch.Times[i] && batch.Times[i] <= req.MaxTime {
				lines[spell(one, &batch.Samples, i)], series[one.String()], pods[rows.LabelValue(one.Labels, "pod")] = true, true, true
				for name := range rows.AllLabels(one.Labels) {
					names[name] = true
				}
			}
		}
	}
	ctx, sorted := context.Background(), func(set map[string]bool) []string { return slices.Sorted(maps.Keys(set)) }
	require.Equal(s.t, sorted(lines), s.whole(through, req))

	var streamed []*rows.Series
	req.LabelsOnly = true
	_, err := through.Reader.Stream(ctx, req, func(one query.Series) error {
		require.True(s.t, series[one.String()] && (len(streamed) == 0 || rows.Compare(streamed[len(streamed)-1], one.Series) < 0))
		streamed = append(streamed, one.Series)
		return nil
	})
	require.NoError(s.t, err)
	require.Len(s.t, streamed, len(series))

	got, _, err := through.Reader.LabelNames(ctx, req)
	require.NoError(s.t, err)
	require.Equal(s.t, sorted(names), got)
	got, _, err = through.Reader.LabelValues(ctx, req, "pod")
	require.NoError(s.t, err)
	require.Equal(s.t, sorted(pods), got)
}

// Each write misses one replica or none, one replica rots, and the shard splits.
// Pages are tiny, and heads and days are indexed now and then.
func TestAnswersAreExactOverRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := querytest.Options{BlockBytes: 128, PageRows: rapid.SampledFrom([]int64{1, 100, 0}).Draw(t, "page")}
		tell(t, options, func(s *story) {
			var saved []*rows.Batch
			member := func() int { return rapid.IntRange(0, quorum.Replicas-1).Draw(t, "member") }
			for range rapid.IntRange(1, 30).Draw(t, "steps") {
				switch rapid.SampledFrom([]string{"write", "write", "flush", "follow", "index", "damage", "split", "query", "query", "query"}).Draw(t, "step") {
				case "write":
					saved = append(saved, drawBatch(t))
					s.Write(saved[len(saved)-1], s.Nodes[member()], s.Nodes[member()], s.a, s.Nodes[1+member()%2])
				case "flush":
					s.Nodes[member()].Flush()
				case "follow":
					s.Nodes[member()].Follow()
				case "index":
					s.Nodes[member()].Index()
				case "damage":
					s.damage(s.a, drawBatch(t).Series[0].Key)
				case "split":
					cut := drawBatch(t).Series[0].Key
					if old := s.a.Shards(extent.Range{First: cut, Last: cut})[0].Keys; old.First != cut {
						s.Publish(s.Nodes[:quorum.Replicas],
							querytest.Record(extent.Range{First: old.First, Last: cut.Prev()}, s.a, s.b, s.c),
							querytest.Record(extent.Range{First: cut, Last: old.Last}, s.c, s.b, s.a))
					}
				case "query":
					s.checkRequest(rapid.SampledFrom(s.Nodes).Draw(t, "through"), drawRequest(t), saved)
				}
			}
		})
	})
}

func TestALargeSelectionComesInBoundedPages(t *testing.T) {
	const pageRows = 20_000
	tell(t, querytest.Options{BlockBytes: 4096, PageRows: pageRows}, func(s *story) {
		for step := range int64(12) {
			if s.save(scrape("up", 5000, noon+step)); step%5 == 4 {
				s.a.Flush()
			}
		}
		req, pages := everything(), 0
		req.Charge = func(cost query.Cost) error {
			pages++
			require.LessOrEqual(t, cost.Samples, int64(5*pageRows))
			return nil
		}
		require.Equal(t, s.saved, s.whole(s.a, req))
		require.Greater(t, pages, 1)

		tooDear := errors.New("too dear")
		req.Charge = func(query.Cost) error { return tooDear }
		before := s.count(s.a, "pages")
		_, err := s.a.Reader.Select(context.Background(), req)
		require.ErrorIs(t, err, tooDear)
		require.Equal(t, before+1, s.count(s.a, "pages"), "no page is read after the limit")
	})
}
