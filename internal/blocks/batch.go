package blocks

import (
	"math"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/storage"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A request ends at about requestBytes, of which a float takes floatBytes.
const requestBytes, floatBytes = 1 << 20, 20

// request is a remote write, ready to be sent.
type request struct {
	Body []byte
	Rows int64
}

// batch gathers the rows of one block into requests.
type batch struct {
	emit    func(request) error
	symbols writev2.SymbolsTable
	series  []writev2.TimeSeries
	last    storage.SeriesRef
	rows    int64
	bytes   int
}

func newBatch(emit func(request) error) *batch {
	return &batch{emit: emit, symbols: writev2.NewSymbolTable()}
}

func (b *batch) add(s series, t int64, bits uint64, extra rows.Extra) error {
	if b.rows == 0 || b.last != s.ref {
		b.series, b.last = append(b.series, writev2.TimeSeries{LabelsRefs: b.symbols.SymbolizeLabels(s.labels, nil)}), s.ref
		b.bytes += int(s.labels.ByteSize())
	}
	switch to := &b.series[len(b.series)-1]; {
	case extra.Histogram != nil:
		b.addHistogram(to, writev2.FromIntHistogram(extra.Start, t, extra.Histogram))
	case extra.FloatHistogram != nil:
		b.addHistogram(to, writev2.FromFloatHistogram(extra.Start, t, extra.FloatHistogram))
	default:
		const valueField = 1
		v := math.Float64frombits(bits)
		to.Samples = append(to.Samples, writev2.Sample{Value: v, Timestamp: t, StartTimestamp: extra.Start, XXX_unrecognized: fields.AppendMinusZero(nil, valueField, v)})
		b.bytes += floatBytes
	}
	if b.rows++; b.bytes >= requestBytes {
		return b.flush()
	}
	return nil
}

func (b *batch) addHistogram(to *writev2.TimeSeries, h writev2.Histogram) {
	h.XXX_unrecognized = fields.HistogramSigns(h.Sum, h.ZeroThreshold)
	to.Histograms = append(to.Histograms, h)
	b.bytes += h.Size()
}

// flush emits what has been added, if anything.
func (b *batch) flush() error {
	if b.rows == 0 {
		return nil
	}
	body, _ := (&writev2.Request{Symbols: b.symbols.Symbols(), Timeseries: b.series}).Marshal() // it cannot fail
	req := request{snappy.Encode(nil, body), b.rows}
	*b = *newBatch(b.emit)
	return b.emit(req)
}
