package keep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// ConfirmedFor is how long after a question its answer may be a reason to delete (rule H5).
	ConfirmedFor = 2 * askTimeout
	// quietIntervals, times the sync interval, is how long a member must have had no late row on a shelf
	// before it flushes to delete them. Until then the usual flush is awaited, which makes fewer parts.
	quietIntervals = 2
)

// releaser deletes what this node holds of shelves that it does not keep, and
// keeps control's lists of former keepers true. Only tendLoop uses it.
type releaser struct {
	*Keeper
	leaving map[extent.Range]*departure
}

// departure is what a releaser remembers of a shelf on which this node has rows, or is listed, without keeping it.
type departure struct {
	// held is what it had when last seen, and since the uptime at which that changed.
	held  extent.ByDay
	since time.Duration
	// brought is what it held when it was first seen to be a former keeper at the version leftAt.
	brought extent.ByDay
	leftAt  quorum.Epoch
	// unread is what it would have deleted at the last look, if the keepers had read it back.
	unread extent.ByDay
	// owed is all that the keepers held between them when they first answered at version.
	owed    extent.ByDay
	version quorum.Epoch
}

// confirmed returns what all three keepers have just said that they hold, at the present version of the shelf.
func (h heard) confirmed(pastDays quorum.PastDays, now time.Duration) (held extent.ByDay, ok bool) {
	for i, node := range h.Keepers {
		a := h.of(node)
		if a.version != h.Version || a.open != pastDays.Open || now-a.asked > ConfirmedFor {
			return nil, false
		}
		if i == 0 {
			held = a.held
		}
		held = held.Intersect(a.held)
	}
	return held, pastDays.Shelves.Current(h.Shelf)
}

// custody returns the closed rows on keys of which this node may have a copy, readable or not.
func (k *Keeper) custody(pastDays quorum.PastDays, keys extent.Range) extent.ByDay {
	return k.Store.Custody(keys, k.View.PurgeLine(), pastDays.Open-1)
}

// owed is custody, less the rows that cannot be read and whose loss has been accepted. A node stays on record while it has any.
func (k *Keeper) owed(pastDays quorum.PastDays, keys extent.Range) extent.ByDay {
	owed := k.custody(pastDays, keys)
	for _, rec := range k.View.Shards(keys) {
		if len(rec.Losses) > 0 {
			owed = extent.UnionByDay(rec.Unaccepted(owed), k.held(pastDays, keys))
		}
	}
	return owed
}

func (r *releaser) release(ctx context.Context, shelves []heard) error {
	self := r.View.Self()
	shelves = slices.DeleteFunc(slices.Clone(shelves), func(h heard) bool { return h.Keeps(self) || r.View.MayGetBack(h.Shelf) })
	err := errors.Join(r.flush(ctx, shelves), r.drop(ctx, shelves))

	var changes []wire.Change
	pastDays := r.View.PastDays()
	for _, h := range shelves {
		ref := h.Ref()
		switch {
		case h.Involves(self) && r.mayLeave(pastDays, h):
			changes = append(changes, wire.Change{Kind: wire.LeftShelf, Shard: ref})
		case len(r.unlisted(pastDays, h.Keys)) > 0:
			changes = append(changes, wire.Change{Kind: wire.StrayOnShelf, Shard: ref})
		}
	}
	if len(pastDays.Shelves) > 0 && pastDays.Shelves[0].Unsure && len(r.unlisted(pastDays, extent.All)) == 0 {
		oldest := slices.MinFunc(pastDays.Shelves, func(a, b *quorum.Shelf) int { return cmp.Compare(a.Version, b.Version) })
		changes = append(changes, wire.Change{Kind: wire.AllListed, Shard: quorum.Ref{Epoch: oldest.Version}})
	}
	if len(changes) == 0 {
		return err
	}
	return errors.Join(err, r.Propose(ctx, changes))
}

// note returns the departure from a shelf, brought up to date with what this node holds there.
func (r *releaser) note(h heard, held extent.ByDay) *departure {
	if r.leaving == nil {
		r.leaving = map[extent.Range]*departure{}
	}
	d := r.leaving[h.Keys]
	if d == nil {
		d = &departure{}
		r.leaving[h.Keys] = d
	}
	if len(held.Subtract(d.held)) > 0 {
		d.since = r.rt.Uptime()
	}
	d.held = held
	return d
}

// flush puts confirmed rows that are still in the log into parts, since only parts can be deleted.
func (r *releaser) flush(ctx context.Context, shelves []heard) error {
	pastDays, seats := r.View.PastDays(), r.seatedKeys()
	var errs []error
	for _, h := range shelves {
		held := r.owed(pastDays, h.Keys)
		if len(held) == 0 && !h.Involves(r.View.Self()) {
			delete(r.leaving, h.Keys)
			continue
		}
		quiet := r.rt.Uptime()-r.note(h, held).since >= quietIntervals*r.SyncInterval
		if confirmed, ok := h.confirmed(pastDays, r.rt.Uptime()); ok && (quiet || !seats.Overlaps(h.Keys)) {
			for _, d := range held.Intersect(confirmed) {
				errs = append(errs, r.Store.FlushWrites(ctx, d.Day, d.Extent))
			}
		}
	}
	return errors.Join(errs...)
}

// drop deletes, in one edit, the writes that all three keepers of their shelves have confirmed and read back (rules H5 and H7).
func (r *releaser) drop(ctx context.Context, shelves []heard) error {
	if len(shelves) == 0 {
		return nil
	}
	pastDays, surplus := r.View.PastDays(), make([]Surplus, len(shelves))
	for i, h := range shelves {
		if confirmed, ok := h.confirmed(pastDays, r.rt.Uptime()); ok && !r.View.StaysForZone(h.Keepers[:]...) {
			writes := r.custody(pastDays, h.Keys).Intersect(confirmed).Subtract(r.Store.Unflushed(h.Keys, pastDays.Open))
			surplus[i] = Surplus{Keys: h.Keys, Version: h.Version, Writes: writes, Owners: h.Keepers[:]}
		}
	}
	intact := r.ReadBack(ctx, pastDays.Open, surplus...)
	for i, h := range shelves {
		if d := r.leaving[h.Keys]; d != nil {
			d.unread = surplus[i].Writes.Subtract(intact[i])
		}
	}
	return r.Delete(ctx, func(pastDays quorum.PastDays) error {
		var doomed []extent.ByDay
		var keys []extent.Range
		for i, h := range shelves {
			if len(intact[i]) == 0 {
				continue
			}
			if _, ok := h.confirmed(pastDays, r.rt.Uptime()); ok {
				doomed, keys = append(doomed, intact[i]), append(keys, h.Keys)
			}
		}
		if len(doomed) == 0 {
			return nil
		}
		defer r.Untidy.Notify()
		defer r.noteDropped(keys)
		return r.Store.Drop(ctx, extent.UnionByDay(doomed...))
	})
}

// noteDropped has the shelves on some keys examined after the next look at the store, even if that finds no change.
func (k *Keeper) noteDropped(keys []extent.Range) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.dropped = k.dropped.Union(extent.RangesOf(keys...))
}

// Delete runs f, which deletes rows if their owners have confirmed them as of the history that it
// is given. No question about a shelf is answered meanwhile, so rows on their way out confirm nothing (rule H6).
func (k *Keeper) Delete(ctx context.Context, f func(quorum.PastDays) error) error {
	if err := k.deleting.Acquire(ctx); err != nil {
		return err
	}
	defer k.deleting.Release()
	return f(k.View.PastDays())
}

// mayLeave reports whether a former keeper may go off the record: it has no rows of its own, none are on their way
// (rule H8), and the keepers have made up its copy. So a shelf with no former keeper is not being moved.
func (r *releaser) mayLeave(pastDays quorum.PastDays, h heard) bool {
	confirmed, ok := h.confirmed(pastDays, r.rt.Uptime())
	held := r.owed(pastDays, h.Keys)
	d := r.note(h, held)
	if d.leftAt != h.Version {
		d.brought, d.leftAt = held.Subtract(r.Store.Unflushed(h.Keys, pastDays.Open)), h.Version
	}
	// A member may never be without late rows. Its shard's record answers for those, so they keep it on no shelf.
	unconfirmed := held.Intersect(d.brought).Subtract(confirmed.Subtract(d.unread))
	if !ok || r.Fetcher.Pending(h.Keys, pastDays.Open) || len(unconfirmed) > 0 || len(r.offRecord(held)) > 0 {
		return false
	}
	kept := h.kept("", nil)
	somewhere := extent.UnionByDay(kept[:]...)
	if d.version != h.Version {
		d.owed, d.version = somewhere, h.Version
	}
	return len(d.owed.Intersect(somewhere).Subtract(confirmed)) == 0
}

// unlisted returns the closed rows on keys that this node holds although no record names it as a holder
// of them. They came on an old disk, or control has been rebuilt from older records.
func (k *Keeper) unlisted(pastDays quorum.PastDays, keys extent.Range) extent.ByDay {
	return k.offRecord(k.Unshelved(pastDays, keys))
}

// offRecord returns those of some rows that are outside the shards which name this node as a holder.
func (k *Keeper) offRecord(held extent.ByDay) extent.ByDay {
	for _, rec := range k.View.Mine() {
		if len(held) > 0 && slices.Contains(rec.Holders(), k.View.Self()) {
			held = held.Without(rec.Keys)
		}
	}
	return held
}

// Unshelved returns the closed rows on keys that this node has, readable or not, outside the shelves that name it.
func (k *Keeper) Unshelved(pastDays quorum.PastDays, keys extent.Range) extent.ByDay {
	held := k.owed(pastDays, keys)
	if len(held) == 0 {
		return nil
	}
	return held.ClipTo(extent.Ranges{keys}.Subtract(pastDays.Shelves.Overlapping(keys).Involving(k.View.Self()).Keys()))
}
