package labelindex

import (
	"context"
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// behindFactor is how many times more than is worth indexing at all must wait for the index to be far behind.
// By default that is 16 MiB of parts, or a quarter of a million series in heads.
const behindFactor = 256

// CatchUp reports whether so much of the days from the first open one is unindexed that queries are better off on another node.
// If that is parts, it has Run look for the peers' files now.
func (b *Builder) CatchUp(ctx context.Context, open extent.Day) (behind bool) {
	b.firstOpen.Store(int64(open))
	var bytes, series int64
	for _, parts := range b.openAndUnindexed(ctx) {
		bytes += bytesIn(parts)
	}
	if bytes >= behindFactor*b.cfg.MinBytes {
		b.hurry.Notify()
		return true
	}
	for _, day := range b.cfg.Store.Heads() {
		for _, h := range day.Heads {
			if waiting := h.SeriesCount() - int64(b.cfg.Index.OfHead(h.Head).Cursor); waiting >= b.fewSeries() && !b.cfg.Unread(h.Keys) {
				series += waiting
			}
		}
	}
	return series >= behindFactor*b.fewSeries()
}

// HasMuch reports whether the store has so much that CatchUp would mind if none of it were indexed. It reads no file.
func (b *Builder) HasMuch(open extent.Day) bool {
	var bytes, series int64
	snapshot := b.cfg.Store.SnapshotParts(extent.All, open, extent.MaxDay)
	snapshot.Close() // none of them is read
	for _, day := range snapshot.Days {
		bytes += bytesIn(day.Parts)
	}
	for _, day := range b.cfg.Store.Heads() {
		for _, h := range day.Heads {
			series += h.SeriesCount()
		}
	}
	return bytes >= behindFactor*b.cfg.MinBytes || series >= behindFactor*b.fewSeries()
}

// Followed returns how many series have come to heads, and been indexed, since the node started.
func (b *Builder) Followed() int64 { return b.followedSeries.Load() }

// openAndUnindexed yields the parts of each open day that wait for a file.
func (b *Builder) openAndUnindexed(ctx context.Context) iter.Seq2[extent.Day, []*store.Part] {
	return func(yield func(extent.Day, []*store.Part) bool) {
		snapshot := b.cfg.Store.SnapshotParts(extent.All, extent.Day(b.firstOpen.Load()), extent.MaxDay)
		snapshot.Close() // none of them is read
		for _, view := range snapshot.Days {
			if b.cfg.Closed(view.Day) {
				continue
			}
			if p, err := b.plan(ctx, view.Day, view.Parts); err == nil && len(p.parts) > 0 && !yield(view.Day, p.parts) {
				return
			}
		}
	}
}
