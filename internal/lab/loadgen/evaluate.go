package loadgen

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/almost"
)

// Evaluate returns the right answer to a range query on a store that holds all
// of the first tenant's rows before step end. It runs Prometheus's engine
// straight on the workload.
func (w *Workload) Evaluate(ctx context.Context, end int, expr string, minT, maxT int64, step time.Duration) ([]Series, error) {
	all := steps{{0, end}}
	return w.evaluate(ctx, w.selectTenant(0, 0, end), func(int) steps { return all }, expr, minT, maxT, step)
}

// Evaluate returns the right answer to a range query of the tenant that owns a series, on a store
// that holds the rows saved so far and no others.
func (d *Driver) Evaluate(ctx context.Context, series int, expr string, minT, maxT int64, step time.Duration) ([]Series, error) {
	w := d.Workload
	ledger := d.Ledger.view(0, len(w.groups)-1)
	saved := func(series int) steps { return ledger[w.GroupOf(series)].saved }
	return w.evaluate(ctx, w.selectTenant(series, 0, d.Ledger.End()), saved, expr, minT, maxT, step)
}

// evaluate runs a query on a selection, in which each series has the steps that held returns.
func (w *Workload) evaluate(
	ctx context.Context, s selection, held func(series int) steps, expr string, minT, maxT int64, step time.Duration,
) ([]Series, error) {
	querier := &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		return w.matching(s, held, matchers)
	}}
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt, Timeout: time.Hour})
	query, err := engine.NewRangeQuery(ctx, &storage.MockQueryable{MockQuerier: querier}, nil, expr, time.UnixMilli(minT), time.UnixMilli(maxT), step)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	matrix, err := query.Exec(ctx).Matrix()
	result := make([]Series, len(matrix))
	for i, s := range matrix {
		result[i].Labels = s.Metric.Map()
		for _, p := range s.Floats {
			result[i].Times, result[i].Values = append(result[i].Times, p.T), append(result[i].Values, p.F)
		}
	}
	return result, err
}

func (w *Workload) matching(s selection, held func(series int) steps, matchers []*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{SeriesSet: storage.EmptySeriesSet()}
	for e, shared := range w.members(s) {
		ls := w.seriesLabels(shared, e.series)
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(ls.Get(m.Name)) }) {
			continue
		}
		set.rest = append(set.rest, &storage.SeriesEntry{Lset: ls, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			at := held(e.series).list(e.steps.from, e.steps.to)
			return storage.NewListSeriesIterator(&samples{w: w, e: e, steps: at, signal: w.signal(e.series, e.life)})
		}})
	}
	return set
}

type seriesSet struct {
	storage.SeriesSet // for its lack of errors and warnings
	at                storage.Series
	rest              []storage.Series
}

func (s *seriesSet) At() storage.Series { return s.at }

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

// samples is a storage.Samples that makes each when asked. It is also the one last asked for.
type samples struct {
	w      *Workload
	e      *expected
	steps  []int
	signal signal
	step   int
}

func (s *samples) Len() int { return len(s.steps) }

func (s *samples) Get(i int) chunks.Sample {
	s.step = s.steps[i]
	return s
}

func (s *samples) T() int64                      { return s.w.Time(s.e.series, s.step) }
func (s *samples) F() float64                    { return s.signal.at(s.step) }
func (s *samples) ST() int64                     { return 0 }
func (s *samples) H() *histogram.Histogram       { return nil }
func (s *samples) FH() *histogram.FloatHistogram { return nil }
func (s *samples) Type() chunkenc.ValueType      { return chunkenc.ValFloat }
func (s *samples) Copy() chunks.Sample           { return new(*s) }

// SameResult returns the first difference between two results of a query, in any
// order. Values may differ as sums taken in different orders do.
func SameResult(want, got []Series) error {
	const tolerance = 1e-9
	if len(got) != len(want) {
		return fmt.Errorf("%d series, not %d", len(got), len(want))
	}
	byLabels := map[string]Series{}
	for _, s := range got {
		byLabels[labels.FromMap(s.Labels).String()] = s
	}
	for _, w := range want {
		name := labels.FromMap(w.Labels).String()
		g := byLabels[name]
		if !slices.Equal(g.Times, w.Times) {
			return fmt.Errorf("%s has points at %v, not at %v", name, g.Times, w.Times)
		}
		for i, v := range w.Values {
			if !almost.Equal(g.Values[i], v, tolerance) {
				return fmt.Errorf("%s is %v at %d, not %v", name, g.Values[i], w.Times[i], v)
			}
		}
	}
	return nil
}
