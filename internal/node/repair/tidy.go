package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tidyLoop does everything that shrinks the store: it expires days, disowns writes
// that were never saved, releases former copies and deletes quarantined files.
// It also refills from the log what no peer has. What cannot be done yet is
// looked at again, ever less often.
func (r *Repairer) tidyLoop(ctx context.Context) {
	expired := extent.MinDay
	for pause := r.cfg.SyncInterval; sched.Sleep(ctx, r.rt, 10*firstRetry); pause = min(2*pause, r.cfg.SyncInterval) {
		if r.rt.Wait(ctx, r.untidy, sched.Jitter(r.rt, pause)) {
			pause = 10 * firstRetry
		}
		var errs []error
		if purgeLine := r.view.PurgeLine(); purgeLine > expired {
			if errs = append(errs, r.store.Expire(ctx, purgeLine)); errs[0] == nil {
				expired = purgeLine
				r.reconsider()
			}
		}
		unheld := r.inquire(ctx, r.withUnheld())
		errs = append(errs, r.refill(ctx, unheld), r.disown(ctx, unheld), r.release(ctx), r.store.Sweep(ctx, r.view.History().Open, r.everywhere))
		if err := errors.Join(errs...); err != nil && ctx.Err() == nil {
			r.cfg.Log.Warn("could not tidy up", "error", err)
		}
	}
}

// withUnheld returns the shards in which this node knows of writes that no partner was seen to hold.
func (r *Repairer) withUnheld() []*quorum.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool { return !r.lagging[rec.Keys].unheld })
}

// refill takes from this node's kept log what no answering holder has. It does
// not wait for silent ones: the log may be the last copy, and is soon deleted.
func (r *Repairer) refill(ctx context.Context, findings []*finding) error {
	var errs []error
	for _, f := range findings {
		for _, own := range f.own.cells {
			elsewhere := f.heldElsewhere(own.Day).Once
			refilled, err := r.store.Refill(ctx, own.Day, own.Known.Extent.Subtract(own.Held).Subtract(elsewhere))
			if errs = append(errs, err); !refilled.IsEmpty() {
				r.cfg.Log.Info("refilled lost rows from the log", "keys", f.record.Keys, "day", own.Day)
				r.reconsider()
			}
		}
	}
	return errors.Join(errs...)
}

// disown drops from known the writes that nobody holds, and that were never saved and never will be.
func (r *Repairer) disown(ctx context.Context, findings []*finding) error {
	for _, f := range findings {
		for _, day := range f.days(r.view.PurgeLine()) {
			phantom := f.unheld(day).Intersect(f.unsaved(day)).WithoutIDs(f.sending)
			if phantom.IsEmpty() {
				continue
			}
			if err := r.store.Disown(ctx, day, phantom); err != nil {
				return err
			}
			r.mu.Lock()
			r.markDirty(f.record.Keys)
			r.mu.Unlock()
		}
	}
	return nil
}

// release deletes this node's copy of shards that it has left, once three proven
// members hold all of it at one epoch (rule 11).
func (r *Repairer) release(ctx context.Context) error {
	records := r.left()
	if len(records) == 0 {
		return nil
	}
	// Writes of the node's last epoch as a member may still be on their way to its disk.
	if err := r.store.Sync(ctx); err != nil {
		return err
	}
	var changes []control.Change
	for _, f := range r.inquire(ctx, records) {
		if f.stray(r.view.PurgeLine()) {
			changes = append(changes, control.Change{Kind: control.Stray, Shard: f.record.Ref()})
		}
		if !f.redundant(r.view.PurgeLine()) {
			continue
		}
		released, err := r.releaseAt(ctx, f.record, f.own.cells)
		if err != nil {
			return err
		}
		if released && f.record.Involves(r.view.Self()) {
			changes = append(changes, control.Change{Kind: control.Released, Shard: f.record.Ref()})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return r.cfg.Propose(ctx, changes)
}

// left returns the shards in which this node has no seat and none is kept for it, but
// of which it is a former holder, or has something from an old disk or an abandoned move.
func (r *Repairer) left() []*quorum.Record {
	self := r.view.Self()
	var stored extent.Ranges
	for _, c := range r.cells(extent.All) {
		stored = stored.Union(c.Known.Extent.Keys())
	}
	var left []*quorum.Record
	for _, rec := range r.view.Table() {
		if (slices.Contains(rec.Former, self) || stored.Overlaps(rec.Keys)) &&
			rec.Member(self) == nil && rec.Move == nil && !rec.Awaits(self) && !rec.IsHint() {
			left = append(left, rec)
		}
	}
	return left
}

// stray reports whether this node, which the record does not name, has rows that no holder
// has. They came on an old disk, or in a block that was fetched for a neighbouring shard.
func (f *finding) stray(purgeLine extent.Day) bool {
	return len(f.silent) == 0 && !f.record.Involves(f.own.node) && slices.ContainsFunc(f.own.cells, func(c store.Cell) bool {
		return c.Day >= purgeLine && !f.heldElsewhere(c.Day).Once.Contains(c.Held)
	})
}

// redundant reports whether three proven members each hold all that this node holds.
func (f *finding) redundant(purgeLine extent.Day) bool {
	voters := f.voters()
	return len(voters) == quorum.Replicas && !slices.ContainsFunc(voters, func(h *holding) bool {
		return slices.ContainsFunc(f.own.cells, func(own store.Cell) bool {
			return own.Day >= purgeLine && !store.CellOn(h.cells, own.Day).Held.Contains(own.Held)
		})
	})
}

// releaseAt deletes cells unless rec's epoch has passed. A move that begins
// later sees r.releasing, and inherits only after the deletion.
func (r *Repairer) releaseAt(ctx context.Context, rec *quorum.Record, cells []store.Cell) (bool, error) {
	r.mu.Lock()
	r.releasing = true
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.releasing = false
	}()
	if r.view.Table().At(rec.Keys.First) != rec {
		return false, nil
	}
	if len(cells) == 0 {
		return true, nil
	}
	r.cfg.Log.Info("releasing a former copy", "keys", rec.Keys)
	return true, r.store.Release(ctx, rec.Keys, cells)
}
