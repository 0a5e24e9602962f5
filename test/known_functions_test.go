//go:build known

package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// priced has the functions and aggregations whose cost package engine knows. Before you add one, see whether
// it makes labels or series (madelabels.go), holds more than its argument (footprint.go), or can be slow at one step (yield.go).
const priced = `abs absent absent_over_time acos acosh asin asinh atan atanh avg_over_time ceil changes clamp clamp_max clamp_min cos cosh
	count_over_time day_of_month day_of_week day_of_year days_in_month deg delta deriv double_exponential_smoothing end exp first_over_time floor
	histogram_avg histogram_count histogram_fraction histogram_quantile histogram_quantiles histogram_stddev histogram_stdvar histogram_sum
	hour idelta increase info integral irate label_join label_replace last_over_time ln log10 log2 mad_over_time max_of max_over_time min_of
	min_over_time minute month pi predict_linear present_over_time quantile_over_time rad range rate resets round scalar sgn sin sinh sort
	sort_by_label sort_by_label_desc sort_desc sqrt start start_timestamp stddev_over_time stdvar_over_time step sum_over_time tan tanh time
	timestamp ts_of_first_over_time ts_of_last_over_time ts_of_max_over_time ts_of_min_over_time vector year
	avg bottomk count count_values group limit_ratio limitk max min quantile stddev stdvar sum topk`

// wrappers returns, for each function and aggregation in Prometheus's tables, a way to put it around a vector. Its strings are all one label's name.
func wrappers(label string) map[string]func(vector string) string {
	all, quoted := map[string]func(string) string{}, fmt.Sprintf("%q", label)
	for name, function := range parser.Functions {
		all[name] = func(vector string) string {
			var args []string
			for _, kind := range function.ArgTypes {
				args = append(args, map[parser.ValueType]string{
					parser.ValueTypeVector: vector, parser.ValueTypeMatrix: "(" + vector + ")[30m:1m]", parser.ValueTypeScalar: "1e9 / time()", parser.ValueTypeString: quoted,
				}[kind])
			}
			switch {
			case name == "info":
				args[1] = `{__name__=~".+_info"}`
			case name == "label_replace":
				args[2], args[3], args[4] = `"$0$0"`, `"a"`, `"`+strings.Repeat(".*x?", 2000)+`"`
			case function.Variadic < 0:
				args = append(args, slices.Repeat([]string{`"a"`}, 400)...)
			case function.Variadic > 1:
				args = append(args, slices.Repeat(args[len(args)-1:], function.Variadic-1)...)
			}
			call := name + "(" + strings.Join(args, ",") + ")"
			if function.ReturnType == parser.ValueTypeScalar {
				return "wide * " + call
			}
			return call
		}
	}
	for op, name := range parser.ItemTypeStr {
		var param string
		if op == parser.COUNT_VALUES {
			param = quoted + ","
		} else if op.IsAggregatorWithParam() {
			param = "time(),"
		}
		if op.IsAggregator() {
			all[name] = func(vector string) string { return name + " without () (" + param + vector + ")" }
		}
	}
	return all
}

func TestKnownEveryFunctionKeepsToItsTimeoutAndTheBudget(t *testing.T) {
	require.ElementsMatch(t, strings.Fields(priced), slices.Collect(maps.Keys(wrappers("a"))))

	const minutes, hang = 60, 20 * time.Second
	b, first, long := startBudgeted(t, 256, "--experimental-promql"), startOfYesterday, strings.Repeat("x1", 25_000)
	series := []loadgen.Series{steady("target_info", 0, first, 60_000, minutes)}
	series[0].Labels["b"] = long
	for i := range 2000 {
		s := steady("wide", 0, first, 60_000, minutes)
		s.Labels["a"], s.Labels["le"] = fmt.Sprint(long[:500], i), "+Inf"
		series = append(series, s)
	}
	b.must(b.importAll(b.ctx, series...))
	for i := range 10 {
		b.must(b.writeAll(noisyHistograms(i, first, 60_000, minutes, 1000)))
	}

	// ask requires an answer, or a refusal for anything but the query's text.
	ask := func(ctx context.Context, call string, form url.Values) error {
		ctx, cancel := context.WithTimeout(ctx, hang)
		defer cancel()
		form.Set("timeout", "200ms")
		err := submit(ctx, b.Nodes[0], "t", call, "application/x-www-form-urlencoded", []byte(form.Encode()))
		if status, ok := errors.AsType[*loadgen.StatusError](err); ok && status.Code == http.StatusBadRequest {
			return err
		}
		return errors.Join(unlessRefused(err), b.excess())
	}
	asked, end := map[string]bool{}, first+minutes*60_000
	for _, label := range []string{"a", long} {
		wrap := wrappers(label)
		for _, name := range slices.Sorted(maps.Keys(wrap)) {
			once := wrap[name]("wide or latency")
			if asked[once] {
				continue
			}
			asked[once] = true
			require.NoError(t, ask(b.ctx, "query", url.Values{"query": {"count(" + wrap[name](wrap[name](once)) + ")"}, "time": {loadgen.Seconds(end)}}), name)
			require.NoError(t, ask(b.ctx, "query_range", graphForm("count("+once+")", end, minutes*time.Minute, time.Second)), name)
		}
	}
	b.keepsToBudget(func(ctx context.Context) error {
		return submit(ctx, b.Nodes[0], "t", "query?query=wide&time="+loadgen.Seconds(end), "", nil)
	})
}
