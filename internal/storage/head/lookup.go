package head

import (
	"iter"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

// Series that arrive together are of the same few targets, and end together. So a head
// keeps the times of each page of columns, by which a reader passes over dead series unseen.

// span bounds the times of some rows, inclusively.
type span struct{ minT, maxT int64 }

func (s span) overlaps(minT, maxT int64) bool { return s.minT <= maxT && minT <= s.maxT }

// noteTimes widens the span of a column's page.
func (cs *columnSet) noteTimes(id columnID, times []int64) {
	if int(id/pageItems) == len(cs.spans) {
		cs.spans = append(cs.spans, span{math.MaxInt64, math.MinInt64})
	}
	s := cs.spans[id/pageItems]
	for _, t := range times {
		s = span{min(s.minT, t), max(s.maxT, t)}
	}
	cs.spans[id/pageItems] = s
}

// MayHaveRows reports whether any series between two cursors of HandlesSince may have a row from minT to maxT.
func (h *Head) MayHaveRows(from, to int, minT, maxT int64) bool {
	h.Index()
	h.mu.RLock()
	defer h.mu.RUnlock()
	spans := h.columns.spans[from/pageItems : (to+pageItems-1)/pageItems]
	return slices.ContainsFunc(spans, func(s span) bool { return s.overlaps(minT, maxT) })
}

// CountSince returns how many series HandlesSince would, and visits none of them.
func (h *Head) CountSince(cursor int, keys extent.Range) int {
	h.Index()
	return len(h.order().since(h.series, columnID(cursor), keys))
}

// Arrivals returns the series between two cursors, in the order in which they came.
func (h *Head) Arrivals(from, to int) []*rows.Handle {
	series := make([]*rows.Handle, 0, to-from)
	for from < to {
		h.mu.RLock()
		for end := min(from+pageItems, to); from < end; from++ {
			series = append(series, h.columns.owner(columnID(from)))
		}
		h.mu.RUnlock()
	}
	return series
}

// AppendHandlesAt appends the series at some ascending keys, in [rows.Compare] order. It may leave out any that has no row from minT to maxT.
func (h *Head) AppendHandlesAt(series []*rows.Handle, keys iter.Seq[extent.Key], minT, maxT int64) []*rows.Handle {
	h.Index()
	group := make([]extent.Key, 0, prefetchRows)
	for key := range keys {
		if group = append(group, key); len(group) == prefetchRows {
			series, group = h.appendGroup(series, group, minT, maxT), group[:0]
		}
	}
	return h.appendGroup(series, group, minT, maxT)
}

// appendGroup takes each cache miss of a lookup for all the keys at once.
func (h *Head) appendGroup(series []*rows.Handle, keys []extent.Key, minT, maxT int64) []*rows.Handle {
	h.mu.RLock()
	defer h.mu.RUnlock()
	cs := &h.columns
	if cs.count() == 0 {
		return series
	}
	for _, key := range keys {
		cs.slots.prefetch(hashOf(key))
	}
	keys = slices.DeleteFunc(keys, func(key extent.Key) bool {
		for id := range cs.candidates(key) {
			if cs.spans[id/pageItems].overlaps(minT, maxT) {
				cs.series.Prefetch(uint32(id))
				prefetch.Value(cs.at(id))
				return false
			}
		}
		return true
	})
	for _, key := range keys {
		series = append(series, cs.withKey(key)...)
	}
	return series
}
