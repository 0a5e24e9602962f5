package repair

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// AwaitRestored returns once the rows that this node had on keys, before it lost its disk,
// are back here or on three other nodes, or are gone for good. Until then, losing
// another disk could take their last copy. It fails only if ctx ends.
func (r *Repairer) AwaitRestored(ctx context.Context, keys extent.Ranges) error {
	for pause := firstRetry; ; pause = min(pause+pause/4, urgentRetry) {
		if len(keys) > 0 {
			keys = keys.Subtract(r.restored(ctx, keys))
		}
		if len(keys) == 0 && r.cfg.Keeper.Restored() {
			return nil
		}
		if !sched.Sleep(ctx, r.rt, pause) {
			return ctx.Err()
		}
	}
}

// restored returns the keys of the shards, of those that overlap keys, that need no more waiting for.
func (r *Repairer) restored(ctx context.Context, keys extent.Ranges) extent.Ranges {
	var done []extent.Range
	var unsure []*quorum.Record
	for _, rec := range r.view.Shards(keys.Hull()) {
		switch seat := rec.Member(r.view.Self()); {
		case !keys.Overlaps(rec.Keys) || rec.IsHint():
		case seat == nil:
			unsure = append(unsure, rec)
		case !r.view.Proven(rec): // it does not know yet what it lost
		case seat.For != "", !slices.ContainsFunc(r.openCells(rec.Keys), lacking):
			// A stand-in never fetches history, and would wait for as long as the seat's owner is away.
			done = append(done, rec.Keys)
		default:
			unsure = append(unsure, rec)
		}
	}
	if !r.cfg.Fetcher.Fetching() { // while rows are coming, asking would only slow their sources
		for _, f := range r.inquire(ctx, unsure) {
			if f.restored(r.view.PurgeLine()) {
				done = append(done, f.record.Keys)
			}
		}
	}
	return extent.RangesOf(done...)
}

// restored reports whether whoever now has this node's place in the shard is
// done filling it: the node itself if it is a member, and otherwise the members.
// Only writes that they know count. Those that they merely missed are not in known,
// so neither live writes nor a slow link can keep a node waiting.
func (f *finding) restored(purgeLine extent.Day) bool {
	fillers := []*holding{f.own}
	if f.record.Member(f.own.node) == nil {
		if fillers = f.voters(); len(fillers) < quorum.Replicas {
			return false
		}
	}
	for _, day := range f.days(max(purgeLine, f.history.Open)) {
		var lacked extent.Extent
		for _, h := range fillers {
			cell := store.CellOn(h.cells, day)
			lacked = lacked.Union(cell.Known.Extent.Subtract(cell.Held))
		}
		copies := f.copies(day, lacked)
		// What no answering holder has is a hole, unless a silent one may have it.
		recoverable := copies.Once
		if len(f.silent) > 0 {
			recoverable = recoverable.Union(lacked.Subtract(f.record.Accepted(day)))
		}
		if !copies.Thrice.Contains(recoverable) {
			return false
		}
	}
	return true
}
