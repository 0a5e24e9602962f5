package extent

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// StreamID names one coordinator's sequence of writes. No stream is ever reused.
type StreamID uint64

// String returns 16 hex digits.
func (s StreamID) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// WriteID names one write on every replica. Seq starts at 1.
type WriteID struct {
	Stream StreamID `json:"stream"`
	Seq    uint32   `json:"seq"`
}

// String returns "stream:seq".
func (w WriteID) String() string { return Run{w.Stream, w.Seq, w.Seq}.String() }

// Run is the writes of one stream from First to Last, both included.
type Run struct {
	Stream StreamID `json:"stream"`
	First  uint32   `json:"first"`
	Last   uint32   `json:"last"`
}

// String returns "stream:first-last".
func (r Run) String() string { return fmt.Sprintf("%x:%s", uint64(r.Stream), r.seqs()) }

func (r Run) seqs() string {
	if r.First == r.Last {
		return fmt.Sprint(r.First)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// before reports whether all of r sorts before all of o.
func (r Run) before(o Run) bool {
	return r.Stream < o.Stream || r.Stream == o.Stream && r.Last < o.First
}

// joins reports whether o, which starts no earlier than r, overlaps or continues it.
func (r Run) joins(o Run) bool {
	return r.Stream == o.Stream && uint64(o.First) <= uint64(r.Last)+1
}

func (r Run) covers(o Run) bool {
	return r.Stream == o.Stream && r.First <= o.First && o.Last <= r.Last
}

func compareRuns(a, b Run) int {
	if a.Stream != b.Stream {
		return cmp.Compare(a.Stream, b.Stream)
	}
	return cmp.Compare(a.First, b.First)
}

// IDs is an exact set of write ids.
type IDs struct {
	// runs are sorted by stream and then seq. None is empty, and two of one
	// stream have a gap between them. The empty set is nil.
	runs []Run
}

// IDsOf returns the ids in any of the runs, which may come in any order and
// overlap. A run whose First is after its Last is empty.
func IDsOf(runs ...Run) IDs {
	sorted := slices.Clone(runs)
	slices.SortFunc(sorted, compareRuns)
	out := sorted[:0]
	for _, r := range sorted {
		if r.First <= r.Last {
			out = extendRuns(out, r)
		}
	}
	if len(out) == 0 {
		return IDs{}
	}
	return IDs{out}
}

// extendRuns adds r, which starts no earlier than the last run, in place.
func extendRuns(runs []Run, r Run) []Run {
	if n := len(runs); n > 0 && runs[n-1].joins(r) {
		runs[n-1].Last = max(runs[n-1].Last, r.Last)
		return runs
	}
	return append(runs, r)
}

// skipBefore drops the leading runs that sort wholly before r. Operands are
// usually in step, so it looks at the first two before it searches.
func skipBefore(runs []Run, r Run) []Run {
	for range 2 {
		if len(runs) == 0 || !runs[0].before(r) {
			return runs
		}
		runs = runs[1:]
	}
	return runs[sort.Search(len(runs), func(i int) bool { return !runs[i].before(r) }):]
}

// Runs returns the set as sorted runs with gaps between them.
func (s IDs) Runs() []Run { return slices.Clip(s.runs) }

// IsEmpty reports whether s has no ids.
func (s IDs) IsEmpty() bool { return len(s.runs) == 0 }

// Count returns the number of ids.
func (s IDs) Count() int64 {
	var n int64
	for _, r := range s.runs {
		n += int64(r.Last-r.First) + 1
	}
	return n
}

// Has reports whether id is in s.
func (s IDs) Has(id WriteID) bool {
	r := Run{id.Stream, id.Seq, id.Seq}
	runs := skipBefore(s.runs, r)
	return len(runs) > 0 && runs[0].covers(r)
}

// Equal reports whether s and o are the same set.
func (s IDs) Equal(o IDs) bool { return sameSlice(s.runs, o.runs) || slices.Equal(s.runs, o.runs) }

// Contains reports whether every id of o is in s.
func (s IDs) Contains(o IDs) bool {
	if sameSlice(s.runs, o.runs) {
		return true
	}
	runs := s.runs
	for _, r := range o.runs {
		if runs = skipBefore(runs, r); len(runs) == 0 || !runs[0].covers(r) {
			return false
		}
	}
	return true
}

// Overlaps reports whether s and o share an id.
func (s IDs) Overlaps(o IDs) bool {
	a, b := s.runs, o.runs
	for len(b) > 0 {
		if a = skipBefore(a, b[0]); len(a) == 0 {
			return false
		}
		if !b[0].before(a[0]) {
			return true
		}
		a, b = b, a
	}
	return false
}

// Add returns s with id.
func (s IDs) Add(id WriteID) IDs { return s.Union(IDs{[]Run{{id.Stream, id.Seq, id.Seq}}}) }

// Union returns the ids in s or o.
func (s IDs) Union(o IDs) IDs {
	switch {
	case s.Contains(o):
		return s
	case o.Contains(s):
		return o
	}
	a, b := s.runs, o.runs
	out := make([]Run, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && compareRuns(b[0], a[0]) < 0 {
			a, b = b, a
		}
		out, a = extendRuns(out, a[0]), a[1:]
	}
	return IDs{out}
}

// Intersect returns the ids in both s and o.
func (s IDs) Intersect(o IDs) IDs {
	switch {
	case o.Contains(s):
		return s
	case s.Contains(o):
		return o
	}
	var out []Run
	for a, b := s.runs, o.runs; len(b) > 0; a, b = b, a {
		if a = skipBefore(a, b[0]); len(a) == 0 {
			break
		}
		x, y := a[0], b[0]
		if y.before(x) {
			continue
		}
		out = append(out, Run{x.Stream, max(x.First, y.First), min(x.Last, y.Last)})
		if x.Last < y.Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return IDs{out}
}

// Subtract returns the ids in s but not in o.
func (s IDs) Subtract(o IDs) IDs {
	if !s.Overlaps(o) {
		return s
	}
	var out []Run
	cuts := o.runs
runs:
	for _, r := range s.runs {
		for cuts = skipBefore(cuts, r); len(cuts) > 0 && !r.before(cuts[0]); cuts = cuts[1:] {
			cut := cuts[0]
			if r.First < cut.First {
				out = append(out, Run{r.Stream, r.First, cut.First - 1})
			}
			if r.Last <= cut.Last {
				continue runs
			}
			r.First = cut.Last + 1
		}
		out = append(out, r)
	}
	return IDs{out}
}

// String lists the runs by stream, such as "{a1:1-4,7 b2:1-9}".
func (s IDs) String() string {
	var b strings.Builder
	for i, r := range s.runs {
		switch {
		case i == 0:
			b.WriteString(r.String())
		case r.Stream == s.runs[i-1].Stream:
			b.WriteString("," + r.seqs())
		default:
			b.WriteString(" " + r.String())
		}
	}
	return "{" + b.String() + "}"
}

// sameSlice reports whether a and b are one piece of memory, which for
// immutable values means equal.
func sameSlice[T any](a, b []T) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}
