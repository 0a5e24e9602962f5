package labelfile

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/bits-and-blooms/bitset"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A term names a set of one tenant's series: all of them, those that have a label, or those that
// have one value of it. A tenant's label names sort together, and so do the values of each.
const (
	allKind byte = iota
	nameKind
	valueKind
)

// appendAllTerm appends the term of all of a tenant's series.
func appendAllTerm(dst []byte, tenant string) []byte {
	return append(fields.AppendSized(dst, tenant), allKind)
}

// appendNamePrefix appends what comes before the name in the term of a label name.
func appendNamePrefix(dst []byte, tenant string) []byte {
	return append(fields.AppendSized(dst, tenant), nameKind)
}

// appendValuePrefix appends what comes before the value in the term of a label value.
func appendValuePrefix(dst []byte, tenant, name string) []byte {
	return fields.AppendSized(append(fields.AppendSized(dst, tenant), valueKind), name)
}

// ordinal is the place of a series in its section, which is in key order.
type ordinal = uint16

// maxSectionSeries is how many ordinals there are.
const maxSectionSeries = 1 << 16

const wordBits = 64

// bitmapMark begins postings that are a bitmap. As a run it would be one of no series.
const bitmapMark = "\x01\x00"

// appendPostings appends a term's ascending ordinals: as runs, or as a bitmap if that is not much larger, since it is far quicker to read.
func appendPostings(dst []byte, ordinals []ordinal) []byte {
	const fewBytes = 64
	start := len(dst)
	dst = appendRuns(dst, ordinals)
	first, last := int(ordinals[0]/wordBits), int(ordinals[len(ordinals)-1]/wordBits)
	runBytes, bitmapBytes := len(dst)-start, wordBytes*(last-first+1)
	if runBytes < fewBytes || 5*runBytes < 2*bitmapBytes {
		return dst
	}
	dst = append(fields.AppendCount(append(dst[:start], bitmapMark...), first), make([]byte, bitmapBytes)...)
	bitmap := dst[len(dst)-bitmapBytes:]
	for _, n := range ordinals {
		bitmap[int(n/8)-first*wordBytes] |= 1 << (n % 8)
	}
	return dst
}

func appendRuns(dst []byte, ordinals []ordinal) []byte {
	for next := 0; len(ordinals) > 0; {
		first, n := int(ordinals[0]), 1
		for n < len(ordinals) && int(ordinals[n]) == first+n {
			n++
		}
		if gap := uint64(first-next) << 1; n == 1 {
			dst = binary.AppendUvarint(dst, gap)
		} else {
			dst = fields.AppendCount(binary.AppendUvarint(dst, gap|1), n)
		}
		next, ordinals = first+n, ordinals[n:]
	}
	return dst
}

// eachWord calls f with the bits that postings have in word i of a set, in ascending order, until f returns false. A word may come several times.
func eachWord(postings []byte, series int, f func(i uint, bits uint64) bool) error {
	if bitmap, ok := bytes.CutPrefix(postings, []byte(bitmapMark)); ok {
		return eachBitmapWord(bitmap, series, f)
	}
	for c, next := (fields.Cursor{Rest: postings}), 0; len(c.Rest) > 0; {
		if b := int(c.Rest[0]); b&0x81 == 0 && next+b>>1 < series { // the usual run: one series, soon after the last
			first := uint(next + b>>1)
			if c.Rest, next = c.Rest[1:], int(first)+1; !f(first/wordBits, 1<<(first%wordBits)) {
				break
			}
			continue
		}
		gap, n := c.Count(2*series), 1
		if gap&1 == 1 {
			n = c.Count(series)
		}
		first := next + gap>>1
		if next = first + n; c.Failed || next > series {
			return damaged("malformed postings")
		}
		if !eachWordOfRun(uint(first), uint(next), f) {
			break
		}
	}
	return nil
}

func eachBitmapWord(bitmap []byte, series int, f func(i uint, bits uint64) bool) error {
	c := fields.Cursor{Rest: bitmap}
	for i := c.Count(series / wordBits); len(c.Rest) > 0 || c.Failed; i++ {
		word := c.Uint64()
		if c.Failed || i*wordBits+max(bits.Len64(word), 1) > series {
			return damaged("malformed postings")
		}
		if !f(uint(i), word) {
			break
		}
	}
	return nil
}

// eachWordOfRun is eachWord for the ordinals from first up to but not including end. It reports whether f asked for more.
func eachWordOfRun(first, end uint, f func(i uint, bits uint64) bool) bool {
	for ; first < end; first = (first/wordBits + 1) * wordBits {
		if !f(first/wordBits, (1<<(end-first)-1)<<(first%wordBits)) {
			return false
		}
	}
	return true
}

// setRun sets the bits from first up to but not including end.
func setRun(set *bitset.BitSet, first, end uint) {
	words := set.Words()
	eachWordOfRun(first, end, func(i uint, bits uint64) bool {
		words[i] |= bits
		return true
	})
}

func commonPrefix(a, b string) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
