package control

import (
	"cmp"
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// returnSeats undoes placement.Keep for the nodes that work again. Their successors become stand-ins
// once more, so the seats move back as after any short absence, and only what was missed is copied.
func (u *upkeep) returnSeats(ctx context.Context, s *state, nodes []placement.Node) {
	for _, n := range nodes {
		n = n.AsMember() // as the planner sees it, or each would undo the other's step without end
		if len(s.nodes[n.ID].Unseated) == 0 || n.Serves() && !n.Works() {
			continue
		}
		// After a failure the term has ended, or a rebuild has begun.
		_, _ = u.amend(ctx, func(d *draft) error {
			var later extent.Ranges
			if n.Serves() && !n.Wiped && !n.Refilling && !d.nodes[n.ID].Node.Forgotten { // or it has nothing to bring
				later = d.awaitAgain(n.ID)
			}
			if !slices.Equal(later, d.nodes[n.ID].Unseated) {
				d.editNode(n.ID).Unseated = later
			}
			return nil
		})
	}
}

// awaitAgain keeps a seat for a node in each shard that it lost. It returns the keys of those that cannot change now.
func (d *draft) awaitAgain(id quorum.NodeID) (later extent.Ranges) {
	for _, r := range slices.Clone(d.table) {
		if !d.nodes[id].Unseated.Overlaps(r.Keys) || r.Member(id) != nil || r.Awaits(id) {
			continue
		}
		if r.Move != nil || d.changeable(r.Ref()) == nil {
			later = later.Union(extent.Ranges{r.Keys})
		} else if seat := d.successorsSeat(r, id); seat >= 0 {
			d.edit(r, func(r *quorum.Record) {
				if r.Members[seat].For = id; !slices.Contains(r.Former, id) {
					r.Former = append(r.Former, id)
				}
			})
		}
	}
	return later
}

// successorsSeat returns the seat in which a node would crowd the other owners least, and no more than its member does, or -1. Of equals it is the newest.
func (s *state) successorsSeat(r *quorum.Record, id quorum.NodeID) int {
	crowd := func(seat int, id quorum.NodeID) (count int) {
		for i, m := range r.Members {
			if i != seat {
				count += s.nodes[cmp.Or(m.For, m.Node)].Node.Site().Crowding(s.nodes[id].Node.Site())
			}
		}
		return count
	}
	best := -1
	for seat, m := range r.Members {
		fits := m.For == "" && !m.Forgotten && crowd(seat, id) <= crowd(seat, m.Node)
		if fits && (best < 0 || cmp.Or(cmp.Compare(crowd(best, id), crowd(seat, id)), cmp.Compare(m.Since, r.Members[best].Since)) > 0) {
			best = seat
		}
	}
	return best
}
