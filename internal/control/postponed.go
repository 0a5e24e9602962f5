package control

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Some starts must change a record although their disk shows no loss: the member was marked or excused before. That cannot be
// done while an absent partner may know a newer record (rule 15). The node then starts all the same, and only supplies rows for
// that shard until the change is made. A later start finds the same cause in the record, so each start has its own list.

// besideDisplaced reports whether a marked member may have saved writes with a partner's old machine since their doubt was recorded.
func besideDisplaced(r *quorum.Record, me *quorum.Member) bool {
	return me.Forgetful && slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.Displaced && m.Node != me.Node })
}

// makePostponed makes those of a start's postponed changes whose records may now change.
func (d *draft) makePostponed(id quorum.NodeID) {
	for _, keys := range d.nodes[id].Postponed {
		for _, r := range slices.Clone(d.table.Overlapping(keys)) {
			if !d.confirmed(r) {
				continue
			}
			entry := d.editNode(id)
			entry.Postponed, d.told[id] = entry.Postponed.Subtract(extent.Ranges{r.Keys}), true
			if r.Member(id) == nil {
				continue
			}
			d.edit(r, func(r *quorum.Record) {
				me := r.Member(id)
				if me.Excused, me.Fence = false, entry.Start; besideDisplaced(r, me) {
					d.mark(r, id, unsealed(id))
				}
			})
		}
	}
}
