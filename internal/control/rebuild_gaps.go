package control

import (
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A shard whose three members were lost together with control has no witness. It gets new members, who
// count as having lost everything. No witness attests that record, so it is halted until an operator accepts its doubt.

// gaps returns the keys of which no witness has a record or a hint.
func (v verdict) gaps() extent.Ranges {
	var covered []extent.Range
	for _, r := range v.table {
		covered = append(covered, r.Keys)
	}
	return extent.Ranges{extent.All}.Subtract(extent.RangesOf(covered...))
}

func (v verdict) whole() bool {
	return v.table.Complete() && !slices.ContainsFunc(v.table, (*quorum.Record).IsHint)
}

// living returns the nodes that are not forgotten, by id.
func (ts testimonies) living(v verdict) (nodes []quorum.Node) {
	for _, t := range ts.witnesses() {
		if n := v.nodes[t.Node]; !n.Forgotten {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// explainGaps reports whether enough nodes have lost their disks to account for the gaps.
// If not, those belong to nodes that no witness knows, and that have yet to call.
func (ts testimonies) explainGaps(v verdict) bool {
	return len(ts.living(v)) >= quorum.Replicas && (len(ts.emptied(v)) >= quorum.Replicas || len(v.gaps()) == 0)
}

// emptied returns the nodes that have come back empty or been forgotten, sorted. Any of them may have had the keys of a gap.
func (ts testimonies) emptied(v verdict) []quorum.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.nodes)), func(id quorum.NodeID) bool {
		return !v.nodes[id].Forgotten && (ts[id] == nil || ts[id].Formed)
	})
}

// filled returns the verdict's table with a new record for each gap and each hint.
func (ts testimonies) filled(v verdict, random uint64) quorum.Table {
	if len(v.table) == 0 || v.whole() {
		return v.table
	}
	var epoch quorum.Epoch
	for _, r := range v.table {
		epoch = max(epoch, r.Epoch+1)
	}
	var records []*quorum.Record
	add := func(keys extent.Range, like *quorum.Record) {
		r := &quorum.Record{Keys: keys, Epoch: epoch}
		for seat, m := range like.Members {
			r.Members[seat] = quorum.Member{Node: m.Node, Since: epoch, Forgetful: true}
		}
		records = append(records, r)
	}
	for _, r := range v.table {
		if r.IsHint() {
			add(r.Keys, r)
		}
	}
	layout := quorum.Table(placement.Form(ts.living(v), 1, random))
	for _, gap := range v.gaps() {
		for _, r := range layout.Overlapping(gap) {
			keys, _ := r.Keys.Intersect(gap)
			add(keys, r)
		}
	}
	return v.table.Adopt(records...)
}
