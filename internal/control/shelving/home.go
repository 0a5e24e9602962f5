package shelving

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A shelf's home is one member of the shard of its first key, and is always among its keepers.
// A query of a shard's history then reads one node, and handing a day over saves a copy.

func (p *planner) findHomes(shards quorum.Table) {
	for _, s := range p.shelves {
		if r := shards.At(s.Keys.First); r != nil {
			m := r.Members[(r.Keys.First.Hi>>32^r.Keys.First.Hi)%quorum.Replicas]
			s.home = p.byID[cmp.Or(m.For, m.Node)]
		}
	}
}

// follow moves the shelves whose keepers do not include their homes.
func (p *planner) follow() {
	rooms := &rooms{planner: p}
	for _, s := range p.shelves {
		if s.calm() && s.bytes > 0 && s.home != nil && !s.keepers.has(s.home) && !p.full() {
			if to := rooms.find(s); to != (trio{}) {
				p.move(s, to, "the shard has moved")
			}
		}
	}
}

// isHome reports whether the keeper must stay in the set.
func (o offer) isHome() bool {
	return slices.ContainsFunc(o.shelves, func(s *shelf) bool { return s.home == o.from && s.bytes > 0 })
}
