package prom

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func ones(count int) []float64 { return slices.Repeat([]float64{1}, count) }

// writeDeploy writes two hours of a target whose version changes after 90 minutes, as an agent scrapes it so many milliseconds into each minute.
func (f *fixture) writeDeploy(agent string, phase int64, marked bool) {
	write := func(from int64, values []float64, pairs ...string) {
		batch := minutely(labels.FromStrings(append(pairs, "job", "api", "instance", "i")...), values...)
		for i := range batch.Times {
			batch.Times[i] += from*60_000 + phase
		}
		f.Write(querytest.FromAgent(batch, batch.Series[0].Series(), agent))
	}
	old := ones(90)
	if marked {
		old = append(old, math.Float64frombits(value.StaleNaN))
	}
	write(0, ones(120), rows.MetricName, "up")
	write(0, old, rows.MetricName, "target_info", "version", "old")
	write(90, ones(30), rows.MetricName, "target_info", "version", "new")
}

func TestInfoTakesTheLabelsOfItsArgumentsTime(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Experimental: true})
	f.writeDeploy("", 0, true)
	for _, text := range []string{
		"info(rate(up[5m] offset 1h))", `info(rate(up[5m] offset 1h), {version="old"})`, "info(sum by (job, instance) (up offset 1h))",
		"info(max_over_time(rate(up[5m] offset 1h)[5m:1m]))", "info(rate(up[5m] @ 7000 offset 1h))", "info(up offset 1h, {})",
		"info(max_over_time((up @ 3000)[5m:1m] offset 1m))",
	} {
		f.answers("query?time=7000&query="+text, `"version":"old"`)
		f.answers("query_range?start=6900&end=7020&step=60&query="+text, `"version":"old"`)
	}
}

func TestInfoInPiecesKeepsItsOffset(t *testing.T) {
	cfg := limited(engine.Limits{MaxSamples: 1000})
	cfg.Experimental = true
	f := newFixture(t, querytest.Options{}, cfg)
	f.writeDeploy("", 0, true)
	for pod := range 40 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "job", "api", "instance", "i", "pod", fmt.Sprint(pod)), ones(120)...))
	}
	f.answers("query?time=7000&query=info(rate(up[5m] offset 1h)) and on () mad_over_time(x[2h])", `"version":"old"`)
}

func TestInfoSeesAPairAsOneSeries(t *testing.T) {
	for _, marked := range []bool{true, false} {
		pair, one := newFixture(t, querytest.Options{}, engine.Config{Experimental: true}), newFixture(t, querytest.Options{}, engine.Config{Experimental: true})
		one.writeDeploy("", 0, marked)
		pair.writeDeploy("a", 0, marked)
		pair.writeDeploy("b", 20_000, marked)
		for _, path := range []string{"query?time=7000&query=", "query_range?start=0&end=7000&step=7&query="} {
			for _, text := range []string{"info(up)", "info(up offset 1h)", "info(up @ 60)", "max_over_time(info(up)[3m:11s])"} {
				_, want := one.ask(path + text)
				require.Contains(t, want, `"version"`)
				_, got := pair.ask(path + text)
				require.Equal(t, want, got, path+text)
			}
		}
	}
}

func TestTheFilterOfInfoSelectsNoSeries(t *testing.T) {
	cfg := limited(engine.Limits{MaxSeries: 6})
	cfg.Experimental, cfg.MemoryBytes = true, 400<<10
	f := newFixture(t, querytest.Options{}, cfg)
	f.writeDeploy("", 0, true)
	for pod := range 10 {
		f.Write(minutely(labels.FromStrings("__name__", "other", "version", "old", "pod", fmt.Sprint(pod)), 1))
	}
	f.answers(`query?time=0&query=info(up, {version="old"})`, `"version":"old"`)
	// Each stretch of steps reads target_info again.
	f.answers(`query_range?start=0&end=7000&step=1&query=info(up, {version=~".+"}) > 1 or info(up) == time()`, `"version":"old"`)
	f.fails(`query?query=info(up, {__name__=~"`+strings.Repeat(".+a(?:", 20)+"b"+strings.Repeat("|xy)", 20)+`"})`, http.StatusBadRequest, "256 terms")
}
