package loadgen

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Batch names the rows of one request: a group's series at steps From to To-1.
type Batch struct {
	Group    int
	More     int // the number of later groups, of the same tenant, that go with it
	From, To int
}

// seriesOf returns a batch's groups as one.
func (w *Workload) seriesOf(b Batch) Group {
	g := w.groups[b.Group]
	g.End = w.groups[b.Group+b.More].End
	return g
}

// Rows returns the number of rows in a batch.
func (w *Workload) Rows(b Batch) int {
	g := w.seriesOf(b)
	return (g.End - g.First) * (b.To - b.From)
}

// AppendRequest appends a batch as a remote-write 1.0 WriteRequest, uncompressed.
// It writes the wire format itself: the generated code would cost several times
// as much as the store under test spends on a row.
func (w *Workload) AppendRequest(buf []byte, b Batch) []byte {
	g := w.seriesOf(b)
	for first := g.First; first < g.End; {
		pod := first / PodSeries
		end := min(g.End, (pod+1)*PodSeries)
		for from := b.From; from < b.To; {
			l := w.lifeAt(pod, from)
			to := min(b.To, l.end)
			shared := w.podLabels(pod, l).encode()
			start := w.Time(first, from)
			for series := first; series < end; series++ {
				buf = w.appendSeries(buf, series, &shared, w.signal(series, l), start, from, to)
			}
			from = to
		}
		first = end
	}
	return buf
}

// Protobuf tags: the field number times eight, plus the wire type.
const (
	tagTimeSeries = 1<<3 | byte(protowire.BytesType)
	tagSample     = 2<<3 | byte(protowire.BytesType)
	tagValue      = 1<<3 | byte(protowire.Fixed64Type)
	tagTimestamp  = 2<<3 | byte(protowire.VarintType)
)

// appendSeries appends one TimeSeries whose first sample is at time t.
func (w *Workload) appendSeries(buf []byte, series int, shared *podLabels, s signal, t int64, from, to int) []byte {
	buf = append(buf, tagTimeSeries, 0, 0) // two bytes of length suit all but long backlogs
	body := len(buf)
	for _, f := range slots()[series%PodSeries].layout {
		if f.encoded != "" {
			buf = append(buf, f.encoded...)
		} else {
			buf = append(buf, shared[f.shared]...)
		}
	}
	buf = w.appendPaddingLabel(buf, series)
	for step := from; step < to; step++ {
		buf = append(buf, tagSample, 0)
		sample := len(buf)
		if bits := math.Float64bits(s.at(step)); bits != 0 { // as Prometheus, leave a zero out
			buf = binary.LittleEndian.AppendUint64(append(buf, tagValue), bits)
		}
		buf = binary.AppendUvarint(append(buf, tagTimestamp), uint64(t))
		buf[sample-1] = byte(len(buf) - sample)
		t += w.cfg.Interval.Milliseconds()
	}
	size := len(buf) - body // ten labels take over 127 bytes, so its length needs at least two
	if extra := protowire.SizeVarint(uint64(size)) - 2; extra > 0 {
		buf = append(buf, make([]byte, extra)...)
		copy(buf[body+extra:], buf[body:])
	}
	binary.PutUvarint(buf[body-2:], uint64(size))
	return buf
}
