package scan

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A page's series cross the network one after another, each as varints:
//
//	key (two), labels (length, bytes), rows, extras (0, or as many as rows)
//	per row: change in the time step; value XOR the previous one, bytes reversed
//	per extra: length, bytes
//
// Round values differ in their high bytes, so reversed they make short varints.

// EncodeSeries returns a page's series in that form.
func EncodeSeries(series []Series) []byte {
	const usualSeriesBytes, usualRowBytes, usualLengthBytes = 32, 6, 3
	size := 0
	for i := range series {
		size += usualSeriesBytes + len(series[i].Labels) + usualRowBytes*series[i].Len()
		for _, extra := range series[i].Extras {
			size += usualLengthBytes + len(extra)
		}
	}
	buf := rpc.NewBuffer(size)[:0]
	for i := range series {
		s := &series[i]
		buf = fields.AppendSized(binary.AppendUvarint(binary.AppendUvarint(buf, s.Key.Hi), s.Key.Lo), s.Labels)
		buf = binary.AppendUvarint(binary.AppendUvarint(buf, uint64(s.Len())), uint64(len(s.Extras)))
		var time, step int64
		var value uint64
		for j, t := range s.Times {
			buf = binary.AppendUvarint(binary.AppendVarint(buf, t-time-step), bits.ReverseBytes64(s.Values[j]^value))
			time, step, value = t, t-time, s.Values[j]
		}
		for _, extra := range s.Extras {
			buf = fields.AppendSized(buf, extra)
		}
	}
	return buf
}

// DecodeSeries is the inverse of EncodeSeries. The result shares no memory with buf.
func DecodeSeries(buf []byte, tenant string) (series []Series, err error) {
	for d := (fields.Cursor{Rest: buf}); len(d.Rest) > 0; {
		s := Series{Series: &rows.Series{Key: extent.Key{Hi: d.Uvarint(), Lo: d.Uvarint()}, Tenant: tenant, Labels: string(d.Sized())}}
		n, extras := d.Items(), d.Items()
		s.Times, s.Values = make([]int64, n), make([]uint64, n)
		var time, step int64
		var value uint64
		for j := range n {
			step += d.Varint()
			time, value = time+step, value^bits.ReverseBytes64(d.Uvarint())
			s.Times[j], s.Values[j] = time, value
		}
		for range extras {
			s.Extras = append(s.Extras, string(d.Sized()))
		}
		if d.Failed || (extras != 0 && extras != n) {
			return nil, ErrMalformed
		}
		series = append(series, s)
	}
	return series, nil
}

// A page's groups cross it as:
//
//	labels (length, bytes), first step, aggregates
//	per aggregate: twice the count, plus 1 if it has a carry; unless that is 0, 8 bytes of value; then any carry

// EncodeGroups returns a page's groups in that form.
func EncodeGroups(groups []*pushdown.Group) []byte {
	size := 0
	for _, g := range groups {
		size += len(g.Labels) + 3*binary.MaxVarintLen32 + len(g.Aggregates)*(binary.MaxVarintLen32+16)
	}
	buf := rpc.NewBuffer(size)[:0]
	for _, g := range groups {
		buf = binary.AppendUvarint(binary.AppendUvarint(fields.AppendSized(buf, g.Labels), uint64(g.From)), uint64(len(g.Aggregates)))
		for _, c := range g.Aggregates {
			switch {
			case c.Count == 0:
				buf = append(buf, 0)
			case c.Carry == 0:
				buf = appendFloat(binary.AppendUvarint(buf, 2*uint64(c.Count)), c.Value)
			default:
				buf = appendFloat(appendFloat(binary.AppendUvarint(buf, 2*uint64(c.Count)+1), c.Value), c.Carry)
			}
		}
	}
	return buf
}

func appendFloat(buf []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(buf, math.Float64bits(f))
}

// DecodeGroups is the inverse of EncodeGroups. The result shares no memory with buf.
func DecodeGroups(buf []byte, plan *pushdown.Plan) (groups []*pushdown.Group, err error) {
	for d := (fields.Cursor{Rest: buf}); len(d.Rest) > 0; {
		labels, from, aggregates := string(d.Sized()), d.Uvarint(), make([]pushdown.Aggregate, d.Items())
		for i := range aggregates {
			tag := d.Uvarint()
			if aggregates[i].Count = uint32(tag / 2); tag > 0 {
				aggregates[i].Value = math.Float64frombits(d.Uint64())
			}
			if tag%2 == 1 {
				aggregates[i].Carry = math.Float64frombits(d.Uint64())
			}
		}
		if d.Failed || from > uint64(plan.Steps) || int(from)+len(aggregates) > plan.Steps {
			return nil, ErrMalformed
		}
		groups = append(groups, &pushdown.Group{Labels: labels, From: int(from), Aggregates: aggregates})
	}
	return groups, nil
}
