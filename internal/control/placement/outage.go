package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Outages follows the zones that are away as a whole. Its zero value has seen none.
//
// Most such outages are brief, and two members still save and vouch. Moving a seat of every shard out and back
// would cost every client seconds, twice over. So an operator may have a zone's seats spared for Policy.ZoneWait. That is a bet
// that no other node fails meanwhile, and it is off as soon as one has: failures come in runs.
type Outages struct {
	// out has the last outage of each zone.
	out map[string]outage
	// absent has the time at which each node was last seen to be away with its zone.
	absent map[quorum.NodeID]time.Duration
	// starts has the last start of each node.
	starts map[quorum.NodeID]start
}

// outage is when a zone was first and last seen to be away.
type outage struct{ first, last time.Duration }

type start struct {
	count uint64
	// worriesUntil is for how long it is a sign of trouble that the node has restarted.
	worriesUntil time.Duration
}

// Spare sets ZoneAway and Unheard for the nodes in an outage, Spared for those whose seats may wait for them, and Returned for those that were in one.
func (o *Outages) Spare(nodes []Node, now time.Duration, p Policy) {
	if o.out == nil {
		o.out, o.absent, o.starts = map[string]outage{}, map[quorum.NodeID]time.Duration{}, map[quorum.NodeID]start{}
	}
	// A zone's nodes come back one by one, and the last must not lose their seats for being the last.
	maps.DeleteFunc(o.out, func(_ string, out outage) bool { return now-out.last >= p.StandInAfter })
	for _, zone := range zonesAway(nodes) {
		out, known := o.out[zone]
		if out.last = now; !known {
			out.first = now
		}
		o.out[zone] = out
	}
	inOutage := func(n Node) bool {
		_, ok := o.out[n.Zone]
		return ok
	}
	var troubled bool
	for _, n := range nodes {
		restarted := o.restartedLately(n, now, p)
		fell := n.Quiet >= p.StandInAfter && n.Quiet < p.StandInAfter+p.ZoneWait
		troubled = troubled || (!n.Forgotten && !inOutage(n) && (restarted || fell))
	}
	for i, n := range nodes {
		nodes[i].ZoneAway = inOutage(n)
		nodes[i].Unheard = inOutage(n) && n.Quiet > now-o.out[n.Zone].first
		nodes[i].Spared = !troubled && inOutage(n)
		if inOutage(n) && n.Quiet >= p.StandInAfter {
			o.absent[n.ID] = now
		}
		if at, ok := o.absent[n.ID]; ok {
			nodes[i].Returned, nodes[i].BackFor = true, now-at
		}
	}
}

// restartedLately notes a node's start, and reports whether it replaced another within ZoneWait.
func (o *Outages) restartedLately(n Node, now time.Duration, p Policy) bool {
	last, seen := o.starts[n.ID]
	if seen && last.count != n.Start {
		last.worriesUntil = now + p.ZoneWait
	}
	last.count = n.Start
	o.starts[n.ID] = last
	return now < last.worriesUntil
}

// zonesAway returns, in no order, the zones that have lost most of their nodes, if those are enough to set the brake.
func zonesAway(nodes []Node) (zones []string) {
	size, away := map[string]int{}, map[string]int{}
	var all int
	for _, n := range nodes {
		if n.Forgotten || n.Drained {
			continue
		}
		all++
		if size[n.Zone]++; !n.Live {
			away[n.Zone]++
		}
	}
	for zone, count := range away {
		if 2*count > size[zone] && massSilence.reachedBy(count, all) {
			zones = append(zones, zone)
		}
	}
	return zones
}

// hurriedShare of StandInAfter is how long a seat waits for its zone if another member of the shard is slow.
const hurriedShare = 5

// cannotWait reports whether a member that is away with its zone needs a stand-in sooner than usual. Until it has
// one, each write needs both other members, and one that is slow holds up nearly every request of a large tenant.
func (p *planner) cannotWait(s *shard, away *node) bool {
	return away.ZoneAway && !away.Live && away.Quiet >= p.StandInAfter/hurriedShare &&
		slices.ContainsFunc(s.members[:], func(n *node) bool { return n != away && n.Health == health.Slow })
}

// patience returns how long a node may be quiet before others stand in for it. The wait for
// a zone is in proportion to what moving its seats would cost, so a small or idle fleet has next to none.
func (p *planner) patience(n *node) time.Duration {
	if !n.Spared {
		return p.StandInAfter
	}
	const largeFleet = 100
	return max(p.StandInAfter, time.Duration(min(float64(p.members)/largeFleet, 1)*p.pace.strain*float64(p.ZoneWait)))
}

// Spared returns the nodes that need not keep a former copy for their zone's sake:
// those that are short of space, and those drained from a zone in which no node could take it over.
func Spared(nodes []Node, p Policy) map[quorum.NodeID]bool {
	roomy := map[string]bool{}
	for _, n := range nodes {
		if n.HoldsZone(p) && !n.Cramped() {
			roomy[n.Zone] = true
		}
	}
	spared := map[quorum.NodeID]bool{}
	for _, n := range nodes {
		if n.Live && (n.Cramped() || n.Draining && !roomy[n.Zone]) {
			spared[n.ID] = true
		}
	}
	return spared
}
