package control

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// mayLackRows reports whether a start should count the copies of all rows before it is ready.
func (s *state) mayLackRows(old *nodeEntry, reg *wire.Registration) bool {
	if s.restartedWithSite(old, reg) {
		return false
	}
	return old.owesRefill() || old.lapseOf(reg).cause != "" || slices.ContainsFunc(s.involving[reg.Node.ID], func(r *quorum.Record) bool {
		return old.lapseIn(r, reg).cause != ""
	})
}

// owesRefill reports whether a rebuild has found that the node's disk may be old, and the node is not known to have stored that.
func (n *nodeEntry) owesRefill() bool { return n.rebuilt() && n.Lapsed }

// restartedWithSite reports whether a start is of a site that has restarted with an empty control, so that no disk has
// a count. If all of them waited for all rows, a node that stays away would leave none ready.
func (s *state) restartedWithSite(old *nodeEntry, reg *wire.Registration) bool {
	return old.uncounted() && old.Disk != 0 && old.forgetting(reg) == "" && !old.wasAhead(reg.Seen) && !s.mostRanThroughRebuild()
}

// mostRanThroughRebuild reports whether at least half the nodes run as they did before the last rebuild.
func (s *state) mostRanThroughRebuild() bool {
	var all, ran int
	for _, n := range s.nodes {
		if n.Node.Forgotten {
			continue
		}
		if all++; n.rebuilt() && !n.uncounted() {
			ran++
		}
	}
	return 2*ran >= all
}
