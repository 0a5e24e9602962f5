package drawn

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

var ruleEngine = promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Hour, Parser: rulefile.Parser})

// Source gives the series that match, with at least their rows between two times.
type Source func(from, to int64, matchers []*labels.Matcher) []promql.Series

// Evaluate runs Prometheus's engine.
func Evaluate(text string, at time.Time, source Source) (promql.Vector, error) {
	querier := &storage.MockQuerier{SelectMockFunction: func(_ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		return &listedSeries{rest: source(hints.Start, hints.End, matchers)}
	}}
	return rules.EngineQueryFunc(ruleEngine, &storage.MockQueryable{MockQuerier: querier})(context.Background(), text, at)
}

type listedSeries struct{ at, rest []promql.Series }

func (l *listedSeries) Next() bool {
	l.at, l.rest = l.rest, l.rest[min(1, len(l.rest)):]
	return len(l.at) > 0
}
func (l *listedSeries) At() storage.Series                { return promql.NewStorageSeries(l.at[0]) }
func (l *listedSeries) Err() error                        { return nil }
func (l *listedSeries) Warnings() annotations.Annotations { return nil }

// MatchesAll reports whether a series is selected.
func MatchesAll(set labels.Labels, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(set.Get(m.Name)) })
}

// Input is a series with a row at every second. NaN stands for a stale marker.
type Input struct {
	Labels labels.Labels
	Value  func(at time.Time) float64
	// Every, if set, takes the place of the second.
	Every time.Duration
}

// Inputs are what senders would write.
type Inputs []Input

// In is a Source.
func (inputs Inputs) In(from, to int64, matchers []*labels.Matcher) (all []promql.Series) {
	for _, in := range inputs {
		if !MatchesAll(in.Labels, matchers) {
			continue
		}
		series := promql.Series{Metric: in.Labels}
		every := cmp.Or(in.Every, time.Second).Milliseconds()
		for at := (from + every - 1) / every * every; at <= to; at += every {
			v := in.Value(time.UnixMilli(at))
			if math.IsNaN(v) {
				v = math.Float64frombits(value.StaleNaN)
			}
			series.Floats = append(series.Floats, promql.FPoint{T: at, F: v})
		}
		all = append(all, series)
	}
	return all
}
