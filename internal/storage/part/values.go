package part

import (
	"encoding/binary"
	"math"
)

// A page's values become integers, which go into a frame either as they are or
// as differences. Most metrics are whole or have a few decimal places, so the
// integer is the value times a power of ten. Whatever that misses (a rounding
// error, a stale marker, a negative zero) is kept as a correction to the float's
// bits, which makes every choice of scale lossless. The mode byte says which
// choices were made.
const (
	modeScale     = 0x0f // the number of decimal places, or scaleBits
	modeDeltas    = 0x10 // the first integer, then a frame of differences
	modeCorrected = 0x20 // a frame of corrections follows
	modeConstant  = 0x40 // one value stands for all

	scaleBits = 15 // the integers are the floats' own bits
)

var powersOfTen = [scaleBits]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14}

// scaled returns the float bits that n stands for. Conversion and division are
// correctly rounded, so every machine gets the same bits.
func scaled(n int64, power float64) uint64 { return math.Float64bits(float64(n) / power) }

// placesOf returns the fewest decimal places, at least from, that give value up
// to the error of a long sum, or scaleBits if none do.
func placesOf(value uint64, from int) int {
	const (
		maxErrorULPs = 255
		maxInexact   = 1 << 40 // above this, being within maxErrorULPs is no sign of a decimal
	)
	v := math.Float64frombits(value)
	for places := from; places < scaleBits; places++ {
		n := math.RoundToEven(v * powersOfTen[places])
		if !(math.Abs(n) < 1<<62) || (places > 0 && math.Abs(n) >= 1<<48) {
			break
		}
		miss := zigzag(int64(value - scaled(int64(n), powersOfTen[places])))
		if miss == 0 || (miss <= 2*maxErrorULPs && math.Abs(n) < maxInexact) {
			return places
		}
	}
	return scaleBits
}

// chooseScale judges by a few of the values. One of them may fit no scale.
func chooseScale(values []uint64) (scale int) {
	const probes = 6
	n, misfits := min(probes, len(values)), 0
	for i := range n {
		if places := placesOf(values[i*len(values)/n], scale); places < scaleBits {
			scale = places
		} else if misfits++; misfits > 1 || n == 1 {
			return scaleBits
		}
	}
	return scale
}

// toIntegers fills ints and corrections, and reports whether any correction is not zero.
func toIntegers(ints, corrections []int64, values []uint64, scale int) bool {
	if scale == scaleBits {
		for i, value := range values {
			ints[i] = int64(value)
		}
		return false
	}
	var n, missed int64
	power := powersOfTen[scale]
	ints, corrections = ints[:len(values)], corrections[:len(values)]
	for i, value := range values {
		// A NaN or a huge value repeats the last integer, and is all correction.
		if v := math.Float64frombits(value) * power; math.Abs(v) < 1<<62 {
			n = int64(math.RoundToEven(v))
		}
		ints[i], corrections[i] = n, int64(value-scaled(n, power))
		missed |= corrections[i]
	}
	return missed != 0
}

// areWhole is toIntegers for the usual case: scale 0 and no corrections. It reports whether that holds.
func areWhole(ints []int64, values []uint64) bool {
	ints = ints[:len(values)]
	for i, value := range values {
		n := int64(math.Float64frombits(value))
		// What a float beyond the range converts to depends on the machine.
		if math.Float64bits(float64(n)) != value || uint64(n+1<<62) >= 1<<63 {
			return false
		}
		ints[i] = n
	}
	return true
}

func isConstant(values []uint64) bool {
	for _, v := range values {
		if v != values[0] {
			return false
		}
	}
	return true
}

// differences returns each integer less the one before it, in buf.
func differences(buf, ints []int64) []int64 {
	buf = buf[:len(ints)-1]
	for i, next := range ints[1:] {
		buf[i] = next - ints[i]
	}
	return buf
}

// scratch is working memory for one page.
type scratch struct{ ints, deltas, corrections [maxPageRows]int64 }

func (s *scratch) appendValues(dst []byte, values []uint64) []byte {
	var mode byte
	if isConstant(values) {
		mode, values = modeConstant, values[:1]
	}
	ints, corrections := s.ints[:len(values)], s.corrections[:len(values)]
	if !areWhole(ints, values) {
		scale := chooseScale(values)
		if mode |= byte(scale); toIntegers(ints, corrections, values, scale) {
			mode |= modeCorrected
		}
	}
	if len(ints) == 1 {
		dst = binary.AppendVarint(append(dst, mode|modeDeltas), ints[0])
	} else {
		deltas := differences(s.deltas[:], ints)
		if differenced := bestFrame(deltas); differenced.cost < leastCost(ints) || differenced.cost < tightFrame(ints).cost {
			dst = differenced.append(binary.AppendVarint(append(dst, mode|modeDeltas), ints[0]), deltas, 0)
		} else {
			dst = appendFrame(append(dst, mode), ints, 0)
		}
	}
	if mode&modeCorrected != 0 {
		dst = appendFrame(dst, corrections, 0)
	}
	return dst
}

// values fills out from the cursor, using buf, which is as long, for integers.
func (c *cursor) values(out []uint64, buf []int64) {
	mode := c.Byte()
	ints := buf[:len(out)]
	if mode == modeDeltas { // a counter of whole numbers is added up and converted in one pass
		ints[0] = c.Varint()
		c.frame(ints[1:], 0)
		var sum int64
		for i, d := range ints {
			sum += d
			out[i] = math.Float64bits(float64(sum))
		}
		return
	}
	if mode&modeConstant != 0 {
		ints = ints[:1]
	}
	if mode&modeDeltas != 0 {
		c.sums(ints, c.Varint(), 0)
	} else {
		c.frame(ints, 0)
	}
	fromIntegers(out, ints, int(mode&modeScale))
	if mode&modeCorrected != 0 {
		c.frame(ints, 0)
		for i, correction := range ints {
			out[i] += uint64(correction)
		}
	}
	for i := len(ints); i < len(out); i++ {
		out[i] = out[0]
	}
}

func fromIntegers(out []uint64, ints []int64, scale int) {
	out = out[:len(ints)]
	switch scale {
	case scaleBits:
		for i, n := range ints {
			out[i] = uint64(n)
		}
	case 0:
		for i, n := range ints {
			out[i] = math.Float64bits(float64(n))
		}
	default:
		power := powersOfTen[scale]
		for i, n := range ints {
			out[i] = scaled(n, power)
		}
	}
}
