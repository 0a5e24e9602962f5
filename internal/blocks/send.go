package blocks

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// requestsAtOnce is how many writes of one block are under way.
const requestsAtOnce = 3

// send saves every row of a block, since one that an export shows may be of a failed write, and on one disk only.
// It goes on past those that the cluster rejects, and then fails with the first reason.
func (r *run) send(ctx context.Context, s *span, from *reader, want contents, stored inventory) error {
	var copies spool
	defer copies.close()
	copied, err := r.copyStored(ctx, s, from, want, stored, &copies)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	var rejection error
	var once sync.Once
	post := func(req request) error {
		group.Go(func() error {
			switch err := r.write(ctx, s.Tenant, req.Body); {
			case err == nil:
				r.note(func(report *Report) { report.Saved += req.Rows })
			case statusOf(err) == http.StatusBadRequest:
				once.Do(func() { rejection = fmt.Errorf("some of its rows were rejected; the first such reply was %w", err) })
			default:
				return err
			}
			return nil
		})
		return ctx.Err()
	}
	next := newBatch(post)
	err = from.eachSeries(ctx, func(series series) error {
		return from.eachRow(series, s.times, copied[series.ref], func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
			t, bits, extra := rowAt(kind, it)
			return next.add(series, t, bits, extra)
		})
	})
	if err == nil {
		err = next.flush()
	}
	if err == nil {
		err = copies.each(post)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(err, rejection)
}

// copyStored spools the rows of a block that the cluster may have in another form, as it has them, and returns which they are.
// Only an identical row is kept once.
func (r *run) copyStored(ctx context.Context, s *span, from *reader, want contents, stored inventory, to *spool) (picks, error) {
	doubtful := map[seriesID]bool{}
	for id := range want.tally {
		if _, ok := stored.tally[id]; ok && (want.withExtras[id] || stored.withExtras[id]) {
			doubtful[id] = true
		}
	}
	var next *batch
	begin := func() {
		to.close()
		next = newBatch(to.add)
	}
	begin()
	copied, err := r.held(ctx, s, from, want, doubtful, begin, func(series series, exported *rows.Samples, i int) error {
		extra, err := rows.DecodeExtra(exported.Extra(i))
		if err != nil {
			return err
		}
		return next.add(series, exported.Times[i], exported.Values[i], extra)
	})
	if err != nil {
		return nil, err
	}
	return copied, next.flush()
}

// rowAt returns the iterator's row.
//
// A chunk pads its histograms with empty buckets, and marks all but its first as no reset. Both depend on where
// chunks were cut, so both are undone, and a histogram that is in two blocks is one row.
func rowAt(kind chunkenc.ValueType, it chunkenc.Iterator) (t int64, bits uint64, extra rows.Extra) {
	extra.Start = it.AtST()
	var hint *histogram.CounterResetHint
	switch kind {
	case chunkenc.ValHistogram:
		t, extra.Histogram = it.AtHistogram(new(histogram.Histogram))
		hint = &extra.Histogram.Compact(0).CounterResetHint
	case chunkenc.ValFloatHistogram:
		t, extra.FloatHistogram = it.AtFloatHistogram(new(histogram.FloatHistogram))
		hint = &extra.FloatHistogram.Compact(0).CounterResetHint
	default:
		t, v := it.At()
		return t, math.Float64bits(v), extra
	}
	if *hint == histogram.NotCounterReset {
		*hint = histogram.UnknownCounterReset
	}
	return t, extra.Value(), extra
}
