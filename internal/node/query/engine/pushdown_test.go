package engine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// midnight, in seconds, falls in the middle of the rows.
const midnight = 86400

func pick[T any](t *rapid.T, label string, choices ...T) T {
	return rapid.SampledFrom(choices).Draw(t, label)
}

// drawSeries returns a counter with resets, gaps, jitter, stale markers and two values at one time.
func drawSeries(t *rapid.T) *rows.Batch {
	set := labels.FromStrings("__name__", pick(t, "metric", "a_total", "a_total", "b"), "job", pick(t, "job", "x", "y", ""),
		"pod", fmt.Sprint(rapid.IntRange(0, 9).Draw(t, "pod")))
	oddity := rapid.IntRange(0, 60).Draw(t, "oddity")
	if oddity == 30 {
		set = labels.NewBuilder(set).Set("__unit__", "bytes").Labels()
	}
	batch, series := &rows.Batch{}, rows.NewSeries("t", rows.EncodeLabels(set))
	at, v := int64(midnight+rapid.IntRange(-900, 300).Draw(t, "begins"))*1000, pick(t, "first", 0, 0.1, -5, 1e9)
	for range rapid.IntRange(1, 60).Draw(t, "samples") {
		at += pick[int64](t, "interval", 15000, 15000, 15000, 15000, 15003, 0, 1, 400_000)
		v = pick(t, "value", v+1, v+0.3, v+1000, v, v/3)
		bits, extra := math.Float64bits(v), rows.Extra{}
		switch rapid.IntRange(0, 50).Draw(t, "special") {
		case 20, 21:
			bits = value.StaleNaN
		case 22:
			bits = math.Float64bits(pick(t, "strange", math.NaN(), math.Inf(1), math.Inf(-1)))
		case 23:
			extra.Start = at - 1
		}
		if oddity == 31 {
			extra.FloatHistogram = &histogram.FloatHistogram{Count: math.Abs(v), ZeroCount: math.Abs(v), Sum: v}
			bits = extra.Value()
		}
		batch.Add(series, at, bits, rows.EncodeExtra(extra))
	}
	return batch
}

// drawPushable returns an expression of the shape that replicas evaluate, or one close to it.
func drawPushable(t *rapid.T) string {
	expr := pick(t, "selector", `a_total`, `b`, `a_total{job="x"}`, `b{pod=~"[1-5]"}`, `{job!=""}`, `{__name__=~"a_total|b"}`, `none`)
	modifier := pick(t, "modifier", "", "", "", " offset 61s", " offset -2m", " @ end()", " @ 86500 offset 1m")
	function := pick(t, "function", "rate", "rate", "increase", "delta", "", "", "avg_over_time", "changes", "count_over_time", "deriv",
		"idelta", "irate", "last_over_time", "max_over_time", "min_over_time", "present_over_time", "resets", "stddev_over_time",
		"stdvar_over_time", "sum_over_time", "absent_over_time", "quantile_over_time", "predict_linear")
	if function == "" {
		expr += modifier
	} else {
		expr = fmt.Sprintf("%s[%s]%s", expr, pick(t, "range", "5m", "1m", "15s", "15001ms", "1h"), modifier)
		switch function {
		case "quantile_over_time":
			expr = pick(t, "quantile", "0.5", "0.99", "0", "1", "1/3", "2", "NaN") + ", " + expr
		case "predict_linear":
			expr += ", " + pick(t, "ahead", "60", "-1.5", "4 * (3000 + 600)", "time()")
		}
		expr = function + "(" + expr + ")"
	}
	if op := pick(t, "op", "sum", "", "avg", "min", "max", "count", "group", "quantile"); op != "" {
		if op == "quantile" {
			expr = "0.5, " + expr
		}
		expr = fmt.Sprintf("%s %s (%s)", op, pick(t, "grouping", "", "by (job)", "by (pod, __name__)", "without (pod)", "without ()"), expr)
	}
	return expr
}

func drawQuery(t *rapid.T) string {
	shape := pick(t, "shape", "$", "$", "$", "($)", "-$", "$ or $", "$ unless on (job) $", "count($) * 2", "absent($)", "timestamp($)",
		"max_over_time(($)[4m:25s])", `label_replace($, "job", "z", "job", "x")`, "scalar($)",
		"count_over_time(($)[10m:] offset 70s)", "min_over_time(($)[5m:7s] @ end())", "last_over_time(max_over_time(($)[2m:20s])[6m:1m])", "$ > 2")
	for strings.Contains(shape, "$") {
		shape = strings.Replace(shape, "$", drawPushable(t), 1)
	}
	return shape
}

// TestPushdownAgreesWithTheEngine spreads rows over shards, parts, heads and replicas,
// so that some keys are covered by one replica and others by none alone. Often the first day is with a keeper.
func TestPushdownAgreesWithTheEngine(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		cluster := querytest.New(t, sched.Real, querytest.Options{BlockBytes: 256, PageRows: pick[int64](t, "page", 0, 0, 10)})
		defer cluster.Close()
		members, cut := cluster.Nodes[:quorum.Replicas], rows.MetricRange("t", "a_total").Split(2)[1].First
		cluster.Publish(cluster.Nodes, querytest.Record(extent.Range{Last: cut.Prev()}, members...),
			querytest.Record(extent.Range{First: cut, Last: extent.All.Last}, members...))
		gappy := rapid.IntRange(0, 5).Draw(t, "gappy") == 3
		keeper, shelved := cluster.Nodes[3], rapid.Bool().Draw(t, "shelved")
		for range rapid.IntRange(1, 20).Draw(t, "writes") {
			on := slices.Clone(members)
			if i := rapid.IntRange(0, 2).Draw(t, "member"); gappy {
				on = slices.Delete(on, i, i+1)
			}
			writes := cluster.Write(drawSeries(t), on...)
			if shelved {
				keeper.Commit(slices.DeleteFunc(writes, func(w rows.Write) bool { return w.Day > 0 }))
			}
			if rapid.Bool().Draw(t, "flush") {
				on[0].Flush()
			}
		}
		for _, n := range members {
			n.Inherit(members...)
		}
		if shelved {
			cluster.Shelve(cluster.Nodes, 1, querytest.Shelf(extent.All, keeper))
			for _, n := range members {
				n.Drop(extent.All, 1)
			}
		}

		api := New(Config{Reader: pick(t, "through", cluster.Nodes...).Reader})
		for range 20 {
			text, start := drawQuery(t), time.Unix(int64(midnight+rapid.IntRange(-900, 900).Draw(t, "start")), 0)
			step := pick(t, "step", 15*time.Second, 0, time.Minute, 7001*time.Millisecond, 10*time.Minute)
			lookback := pick(t, "lookback", 0, 15*time.Second)
			run := func(exec func(*Call, promql.Query) *promql.Result) *promql.Result {
				c := api.NewCall(t.Context(), "t")
				defer c.Finish()
				engine, opts := api.upstream(DefaultMaxSamples), promql.NewPrometheusQueryOpts(false, lookback, nil)
				q, err := engine.NewInstantQuery(t.Context(), c, opts, text, start)
				if step > 0 {
					q, err = engine.NewRangeQuery(t.Context(), c, opts, text, start, start.Add(30*step+step/2), step)
				}
				require.NoError(t, err)
				return exec(c, q)
			}
			want := run(func(c *Call, q promql.Query) *promql.Result {
				if (&evaluation{Call: c}).hasDoubtfulSubquery(q.Statement().(*parser.EvalStmt).Expr) {
					return onRows(c, q) // Prometheus may misplace an @
				}
				return q.Exec(context.Background())
			})
			requireSameResult(t, text, want, run(inPieces(t, 80)))
		}
	})
}

// onRows pushes nothing down.
func onRows(c *Call, q promql.Query) *promql.Result {
	c.study(q.Statement().(*parser.EvalStmt))
	return c.runEngine(context.Background(), q)
}

// inPieces evaluates a query as a node does, but often in tiny pieces.
// Those leave out the steps of a subquery that lie between its windows, and so any warning or error there.
func inPieces(t *rapid.T, tinyRows int64) func(*Call, promql.Query) *promql.Result {
	return func(c *Call, q promql.Query) *promql.Result {
		c.pieceRows = pick[int64](t, "piece", pieceRows, tinyRows)
		if stmt := q.Statement().(*parser.EvalStmt); stmt.Interval > time.Minute && strings.Contains(q.String(), ":") {
			c.pieceRows = pieceRows
		}
		return c.execInPieces(context.Background(), q)
	}
}

func requireSameResult(t *rapid.T, text string, want, got *promql.Result) {
	require.Equal(t, want.Err == nil, got.Err == nil, "%s: %v, %v", text, want.Err, got.Err)
	if want.Err != nil {
		return
	}
	notes := func(r *promql.Result) []string { return slices.Concat(r.Warnings.AsStrings(text, 0, 0)) }
	require.Len(t, notes(got), len(notes(want)), text)
	require.Equal(t, want.Value.Type(), got.Value.Type(), text)
	wantKeys, wantValues := flatten(want.Value)
	gotKeys, gotValues := flatten(got.Value)
	require.Equal(t, wantKeys, gotKeys, text)
	// Only sums may differ, since floats are added in another order.
	exact := !strings.Contains(text, "sum ") && !strings.Contains(text, "avg ")
	for i, w := range wantValues {
		g := gotValues[i]
		same := w == g || (math.IsNaN(w) && math.IsNaN(g)) || (!exact && math.Abs(w-g) <= 1e-14*math.Abs(w))
		require.True(t, same, "%s: %s is %v, not %v", text, wantKeys[i], g, w)
	}
}

// flatten lists a result's points in a fixed order.
func flatten(result parser.Value) (keys []string, values []float64) {
	add := func(set labels.Labels, t int64, f float64, h *histogram.FloatHistogram) {
		keys, values = append(keys, fmt.Sprint(set, t, h)), append(values, f)
	}
	switch result := result.(type) {
	case promql.Scalar:
		add(labels.EmptyLabels(), result.T, result.V, nil)
	case promql.Vector:
		slices.SortFunc(result, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
		for _, s := range result {
			add(s.Metric, s.T, s.F, s.H)
		}
	case promql.Matrix:
		for _, s := range result {
			for _, p := range s.Floats {
				add(s.Metric, p.T, p.F, nil)
			}
			for _, p := range s.Histograms {
				add(s.Metric, p.T, 0, p.H)
			}
		}
	}
	return keys, values
}

func TestWhichExpressionsArePushedDown(t *testing.T) {
	engine := New(Config{}).upstream(DefaultMaxSamples)
	for text, want := range map[string][]string{
		`x`:                                  {`x`},
		`sum by (a) (rate(x[5m] offset 1h))`: {`sum by (a) (rate(x[5m] offset 1h))`},
		`topk(3, rate(x[5m])) / count(y)`:    {`rate(x[5m])`, `count(y)`},
		`histogram_quantile(0.9, sum by (le) (rate(x[5m])))`: {`sum by (le) (rate(x[5m]))`},
		`timestamp(x) + y`:       nil,
		`sum(rate({a="b"}[5m]))`: {`sum(rate({a="b"}[5m]))`},
		`sum(x @ 100)`:           {`sum(x @ 100.000)`},
		`predict_linear(x[1h], 4 * 3600) < quantile_over_time(time(), y[1h])`: {`predict_linear(x[1h], 4 * 3600)`},
		`max_over_time(rate(x[5m])[1h:1m])`:                                   {`rate(x[5m])`},
	} {
		q, err := engine.NewRangeQuery(t.Context(), nil, nil, text, time.Unix(0, 0), time.Unix(60, 0), time.Second)
		require.NoError(t, err)
		stmt := q.Statement().(*parser.EvalStmt)
		var got []string
		for _, p := range findPushdowns(stmt) {
			got = append(got, (*p.place).String())
		}
		require.Equal(t, want, got, text)
	}
}
