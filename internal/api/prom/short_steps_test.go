package prom

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// The graphs are shorter than their windows, and no replica evaluates their functions. Their operands have far more points than may be held.
func TestAGraphWhoseAnswerAndStepsFitIsAnswered(t *testing.T) {
	cfg := limited(engine.Limits{MaxSamples: 2000, MaxSeries: 40})
	cfg.Experimental = true
	whole, small := newFixture(t, querytest.Options{}, engine.Config{Experimental: true}), newFixture(t, querytest.Options{}, cfg)
	for pod := range 40 {
		whole.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), 0, float64(pod), 100, 7, 3))
	}
	small.readFrom(whole)
	const graph = "query_range?start=0&end=600&step=1&query="
	for _, text := range []string{
		"sum(mad_over_time(x[1h]))", `count(label_replace(mad_over_time(x[5m]), "a", "b", "", ""))`,
		`max_over_time(mad_over_time(x{pod="1"}[1h])[10s:250ms])`, "max_over_time(sum(mad_over_time(x[1h]))[10s:1s])",
	} {
		status, want := whole.ask(graph + text)
		require.Equal(t, http.StatusOK, status, want)
		_, got := small.ask(graph + text)
		assert.Equal(t, want, got, text)
	}
	small.fails(graph+"mad_over_time(x[1h])", http.StatusUnprocessableEntity, "2000 samples")
	small.fails(graph+"sum by (pod) (mad_over_time(x[1h]))", http.StatusUnprocessableEntity, "2000 samples")
	small.fails(graph+"max_over_time(sum(mad_over_time(x[1h]))[1h:100ms])", http.StatusUnprocessableEntity, "2000 samples")
	whole.Write(minutely(labels.FromStrings("__name__", "x"), 1))
	small.fails(graph+"sum(mad_over_time(x[1h]))", http.StatusUnprocessableEntity, "40 series")
}
