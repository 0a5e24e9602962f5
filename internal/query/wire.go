package query

import (
	"encoding/binary"
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// A page's series cross the network one after another, each as varints:
//
//	key (two), labels (length, bytes), rows, extras (0, or as many as rows)
//	per row: change in the time step; value XOR the previous one, bytes reversed
//	per extra: length, bytes
//
// Round values differ in their high bytes, so reversed they make short varints.

func encodeSeries(series []Series) (buf []byte) {
	for i := range series {
		s := &series[i]
		buf = appendText(binary.AppendUvarint(binary.AppendUvarint(buf, s.Key.Hi), s.Key.Lo), s.Labels)
		buf = binary.AppendUvarint(binary.AppendUvarint(buf, uint64(s.Len())), uint64(len(s.Extras)))
		var time, step int64
		var value uint64
		for j, t := range s.Times {
			buf = binary.AppendUvarint(binary.AppendVarint(buf, t-time-step), bits.ReverseBytes64(s.Values[j]^value))
			time, step, value = t, t-time, s.Values[j]
		}
		for _, extra := range s.Extras {
			buf = appendText(buf, extra)
		}
	}
	return buf
}

func appendText(buf []byte, text string) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(text))), text...)
}

// decodeSeries is the inverse of encodeSeries. The result shares no memory with buf.
func decodeSeries(buf []byte, tenant string) (series []Series, err error) {
	for d := (decoder{rest: buf}); len(d.rest) > 0; {
		s := Series{Series: &rows.Series{Key: extent.Key{Hi: d.uvarint(), Lo: d.uvarint()}, Tenant: tenant, Labels: d.text()}}
		n, extras := d.count(), d.count()
		s.Times, s.Values = make([]int64, n), make([]uint64, n)
		var time, step int64
		var value uint64
		for j := range n {
			change := d.uvarint()
			step += int64(change>>1) ^ -int64(change&1)
			time, value = time+step, value^bits.ReverseBytes64(d.uvarint())
			s.Times[j], s.Values[j] = time, value
		}
		for range extras {
			s.Extras = append(s.Extras, d.text())
		}
		if d.failed || (extras != 0 && extras != n) {
			return nil, errMalformed
		}
		series = append(series, s)
	}
	return series, nil
}

// decoder reads fields from a buffer. After one fails, all are zero.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.failed = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// count reads a number of things that each take at least one of the bytes left.
func (d *decoder) count() int {
	n := d.uvarint()
	if n > uint64(len(d.rest)) {
		d.rest, d.failed = nil, true
		return 0
	}
	return int(n)
}

func (d *decoder) text() string {
	n := d.count()
	text := string(d.rest[:n])
	d.rest = d.rest[n:]
	return text
}
