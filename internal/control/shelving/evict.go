package shelving

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// evict moves the shelves that should not stay where they are, although their copies there are sound.
// There is no hurry, so a set stays together and goes where there is most room, and need not move again.
func (p *planner) evict() {
	for _, from := range slices.Clone(p.sets) {
		for place, n := range from.keepers {
			if n != nil && len(from.shelves) > 0 && p.whyLeave(from.keepers, place) != "" {
				p.evictSet(from, n)
			}
		}
	}
}

const (
	whyDraining = "the node is draining"
	whyMember   = "the node is only a member"
	whyFull     = "the disk is nearly full"
	whyCrowded  = "two keepers share a zone"
)

// whyLeave says why the keeper in a place should give it up, or returns "".
func (p *planner) whyLeave(t trio, place int) string {
	n := t[place]
	switch crowd := t.crowd(place, n.Site()); {
	case n.Role == quorum.MemberOnly:
		return whyMember
	case n.Draining:
		return whyDraining
	case n.Works() && n.PartsOnDisk() && n.Sheds(n.outgoing):
		return whyFull
	case crowd > 0 && crowd > p.leastCrowd(t, place):
		return whyCrowded
	}
	return ""
}

// mayBeLeft reports whether a keeper may give a shelf up now, for the given reason.
func (s *shelf) mayBeLeft(why string) bool {
	if why == whyCrowded {
		// A former keeper with the last copy in its zone stays until the crowding ends, so it cannot be waited for. Nor is one keeper that is away.
		working := slices.DeleteFunc(slices.Clone(s.keepers[:]), func(n *node) bool { return n == nil || !n.Works() || n.mending })
		awaitsOne := len(working) == len(s.keepers)-1 && slices.ContainsFunc(s.keepers[:], func(n *node) bool { return n != nil && (n.standing.Away || n.Evicted) })
		return (s.sound() || awaitsOne && !s.unweighed) && (s.leaving || !s.filling)
	}
	return why == whyDraining || why == whyMember || s.calm()
}

func (p *planner) evictSet(from *set, leaver *node) {
	var to *node
	for _, s := range slices.Clone(from.shelves) {
		place := slices.Index(s.keepers[:], leaver)
		why := p.whyLeave(s.keepers, place)
		if why == "" || s.planned || p.full() || !s.mayBeLeft(why) || (why == whyFull && s.bytes == 0) {
			continue
		}
		crowd := p.leastCrowd(s.keepers, place)
		if why == whyFull {
			crowd = s.keepers.crowd(place, leaver.Site())
		}
		inZone := func(n *node) bool {
			return n.Works() && n.Serves() && !s.keepers.has(n) && s.keepers.crowd(place, n.Site()) <= crowd && p.allows(s.keepers, s.keepers.with(place, n))
		}
		fits := func(n *node) bool { return inZone(n) && n.hasRoom(s.closed) }
		if to == nil || !fits(to) || to.load+s.bytes > to.share+p.band(to) {
			to = p.best(p.afterTaking(s), fits)
		}
		if i := slices.IndexFunc(s.Former, func(id quorum.NodeID) bool { return fits(p.byID[id]) }); why == whyCrowded && i >= 0 {
			p.move(s, s.keepers.with(place, p.byID[s.Former[i]]), why) // it still has its copy
			continue
		}
		switch {
		case to == nil:
			p.stuck(leaver, whyNowhere(slices.ContainsFunc(p.nodes, inZone)))
		case !p.swamped(to):
			p.move(s, s.keepers.with(place, to), why)
		}
	}
}

// afterTaking ranks nodes by how full they would be with a shelf. Those that are unwell come last.
func (p *planner) afterTaking(s *shelf) func(*node) float64 {
	return func(n *node) float64 {
		score := n.fill(s.bytes) + float64(len(n.sets))
		if !n.Well() {
			score += float64(p.NodeBytes) + maxSets
		}
		return score
	}
}
