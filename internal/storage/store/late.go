package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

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
