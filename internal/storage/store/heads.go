package store

import (
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Heads returns the heads of each day that has any, oldest first. It does not wait for replay.
func (s *Store) Heads() (days []DayView) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		view := DayView{Day: d.number}
		for _, h := range d.heads {
			view.Heads = append(view.Heads, HeadView{h.keys, h.extent(), h.Head})
		}
		if len(view.Heads) > 0 {
			days = append(days, view)
		}
	}
	return days
}

// Flush describes a head that is being written into parts.
type Flush struct {
	Day    extent.Day
	Extent extent.Extent
	// Series is in key order.
	Series rows.Sequence
	// MinTime and MaxTime bound the rows, and Bytes is the size of the parts, or a low guess if they are not written yet.
	MinTime, MaxTime, Bytes int64
}

func flushOf(edit *index.Day, e extent.Extent, series rows.Sequence) Flush {
	f := Flush{Day: edit.Day, Extent: e, Series: series, MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	for _, p := range edit.Parts {
		f.MinTime, f.MaxTime, f.Bytes = min(f.MinTime, p.MinTime), max(f.MaxTime, p.MaxTime), f.Bytes+p.Size
	}
	return f
}

// RecentSeries returns a series with this key that was written lately, or nil.
func (s *Store) RecentSeries(key extent.Key) *rows.Handle { return s.cfg.Table.WithKey(key) }
