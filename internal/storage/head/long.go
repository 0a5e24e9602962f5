package head

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// runRows is the most rows of a long series that Sorted yields at a time. It holds twice as many.
const runRows = 1 << 17

// isLong reports whether a column may have more than runRows. A row can take one byte here, and takes 16 or 32 when read.
func (cs *columnSet) isLong(id columnID) bool {
	return cs.longest > runRows && *cs.sizes.at(uint32(id)) > runRows
}

// window picks the least runRows rows that follow some row.
type window struct {
	after *rows.Row // nil for the first run
	// maxT is the time of the last row that can still be among them.
	maxT int64
}

// take adds a row to into if it may be wanted, and returns the latest time that is.
func (w *window) take(r rows.Row, into *rows.Samples) (maxT int64) {
	if w.after == nil || r.Compare(*w.after) > 0 {
		if into.Append(r.Time, r.Value, r.Extra); into.Len() == 2*runRows {
			w.narrow(into)
		}
	}
	return w.maxT
}

// narrow leaves the least runRows of the rows, normalized.
func (w *window) narrow(into *rows.Samples) {
	if into.Normalize(); into.Len() >= runRows {
		*into = into.Prefix(runRows)
		w.maxT = into.Times[runRows-1]
	}
}

// Runs is Read for a series of any length. It yields into, each time with the next of the rows.
func (h *Head) Runs(s rows.Name, minT, maxT int64, into *rows.Samples) iter.Seq[*rows.Samples] {
	return func(yield func(*rows.Samples) bool) {
		h.Index()
		into.Reset()
		h.mu.RLock()
		id, ok := h.columns.find(s)
		long := ok && h.columns.isLong(id)
		if ok && !long {
			h.columns.samples.read(h.columns.at(id), minT, maxT, into)
		}
		h.mu.RUnlock()
		if long {
			h.yieldLong(id, minT, maxT, into, func(_ *rows.Series, run *rows.Samples) bool { return yield(run) })
		} else if into.Normalize(); into.Len() > 0 {
			yield(into)
		}
	}
}

// yieldLong yields a column's rows from minT to maxT in runs, and reports whether to go on.
func (h *Head) yieldLong(id columnID, minT, maxT int64, into *rows.Samples, yield func(*rows.Series, *rows.Samples) bool) bool {
	h.mu.RLock()
	series, long := h.columns.owner(id).Series(), h.columns.samples.survey(h.columns.at(id), into)
	h.mu.RUnlock()
	var after *rows.Row
	for ; ; minT = after.Time {
		h.mu.RLock()
		long.readRun(minT, &window{after, maxT}, into)
		h.mu.RUnlock()
		if into.Len() == 0 {
			return true
		}
		last := into.Len() < runRows
		after = new(into.Row(into.Len() - 1))
		if more := yield(series, into); last || !more {
			return more
		}
	}
}

// stretchChunks is how many chunks a stretch has.
const stretchChunks = 64

// stretch is some chunks that can be decoded without the others.
type stretch struct {
	chain      []*chunk
	from       position
	minT, maxT int64
	// bound is the greatest row that its pile can have, unless that is the last or only pile.
	bound *rows.Row
}

// longColumn is a column as it was at one moment. That is in order of arrival, so without
// the times of its stretches each run would take a pass over all of it.
type longColumn struct {
	store     *sampleStore
	stretches []stretch // by pile, and then by minT
	// decoded counts the stretches that runs have taken.
	decoded int
}

// survey prepares a column to be read in runs.
func (st *sampleStore) survey(c *column, scratch *rows.Samples) *longColumn {
	long, firsts, count := st.cut(c, scratch)
	var overlaps int
	for i, s := range long.stretches {
		overlaps += sort.Search(len(firsts)-i, func(j int) bool { return long.stretches[i+j].minT > s.maxT })
	}
	rowsEach := count / len(firsts)
	if overlaps/len(firsts)*rowsEach <= runRows {
		return long
	}
	// Each run would decode much of the column.
	slices.SortFunc(firsts, rows.Row.Compare)
	var bounds []rows.Row
	for some := range slices.Chunk(firsts, max(pileRows/rowsEach, 1)) {
		bounds = append(bounds, some[len(some)-1])
	}
	return long.deal(bounds, scratch)
}

// pileRows is about how many rows deal puts in one pile.
const pileRows = runRows / 4

// deal returns a copy of the column, as compact, with its rows in piles that end at sorted bounds.
func (l *longColumn) deal(bounds []rows.Row, scratch *rows.Samples) *longColumn {
	dealt, piles := &longColumn{store: new(sampleStore)}, make([]column, len(bounds)+1)
	for _, s := range l.stretches {
		scratch.Reset()
		l.store.decode(s.chain, s.from, math.MinInt64, math.MaxInt64, scratch, nil)
		for i := range scratch.Len() {
			r := scratch.Row(i)
			pile, _ := slices.BinarySearchFunc(bounds, r, rows.Row.Compare)
			dealt.store.append(&piles[pile], r.Time, r.Value, r.Extra)
		}
	}
	for i := range piles {
		if piles[i].tail.used == 0 {
			continue
		}
		pile, _, _ := dealt.store.cut(&piles[i], scratch)
		for _, s := range pile.stretches {
			if i < len(bounds) {
				s.bound = &bounds[i]
			}
			dealt.stretches = append(dealt.stretches, s)
		}
	}
	return dealt
}

// cut cuts a column into stretches, and also returns the first row of each and the number of all.
// A full chunk never changes, so they outlast later writes.
func (st *sampleStore) cut(c *column, scratch *rows.Samples) (long *longColumn, firsts []rows.Row, count int) {
	long = &longColumn{store: st}
	var at position
	for chain := st.appendChain(nil, new(c.tail)); len(chain) > 0; {
		newer := max(len(chain)-stretchChunks, 0)
		s := stretch{chain: chain[newer:], from: at}
		scratch.Reset()
		at, chain = st.decode(s.chain, at, math.MinInt64, math.MaxInt64, scratch, nil), chain[:newer]
		s.minT, s.maxT = slices.Min(scratch.Times), slices.Max(scratch.Times)
		long.stretches, firsts, count = append(long.stretches, s), append(firsts, scratch.Row(0)), count+scratch.Len()
	}
	slices.SortStableFunc(long.stretches, func(a, b stretch) int { return cmp.Compare(a.minT, b.minT) })
	return long, firsts, count
}

// readRun puts in into the rows from minT on that w picks.
func (l *longColumn) readRun(minT int64, w *window, into *rows.Samples) {
	into.Reset()
	for i, s := range l.stretches {
		if into.Len() >= runRows && s.bound != l.stretches[i-1].bound {
			if w.narrow(into); into.Len() == runRows {
				return // the later piles have only greater rows
			}
		}
		done := s.bound != nil && w.after != nil && s.bound.Compare(*w.after) <= 0
		if !done && s.minT <= w.maxT && minT <= s.maxT {
			l.store.decode(s.chain, s.from, minT, w.maxT, into, w)
			l.decoded++
		}
	}
	w.narrow(into)
}
