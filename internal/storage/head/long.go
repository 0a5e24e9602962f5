package head

import (
	"cmp"
	"iter"
	"math"
	"slices"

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
}

// longColumn is a column as it was at one moment. That is in order of arrival, so without
// the times of its stretches each run would take a pass over all of it.
type longColumn struct {
	store     *sampleStore
	stretches []stretch // by minT
	// decoded counts the stretches that runs have taken.
	decoded int
}

// survey cuts a column into stretches. A full chunk never changes, so they outlast later writes.
func (st *sampleStore) survey(c *column, scratch *rows.Samples) *longColumn {
	long := &longColumn{store: st}
	var at position
	for chain := st.appendChain(nil, new(c.tail)); len(chain) > 0; {
		newer := max(len(chain)-stretchChunks, 0)
		s := stretch{chain: chain[newer:], from: at}
		scratch.Reset()
		at, chain = st.decode(s.chain, at, math.MinInt64, math.MaxInt64, scratch, nil), chain[:newer]
		s.minT, s.maxT = slices.Min(scratch.Times), slices.Max(scratch.Times)
		long.stretches = append(long.stretches, s)
	}
	slices.SortStableFunc(long.stretches, func(a, b stretch) int { return cmp.Compare(a.minT, b.minT) })
	return long
}

// readRun puts in into the rows from minT on that w picks.
func (l *longColumn) readRun(minT int64, w *window, into *rows.Samples) {
	into.Reset()
	for _, s := range l.stretches {
		if s.minT <= w.maxT && minT <= s.maxT {
			l.store.decode(s.chain, s.from, minT, w.maxT, into, w)
			l.decoded++
		}
	}
	w.narrow(into)
}
