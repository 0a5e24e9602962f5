package store

import (
	"cmp"
	"context"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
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

// runIndexer moves queued batches into their heads' columns, where they take
// less memory, and sorts new series so that a flush need not.
func (s *Store) runIndexer(ctx context.Context) {
	for ctx.Err() == nil && s.rt.Wait(ctx, s.wakeIndexer, sched.Forever) {
		for s.cfg.Budget.HealsFirst() && s.indexingCanWait() && sched.Sleep(ctx, s.rt, healLook) {
			continue // every series is new to a node that has just started
		}
		var heads []*dayHead
		class, backlog := pace.Blocking, 0
		if s.indexingCanWait() {
			class = pace.Flush
		}
		s.locked(func() {
			heads, backlog, s.unindexedBytes = s.allHeads(), int(s.unindexedBytes/indexBytes), 0
		})
		_ = sched.Each(s.rt, len(heads), s.cfg.Budget.IndexingWidth(backlog), func(i int) error {
			heads[i].Tidy(func() {
				if !s.nearlyFull.Load() { // a flush begins only once they are recounted
					s.cfg.Budget.Yield(class)
				}
			})
			return nil
		})
		s.locked(s.recountHeads)
	}
}

// indexingCanWait reports whether queries go to other nodes, and the indexer is not far behind.
func (s *Store) indexingCanWait() (can bool) {
	const farBehindShare = 8
	s.locked(func() { can = s.unindexedBytes*indexGrowth < s.cfg.MaxHeadBytes/farBehindShare })
	return can && s.cfg.Budget.Bypassed()
}

func (s *Store) allHeads() (heads []*dayHead) {
	for _, d := range s.days {
		heads = append(heads, d.heads...)
	}
	return heads
}

// MaxSeriesBytes is how much of one series a merge may put in one part, and so in one block. A head is flushed at half of it.
// It leaves room for the ordinary blocks of a merge's many inputs, however large those are set to be.
func (s *Store) MaxSeriesBytes() int64 {
	const headShare, least, most, ordinaryBlocks = 12, 4 << 20, 32 << 20, 64
	return max(min(s.cfg.MaxHeadBytes/headShare, most), least, ordinaryBlocks*s.cfg.BlockBytes)
}

// BlockBytes is about the most that a block has before its last series.
func (s *Store) BlockBytes() int64 { return cmp.Or(s.cfg.BlockBytes, part.DefaultBlockBytes) }

// recountHeads also ends the heads in which a series has grown long.
func (s *Store) recountHeads() {
	s.headBytes = 0
	for _, h := range s.allHeads() {
		s.headBytes += h.Bytes()
		if !h.frozen && h.LongestSeries() >= s.MaxSeriesBytes()/2 {
			h.frozen = true
			s.wakeFlusher.Notify()
		}
	}
	s.noteFullness()
	if s.headBytes >= s.cfg.MaxHeadBytes/2 {
		s.wakeFlusher.Notify()
	}
	s.drained.Notify()
}
