package part

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A frame stores a known number of integers as offsets from a base, all of one
// bit width. The few that would widen it, such as a counter's reset or a missed
// scrape, are patched in afterwards. All arithmetic wraps, so any int64 fits.
type frame struct {
	base         int64
	shift, width uint // a packed offset has width bits and counts in units of 1<<shift
	patches      int  // how many values lie outside base to top
	top          int64
	cost         int // estimated size in bits
}

// A frame's first byte is its width, and one bit that says a shift and patches follow.
const frameExtended = 0x80

// patchBits estimates a patch's size, beside that of its value.
const patchBits = 16

// tightFrame returns the narrowest frame that needs no patches.
func tightFrame(values []int64) frame {
	low, high, differing := values[0], values[0], int64(0)
	for _, v := range values {
		low, high = min(low, v), max(high, v)
		differing |= v ^ values[0]
	}
	return frameOf(low, high, differing, len(values))
}

// leastCost is a lower bound on the cost of a tight frame that looks at two values
// only. That is enough to rule it out for a counter, unless all its steps are even.
func leastCost(values []int64) int {
	first, last := values[0], values[len(values)-1]
	differing := values[1] ^ first | last ^ first
	if differing&1 == 0 {
		return 0
	}
	return frameOf(min(first, last), max(first, last), differing, len(values)).cost
}

func frameOf(low, high, differing int64, n int) frame {
	f := frame{base: low, top: high, shift: uint(bits.TrailingZeros64(uint64(differing))) % 64}
	f.width = uint(bits.Len64(uint64(high-low) >> f.shift))
	f.cost = n * int(f.width)
	return f
}

// bestFrame returns the tight frame, or a narrower one with patches if that is smaller.
func bestFrame(values []int64) frame {
	tight, n := tightFrame(values), len(values)
	if tight.cost <= 2*patchBits {
		return tight
	}
	// Outliers are the values far from a typical one, so count values by distance.
	a, b, c := values[n/4], values[n/2], values[n-1-n/4]
	typical := max(min(a, b), min(max(a, b), c))
	if isSpread(values, typical, uint64(tight.top-tight.base)) {
		return tight
	}
	var counts [65]int32
	for _, v := range values {
		counts[bits.Len64(zigzag(v-typical)>>(tight.shift&63))]++
	}
	bestWidth, bestCost, patchCost := tight.width, tight.cost, 0
	for width := int(min(tight.width+1, 64)); width > 0; width-- {
		patchCost += int(counts[width]) * (patchBits + width + int(tight.shift))
		if cost := n*(width-1) + patchCost; cost < bestCost {
			bestWidth, bestCost = uint(width-1), cost
		}
	}
	if bestWidth >= tight.width {
		return tight
	}
	low, high, differing := int64(math.MaxInt64), int64(math.MinInt64), int64(0)
	for _, v := range values {
		if zigzag(v-typical)>>(tight.shift&63)>>bestWidth == 0 {
			low, high = min(low, v), max(high, v)
			differing |= v ^ typical
		}
	}
	f := frameOf(low, high, differing, n)
	f.cost += bestCost - n*int(bestWidth)
	for _, v := range values {
		if !f.holds(v) {
			f.patches++
		}
	}
	return f
}

// isSpread reports whether so many of a few values are far from the typical one
// that leaving out the farthest is unlikely to pay for their patches.
func isSpread(values []int64, typical int64, span uint64) bool {
	const probes, enough = 8, 4
	far := 0
	for i := range probes {
		if zigzag(values[i*len(values)/probes]-typical) > span/4 {
			far++
		}
	}
	return far >= enough
}

func (f *frame) holds(v int64) bool {
	return uint64(v-f.base) <= uint64(f.top-f.base) && (v-f.base)&(1<<(f.shift&63)-1) == 0
}

func zigzag(v int64) uint64 { return uint64(v<<1 ^ v>>63) }

// append encodes values. The reader knows expected, so a base near it is cheap.
func (f frame) append(dst []byte, values []int64, expected int64) []byte {
	if f.shift == 0 && f.patches == 0 {
		dst = append(dst, byte(f.width))
	} else {
		dst = fields.AppendCount(append(dst, byte(f.width)|frameExtended, byte(f.shift)), f.patches)
	}
	dst = binary.AppendVarint(dst, f.base-expected)
	dst = appendPacked(dst, values, f.base, f.shift, f.width)
	if f.patches > 0 {
		for i, v := range values {
			if !f.holds(v) {
				dst = appendPatch(dst, i, v-f.base)
			}
		}
	}
	return dst
}

func appendPatch(dst []byte, index int, offset int64) []byte {
	return binary.AppendVarint(fields.AppendCount(dst, index), offset)
}

// appendFrame encodes values in the best frame. No values take no bytes.
func appendFrame(dst []byte, values []int64, expected int64) []byte {
	if len(values) == 0 {
		return dst
	}
	return bestFrame(values).append(dst, values, expected)
}

// frame fills values from the frame at the cursor.
func (c *cursor) frame(values []int64, expected int64) {
	if len(values) == 0 {
		return
	}
	first := c.Byte()
	width, shift, patches := uint(first&^frameExtended), uint(0), 0
	if first&frameExtended != 0 {
		shift, patches = uint(c.Byte()), c.Count(len(values))
	}
	base := expected + c.Varint()
	packed := c.Rest
	if c.Take(packedBytes(len(values), width)); c.Failed || width > 64 || shift > 63 {
		c.Fail()
		return
	}
	// Reading past the frame, into the rest of the block, is harmless: those bits are masked off.
	unpack(values, packed[:cap(packed)], base, shift, width)
	for range patches {
		i := c.Count(len(values) - 1)
		values[i] = base + c.Varint()
	}
}

// sums is the inverse of a frame of differences: it fills values from the first and the frame at the cursor.
func (c *cursor) sums(values []int64, first, expected int64) {
	if len(values) > 1 && len(c.Rest) > 0 && c.Rest[0] == 0 { // one step, as times have
		c.Byte()
		step := expected + c.Varint()
		for ; len(values) >= 4; values, first = values[4:], first+4*step {
			values[0], values[1], values[2], values[3] = first, first+step, first+2*step, first+3*step
		}
		for i := range values {
			values[i] = first
			first += step
		}
		return
	}
	values[0] = first
	c.frame(values[1:], expected)
	var sum int64
	for i, d := range values {
		sum += d
		values[i] = sum
	}
}
