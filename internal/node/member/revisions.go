package member

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// recordChange is a revision in which only the records of some keys changed.
type recordChange struct {
	revision uint64
	keys     extent.Ranges
}

// difference returns the records that only one of two complete tables has, or all of the newer if the older is empty.
// It looks into no others: every node of a large fleet adopts thousands of records when a zone moves, most of them alone.
func difference(older, newer quorum.Table) (gone, come quorum.Table) {
	for len(older) > 0 && len(newer) > 0 {
		o, n := older[0], newer[0]
		if o == n {
			older, newer = older[1:], newer[1:]
		} else if n.Keys.Last.Less(o.Keys.Last) {
			come, newer = append(come, n), newer[1:]
		} else if gone, older = append(gone, o), older[1:]; n.Keys.Last == o.Keys.Last {
			come, newer = append(come, n), newer[1:]
		}
	}
	return gone, append(come, newer...)
}

// mineAfterLocked returns the records of the table that involve this node, when mine is still from before a difference.
func (v *View) mineAfterLocked(gone, come quorum.Table) quorum.Table {
	mine := slices.DeleteFunc(slices.Clone(v.mine), func(r *quorum.Record) bool { return gone.At(r.Keys.First) == r })
	for _, r := range come {
		if r.Involves(v.Self()) {
			mine = append(mine, r)
		}
	}
	slices.SortFunc(mine, func(a, b *quorum.Record) int { return a.Keys.First.Compare(b.Keys.First) })
	return mine
}

// reviseLocked replaces the records that involve this node, as a revision of its own.
func (v *View) reviseLocked(mine quorum.Table) {
	var changed []extent.Range
	for _, r := range slices.Concat(v.mine, mine) {
		if v.mine.At(r.Keys.First) != mine.At(r.Keys.First) {
			changed = append(changed, r.Keys)
		}
	}
	stored := v.stored.Load()
	v.unstored = slices.DeleteFunc(v.unstored, func(c recordChange) bool { return c.revision <= stored })
	v.mine, v.unstored = mine, append(v.unstored, recordChange{v.revision.Add(1), extent.RangesOf(changed...)})
}

// AwaitStored returns once the records adopted so far are on the node's disk.
// Acks and moves wait for it, so that a rebuilt control cannot go back to an
// epoch before the one at which a write was saved.
func (v *View) AwaitStored(ctx context.Context) error { return v.AwaitStoredOn(ctx, extent.All) }

// AwaitStoredOn is AwaitStored, except that it does not wait for the newest records of other keys.
// While a zone's seats move, some record is nearly always being stored.
func (v *View) AwaitStoredOn(ctx context.Context, keys extent.Range) error {
	revision := v.revision.Load()
	if v.stored.Load() >= revision {
		return nil
	}
	v.mu.RLock()
	for _, c := range slices.Backward(v.unstored) {
		if c.revision == revision && !c.keys.Overlaps(keys) {
			revision--
		}
	}
	v.mu.RUnlock()
	return v.storedChanged.Until(ctx, v.rt, func() bool { return v.stored.Load() >= revision })
}
