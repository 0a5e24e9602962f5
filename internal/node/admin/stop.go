package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// OkToStop says whether the nodes, and all those of the zone if one is named, can
// stop together. It reserves nothing, so stop one group at a time.
func (a *Admin) OkToStop(ctx context.Context, nodes []quorum.NodeID, zone string) (StopCheck, error) {
	if err := a.cfg.View.Unready(); err != nil { // it knows no other node yet
		return StopCheck{Nodes: sortedSet(nodes), Reasons: []string{fmt.Sprintf("%s cannot tell: %v", a.cfg.View.Self(), err)}}, nil
	}
	stopping := slices.Clone(nodes)
	for _, id := range nodes {
		if _, err := a.resolve(id); err != nil {
			return StopCheck{}, err
		}
	}
	if zone != "" {
		for _, n := range a.nodes() {
			if strings.EqualFold(n.Zone, zone) {
				stopping = append(stopping, n.ID)
			}
		}
		if len(stopping) == len(nodes) {
			return StopCheck{}, refuse(http.StatusNotFound, "the cluster has no zone %q", zone)
		}
	}
	if len(stopping) == 0 || slices.Contains(stopping, "") {
		return StopCheck{}, refuse(http.StatusBadRequest, "name a node or a zone")
	}
	return a.takeCensus(ctx, stopping...).okToStop(sortedSet(stopping)), nil
}

// okToStop requires that every shard of which a stopping node may have rows keeps two
// members that count, are proven and lack nothing, and that past days keep two copies.
func (c *census) okToStop(stopping []quorum.NodeID) StopCheck {
	var reasons []string
	if c.overview == nil {
		reasons = append(reasons, fmt.Sprintf("control is down, and no node becomes ready without it: %v", c.controlErr))
	} else if c.overview.Rebuilding {
		reasons = append(reasons, "control is being rebuilt from the nodes, and no node becomes ready until it is")
	}
	if !c.table.Complete() {
		reasons = append(reasons, "the cluster has not formed")
	}
	var blockers tally
	for _, r := range c.table {
		if c.mayHaveOpen(r, stopping...) {
			blockers.add(c.shortOfQuorum(r, stopping)...)
		}
		switch counted := c.copiesOf(r); {
		case counted.past.Scarce:
			blockers.add("rows of past days would have fewer than two copies")
		case !counted.counted && c.mayHaveClosed(r, stopping...):
			blockers.add("too few members answer to count the copies of past days")
		}
	}
	if lines := blockers.lines(); len(lines) > 0 {
		reasons = slices.Concat(reasons, lines, c.silentLeavers(stopping))
	}
	reasons = shortened(reasons)
	return StopCheck{OK: len(reasons) == 0, Nodes: stopping, Reasons: reasons}
}

// shortOfQuorum says why fewer than two whole members would remain, or returns nil.
func (c *census) shortOfQuorum(r *quorum.Record, stopping []quorum.NodeID) []string {
	var (
		stopped []quorum.NodeID
		reasons []string
	)
	// While a member is away no check converges, and the lack of wants has to do.
	checked := !slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return c.unfit(m, r) != "" })
	for _, m := range r.Members {
		switch seat := c.seat(m.Node, r); {
		case slices.Contains(stopping, m.Node):
			stopped = append(stopped, m.Node)
		case c.lacksBucket(m.Node):
			reasons = append(reasons, fmt.Sprintf("%s cannot reach S3", m.Node))
		case c.unfit(m, r) != "":
			reasons = append(reasons, c.unfit(m, r))
		case !r.Counts(m.Node):
			reasons = append(reasons, fmt.Sprintf("%s is handing over to %s", m.Node, r.Move.Joining))
		case checked && !seat.Converged, !checked && seat.Wants > 0:
			reasons = append(reasons, fmt.Sprintf("%s is still healing", m.Node))
		}
	}
	if len(stopped) > 1 {
		slices.Sort(stopped)
		return []string{fmt.Sprintf("%s and %s hold two of the same three copies", stopped[0], stopped[1])}
	}
	if quorum.Replicas-len(stopped)-len(reasons) >= 2 {
		return nil
	}
	return reasons
}
