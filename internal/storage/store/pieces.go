package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A repair has a large head flushed in pieces, each a range of keys. Two sources can then share the work,
// and one piece is copied while the next is written. The head stays whole and readable until an ordinary
// flush has written the rest and told Config.Flushed of it all, for which the repair does not wait.
// A routine flush that is already under way is interrupted, and what it has written becomes the first piece.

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

// ending is how a flush is taking a head away.
type ending uint8

const (
	notEnding ending = iota
	// endingRoutinely becomes interrupted if a repair asks for a piece.
	endingRoutinely
	interrupted
	// endingWhole is a flush that something waits for, and so goes on to its end.
	endingWhole
)

var errInterrupted = errors.New("a repair has interrupted the flush")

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
			if o.Flushing = o.Flushing || h.ending == endingWhole; n > most {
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
	if err := s.awaitReplayOf(ctx, day, e); err != nil {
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
	var flush ending
	s.locked(func() {
		if !s.lists(h) {
			return
		}
		keys = s.notInParts(h).Intersect(e).Keys()
		if len(keys) > 0 && h.ending == endingRoutinely {
			h.ending = interrupted
		}
		if flush = h.ending; len(keys) > 0 && flush == notEnding {
			h.piecesUnderWay++
			s.putOffRest(h)
		}
	})
	switch {
	case len(keys) == 0:
		return nil
	case flush == endingWhole:
		return s.flushNow(ctx, func(other *dayHead) bool { return other == h })
	case flush == interrupted:
		if err := s.awaitInterruption(ctx, h); err != nil {
			return err
		}
		return s.flushPieceOf(ctx, h, e)
	}
	defer func() {
		s.locked(func() {
			h.piecesUnderWay--
			s.putOffRest(h)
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

// putOffRest notes that a piece of a head has begun or ended. The caller holds s.mu.
func (s *Store) putOffRest(h *dayHead) {
	s.restDue = s.rt.Uptime() + restWait
	h.frozen, h.unhurried, h.due = true, true, s.restDue
	h.pieced.Store(true)
}

// restCanWait reports whether a head that is due may stay for a repair. It may not
// if memory would be short, or its log is not to be trusted. The caller holds s.mu.
func (s *Store) restCanWait(h *dayHead) bool {
	return s.headBytes < s.shortBytesInRepair() && !h.holdsUpAdopted() &&
		!slices.ContainsFunc(s.segments, func(seg *logSegment) bool { return seg.haste == distrusted && seg.Number >= h.segment })
}

func (s *Store) isInterrupted(h *dayHead) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.ending == interrupted
}

// stopsWriting reports whether what writes a head now is an interrupted flush. That waits for any pieces first, and those go on.
func (s *Store) stopsWriting(h *dayHead) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.ending == interrupted && h.piecesUnderWay == 0
}

// awaitInterruption waits for an interrupted flush to commit what it has written, or to fail.
func (s *Store) awaitInterruption(ctx context.Context, h *dayHead) error {
	defer s.hurry(ctx, &s.flushesWaiting)()
	s.drained.Notify()
	return s.drained.Until(ctx, s.rt, func() bool { return !s.isInterrupted(h) })
}

// heedInterruption waits while a flush is being announced. If it is or was
// interrupted, it commits the job's parts as a piece and returns errInterrupted.
func (s *Store) heedInterruption(ctx context.Context, job *job, h *dayHead, announcing func() bool) error {
	err := s.drained.Until(ctx, s.rt, func() bool { return !announcing() || s.isInterrupted(h) })
	if err != nil || !s.isInterrupted(h) {
		return err
	}
	defer s.stopEnding(h)
	s.locked(func() { s.putOffRest(h) })
	s.wakeFlusher.Notify()
	if err := s.commitFlush(job, nil); err != nil {
		return err
	}
	return errInterrupted
}

func (s *Store) stopEnding(h *dayHead) {
	s.locked(func() { h.ending = notEnding })
	s.drained.Notify()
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
	for _, d := range s.days { // each step of a flush asks, and a backfill has too many heads to list them each time
		if slices.ContainsFunc(d.heads, func(h *dayHead) bool { return h.pieced.Load() }) {
			return s.shortBytesInRepair()
		}
	}
	if !s.isReplayed.Load() { // the same goes for a replay, which pauses at three quarters
		return s.cfg.MaxHeadBytes / 3 * 2
	}
	return s.cfg.MaxHeadBytes / 2
}

func (s *Store) shortBytesInRepair() int64 { return s.cfg.MaxHeadBytes - s.cfg.MaxHeadBytes/4 }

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

// Unflushed returns the writes on keys, of the days before a given one, that are held in the log and in no part.
func (s *Store) Unflushed(keys extent.Range, before extent.Day) (writes extent.ByDay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(extent.MinDay, before-1) {
		if len(d.heads)+len(d.parked) > 0 || !d.unreplayed.IsEmpty() {
			d.settle(keys)
			writes = writes.With(d.number, d.held.Clip(keys).Subtract(d.inParts))
		}
	}
	return writes
}

// CutIdle is Cut for the heads, of the days before a given one, that have taken no write since the last call.
// What is parked on those days is flushed too.
func (s *Store) CutIdle(before extent.Day) {
	s.locked(func() { s.wakeToFlush(func(p *parkedCell) bool { return p.day < before }) })
	s.cut(func(h *dayHead) bool {
		wasIdle := h.idle
		h.idle = true
		return wasIdle && h.day < before
	})
}

// Backfilling reports whether the heads of the days before a given one have more than a trickle of late rows would leave.
func (s *Store) Backfilling(before extent.Day) bool {
	const trickleBlocks = 4
	s.mu.Lock()
	defer s.mu.Unlock()
	var bytes int64
	for _, d := range s.daysIn(extent.MinDay, before-1) {
		for _, h := range d.heads {
			bytes += h.Bytes()
		}
	}
	return bytes > trickleBlocks*s.cfg.BlockBytes
}
