package jsonl

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/value"
)

// appendValue writes a float as VictoriaMetrics does: null for any NaN, and
// strings for the infinities.
func appendValue(buf []byte, v float64) []byte {
	switch size := math.Abs(v); {
	case math.IsNaN(v):
		return append(buf, "null"...)
	case math.IsInf(v, 1):
		return append(buf, `"Infinity"`...)
	case math.IsInf(v, -1):
		return append(buf, `"-Infinity"`...)
	case v == 0 && math.Signbit(v):
		return append(buf, "-0.0"...) // many readers take -0 for the integer 0
	case size < 1<<53 && v == math.Trunc(v):
		return strconv.AppendInt(buf, int64(v), 10)
	case size < 1e-6 || size >= 1e21:
		return strconv.AppendFloat(buf, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(buf, v, 'f', -1, 64)
}

// exactFloat is a float64 whose JSON form keeps every bit: a NaN is written as
// a string of its bits in hex, such as "0x7ff0000000000002".
type exactFloat float64

// MarshalJSON implements [json.Marshaler].
func (f exactFloat) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(f)) {
		return fmt.Appendf(nil, `"%#x"`, math.Float64bits(float64(f))), nil
	}
	return appendValue(nil, float64(f)), nil
}

// UnmarshalJSON implements [json.Unmarshaler]. It also takes null for NaN, and
// a number or the name of a special value in quotes.
func (f *exactFloat) UnmarshalJSON(data []byte) error {
	text := string(bytes.Trim(data, `"`))
	if text == "null" {
		*f = exactFloat(math.Float64frombits(value.NormalNaN))
		return nil
	}
	v, err := strconv.ParseFloat(text, 64)
	if hex, ok := strings.CutPrefix(text, "0x"); ok {
		bits, hexErr := strconv.ParseUint(hex, 16, 64)
		if v = math.Float64frombits(bits); hexErr == nil && math.IsNaN(v) {
			err = nil
		} else {
			err = strconv.ErrSyntax
		}
	}
	if err != nil {
		return fmt.Errorf("value %.40s is not a number that fits a float64", data)
	}
	*f = exactFloat(v)
	return nil
}

// sampleValue is an entry of a line's values. There null is a stale marker, as in
// VictoriaMetrics' exports. Read as a NaN, it would spoil every sum over the series.
type sampleValue exactFloat

// UnmarshalJSON implements [json.Unmarshaler].
func (v *sampleValue) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		*v = sampleValue(math.Float64frombits(value.StaleNaN))
		return nil
	}
	return (*exactFloat)(v).UnmarshalJSON(data)
}
