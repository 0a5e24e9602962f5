package head

import (
	"cmp"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// runRatio is how many times longer each sorted run is than the next, at least.
const runRatio = 4

// entry places one column. It carries the first 96 bits of the key, so sorting
// and searching almost never visit the series.
type entry struct {
	hi  uint64
	mid uint32
	id  columnID
}

func entryOf(key extent.Key, id columnID) entry { return entry{key.Hi, uint32(key.Lo >> 32), id} }

func (e entry) comparePrefix(other entry) int {
	if e.hi != other.hi {
		return cmp.Compare(e.hi, other.hi)
	}
	return cmp.Compare(e.mid, other.mid)
}

// keyOrder lists every column once, in the order of their series. Arrivals are
// sorted only when someone reads, into a run of their own, so a query on a head
// that is filling pays for the new series and not for all.
type keyOrder struct {
	runs     [][]entry // replaced, never changed
	arrivals []entry
}

// catchUp empties arrivals.
func (o *keyOrder) catchUp(cs *columnSet) {
	run := o.arrivals
	o.arrivals = nil
	slices.SortFunc(run, cs.compare)
	for last := len(o.runs) - 1; last >= 0 && len(o.runs[last]) < runRatio*len(run); last-- {
		run, o.runs = cs.merge(o.runs[last], run), slices.Delete(o.runs, last, last+1)
	}
	if len(run) > 0 {
		o.runs = append(o.runs, run)
	}
}

// within returns the sorted columns with a key in keys, leaving out arrivals.
// The caller must not change the result.
func (o *keyOrder) within(cs *columnSet, keys extent.Range) []entry {
	compareKey := func(e entry, key extent.Key) int {
		if c := e.comparePrefix(entryOf(key, 0)); c != 0 {
			return c
		}
		return cs.at(e.id).series.Key.Compare(key)
	}
	var found []entry
	for _, run := range slices.Backward(o.runs) {
		from, _ := slices.BinarySearchFunc(run, keys.First, compareKey)
		run = run[from:]
		found = cs.merge(found, run[:sort.Search(len(run), func(i int) bool { return compareKey(run[i], keys.Last) > 0 })])
	}
	return found
}

func (cs *columnSet) compare(a, b entry) int {
	if c := a.comparePrefix(b); c != 0 {
		return c
	}
	return rows.Compare(cs.at(a.id).series, cs.at(b.id).series)
}

// merge merges two sorted runs.
func (cs *columnSet) merge(a, b []entry) []entry {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	merged := make([]entry, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if cs.compare(a[0], b[0]) < 0 {
			merged, a = append(merged, a[0]), a[1:]
		} else {
			merged, b = append(merged, b[0]), b[1:]
		}
	}
	return append(append(merged, a...), b...)
}
