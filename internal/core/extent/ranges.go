package extent

import (
	"slices"
	"sort"
	"strings"
)

// Ranges is a set of keys. Its ranges are sorted, disjoint and not adjacent.
type Ranges []Range

// RangesOf returns the set of keys in any of the ranges, which may come in any
// order and overlap.
func RangesOf(ranges ...Range) Ranges {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b Range) int { return a.First.Compare(b.First) })
	var out Ranges
	for _, r := range sorted {
		out = out.extend(r)
	}
	return out
}

// extend adds r, which starts no earlier than the last range, in place.
func (rs Ranges) extend(r Range) Ranges {
	if n := len(rs); n > 0 && (rs[n-1].Overlaps(r) || rs[n-1].touches(r)) {
		rs[n-1].Last = maxKey(rs[n-1].Last, r.Last)
		return rs
	}
	return append(rs, r)
}

// from returns the ranges that end at or after k.
func (rs Ranges) from(k Key) Ranges {
	return rs[sort.Search(len(rs), func(i int) bool { return !rs[i].Last.Less(k) }):]
}

// Union returns the keys in rs or o.
func (rs Ranges) Union(o Ranges) Ranges {
	switch {
	case len(o) == 0:
		return rs
	case len(rs) == 0:
		return o
	}
	out := make(Ranges, 0, len(rs)+len(o))
	for len(rs)+len(o) > 0 {
		if len(rs) == 0 || len(o) > 0 && o[0].First.Less(rs[0].First) {
			rs, o = o, rs
		}
		out, rs = out.extend(rs[0]), rs[1:]
	}
	return out
}

// Intersect returns the keys in both rs and o.
func (rs Ranges) Intersect(o Ranges) Ranges {
	var out Ranges
	for len(rs) > 0 && len(o) > 0 {
		if r, ok := rs[0].Intersect(o[0]); ok {
			out = append(out, r)
		}
		if rs[0].Last.Less(o[0].Last) {
			rs = rs[1:]
		} else {
			o = o[1:]
		}
	}
	return out
}

// Subtract returns the keys in rs but not in o.
func (rs Ranges) Subtract(o Ranges) Ranges {
	if len(rs) == 0 || len(o) == 0 {
		return rs
	}
	return rs.Intersect(o.complement())
}

func (rs Ranges) complement() Ranges {
	out := make(Ranges, 0, len(rs)+1)
	next := All.First
	for _, r := range rs {
		if next.Less(r.First) {
			out = append(out, Range{next, r.First.Prev()})
		}
		if r.Last == All.Last {
			return out
		}
		next = r.Last.Next()
	}
	return append(out, Range{next, All.Last})
}

// Contains reports whether k is in rs.
func (rs Ranges) Contains(k Key) bool { return rs.Covers(Range{k, k}) }

// Covers reports whether every key of r is in rs.
func (rs Ranges) Covers(r Range) bool {
	rs = rs.from(r.First)
	return len(rs) > 0 && rs[0].Covers(r)
}

// Overlaps reports whether any key of r is in rs.
func (rs Ranges) Overlaps(r Range) bool {
	rs = rs.from(r.First)
	return len(rs) > 0 && rs[0].Overlaps(r)
}

// Hull returns the least range that covers rs, which must not be empty.
func (rs Ranges) Hull() Range { return Range{rs[0].First, rs[len(rs)-1].Last} }

// Fraction returns the share of the key space that rs takes up.
func (rs Ranges) Fraction() float64 {
	var sum float64
	for _, r := range rs {
		sum += r.Fraction()
	}
	return sum
}

// String joins the ranges with "+". The empty set is "none".
func (rs Ranges) String() string { return join(rs, "+") }

func join[T interface{ String() string }](items []T, sep string) string {
	if len(items) == 0 {
		return "none"
	}
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = item.String()
	}
	return strings.Join(words, sep)
}
