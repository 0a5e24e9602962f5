package admin

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Refusing counts the shards whose clients get errors.
type Refusing struct {
	Writes int `json:"writes"`
	// Queries includes the shards that refuse only some, such as those that overlap a hole.
	Queries int `json:"queries"`
}

func (c *census) refusing() (n Refusing) {
	failed, cutOff := c.failedDisks(), c.cutOffFromParts()
	for _, r := range c.table {
		var commit, vouch int
		for _, m := range r.Members {
			if down, listed := c.down[m.Node]; down || !listed || m.Forgotten || !r.Counts(m.Node) {
				continue
			}
			seat := c.seat(m.Node, r)
			proven := seat != nil && seat.Proven || seat == nil && !m.Forgetful // one that has yet to hear of a split soon will
			vouch += choose(proven, 1, 0)
			commit += choose((proven || !m.Forgetful) && !slices.Contains(failed, m.Node), 1, 0)
		}
		const needed = quorum.Replicas - 1
		if commit < needed || r.Halted() {
			n.Writes++
		}
		if vouch < needed || len(r.Doubts) > 0 || c.lacksRows(r, cutOff) {
			n.Queries++
		}
	}
	return n
}

// failedDisks returns the nodes that answer, and cannot commit.
func (c *census) failedDisks() (nodes []quorum.NodeID) {
	var judged []wire.NodeOverview
	if c.overview != nil {
		judged = c.overview.Nodes
	}
	for _, n := range judged {
		if n.Health.State == health.Failed {
			nodes = append(nodes, n.Node.ID)
		}
	}
	for _, w := range c.nodes {
		if w.refusesWrites {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// cutOffFromParts returns the nodes that answer, and have parts in a bucket that is away.
func (c *census) cutOffFromParts() map[quorum.NodeID]bool {
	nodes := map[quorum.NodeID]bool{}
	for _, w := range c.nodes {
		if w.lacksBucket() && w.report.Parts > 0 {
			nodes[w.ID] = true
		}
	}
	return nodes
}

// lacksRows reports whether some of a shard's saved rows are on no node that answers and reaches its parts.
func (c *census) lacksRows(r *quorum.Record, cutOff map[quorum.NodeID]bool) bool {
	for _, m := range r.Members {
		if seat := c.seat(m.Node, r); seat != nil && len(seat.Holes)+seat.NoCopy > 0 {
			return true
		}
	}
	isUp := func(id quorum.NodeID) bool {
		down, listed := c.down[id]
		return listed && !down
	}
	allCutOff := func(holders []quorum.NodeID) bool {
		return slices.ContainsFunc(holders, isUp) && !slices.ContainsFunc(holders, func(id quorum.NodeID) bool { return isUp(id) && !cutOff[id] })
	}
	shelves := c.shelves.Overlapping(r.Keys)
	if allCutOff(r.Holders()) || slices.ContainsFunc(shelves, func(shelf *quorum.Shelf) bool { return allCutOff(shelf.Holders()) }) {
		return true
	}
	dark := func(shelf *quorum.Shelf) bool { return !slices.ContainsFunc(shelf.Holders(), isUp) }
	return slices.ContainsFunc(shelves, dark) && c.copiesOf(r).past.Short
}

// line says so in a sentence, or returns "" if nothing is refused.
func (n Refusing) line(shards int) string {
	of := func(refusing int) string {
		return fmt.Sprintf("%d of %s %s", refusing, count(shards, "shard"), choose(refusing == 1, "refuses", "refuse"))
	}
	switch {
	case n == Refusing{}:
		return ""
	case n.Queries == 0:
		return of(n.Writes) + " writes"
	case n.Writes == 0:
		return of(n.Queries) + " queries"
	case n.Writes == n.Queries:
		return of(n.Writes) + " writes and queries"
	}
	return of(n.Writes) + " writes, and " + of(n.Queries) + " queries"
}
