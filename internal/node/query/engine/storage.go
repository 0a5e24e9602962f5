package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// selectorWidth is how many of one query's selectors are read at once.
const selectorWidth = 8

var errNotForEngine = errors.New("the engine's querier only selects series")

// Querier implements storage.Queryable.
func (c *Call) Querier(minT, maxT int64) (storage.Querier, error) {
	if c.selected == nil {
		c.selected = map[*labels.Matcher]*selected{}
	}
	return &querier{Call: c, minT: minT, maxT: maxT}, nil
}

// querier is the engine's view of a call. The engine names all its selectors before
// it evaluates anything, so they are put off until the last and read side by side.
type querier struct {
	*Call
	minT, maxT int64
	pending    []func() error
	// err is why they could not be read. If one fails, so do all.
	err error
}

// selected is the series of one selector, sorted.
type selected struct {
	series []series
	// bucketsBytes is the memory of the buckets that any of them has.
	bucketsBytes float64
	// paired says that some are of twins.
	paired bool
	// computed says that they are a result that was computed first.
	computed bool
	// lengths has those of each label that was asked about.
	lengths map[string]valueLengths
}

// Select implements storage.Querier.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if q.unselected == 0 && q.infoReads.need != nil { // only info selects once the engine runs
		return q.selectInfo(ctx, hints, matchers)
	}
	found := q.selected[matchers[0]]
	if found == nil {
		found = new(selected)
		q.selected[matchers[0]] = found
		req := q.Request(q.minT, q.maxT)
		req.Subset, req.Charge = q.subset, q.withinPiece(req.Charge)
		if req.LeadIn, req.Windows = true, q.windows[matchers[0]]; hints != nil {
			req.MinTime, req.MaxTime = hints.Start, hints.End
		}
		q.pending = append(q.pending, func() error { return q.read(ctx, req, matchers, found) })
	}
	if q.unselected--; q.unselected == 0 {
		q.readPending()
		defer q.turn.Pause(q.attempt)() // it may wait for memory
		q.allRead(q.err)
	}
	return &seriesSet{selected: found, querier: q, at: -1}
}

// readPending reads the selectors that were put off.
func (q *querier) readPending() {
	if len(q.pending) == 0 {
		return
	}
	defer q.turn.Pause(q.attempt)()
	q.err = sched.Catch(catching, func() error { return together(len(q.pending), func(i int) error { return q.pending[i]() }) })
	q.pending = nil
}

func (c *Call) read(ctx context.Context, req query.Request, matchers []*labels.Matcher, into *selected) error {
	var read []pairs.Series
	err := c.Stream(ctx, c.AtOnce, req, c.filters.Narrow(matchers), func(s query.Series) error {
		if conflicts := rows.FindConflicts(s.Labels, &s.Samples); conflicts.Count > 0 {
			c.noteConflicts(conflicts)
		}
		s.OnePerTime()
		read = append(read, pairs.Series{Labels: s.Labels, Samples: &s.Samples})
		return nil
	})
	if err != nil {
		return err
	}
	var buckets bucketSet
	if into.series, err = c.joinTwins(ctx, read, matchers, req.MinTime, &buckets); err != nil {
		return err
	}
	into.bucketsBytes = buckets.bytes()
	into.paired = slices.ContainsFunc(into.series, func(s series) bool { return s.joined != nil })
	slices.SortFunc(into.series, func(a, b series) int { return labels.Compare(a.labels, b.labels) })
	return nil
}

// together calls f(0) to f(n-1), a few at a time. After a failure it begins no more, and returns that one.
func together(n int, f func(i int) error) error {
	return new(sched.FirstError).Each(catching, n, selectorWidth, f)
}

func (*querier) LabelValues(context.Context, string, *storage.LabelHints, ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return nil, nil, errNotForEngine
}

func (*querier) LabelNames(context.Context, *storage.LabelHints, ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return nil, nil, errNotForEngine
}

func (*querier) Close() error { return nil }

// seriesSet implements storage.SeriesSet.
type seriesSet struct {
	*selected
	querier *querier
	at      int
}

func (s *seriesSet) Next() bool {
	s.querier.readPending()
	s.at++
	return s.Err() == nil && s.at < len(s.series)
}

func (s *seriesSet) At() storage.Series {
	if s.computed {
		return promql.NewStorageSeries(*s.series[s.at].computed)
	}
	s.series[s.at].call = s.querier.Call
	return &s.series[s.at]
}

func (s *seriesSet) Err() error                      { return s.querier.err }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// series implements storage.Series. It has one sample per time.
type series struct {
	labels  labels.Labels
	samples *rows.Samples
	// leadIn is how many of those are from before the selector's time. They only tell whether the next is a reset.
	leadIn int
	// joined is set if it is of twins, and its samples only stand for them.
	joined *pairs.Joined
	// hints, if set, say of each sample whether it is a reset.
	hints []histogram.CounterResetHint
	// computed takes the place of samples in a result that was computed first.
	computed *promql.Series
	// histogramBytes is the memory of its largest histogram, decoded, and allBucketsBytes that of the buckets of them all.
	histogramBytes, allBucketsBytes float64
	// call is set when the engine takes the series.
	call *Call
}

func (s *series) Labels() labels.Labels { return s.labels }

// Iterator lets others compute before the engine begins a series.
func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	s.call.turn.Yield(s.call.attempt)
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	*it = iterator{Samples: *s.samples, labels: s.labels, hints: s.hints, at: s.leadIn - 1, first: s.leadIn}
	return it
}
