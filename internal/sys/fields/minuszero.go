package fields

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendMinusZero encodes a protobuf field if its value is -0, which generated code leaves out as it does 0.
func AppendMinusZero(out []byte, field protowire.Number, value float64) []byte {
	if value != 0 || !math.Signbit(value) {
		return out
	}
	return protowire.AppendFixed64(protowire.AppendTag(out, field, protowire.Fixed64Type), math.Float64bits(value))
}

// HistogramSigns encodes those fields of a remote write's histogram that are -0. Both versions number them alike.
func HistogramSigns(sum, zeroThreshold float64) []byte {
	const sumField, zeroThresholdField = 3, 5
	return AppendMinusZero(AppendMinusZero(nil, sumField, sum), zeroThresholdField, zeroThreshold)
}
