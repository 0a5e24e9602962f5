package part

import "encoding/binary"

// packedBytes is the size of n values of width bits each.
func packedBytes(n int, width uint) int { return (n*int(width) + 7) / 8 }

// appendPacked appends the low width bits of each (v - base) >> shift, least significant first.
func appendPacked(dst []byte, values []int64, base int64, shift, width uint) []byte {
	if width == 0 {
		return dst
	}
	end := len(dst) + packedBytes(len(values), width)
	mask := ^uint64(0) >> (64 - width)
	var word uint64
	var used uint
	for _, v := range values {
		u := uint64(v-base) >> (shift & 63) & mask
		word |= u << (used & 63)
		if used += width; used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			used -= 64
			word = u >> (width - used)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:end]
}

// unpack is the inverse of appendPacked. It is fastest when src runs on past the packed bytes.
func unpack(values []int64, src []byte, base int64, shift, width uint) {
	switch {
	case width == 0:
		for i := range values {
			values[i] = base
		}
	case width <= 56 && packedBytes(len(values), width)+8 <= len(src):
		mask, bit := uint64(1)<<width-1, uint(0)
		if shift == 0 && width <= 56/4 { // as a counter's differences mostly are
			for w := width & 63; len(values) >= 4; values, bit = values[4:], bit+4*w {
				word := binary.LittleEndian.Uint64(src[bit/8:bit/8+8]) >> (bit % 8)
				values[0], word = base+int64(word&mask), word>>w
				values[1], word = base+int64(word&mask), word>>w
				values[2], word = base+int64(word&mask), word>>w
				values[3] = base + int64(word&mask)
			}
		}
		for i := range values {
			word := binary.LittleEndian.Uint64(src[bit/8 : bit/8+8])
			values[i] = base + int64(word>>(bit%8)&mask<<(shift&63))
			bit += width
		}
	default:
		for i := range values {
			values[i] = base + int64(packedAt(src, i, width)<<shift)
		}
	}
}

// packedAt returns the i-th of the packed values in src.
func packedAt(src []byte, i int, width uint) uint64 {
	bit := uint(i) * width
	window := src[bit/8:]
	if width <= 56 && len(window) >= 8 {
		return binary.LittleEndian.Uint64(window) >> (bit % 8) & (1<<(width&63) - 1)
	}
	if len(window) < 9 {
		var padded [9]byte
		copy(padded[:], window)
		window = padded[:]
	}
	word := binary.LittleEndian.Uint64(window)>>(bit%8) | uint64(window[8])<<(64-bit%8)
	return word & (1<<width - 1)
}
