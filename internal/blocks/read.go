package blocks

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A request ends at about requestBytes, of which a float takes floatBytes.
const requestBytes, floatBytes = 1 << 20, 20

// tally has the number of rows of each series, by the hash of its labels.
type tally map[xxh3.Uint128]int64

func hashOf(set labels.Labels) xxh3.Uint128 { return xxh3.HashString128(rows.EncodeLabels(set)) }

// reader turns the rows of a block into remote write requests.
type reader struct {
	*block
	// from and to are the first and last times that are wanted.
	from, to int64
	extra    []labels.Label
	// emit takes a request of so many rows.
	emit   func(*writev2.Request, int64) error
	counts tally

	symbols writev2.SymbolsTable
	pending []writev2.TimeSeries
	rows    int64
	bytes   int
}

// read emits the rows that no tombstone covers. Each has passed its chunk's checksum, even if a later one then fails.
func (r *reader) read(ctx context.Context, dir string) (err error) {
	// The files are mapped, so a failed read is a fault. Damage can also take the library past a slice's end.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("its files cannot be read: %v", cause)
		}
	}()
	opened, err := tsdb.OpenBlock(nil, dir, chunkenc.NewPool(), nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	querier, err := tsdb.NewBlockQuerier(opened, r.from, r.to)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, querier.Close()) }()

	r.symbols = writev2.NewSymbolTable()
	var it chunkenc.Iterator
	all := querier.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "", ""))
	for all.Next() {
		it = all.At().Iterator(it)
		if err := r.series(r.relabel(all.At().Labels()), it); err != nil {
			return err
		}
	}
	if err := all.Err(); err != nil {
		return err
	}
	return r.flush()
}

// relabel adds the labels that Thanos would add to an answer. Mimir's all begin with two underscores, and reach no answer.
func (r *reader) relabel(set labels.Labels) labels.Labels {
	b := labels.NewBuilder(set)
	for name, value := range r.meta.Thanos.Labels {
		if !strings.HasPrefix(name, "__") {
			b.Set(name, value)
		}
	}
	for _, l := range r.extra {
		b.Set(l.Name, l.Value)
	}
	return b.Labels()
}

func (r *reader) series(set labels.Labels, it chunkenc.Iterator) error {
	var count int64
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		if count == 0 || r.rows == 0 {
			r.pending = append(r.pending, writev2.TimeSeries{LabelsRefs: r.symbols.SymbolizeLabels(set, nil)})
			r.bytes += int(set.ByteSize())
		}
		r.bytes += addRow(&r.pending[len(r.pending)-1], kind, it)
		if count, r.rows = count+1, r.rows+1; r.bytes >= requestBytes {
			if err := r.flush(); err != nil {
				return err
			}
		}
	}
	if hash := hashOf(set); count > r.counts[hash] {
		r.counts[hash] = count
	}
	return it.Err()
}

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

func (r *reader) flush() error {
	if r.rows == 0 {
		return nil
	}
	req, count := &writev2.Request{Symbols: r.symbols.Symbols(), Timeseries: r.pending}, r.rows
	r.symbols, r.pending, r.rows, r.bytes = writev2.NewSymbolTable(), nil, 0, 0
	return r.emit(req, count)
}
