package blocks

import (
	"math"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// encode marshals a request. It spells floats itself, since the generated code turns -0 into 0.
func encode(req *writev2.Request) []byte {
	const seriesField, sampleField, valueField, timeField, startField = 5, 2, 1, 2, 3
	body, _ := (&writev2.Request{Symbols: req.Symbols}).Marshal() // it cannot fail
	var series, sample []byte
	for _, s := range req.Timeseries {
		floats := s.Samples
		s.Samples = nil
		rest, _ := s.Marshal()
		series = append(series[:0], rest...)
		for _, f := range floats {
			sample = protowire.AppendFixed64(protowire.AppendTag(sample[:0], valueField, protowire.Fixed64Type), math.Float64bits(f.Value))
			sample = protowire.AppendVarint(protowire.AppendTag(sample, timeField, protowire.VarintType), uint64(f.Timestamp))
			if f.StartTimestamp != 0 {
				sample = protowire.AppendVarint(protowire.AppendTag(sample, startField, protowire.VarintType), uint64(f.StartTimestamp))
			}
			series = protowire.AppendBytes(protowire.AppendTag(series, sampleField, protowire.BytesType), sample)
		}
		body = protowire.AppendBytes(protowire.AppendTag(body, seriesField, protowire.BytesType), series)
	}
	return body
}
