package placement

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// evict moves a seat that should not stay where it is, whatever that does to the balance.
// A shard that is too large for the room on any disk is split first.
func (p *planner) evict(s *shard) {
	for seat, from := range s.members {
		// The zone that the seat goes to may have at most this many of the other members, once the stand-ins have gone.
		lasting := func(site quorum.Site) int { return p.lastingCrowd(s, seat, site) }
		crowd, least := lasting(from.Site()), p.zones.LeastCrowd(lasting)
		var why string
		switch {
		case from.Role == quorum.KeeperOnly:
			why, crowd = "the node is only a keeper", least
		case from.Draining:
			why, crowd = "the node is draining", least
		case p.sheds(from, s):
			why = "the disk is nearly full"
		case least < crowd && s.Members[seat].For == "" && p.calm(s):
			why, crowd = "two members share a zone", least
		}
		if why == "" || !p.hasRoom(evictShare) || !p.mayLeave(s, seat) {
			continue
		}
		inZone := func(n *node) bool { return lasting(n.Site()) <= crowd && p.allows(s, seat, n) }
		if s.Members[seat].For != "" { // a stand-in need only be apart for now
			inZone = func(n *node) bool { return p.allows(s, seat, n) }
		}
		fits := func(bytes int64) func(*node) bool {
			return func(n *node) bool { return n.takes(s, bytes) && inZone(n) }
		}
		if to := p.bestFor(s, seat, func(n *node) bool { return n.Well() && n.fills < maxFills && fits(s.Bytes)(n) }); to != nil {
			p.begin(s, seat, to, s.Members[seat].For, why)
			continue
		}
		switch {
		case slices.ContainsFunc(p.nodes, (*node).isFilling): // the next plan may find a place
		case slices.ContainsFunc(p.nodes, fits(0)) && p.halve(s):
		case slices.ContainsFunc(p.nodes, func(n *node) bool {
			return n.Well() && n.Serves() && !slices.Contains(s.members[:], n) && inZone(n)
		}):
			p.stuck[from.ID] = NoRoom
		default:
			p.stuck[from.ID] = NoNode
		}
	}
}

// takes reports whether n can be given a seat by choice, and copy some bytes for it.
func (n *node) takes(s *shard, bytes int64) bool { return n.accepts(s, bytes, n.mark(takesAbove)) }

// sheds reports whether n must give s away for lack of space. It gives up the largest of its shards that can move, as many
// at once as will make the room. If its parts take none, their size says nothing, and it gives up one at a time.
func (p *planner) sheds(n *node, s *shard) bool {
	if !n.Sheds(n.leaving) || s.Bytes == 0 || n.releasing && !n.PartsOnDisk() || !p.calm(s) {
		return false
	}
	return !slices.ContainsFunc(n.seats, func(o *shard) bool { return o.Bytes > s.Bytes && p.whole(o) && o.Failed == "" })
}
