package head

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// runRatio is how many times longer each sorted run is than the next, at least, once a head is tidy.
	runRatio = 4
	// A reader merges only runs of under shortRun entries.
	shortRun = 4096
)

// entry places one column.
type entry = rows.Rank[columnID]

// keyOrder lists every column once, in the order of their series. Arrivals are
// sorted in bulk, into a run of their own, so a query on a head that is filling
// pays for the new series and not for all. No entry is ever overwritten, so a
// copy may be read, and sorted, without the head's lock.
type keyOrder struct {
	runs     [][]entry // each has the columns that arrived after those of the one before
	arrivals []entry
}

// seriesOf returns a column's series. It is needed only where entries tie.
type seriesOf func(columnID) *rows.Handle

// sorted returns runs that have the arrivals too.
func (o keyOrder) sorted(series seriesOf) [][]entry {
	runs, run := o.runs, slices.Clone(o.arrivals)
	rows.SortRanks(run, nil)
	for tied, rest := rows.NextTie(run); tied != nil; tied, rest = rows.NextTie(rest) {
		slices.SortFunc(tied, series.compare)
	}
	for last := len(runs) - 1; last >= 0 && len(runs[last]) < min(runRatio*len(run), shortRun); last-- {
		run, runs = series.merge(runs[last], run, never), runs[:last]
	}
	return append(slices.Clip(runs), run)
}

// nextMerge returns the index of the run that should be merged with the next, or -1. The shortest pair goes first.
func nextMerge(runs [][]entry) int {
	best, least := -1, math.MaxInt
	for i := range len(runs) - 1 {
		if both := len(runs[i]) + len(runs[i+1]); len(runs[i]) < runRatio*len(runs[i+1]) && both < least {
			best, least = i, both
		}
	}
	return best
}

// within returns the sorted columns with a key in keys, leaving out arrivals.
// The caller must not change the result.
func (o keyOrder) within(series seriesOf, keys extent.Range, yield func()) []entry {
	switch len(o.runs) {
	case 0:
		return nil
	case 1:
		return series.clip(o.runs[0], keys)
	}
	// In a tidy head the first run outweighs the rest. Otherwise, merging them one by one could take the square of their number.
	cut := len(o.runs) / 2
	if len(o.runs[0]) >= runRatio*len(o.runs[1]) {
		cut = 1
	}
	older, newer := keyOrder{runs: o.runs[:cut]}, keyOrder{runs: o.runs[cut:]}
	return series.merge(older.within(series, keys, yield), newer.within(series, keys, yield), yield)
}

// since returns the columns from first on that have a key in keys, in no order.
func (o keyOrder) since(series seriesOf, first columnID, keys extent.Range) (found []columnID) {
	var end columnID
	for _, run := range o.runs {
		if end += columnID(len(run)); end <= first {
			continue
		}
		for _, e := range series.clip(run, keys) {
			if e.ID >= first {
				found = append(found, e.ID)
			}
		}
	}
	for _, e := range o.arrivals[max(first, end)-end:] {
		if keys.First.Hi <= e.Hi && e.Hi <= keys.Last.Hi && series.compareKey(e, keys.First) >= 0 && series.compareKey(e, keys.Last) <= 0 {
			found = append(found, e.ID)
		}
	}
	return found
}

// clip returns the share of a sorted run that lies in keys.
func (series seriesOf) clip(run []entry, keys extent.Range) []entry {
	from, _ := slices.BinarySearchFunc(run, keys.First, series.compareKey)
	run = run[from:]
	return run[:sort.Search(len(run), func(i int) bool { return series.compareKey(run[i], keys.Last) > 0 })]
}

func (series seriesOf) compareKey(e entry, key extent.Key) int {
	if c := e.ComparePrefix(rows.RankOf(key, columnID(0))); c != 0 {
		return c
	}
	return series(e.ID).Key.Compare(key)
}

func (series seriesOf) compare(a, b entry) int {
	if c := a.ComparePrefix(b); c != 0 {
		return c
	}
	return series(a.ID).Compare(series(b.ID))
}

// never is the yield of a reader.
func never() {}

// merge merges two sorted runs, with a call of yield after every shortRun entries.
func (series seriesOf) merge(a, b []entry, yield func()) []entry {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	merged := make([]entry, 0, len(a)+len(b))
	for ; len(a) > 0 && len(b) > 0; yield() {
		merged, a, b = series.mergeSome(merged, a, b, shortRun)
	}
	for _, rest := range [][]entry{a, b} {
		for some := range slices.Chunk(rest, shortRun) {
			merged = append(merged, some...)
			yield()
		}
	}
	return merged
}

// mergeSome appends the least entries of two runs to merged, until one ends or it has taken most. It also returns what is left of them.
func (series seriesOf) mergeSome(merged, a, b []entry, most int) (_, restA, restB []entry) {
	out, i, j := merged[len(merged):min(len(merged)+most, cap(merged))], 0, 0
	for i < len(a) && j < len(b) && i+j < len(out) {
		// Which run comes next cannot be predicted, so no branch depends on it.
		next := [2]entry{a[i], b[j]}
		_, fromB := bits.Sub64(uint64(next[1].Mid), uint64(next[0].Mid), 0)
		_, fromB = bits.Sub64(next[1].Hi, next[0].Hi, fromB)
		if next[0].Mid == next[1].Mid && series.compare(next[0], next[1]) > 0 {
			fromB = 1
		}
		out[i+j] = next[fromB&1]
		i, j = i+1-int(fromB), j+int(fromB)
	}
	return merged[:len(merged)+i+j], a[i:], b[j:]
}
