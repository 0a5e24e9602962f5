package prom

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// writePairs writes 20 pairs of x, which count minutes. Agent a dies after 3 rows.
func (f *fixture) writePairs(label string) {
	for pod := range 20 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod), label, "a"), 0, 1, 2))
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod), label, "b"), 0, 1, 2, 3, 4, 5))
	}
}

func (f *fixture) answers(request, part string) {
	status, body := f.ask(request)
	require.Equal(f.t, http.StatusOK, status, body)
	require.Contains(f.t, body, part, request)
}

func TestAReplicaEvaluatesTwinsOnlyIfItHasThemAll(t *testing.T) {
	plan := &pushdown.Plan{Step: 1, Steps: 2, Window: 1, ReplicaLabel: pairs.DefaultLabel}
	rollUp := func(f *fixture, plan *pushdown.Plan) error {
		req := query.Request{Tenant: "t", Matchers: []*labels.Matcher{{Name: rows.MetricName, Value: "x"}}}
		_, _, err := f.cfg.Reader.Rollup(t.Context(), req, plan)
		return err
	}
	whole := newFixture(t, querytest.Options{}, engine.Config{})
	whole.writePairs(pairs.DefaultLabel)
	require.NoError(t, rollUp(whole, plan))
	require.ErrorIs(t, rollUp(whole, plan.Slice(0, 1)), pushdown.ErrPaired)

	split := newFixture(t, querytest.Options{}, engine.Config{})
	querytest.SplitMetric(split.Cluster, "x")
	split.writePairs(pairs.DefaultLabel)
	require.ErrorIs(t, rollUp(split, plan), pushdown.ErrPaired)
	split.answers("query?query=sum(count_over_time(x[1h]))&time=300", `"120"`)

	// Only the first page has a series with the label. Its twin, which lacks it, is on the last.
	paged := newFixture(t, querytest.Options{PageRows: 100}, engine.Config{})
	var plain, labelled []*rows.Series
	for pod := range 50 {
		batch := minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), 1)
		plain = append(plain, batch.Series[0].Series())
		paged.Write(batch)
	}
	last := slices.MaxFunc(plain, rows.Compare)
	for agent := range 1000 {
		labelled = append(labelled, querytest.FromAgent(minutely(labels.EmptyLabels(), 1), last, fmt.Sprint(agent)).Series[0].Series())
	}
	paged.Write(minutely(rows.DecodeLabels(slices.MinFunc(labelled, rows.Compare).Labels), 1))
	paged.answers("query?query=sum(x)&time=0", `"50"`)
}

func TestTwinsCountOnceUnlessToldOtherwise(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writePairs(pairs.DefaultLabel)
	for request, part := range map[string]string{
		`query?time=300&query=sum(x)`:                             `"100"`,
		`query?time=300&query=sum(x @ 300)`:                       `"100"`,
		`query?time=300&query=x{pod="1"}`:                         `[{"metric":{"__name__":"x","pod":"1"},"value":[300,"5"]}]`,
		`query?time=300&query=sum(x)&dedup=false`:                 `"140"`,
		`query?time=300&query=sum(x{__replica__="a"})`:            `"40"`,
		`query?time=300&query=sum(x{__replica__!=""} @ 300)`:      `"140"`,
		`query?time=300&query=sum(x{__replica__="a"}) / sum(x)`:   `"0.4"`,
		`query?time=300&query=sum by (__replica__) (x)`:           `{"__replica__":"a"},"value":[300,"40"]`,
		`query?time=300&query=sum(max without (__replica__) (x))`: `"100"`,
		`query_range?query=count(x)&start=0&end=300&step=300`:     `[[0,"20"],[300,"20"]]`,
		`label/__replica__/values`:                                `["a","b"]`,
		`series?match[]=x{pod="1"}`:                               `"__replica__":"b"`,
		`export?match[]=x{pod="1"}`:                               `"__replica__":"b"`,
	} {
		f.answers(request, part)
	}
	f.fails("query?query=x&dedup=maybe", http.StatusBadRequest, "dedup")

	f = newFixture(t, querytest.Options{}, limited(engine.Limits{ReplicaLabel: "prometheus_replica", SeparateReplicas: true}))
	f.writePairs("prometheus_replica")
	f.answers("query?time=300&query=sum(x)", `"140"`)
	f.answers("query?time=300&query=sum(x)&dedup=true", `"100"`)
}

// Agent b's clock is 100 s ahead, so its first histogram after a's death is behind a's last.
func TestASwitchBetweenHistogramsIsNoReset(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for agent, scrapes := range map[string]struct{ count, ahead int64 }{"a": {5, 0}, "b": {10, 100_000}} {
		batch, series := &rows.Batch{}, rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "h")))
		for i := range scrapes.count {
			extra := rows.Extra{Histogram: &histogram.Histogram{Count: uint64(i + 1), ZeroCount: uint64(i + 1), Sum: math.Pi}}
			batch.Add(series, i*60_000+scrapes.ahead, extra.Value(), rows.EncodeExtra(extra))
		}
		f.Write(querytest.FromAgent(batch, series, agent))
	}
	f.answers("query?time=650&query=resets(h[1h])", `[{"metric":{},"value":[650,"0"]}]`)
	f.answers("query?time=650&query=histogram_count(sum(h))", `[650,"10"]`)
}

func TestAReplicaJoinsTwinsOnlyIfThePlanAllowsIt(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	written := f.Write(minutely(labels.FromStrings("__name__", "x", pairs.DefaultLabel, "a"), 1))[0]
	want := extent.ByDay{}.With(written.Day, extent.OfWrite(extent.All, written.ID))
	plan := &pushdown.Plan{Step: 1, Steps: 2, Window: 1, ReplicaLabel: pairs.DefaultLabel}
	scanWith := func(plan *pushdown.Plan) error {
		sel := scan.Selection{Tenant: "t", Matchers: []*labels.Matcher{{Name: rows.MetricName, Value: "x"}}, Plan: plan}
		_, err := f.Nodes[0].Reader.Scanner.Scan(t.Context(), &scan.Request{Selection: sel, Want: want})
		return err
	}
	require.NoError(t, scanWith(plan.ForReplicas()))
	require.ErrorIs(t, scanWith(plan), pushdown.ErrPaired)
	plan.Sliced = true
	require.ErrorIs(t, scanWith(plan.ForReplicas()), pushdown.ErrPaired)
	plan.MayJoinPeaks = true
	require.NoError(t, scanWith(plan))
}

func TestAShortTimeThatNoTwinSawIsWarnedOf(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "x_total", pairs.DefaultLabel, "a"), 5, 5, 5))
	later := minutely(labels.FromStrings("__name__", "x_total", pairs.DefaultLabel, "b"), 9, 9, 9)
	for i := range later.Times {
		later.Times[i] += 180_000
	}
	f.Write(later)
	for _, query := range []string{"increase(x_total[6m])", "increase(x_total[6m] @ 300)"} {
		f.answers("query?time=300&query="+query, `[300,"0"]}]},"warnings":["`+pairs.ErrUnseen.Error())
	}
}

func TestALongTimeThatNoTwinSawIsWarnedOf(t *testing.T) {
	for _, split := range []bool{false, true} {
		f := newFixture(t, querytest.Options{}, engine.Config{})
		if split {
			querytest.SplitMetric(f.Cluster, "x_total")
		}
		for pod := range 20 {
			for agent, from := range map[string]int64{"a": 0, "b": 10} {
				batch := minutely(labels.FromStrings("__name__", "x_total", "pod", fmt.Sprint(pod), pairs.DefaultLabel, agent), 0, 1, 2)
				for i := range batch.Times {
					batch.Times[i] += from * 60_000
				}
				f.Write(batch)
			}
		}
		for _, query := range []string{"sum(increase(x_total[%s]))", "sum(increase(x_total[%s] @ 720))"} {
			f.answers("query?time=720&query="+fmt.Sprintf(query, "1h"), `[720,"100"]}]},"warnings":["`+pairs.ErrUnseen.Error())
			_, body := f.ask("query?time=720&query=" + fmt.Sprintf(query, "5m"))
			require.NotContains(t, body, "warnings")
		}
	}
}
