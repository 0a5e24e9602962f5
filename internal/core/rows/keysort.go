package rows

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

const (
	// Up to fewRanks are sorted by insertion. More are first dealt into buckets, by at most dealtBits of their keys.
	fewRanks, dealtBits = 24, 11
	// stepRanks are sorted between two calls of yield.
	stepRanks = 1 << 14
)

// Rank places a series in key order. It carries the first 96 bits of the key, so sorting and searching almost never visit the series.
type Rank[ID ~uint32] struct {
	Hi  uint64
	Mid uint32
	ID  ID
}

// RankOf returns the rank of a series that the caller knows by an id.
func RankOf[ID ~uint32](key extent.Key, id ID) Rank[ID] {
	return Rank[ID]{key.Hi, uint32(key.Lo >> 32), id}
}

// ComparePrefix compares those bits.
func (r Rank[ID]) ComparePrefix(other Rank[ID]) int {
	if r.Hi != other.Hi {
		return cmp.Compare(r.Hi, other.Hi)
	}
	return cmp.Compare(r.Mid, other.Mid)
}

// SortRanks sorts by those bits, and leaves it to the caller to order each [NextTie]. It calls yield, if set, now and then.
//
// Keys are hashes of a tenant, a metric and the labels, so a deal by the first bits that differ
// leaves buckets of like size at each of those levels. That takes a quarter of the time of a sort by comparison.
func SortRanks[ID ~uint32](ranks []Rank[ID], yield func()) {
	s := rankSort[ID]{yield: yield}
	if len(ranks) > fewRanks {
		s.spare = make([]Rank[ID], len(ranks))
	}
	s.sort(ranks)
}

// NextTie returns the first stretch of sorted ranks whose bits are equal, or nil, and the ranks after it.
func NextTie[ID ~uint32](sorted []Rank[ID]) (tied, rest []Rank[ID]) {
	for first, end := 0, 0; first < len(sorted); first = end {
		for end < len(sorted) && sorted[end].Mid == sorted[first].Mid && sorted[end].Hi == sorted[first].Hi {
			end++
		}
		if end-first > 1 {
			return sorted[first:end], sorted[end:]
		}
	}
	return nil, nil
}

type rankSort[ID ~uint32] struct {
	yield func()
	spare []Rank[ID]
	// work counts the ranks that were passed over since the last yield.
	work int
}

// steps calls f with one stretch of the ranks after another, and s.yield when that is due.
func (s *rankSort[ID]) steps(ranks []Rank[ID], f func([]Rank[ID])) {
	for some := range slices.Chunk(ranks, stepRanks) {
		f(some)
		if s.work += len(some); s.work >= stepRanks && s.yield != nil {
			s.work = 0
			s.yield()
		}
	}
}

func (s *rankSort[ID]) sort(ranks []Rank[ID]) {
	if len(ranks) <= fewRanks {
		s.insert(ranks)
		return
	}
	var hi uint64
	var mid uint32
	s.steps(ranks, func(some []Rank[ID]) {
		first, someHi, someMid := ranks[0], hi, mid
		for _, r := range some {
			someHi, someMid = someHi|(r.Hi^first.Hi), someMid|(r.Mid^first.Mid)
		}
		hi, mid = someHi, someMid
	})
	if hi == 0 && mid == 0 {
		return
	}
	d := digit{width: min(bits.Len(uint(len(ranks)))-1, dealtBits), inMid: hi == 0}
	d.shift = max(bits.Len64(cmp.Or(hi, uint64(mid)))-d.width, 0)
	from := 0
	for _, end := range s.deal(ranks, d, make([]uint32, 1<<d.width)) {
		if int(end) > from+1 {
			s.sort(ranks[from:end])
		}
		from = int(end)
	}
}

// digit is some bits of a rank.
type digit struct {
	shift, width int
	inMid        bool
}

func (d digit) of(hi uint64, mid uint32) uint64 {
	if d.inMid {
		hi = uint64(mid)
	}
	return hi >> (d.shift & 63) & (1<<(d.width&63) - 1)
}

// deal orders ranks by a digit, and returns where each of its values ends. It takes a zero for each.
func (s *rankSort[ID]) deal(ranks []Rank[ID], d digit, next []uint32) (ends []uint32) {
	spare := s.spare[:0]
	s.steps(ranks, func(some []Rank[ID]) {
		spare = append(spare, some...)
		for _, r := range some {
			next[d.of(r.Hi, r.Mid)]++
		}
	})
	var at uint32
	for i, count := range next {
		next[i], at = at, at+count
	}
	s.steps(spare, func(some []Rank[ID]) {
		for _, r := range some {
			place := &next[d.of(r.Hi, r.Mid)]
			ranks[*place] = r
			*place++
		}
	})
	return next
}

func (s *rankSort[ID]) insert(ranks []Rank[ID]) {
	for i := 1; i < len(ranks); i++ {
		r, j := ranks[i], i
		for ; j > 0; j-- {
			before := ranks[j-1]
			if before.Hi < r.Hi || before.Hi == r.Hi && before.Mid <= r.Mid {
				break
			}
			ranks[j] = before
		}
		ranks[j] = r
	}
}
