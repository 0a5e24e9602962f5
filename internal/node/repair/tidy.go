package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tidyLoop does everything that shrinks the store: it expires days, disowns writes
// that were never saved, releases former copies and deletes quarantined files.
// It also refills from the log what no peer has. What cannot be done yet is
// looked at again, ever less often.
func (r *Repairer) tidyLoop(ctx context.Context) {
	expired := extent.MinDay
	pause := sched.Backoff(r.cfg.SyncInterval)
	for sched.Sleep(ctx, r.rt, 10*firstRetry) {
		if r.rt.Wait(ctx, r.untidy, sched.Jitter(r.rt, pause.Next(20*firstRetry, r.cfg.SyncInterval))) {
			pause = 0
		}
		var errs []error
		if purgeLine := r.view.PurgeLine(); purgeLine > expired {
			if errs = append(errs, r.store.Expire(ctx, purgeLine)); errs[0] == nil {
				expired = purgeLine
				r.reconsider()
			}
		}
		unheld := r.inquire(ctx, append(r.withUnheld(), r.withUnreadable()...))
		r.takeCensus(ctx, unheld)
		errs = append(errs, r.refill(ctx, unheld), r.disown(ctx, unheld), r.reportRecovered(ctx), r.release(ctx), r.store.Sweep(ctx, r.everywhere))
		if err := errors.Join(errs...); err != nil && ctx.Err() == nil {
			r.cfg.Log.Warn("could not tidy up", "error", err)
		}
	}
}

// withUnheld returns the shards in which this node knows of writes that no partner was seen to hold.
func (r *Repairer) withUnheld() []*quorum.Record {
	r.mu.Lock()
	lagging := r.lagging
	r.mu.Unlock()
	return slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool {
		return rec.Member(r.view.Self()) == nil || (!lagging[rec.Keys].unheld && !r.cfg.Keeper.Unkept(rec.Keys))
	})
}

// withUnreadable returns the shards in which this node has no seat, and may have copies that it cannot read.
func (r *Repairer) withUnreadable() (records []*quorum.Record) {
	for _, keys := range r.store.OutOfReach(extent.All, r.view.PurgeLine(), extent.MaxDay).Keys() {
		records = append(records, r.view.Shards(keys)...)
	}
	return slices.DeleteFunc(slices.Compact(records), func(rec *quorum.Record) bool {
		return rec.Member(r.view.Self()) != nil || rec.Joining(r.view.Self()) || rec.IsHint()
	})
}

// refill takes from this node's kept log what no answering holder has. It does
// not wait for silent ones: the log may be the last copy, and is soon deleted.
func (r *Repairer) refill(ctx context.Context, findings []*finding) error {
	var errs []error
	for _, f := range findings {
		for _, lost := range f.unheld(r.view.PurgeLine()) {
			refilled, err := r.store.Refill(ctx, lost.Day, lost.Extent)
			if errs = append(errs, err); !refilled.IsEmpty() {
				r.cfg.Log.Info("refilled lost rows from the log", "keys", f.record.Keys, "day", lost.Day)
				r.reconsider()
			}
		}
	}
	return errors.Join(errs...)
}

// disown drops from known the writes that nobody holds, and that were never saved and never will be.
func (r *Repairer) disown(ctx context.Context, findings []*finding) error {
	for _, f := range findings {
		unsaved := f.unheld(r.view.PurgeLine()).Apply(func(day extent.Day, unheld extent.Extent) extent.Extent {
			return unheld.Intersect(f.unsaved(day)).WithoutIDs(f.sending)
		})
		if f.record.Member(f.own.node) == nil {
			unsaved = unsaved.Intersect(r.store.OutOfReach(f.record.Keys, f.conclusiveFrom(), extent.MaxDay))
		}
		phantoms, _ := r.absent(ctx, f, unsaved)
		for _, phantom := range phantoms {
			if err := r.store.Disown(ctx, phantom.Day, phantom.Extent); err != nil {
				return err
			}
			r.cfg.Keeper.Recheck()
			r.mu.Lock()
			r.markDirty(f.record.Keys)
			r.mu.Unlock()
		}
	}
	return nil
}

// conclusiveFrom returns the first day of which the members have told a node with no seat, between them, of every saved write.
func (f *finding) conclusiveFrom() extent.Day {
	voters := f.voters()
	switch {
	case len(voters) < quorum.Replicas || len(f.record.Doubts) > 0 || !slices.ContainsFunc(voters, func(h *holding) bool { return knowsAll(f.record, h.node) }):
		return extent.MaxDay
	case slices.ContainsFunc(voters, func(h *holding) bool { return h.scope == openDays }):
		return f.pastDays.Open
	}
	return extent.MinDay
}

// pastOutOfReach reports whether this node may have copies of a shard's closed days that it cannot read.
func (r *Repairer) pastOutOfReach(rec *quorum.Record) bool {
	return len(r.store.OutOfReach(rec.Keys, r.view.PurgeLine(), r.view.PastDays().Open-1)) > 0
}
