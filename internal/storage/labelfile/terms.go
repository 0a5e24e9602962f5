package labelfile

import (
	"encoding/binary"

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

// appendPostings appends a term's ascending ordinals, as runs.
func appendPostings(dst []byte, ordinals []ordinal) []byte {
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

// eachRun calls f with each run of postings, from first up to but not including end, until f returns false.
func eachRun(postings []byte, series int, f func(first, end uint) bool) error {
	for c, next := (fields.Cursor{Rest: postings}), 0; len(c.Rest) > 0; {
		gap, n := c.Count(2*series), 1
		if gap&1 == 1 {
			n = c.Count(series)
		}
		first := next + gap>>1
		if next = first + n; c.Failed || next > series {
			return damaged("malformed postings")
		}
		if !f(uint(first), uint(next)) {
			break
		}
	}
	return nil
}

// setRun sets the bits from first up to but not including end.
func setRun(set *bitset.BitSet, first, end uint) {
	const wordBits = 64
	for words := set.Words(); first < end; first = (first/wordBits + 1) * wordBits {
		n := min(end-first, wordBits-first%wordBits)
		words[first/wordBits] |= (1<<n - 1) << (first % wordBits)
	}
}

func commonPrefix(a, b string) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
