package head

import (
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

// recentShare is how many times longer the settled run must be than the
// recent one for the two to stay apart.
const recentShare = 64

// keyOrder lists columns in the order of their series. It is brought up to
// date only when read. New columns join a short run of their own, so under
// churn a query does not pay for rewriting the whole list.
//
// The two runs are sorted, hold ids 0 to count()-1 between them, and are
// replaced rather than changed.
type keyOrder struct {
	settled, recent []columnID
}

func (o *keyOrder) count() int { return len(o.settled) + len(o.recent) }

// catchUp adds the columns that are not listed yet.
func (o *keyOrder) catchUp(cs *columnSet) {
	// Sorting copies of the keys avoids two cache misses per comparison.
	type entry struct {
		key extent.Key
		id  columnID
	}
	entries := make([]entry, 0, int(cs.count())-o.count())
	for id := columnID(o.count()); id < cs.count(); id++ {
		entries = append(entries, entry{cs.at(id).series.Key, id})
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if c := a.key.Compare(b.key); c != 0 {
			return c
		}
		return rows.Compare(cs.at(a.id).series, cs.at(b.id).series)
	})
	fresh := make([]columnID, len(entries))
	for i, e := range entries {
		fresh[i] = e.id
	}

	o.recent = mergeRuns(cs, o.recent, fresh)
	if len(o.recent)*recentShare > len(o.settled) {
		o.settled, o.recent = mergeRuns(cs, o.settled, o.recent), nil
	}
}

// within returns the sorted columns with a key in keys. The caller must not
// change the result.
func (o *keyOrder) within(cs *columnSet, keys extent.Range) []columnID {
	clip := func(run []columnID) []columnID {
		run = run[sort.Search(len(run), func(i int) bool { return !cs.at(run[i]).series.Key.Less(keys.First) }):]
		return run[:sort.Search(len(run), func(i int) bool { return keys.Last.Less(cs.at(run[i]).series.Key) })]
	}
	return mergeRuns(cs, clip(o.settled), clip(o.recent))
}

// mergeRuns merges two sorted runs. It searches the longer one for each entry
// of the shorter, and so visits few series.
func mergeRuns(cs *columnSet, long, short []columnID) []columnID {
	if len(long) < len(short) {
		long, short = short, long
	}
	if len(short) == 0 {
		return long
	}
	merged := make([]columnID, 0, len(long)+len(short))
	for _, id := range short {
		s := cs.at(id).series
		after := func(i int) bool { return rows.Compare(cs.at(long[i]).series, s) > 0 }
		reach := 1
		for reach < len(long) && !after(reach) {
			reach *= 2
		}
		before := sort.Search(min(reach, len(long)), after)
		merged, long = append(append(merged, long[:before]...), id), long[before:]
	}
	return append(merged, long...)
}
