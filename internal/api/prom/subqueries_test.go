package prom

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// answersWithin requires an answer for which the node stays near its budget. What is allocated during a collection counts as live.
func (f *fixture) answersWithin(request, text string) {
	grown := liveGrowth(func() { f.answers(request, text) })
	require.Less(f.t, grown, 3*f.cfg.MemoryBytes, request)
}

// churn writes series of a metric that each have one row, so many milliseconds apart. The label tells them apart.
func (f *fixture) churn(metric, label string, series, apart int64) {
	batch := new(rows.Batch)
	for i := range series {
		batch.Add(rows.NewSeries("t", rowstest.Labels(metric, label, fmt.Sprint(i))), i*apart, 0, "")
	}
	f.Write(batch)
}

func TestASubqueryIsChargedForThePointsThatItHas(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 16 << 20})
	f.grid(30, 1500)
	f.churn("up", "pod", 1400, 1000)
	for query, want := range map[string]string{
		`max_over_time(count(count_values("v",rate(m[5s])))[1400s:1s])`:                               `"1"`,
		`max_over_time(count(count_values("v",m-time()))[1400s:1s])`:                                  `"1"`,
		`count(count_over_time((up == 1)[1400s:1s]) or vector(0))`:                                    `"1"`,
		`max_over_time(count by (app) (label_replace(up,"app","$1","pod","1(2).."))[1400s:1s]) < 101`: `"100"`,
	} {
		f.answersWithin("query?time=1499&query="+query, want)
	}
	f.answers("query?time=1499&query=count(max_over_time(last_over_time(up[1h])[1400s:1s]))", `"1400"`)
	f.fails("query?time=1499&query=count(max_over_time(max by (pod) (last_over_time(up[1h]))[1400s:1s]))", http.StatusUnprocessableEntity, "16 MiB in memory")
}

func TestTheSeriesThatAJoinSplitsAreChargedFor(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	f.grid(50, 600)
	f.churn("info", "version", 200, 3000)
	const info = "last_over_time(info[3s])"
	for _, join := range []string{
		"on() group_left(version) " + info,
		"ignoring(i,version) group_left(version) " + info,
		`on() group_left(v) label_replace(` + info + `,"v","$1","version","(.*)")`,
		`on(version) group_left(v) max by (v) (label_replace(` + info + `,"v","$1","version","(.*)"))`,
		`on() group_left(v) count_values("v",floor(vector(time()/3)))`,
	} {
		// Whole, each would have room for six million points.
		query := "count(m*" + join + ")"
		f.answersWithin("query_range?start=0&end=599&step=1&query="+query, `[599,"50"]`)
		f.answersWithin("query?time=599&query=max_over_time("+query+"[599s:1s])", `"50"`)
	}
}

func TestAGraphComputesItsLongSubqueryOnce(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	f.grid(100, 2)
	// One step takes over half of the memory. Were its subquery computed again for each, they would take minutes.
	f.answers("query_range?timeout=30&lookback_delta=1d&start=3000&end=3100&step=0.01&query=last_over_time(count(m)[3000s:1s])", `[3100,"100"]`)
}

func TestAGraphComputesASubqueryThatFillsMostOfTheMemoryOnlyAFewTimes(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 8 << 20})
	f.grid(100, 2)
	// The bound on the first is exact, and that on the second beyond the memory. Step by step, either would time out.
	for _, operand := range []string{"m", "(m>=0)"} {
		f.answers("query_range?lookback_delta=1d&start=3000&end=3100&step=0.01&query=count(present_over_time("+operand+"[2800s:1s]))", `[3100,"100"]`)
	}
}

func TestASubqueryThatIsComputedFirstGivesTheSameAnswer(t *testing.T) {
	whole := withPairs(t, 3, func(g *target) []agent { return []agent{{name: "a", away: g.outages()[0]}, {name: "b"}} })
	small := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	small.readFrom(whole)
	pieces := regexp.MustCompile(`,?\{"metric"|\]\}(,"infos"|\}\n?$)`) // the engine gives series in any order
	// This adds nothing, but its bound is far beyond the small node's memory.
	const huge = ` unless count_values("v",x*(time()*0))`
	for _, query := range []string{
		"max_over_time((x HUGE)[20m:7s])", "rate((x HUGE)[20m:3s] offset 90s)", "resets((x HUGE)[20m:3s] offset -7s)",
		"count_over_time((rate(x[1m]) HUGE)[20m:3s] @ 1500.2 offset 1s)", "last_over_time((x @ end() offset 5m HUGE)[20m:3s])",
		"min_over_time(max_over_time((timestamp(x) HUGE)[15m:4s] offset 1m)[5m:50s])", "sum_over_time(count_over_time((x HUGE)[15m:4s] @ 700)[5m:50s] offset 3s)",
		"histogram_count(increase((h HUGE)[20m:5s]))", "last_over_time((h HUGE)[20m:5s])", "absent_over_time((none HUGE)[20m:3s])",
		"topk(scalar(count(max_over_time((x HUGE)[20m:3s]))),x) - quantile_over_time(0.5,(x HUGE)[20m:3s]) + count_over_time(x[1s:1h])",
		"(x HUGE)[20m:3s] offset 1m",
	} {
		query = strings.ReplaceAll(query, " HUGE", huge)
		for _, request := range []string{"query?time=1700.5&query=", "query_range?start=100.5&end=3000&step=211&query="} {
			status, want := whole.ask(request + query)
			require.True(t, status == http.StatusOK || strings.Contains(want, "range query"), want)
			_, got := small.ask(request + query)
			require.ElementsMatch(t, pieces.Split(want, -1), pieces.Split(got, -1), request+query)
		}
	}
}
