package vmnative

import (
	"math"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	// maxBlockRows is the most rows that VictoriaMetrics accepts in a block.
	maxBlockRows = 16 << 10
	// fullPrecision is the bits of precision with which nothing is rounded.
	fullPrecision = 64
)

// layout is the fields of a block. Those in brackets are not in the old one.
//
//	varints: first time, [last time], first value, rows, power of ten
//	bytes: coding of times, coding of values, [bits of precision]
//	sized: times, values
type layout uint8

const (
	unknownLayout layout = iota
	currentLayout
	oldLayout
)

// The codings of a column, after its first number.
const (
	zstdDeltasOfDeltas = 1 + iota
	oneDelta
	constant
	zstdDeltas
	deltasOfDeltas
	deltas
)

// The options are valid.
var unzstd, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(8<<20), zstd.WithDecoderLowmem(true))

func (s *Stream) parseBlock(block []byte, l layout) (samples rows.Samples, _ error) {
	d := fields.Cursor{Rest: block}
	firstTime, lastTime := d.Varint(), int64(math.MaxInt64)
	if l == currentLayout {
		lastTime = d.Varint()
	}
	// The three small fields are below 128, and so read as varints.
	firstValue, count, power, timeCoding, valueCoding := d.Varint(), d.Uvarint(), d.Varint(), d.Uvarint(), d.Uvarint()
	precision := uint64(fullPrecision)
	if l == currentLayout {
		precision = d.Uvarint()
	}
	timeBytes, valueBytes := d.Sized(), d.Sized()
	if d.Failed || len(d.Rest) > 0 || count == 0 || count > maxBlockRows || lastTime < firstTime || precision == 0 || precision > fullPrecision {
		return samples, errNotNative
	}
	times, values := column(timeBytes, timeCoding, firstTime, int(count)), column(valueBytes, valueCoding, firstValue, int(count))
	if times == nil || values == nil {
		return samples, errNotNative
	}
	if precision < fullPrecision {
		fitTimes(times, lastTime)
	} else if l == currentLayout && times[count-1] != lastTime {
		return samples, errNotNative
	}
	for i, t := range times {
		if s.minTime <= t && t <= s.maxTime {
			samples.Append(t, floatBits(values[i], int(power)), "")
		}
	}
	return samples, nil
}

// fitTimes makes rounded times rise and end at last, as VictoriaMetrics does when it reads them.
func fitTimes(times []int64, last int64) {
	for i := 1; i < len(times); i++ {
		times[i] = min(max(times[i], times[i-1]), last)
	}
	times[len(times)-1] = last
}

// column returns a column's numbers, or nil if it is malformed.
func column(coded []byte, coding uint64, first int64, count int) []int64 {
	if coding == zstdDeltas || coding == zstdDeltasOfDeltas {
		var err error
		if coded, err = unzstd.DecodeAll(coded, nil); err != nil {
			return nil
		}
	}
	d, numbers := fields.Cursor{Rest: coded}, make([]int64, count)
	var delta int64
	if numbers[0] = first; coding == oneDelta {
		delta = d.Varint()
	}
	for i := 1; i < count; i++ {
		switch coding {
		case deltas, zstdDeltas:
			delta = d.Varint()
		case deltasOfDeltas, zstdDeltasOfDeltas:
			delta += d.Varint()
		}
		numbers[i] = numbers[i-1] + delta
	}
	if d.Failed || len(d.Rest) > 0 || coding < zstdDeltasOfDeltas || coding > deltas {
		return nil
	}
	return numbers
}

// floatBits returns digits times a power of ten, rounded as VictoriaMetrics' own answers are.
func floatBits(digits int64, power int) uint64 {
	switch {
	case digits == math.MaxInt64:
		return math.Float64bits(math.Inf(1))
	case digits == math.MinInt64:
		return math.Float64bits(math.Inf(-1))
	case digits == math.MaxInt64-1:
		return value.StaleNaN
	case digits == 0:
		return 0
	case power < 0:
		return math.Float64bits(float64(digits) / math.Pow10(-power))
	}
	return math.Float64bits(float64(digits) * math.Pow10(power))
}
