package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node that has seen more than control remembers usually shows that control has lost records.
// But one disk can be wrong by itself: it may come from a copy of the cluster, or be the only one that
// was not restored from a backup. So one disk's word casts doubt on its own shards, and rewrites nothing.

// ahead returns the witnesses that have seen history which the state lacks.
func (ts testimonies) ahead(s *state) []*wire.Testimony {
	return slices.DeleteFunc(ts.witnesses(), func(t *wire.Testimony) bool { return !s.behind(t.Identity, t.Shards()...) })
}

// contradicts reports whether the witnesses show that the state must be rebuilt. A running node
// is enough, and so is a sealed one, since a process had that epoch from a controller of this cluster and not from a disk.
func (ts testimonies) contradicts(s *state) bool {
	ahead := ts.ahead(s)
	return len(s.table) == 0 || len(ahead) > 1 || (len(ahead) == 1 && ahead[0].Current())
}

// judge returns the verdict that the testimonies support, which is the state itself unless that is contradicted.
func (ts testimonies) judge(s *state) verdict {
	if ts.contradicts(s) {
		return ts.weigh(s)
	}
	return testimonies{}.weigh(s)
}

// uphold ends a rebuild whose testimonies do not contradict the state. A node that is ahead may then register, unproven.
// Its shards are in doubt, because their other members may have gone back in time along with control.
func (d *draft) uphold(ts testimonies) {
	d.Rebuilding = false
	for _, t := range ts.ahead(&d.state) {
		d.editNode(t.Node).Ahead = t.Seen
		d.heedPolicies(t.Tenants)
		cause := fmt.Sprintf("the disk of %s has seen more than control and the other nodes remember", t.Node)
		for _, r := range slices.Clone(d.table) {
			if !r.Involves(t.Node) && len(quorum.Table(t.Records).Overlapping(r.Keys)) == 0 {
				continue
			}
			d.edit(r, func(r *quorum.Record) {
				if !r.Involves(t.Node) {
					r.Former = append(r.Former, t.Node) // so that the members fetch its rows
				}
				d.doubtRecord(r, cause, t.Node)
			})
		}
	}
	d.finishForgetting()
}

// finishForgetting announces the nodes that were forgotten during a rebuild, which changes nothing else while it lasts.
func (d *draft) finishForgetting() {
	for _, id := range d.ids {
		if d.nodes[id].Node.Forgotten {
			d.editNode(id).Node.Epoch = d.nextEpoch()
			d.forgetKeeper(id)
			d.publishOrders()
		}
	}
}

// wasAhead reports whether seen is the epoch of a disk that a rebuild has already dealt with.
func (n *nodeEntry) wasAhead(seen quorum.Epoch) bool { return seen != 0 && seen == n.Ahead }
