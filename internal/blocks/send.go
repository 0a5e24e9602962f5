package blocks

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"
)

const (
	// requestsAtOnce is how many writes of one block are under way.
	requestsAtOnce = 3
	// A request ends at about requestBytes, of which a float takes floatBytes.
	requestBytes, floatBytes = 1 << 20, 20
)

// send saves the rows of a block that the cluster does not hold, and returns how many they are.
// It goes on past those that the cluster rejects, and then fails with the first reason.
func (r *run) send(ctx context.Context, s *span, from *reader, held map[storage.SeriesRef][]stretch) (sent int64, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	var rejection error
	var once sync.Once
	next := newRequest()
	flush := func() error {
		req := next
		next, sent = newRequest(), sent+req.rows
		group.Go(func() error {
			switch err := r.write(ctx, s.Tenant, &writev2.Request{Symbols: req.symbols.Symbols(), Timeseries: req.series}); {
			case err == nil:
				r.note(func(report *Report) { report.Saved += req.rows })
			case statusOf(err) == http.StatusBadRequest:
				once.Do(func() { rejection = fmt.Errorf("some of its rows were rejected; the first such reply was %w", err) })
			default:
				return err
			}
			return nil
		})
		return ctx.Err()
	}
	err := from.eachSeries(ctx, func(series series) error {
		var begunIn *request
		return from.eachRow(series, s.times, held[series.ref], func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
			if begunIn != next {
				begunIn = next
				next.series = append(next.series, writev2.TimeSeries{LabelsRefs: next.symbols.SymbolizeLabels(series.labels, nil)})
				next.bytes += int(series.labels.ByteSize())
			}
			next.bytes += addRow(&next.series[len(next.series)-1], kind, it)
			if next.rows++; next.bytes >= requestBytes {
				return flush()
			}
			return nil
		})
	})
	if err == nil && next.rows > 0 {
		err = flush()
	}
	if err := group.Wait(); err != nil {
		return sent, err
	}
	return sent, errors.Join(err, rejection)
}

// request is a remote write in the making.
type request struct {
	symbols writev2.SymbolsTable
	series  []writev2.TimeSeries
	rows    int64
	bytes   int
}

func newRequest() *request { return &request{symbols: writev2.NewSymbolTable()} }

// addRow adds the iterator's row to a series, and returns about how many bytes it takes there.
//
// A chunk pads its histograms with empty buckets, and marks all but its first as no reset. Both depend on where
// chunks were cut, so both are undone, and a histogram that is in two blocks is one row.
func addRow(to *writev2.TimeSeries, kind chunkenc.ValueType, it chunkenc.Iterator) int {
	var encoded writev2.Histogram
	switch kind {
	case chunkenc.ValHistogram:
		t, h := it.AtHistogram(new(histogram.Histogram))
		encoded = writev2.FromIntHistogram(it.AtST(), t, h.Compact(0))
	case chunkenc.ValFloatHistogram:
		t, h := it.AtFloatHistogram(new(histogram.FloatHistogram))
		encoded = writev2.FromFloatHistogram(it.AtST(), t, h.Compact(0))
	default:
		t, v := it.At()
		to.Samples = append(to.Samples, writev2.Sample{Value: v, Timestamp: t, StartTimestamp: it.AtST()})
		return floatBytes
	}
	if encoded.ResetHint == writev2.Histogram_RESET_HINT_NO {
		encoded.ResetHint = writev2.Histogram_RESET_HINT_UNSPECIFIED
	}
	to.Histograms = append(to.Histograms, encoded)
	return encoded.Size()
}
