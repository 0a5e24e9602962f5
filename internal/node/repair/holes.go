package repair

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// holes returns those of some writes, which no holder has shown, that this node knows and that are in truth nowhere.
// unsettled says that it could not tell for all of them.
func (r *Repairer) holes(ctx context.Context, f *finding, suspected extent.ByDay) (holes []Hole, unsettled bool) {
	known := suspected.Apply(func(day extent.Day, e extent.Extent) extent.Extent {
		return e.Intersect(store.CellOn(f.own.cells, day).Known.Extent)
	})
	suspected = known.Apply(func(_ extent.Day, e extent.Extent) extent.Extent { return f.undecided.outside(e) })
	lost, search := r.absent(ctx, f, suspected)
	for _, d := range lost {
		holes = append(holes, r.describe(f, search, d.Day, d.Extent))
	}
	return holes, len(known.Subtract(lost)) > 0
}

// CountHoles counts the holes in this node's shards. It asks other nodes only about
// the shards in which repair has found writes that no holder seems to have.
func (r *Repairer) CountHoles(ctx context.Context) (holes int) {
	var keys []extent.Range
	for _, rec := range r.withUnheld() {
		keys = append(keys, rec.Keys)
	}
	for _, shard := range r.Check(ctx, &Terms{Keys: extent.RangesOf(keys...)}).Shards {
		holes += len(shard.Holes)
	}
	return holes
}

func (r *Repairer) describe(f *finding, search *keep.Search, day extent.Day, lost extent.Extent) Hole {
	hole := Hole{Day: day, Extent: lost, Cause: "no holder has a copy: the nodes that committed these writes have lost their disks or logs"}
	hole.MinTime, hole.MaxTime = store.CellOn(r.store.Cells(f.record.Keys, day, day), day).Known.Bounds(lost, day)
	for _, keys := range lost.Keys() {
		hole.Tenants = append(hole.Tenants, r.store.Tenants(keys)...)
	}
	slices.Sort(hole.Tenants)
	hole.Tenants = slices.DeleteFunc(slices.Compact(hole.Tenants), func(tenant string) bool {
		return r.store.LostWithout(tenant, day, day).On(day).Contains(lost)
	})

	for _, p := range r.store.Lost(f.record.Keys, day) {
		if p.Extent.Overlaps(lost) {
			hole.Parts, hole.Cause = append(hole.Parts, p.ID), p.Cause
		}
	}
	for i, node := range search.Holders {
		answer := Answer{node, Absent}
		if search.Damaged[i].On(day).Overlaps(lost) {
			answer.Verdict = Damaged
		}
		hole.Answers = append(hole.Answers, answer)
	}
	return hole
}
