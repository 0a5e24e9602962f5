package repair

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// reportRecovered tells control of the writes that have three copies again after their loss was accepted.
// That ends the acceptance, so that a second loss is a hole like any other.
func (r *Repairer) reportRecovered(ctx context.Context) error {
	if !r.view.MayHaveLosses() {
		return nil
	}
	var records []*quorum.Record
	for _, rec := range r.view.Table() {
		if len(r.turnedUp(rec)) > 0 {
			records = append(records, rec)
		}
	}
	if len(records) == 0 {
		return nil
	}
	findings := r.inquire(ctx, records)
	r.takeCensus(ctx, findings)
	var changes []wire.Change
	for _, f := range findings {
		writes := r.turnedUp(f.record).Apply(func(day extent.Day, e extent.Extent) extent.Extent { return f.copies(day, e).Thrice })
		if len(writes) > 0 {
			changes = append(changes, wire.Change{Kind: wire.Recovered, Shard: f.record.Ref(), Writes: writes})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return r.cfg.Propose(ctx, changes)
}

// turnedUp returns the writes that this node holds although their loss stands accepted.
func (r *Repairer) turnedUp(rec *quorum.Record) (writes extent.ByDay) {
	for _, loss := range rec.Losses {
		if lost := loss.Standing(); !lost.IsEmpty() && loss.Day >= r.view.PurgeLine() {
			held := r.store.Held(rec.Keys, loss.Day, loss.Day).On(loss.Day)
			writes = writes.With(loss.Day, writes.On(loss.Day).Union(held.Intersect(lost)))
		}
	}
	return writes
}
