package extent

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
)

// Key is a point in the 128-bit space that series are hashed into. Hi holds the
// tenant's hash above the metric's, so each tenant and metric is one range.
type Key struct{ Hi, Lo uint64 }

// Compare returns -1, 0 or 1 as k is before, at or after o.
func (k Key) Compare(o Key) int {
	if k.Hi != o.Hi {
		return cmp.Compare(k.Hi, o.Hi)
	}
	return cmp.Compare(k.Lo, o.Lo)
}

// Less reports whether k is before o.
func (k Key) Less(o Key) bool { return k.Hi < o.Hi || k.Hi == o.Hi && k.Lo < o.Lo }

// Next returns the following key. The last key wraps round to the first.
func (k Key) Next() Key {
	if k.Lo++; k.Lo == 0 {
		k.Hi++
	}
	return k
}

// Prev returns the preceding key. The first key wraps round to the last.
func (k Key) Prev() Key {
	if k.Lo--; k.Lo == math.MaxUint64 {
		k.Hi--
	}
	return k
}

// String returns 32 hex digits.
func (k Key) String() string { return fmt.Sprintf("%016x%016x", k.Hi, k.Lo) }

func minKey(a, b Key) Key {
	if b.Less(a) {
		return b
	}
	return a
}

func maxKey(a, b Key) Key {
	if a.Less(b) {
		return b
	}
	return a
}

// Range is the keys from First to Last, both included. First is never after Last.
type Range struct {
	First Key `json:"first"`
	Last  Key `json:"last"`
}

// All is the whole key space.
var All = Range{Last: Key{math.MaxUint64, math.MaxUint64}}

// Contains reports whether k is in r.
func (r Range) Contains(k Key) bool { return !k.Less(r.First) && !r.Last.Less(k) }

// Covers reports whether every key of o is in r.
func (r Range) Covers(o Range) bool { return !o.First.Less(r.First) && !r.Last.Less(o.Last) }

// Overlaps reports whether r and o share a key.
func (r Range) Overlaps(o Range) bool { return !r.Last.Less(o.First) && !o.Last.Less(r.First) }

// Intersect returns the keys that r and o share, and whether there are any.
func (r Range) Intersect(o Range) (Range, bool) {
	if !r.Overlaps(o) {
		return Range{}, false
	}
	return Range{maxKey(r.First, o.First), minKey(r.Last, o.Last)}, true
}

// Split tiles r with n ranges of equal width, or with fewer if r has fewer keys.
func (r Range) Split(n int) []Range {
	if n <= 1 {
		return []Range{r}
	}
	first := r.First.big()
	width := new(big.Int).Sub(r.Last.big(), first)
	width.Add(width, big.NewInt(1))
	if width.IsInt64() {
		n = int(min(int64(n), width.Int64()))
	}
	out := make([]Range, n)
	start := r.First
	for i := range out {
		end := new(big.Int).Mul(width, big.NewInt(int64(i+1)))
		end.Quo(end, big.NewInt(int64(n))).Add(end, first).Sub(end, big.NewInt(1))
		out[i] = Range{start, keyAt(end.FillBytes(make([]byte, keyBytes)))}
		start = out[i].Last.Next()
	}
	return out
}

// Fraction returns the share of the key space that r takes up, above 0 and at most 1.
func (r Range) Fraction() float64 {
	hi, lo := r.Last.Hi-r.First.Hi, r.Last.Lo-r.First.Lo
	if r.Last.Lo < r.First.Lo {
		hi--
	}
	return float64(hi)*0x1p-64 + (float64(lo)+1)*0x1p-128
}

// String returns the two ends in hex, without the zeros that end the first and
// the f's that end the last: the lower half of the key space is "[0,7]".
func (r Range) String() string {
	return "[" + abbreviate(r.First, '0') + "," + abbreviate(r.Last, 'f') + "]"
}

func abbreviate(k Key, filler byte) string {
	s := k.String()
	for len(s) > 1 && s[len(s)-1] == filler {
		s = s[:len(s)-1]
	}
	return s
}

func (k Key) big() *big.Int { return new(big.Int).SetBytes(appendKey(nil, k)) }

// touches reports whether o starts at the key after r's last.
func (r Range) touches(o Range) bool { return r.Last.Less(o.First) && r.Last.Next() == o.First }
