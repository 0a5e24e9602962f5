package prom

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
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
func (c *call) Querier(minT, maxT int64) (storage.Querier, error) {
	return &querier{call: c, minT: minT, maxT: maxT, reading: sched.NewSemaphore(sched.Real, 1)}, nil
}

// querier is the engine's view of a call. The engine names all its selectors before
// it reads any, so they are put off until then and read side by side.
type querier struct {
	*call
	minT, maxT int64

	// reading guards pending. It is held while other nodes are called, and so is no mutex.
	reading *sched.Semaphore
	pending []*seriesSet
}

// Select implements storage.Querier. Its series are always sorted.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{querier: q, at: -1}
	if len(matchers) == 1 && q.computed[matchers[0]] != nil {
		set.series = q.computed[matchers[0]]
		return set
	}
	req := q.request(q.minT, q.maxT)
	if req.LeadIn = true; hints != nil {
		req.MinTime, req.MaxTime = hints.Start, hints.End
	}
	if len(matchers) > 0 {
		req.Windows = q.windows[matchers[0]]
	}
	set.read = func() error {
		var read []pairs.Series
		err := q.stream(ctx, q.atOnce, req, q.filters.narrow(matchers), func(s query.Series) error {
			if conflicts := rows.FindConflicts(s.Labels, &s.Samples); conflicts.Count > 0 {
				q.noteConflicts(conflicts)
			}
			s.OnePerTime()
			read = append(read, pairs.Series{Labels: s.Labels, Samples: &s.Samples})
			return nil
		})
		if err == nil && hints != nil && hints.Step > 0 {
			err = q.reserve(int64(len(read)) * min(max(hints.End-hints.Start-hints.Range, 0)/hints.Step+1, MaxSubquerySteps))
		}
		if err != nil {
			return err
		}
		if set.series, err = q.joinTwins(ctx, read, matchers); err != nil {
			return err
		}
		set.paired = slices.ContainsFunc(set.series, func(s series) bool { return s.joined != nil })
		slices.SortFunc(set.series, func(a, b series) int { return labels.Compare(a.labels, b.labels) })
		return nil
	}
	_ = q.reading.Acquire(context.Background()) // fails only with its context
	defer q.reading.Release()
	q.pending = append(q.pending, set)
	return set
}

// readPending reads the selectors that were put off. If one fails, so do all.
func (q *querier) readPending() {
	_ = q.reading.Acquire(context.Background()) // fails only with its context
	defer q.reading.Release()
	err := together(len(q.pending), func(i int) error { return q.pending[i].read() })
	for _, set := range q.pending {
		set.err = err
	}
	q.pending = nil
}

// together calls f(0) to f(n-1), a few at a time. After a failure it begins no more, and returns that one.
func together(n int, f func(i int) error) error {
	return new(sched.FirstError).Each(sched.Real, n, selectorWidth, f)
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
	querier *querier
	read    func() error
	series  []series
	err     error
	at      int
	// paired says that some series are of twins, and lastJoined is the latest that a function has looked at.
	paired     bool
	lastJoined *pairs.Joined
}

func (s *seriesSet) Next() bool {
	if s.at < 0 {
		resume := s.querier.turn.Pause(s.querier.attempt)
		s.querier.readPending()
		resume()
	}
	s.at++
	return s.err == nil && s.at < len(s.series)
}

func (s *seriesSet) At() storage.Series {
	s.series[s.at].call = s.querier.call
	return &s.series[s.at]
}

func (s *seriesSet) Err() error                      { return s.err }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// series implements storage.Series. It has one sample per time.
type series struct {
	labels  labels.Labels
	samples *rows.Samples
	// joined is set if it is of twins, and its samples only stand for them.
	joined *pairs.Joined
	// call is set when the engine takes the series.
	call *call
}

func (s *series) Labels() labels.Labels { return s.labels }

// Iterator is the one place at which the engine can be made to let others compute.
func (s *series) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	s.call.turn.Yield(s.call.attempt)
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	*it = iterator{Samples: *s.samples, labels: s.labels, at: -1}
	return it
}
