package admin

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// refusing counts on the nodes that are late to do their work, although they have no report.
func (c censusView) refusing(isLate func(quorum.NodeID) bool) (n adminapi.Refusing) {
	failed, cutOff := c.failedDisks(), c.cutOffFromParts()
	for _, r := range c.Table {
		var commit, vouch int
		for _, m := range r.Members {
			if down, listed := c.Down[m.Node]; down && !isLate(m.Node) || !listed || m.Forgotten || !r.Counts(m.Node) {
				continue
			}
			seat := c.Seat(m.Node, r)
			proven := seat != nil && seat.Proven || seat == nil && !m.Forgetful // one that has yet to hear of a split soon will
			vouch += phrase.Choose(proven, 1, 0)
			commit += phrase.Choose((proven || !m.Forgetful) && !slices.Contains(failed, m.Node), 1, 0)
		}
		const needed = quorum.Replicas - 1
		if commit < needed || r.Halted() {
			n.Writes++
		}
		if vouch < needed || len(r.Doubts) > 0 || c.lacksRows(r, cutOff, isLate) {
			n.Queries++
		}
	}
	return n
}

// failedDisks returns the nodes that answer, and cannot commit.
func (c censusView) failedDisks() (nodes []quorum.NodeID) {
	var judged []wire.NodeOverview
	if c.Overview != nil {
		judged = c.Overview.Nodes
	}
	for _, n := range judged {
		if n.Health.State == health.Failed {
			nodes = append(nodes, n.Node.ID)
		}
	}
	for _, w := range c.Nodes {
		if w.RefusesWrites {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// cutOffFromParts returns the nodes that answer, and have parts in a bucket that is away.
func (c censusView) cutOffFromParts() map[quorum.NodeID]bool {
	nodes := map[quorum.NodeID]bool{}
	for _, w := range c.Nodes {
		if w.LacksBucket() && w.Report.Parts > 0 {
			nodes[w.ID] = true
		}
	}
	return nodes
}

// lacksRows reports whether some of a shard's saved rows are on no node that answers and reaches its parts.
func (c censusView) lacksRows(r *quorum.Record, cutOff map[quorum.NodeID]bool, isLate func(quorum.NodeID) bool) bool {
	unheard := slices.ContainsFunc(r.Holders(), isLate) // it may have what the others find nowhere
	for _, m := range r.Members {
		if seat := c.Seat(m.Node, r); seat != nil && (len(seat.Holes) > 0 || seat.NoCopy > 0 && !unheard) {
			return true
		}
	}
	isUp := func(id quorum.NodeID) bool {
		down, listed := c.Down[id]
		return listed && (!down || isLate(id))
	}
	allCutOff := func(holders []quorum.NodeID) bool {
		return slices.ContainsFunc(holders, isUp) && !slices.ContainsFunc(holders, func(id quorum.NodeID) bool { return isUp(id) && !cutOff[id] })
	}
	shelves := c.Shelves.Overlapping(r.Keys)
	if allCutOff(r.Holders()) || slices.ContainsFunc(shelves, func(shelf *quorum.Shelf) bool { return allCutOff(shelf.Holders()) }) {
		return true
	}
	dark := func(shelf *quorum.Shelf) bool { return !slices.ContainsFunc(shelf.Holders(), isUp) }
	return slices.ContainsFunc(shelves, dark) && c.CopiesOf(r).Past.Short
}
