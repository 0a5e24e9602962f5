package store

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A repair has a large head flushed in pieces, each a range of keys. Two sources can then share the work,
// and one piece is copied while the next is written. The head stays whole and readable until an ordinary
// flush has written the rest and told Config.Flushed of it all, for which the repair does not wait.

const (
	// A piece has pieceBlocks blocks' worth of the head's bytes, or a series for every pieceBytesPerSeries
	// bytes of one block, whichever is less. By default that is 6 MiB or 16,384 series.
	pieceBlocks, pieceBytesPerSeries = 96, 4
	maxPieces                        = 16
	// Pieces are cut by counting series, and those of under fewSeries would be too uneven in bytes.
	fewSeries = 256
	// piecesAtOnce keep the processors busy while one of them waits for the disk.
	piecesAtOnce = 2
	// The rest of a head is flushed once no head has had a piece for restWait, since it would take the processors from the repair.
	// The pieces of other heads put it off by at most longestRestWait.
	restWait, longestRestWait = 3 * time.Second, 30 * time.Second
)

// addPieces says in an offer how its unflushed writes are best flushed.
func (s *Store) addPieces(day extent.Day, o *Offer) {
	if o.Unflushed.IsEmpty() {
		return
	}
	var largest *dayHead
	most := int64(1)
	s.locked(func() {
		for _, h := range s.dayIfAny(day).heads {
			n := min(h.Bytes()/pieceBlocks/s.BlockBytes(), h.SeriesCount()/fewSeries)
			if n = max(n, h.SeriesCount()*pieceBytesPerSeries/s.BlockBytes()); n <= 1 || !h.extent().Overlaps(o.Unflushed) {
				continue
			}
			if o.Flushing = o.Flushing || h.ending; n > most {
				largest, most = h, n
			}
		}
	})
	if largest != nil {
		o.Pieces, o.PiecesRows = largest.Pieces(extent.All, int(min(most, maxPieces))), largest.Rows()
	}
}

// FlushPiece is FlushWrites, but writes only the keys of e.
func (s *Store) FlushPiece(ctx context.Context, day extent.Day, e extent.Extent) error {
	if err := s.awaitReplay(ctx, extent.All, day, day); err != nil {
		return err
	}
	if err := s.piecing.Acquire(ctx); err != nil {
		return err
	}
	defer s.piecing.Release()
	var heads []*dayHead
	s.locked(func() { heads = slices.Clone(s.dayIfAny(day).heads) })
	for _, h := range slices.Backward(heads) { // an older one may be in the middle of its own flush
		if err := s.flushPieceOf(ctx, h, e); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) flushPieceOf(ctx context.Context, h *dayHead, e extent.Extent) error {
	var keys extent.Ranges
	var tooLate bool
	s.locked(func() {
		if !s.lists(h) {
			return
		}
		keys = s.notInParts(h).Intersect(e).Keys()
		if tooLate = h.ending; len(keys) > 0 && !tooLate {
			h.unhurried, h.frozen = h.unhurried || !h.frozen, true
			h.piecesUnderWay, h.due = h.piecesUnderWay+1, s.rt.Uptime()+restWait
			h.pieced.Store(true)
			s.restDue = h.due
		}
	})
	switch {
	case len(keys) == 0:
		return nil
	case tooLate:
		return s.flushNow(ctx, func(other *dayHead) bool { return other == h })
	}
	defer func() {
		s.locked(func() {
			s.restDue = s.rt.Uptime() + restWait
			h.piecesUnderWay, h.due = h.piecesUnderWay-1, s.restDue
		})
		s.drained.Notify()
		s.wakeFlusher.Notify()
	}()
	return s.withReserve(s.cfg.ReserveBytes/flushFloorShare, func() error {
		job := s.newJob(h.day)
		defer job.close()
		if err := s.writeKeys(ctx, job, h, keys); err != nil {
			return err
		}
		return s.commitFlush(job, nil)
	})
}

// dueAt returns the uptime at which a head is flushed for its age. The caller holds s.mu.
func (s *Store) dueAt(h *dayHead) time.Duration {
	if !h.pieced.Load() {
		return h.due
	}
	return max(h.due, min(s.restDue, h.due+longestRestWait))
}

// shortBytes returns the size of all heads at which memory counts as short. A repair freezes them all, and their successors
// soon have every series again. That growth ends by itself, so it is given more room. The caller holds s.mu.
func (s *Store) shortBytes() int64 {
	if slices.ContainsFunc(s.allHeads(), func(h *dayHead) bool { return h.pieced.Load() }) {
		return s.cfg.MaxHeadBytes - s.cfg.MaxHeadBytes/4
	}
	return s.cfg.MaxHeadBytes / 2
}

// awaitPieces waits for those of a head that are under way. One that outlived its head could bring back rows that were released or purged since.
func (s *Store) awaitPieces(ctx context.Context, h *dayHead) error {
	return s.drained.Until(ctx, s.rt, func() (none bool) {
		s.locked(func() { none = h.piecesUnderWay == 0 })
		return none
	})
}

// lists reports whether a head is still one of the store's. The caller holds s.mu.
func (s *Store) lists(h *dayHead) bool { return slices.Contains(s.dayIfAny(h.day).heads, h) }

// notInParts returns what only a head has of its writes. The caller holds s.mu.
func (s *Store) notInParts(h *dayHead) extent.Extent {
	return h.extent().Subtract(s.dayIfAny(h.day).settle(h.keys).inParts)
}

// unwritten returns the keys that a flush must write before it takes a head away. It goes
// by the parts, since a piece may have been damaged or dropped. The caller holds s.mu.
func (s *Store) unwritten(h *dayHead) extent.Ranges {
	if !h.pieced.Load() {
		return extent.Ranges{h.keys}
	} else if !s.lists(h) {
		return nil
	}
	return s.notInParts(h).Keys()
}

// withoutPieces takes out of some parts those whose head is still there. Only the head is indexed by label.
func (v *dayView) withoutPieces(parts []*Part) []*Part {
	for _, h := range v.heads {
		if h.pieced.Load() {
			whole := extent.Of(h.keys, *h.shown.Load())
			parts = slices.DeleteFunc(parts, func(p *Part) bool { return whole.Contains(p.Extent) })
		}
	}
	return parts
}
