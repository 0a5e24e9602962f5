package census

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// RisksOfForgetting says what could be lost with a node. It returns nil if nothing could.
func (c *Census) RisksOfForgetting(node quorum.NodeID) []string {
	if !c.Table.Complete() {
		return []string{"the nodes that answered do not know every shard, so nothing shows what it holds"}
	}
	var risks phrase.Tally
	for _, r := range c.Table {
		if slices.Contains(r.Holders(), node) || c.leavers.Open.Overlaps(r.Keys) || c.mayHaveClosed(r, node) {
			risks.Add(c.risksIn(r, node)...)
		}
		if c.CopiesOf(r).Past.Stranded {
			risks.Add("it may have the last copy of rows of past days")
		}
	}
	return phrase.Shortened(risks.Lines())
}

// risksIn says why a shard may need a node. It does not if two other proven members answer,
// since between them they know every saved write, and a node that answers holds each of those.
func (c *Census) risksIn(r *quorum.Record, node quorum.NodeID) []string {
	if len(r.Doubts) > 0 {
		return []string{"it may have the only copy of writes that are in doubt"}
	}
	var absent []string
	var witnesses int
	for _, m := range r.Members {
		switch {
		case m.Node == node:
		case c.Unfit(m, r) != "":
			absent = append(absent, c.Unfit(m, r))
		case !r.Counts(m.Node):
			absent = append(absent, fmt.Sprintf("%s is handing over to %s", m.Node, r.Move.Joining))
		case c.Seat(m.Node, r).NoCopy > 0 && c.mayHaveOpen(r, node):
			return []string{"it may have the last copy of writes that no running node holds"}
		case c.Seat(m.Node, r).Unrecovered && r.Involves(node):
			return []string{"it may have a copy of rows whose loss was accepted, and that have been salvaged or restored since"}
		default:
			witnesses++
		}
	}
	if witnesses >= 2 {
		return nil
	}
	return []string{fmt.Sprintf("it may have the last copy of any row, because %s", strings.Join(absent, " and "))}
}

// RisksOfStopping says why some nodes cannot stop together. There is no reason if every shard of which they may have rows
// keeps two members that count, are proven, lack nothing and can take over the requests, and past days keep two copies.
func (c *Census) RisksOfStopping(stopping []quorum.NodeID) []string {
	var reasons []string
	if c.Overview == nil {
		reasons = append(reasons, fmt.Sprintf("control is down, and no node becomes ready without it: %v", c.ControlErr))
	} else if c.Overview.Rebuilding {
		reasons = append(reasons, "control is being rebuilt from the nodes, and no node becomes ready until it is")
	}
	if !c.Table.Complete() {
		reasons = append(reasons, "the cluster has not formed")
	}
	var blockers phrase.Tally
	for _, r := range c.Table {
		if c.mayHaveOpen(r, stopping...) {
			blockers.Add(c.shortOfQuorum(r, stopping)...)
		}
		switch counted := c.CopiesOf(r); {
		case counted.Past.Scarce:
			blockers.Add("rows of past days would have fewer than two copies")
		case !counted.Counted && c.mayHaveClosed(r, stopping...):
			blockers.Add("too few members answer to count the copies of past days")
		}
	}
	if lines := blockers.Lines(); len(lines) > 0 {
		reasons = slices.Concat(reasons, lines, c.silentLeavers(stopping))
	}
	return phrase.Shortened(reasons)
}

// shortOfQuorum says why fewer than two whole and warm members would remain, or returns nil.
func (c *Census) shortOfQuorum(r *quorum.Record, stopping []quorum.NodeID) []string {
	var (
		stopped []quorum.NodeID
		reasons []string
	)
	// While a member is away no check converges, and the lack of wants has to do.
	checked := !slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return c.Unfit(m, r) != "" })
	for _, m := range r.Members {
		switch seat := c.Seat(m.Node, r); {
		case slices.Contains(stopping, m.Node):
			stopped = append(stopped, m.Node)
		case c.lacksBucket(m.Node):
			reasons = append(reasons, fmt.Sprintf("%s cannot reach S3", m.Node))
		case c.Unfit(m, r) != "":
			reasons = append(reasons, c.Unfit(m, r))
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
	if quorum.Replicas-len(stopped)-len(reasons) < 2 {
		return reasons
	}
	if len(stopped) == 0 || c.Down[stopped[0]] { // no request changes hands
		return nil
	}
	return c.coldPartners(r, stopped[0])
}

// LostTimes returns the times that the rows of accepted losses may have, and whether every other saved row has three copies.
func (t *Taker) LostTimes(ctx context.Context) (lost []extent.Period, accounted bool) {
	c := t.TakeRested(ctx)
	for _, r := range c.Table {
		for _, l := range r.ShownLosses(c.Horizon) {
			switch {
			case !l.Extent.IsEmpty():
				lost = append(lost, extent.Period{MinTime: l.Day.Start(), MaxTime: l.Day.End()})
			case l.IsMark() || l.IsLasting():
				lost = append(lost, l.Covers()...)
			default: // a doubt, whose times may be an operator's guess
				lost = append(lost, extent.Period{MinTime: math.MinInt64, MaxTime: math.MaxInt64})
			}
		}
	}
	return lost, c.ThreeCopies() && !c.hasHoles()
}

// Warmth says whether a node could take over a partner's requests.
type Warmth uint8

// The kinds of warmth.
const (
	Warm Warmth = iota + 1
	// Replaying is a node that holds writes which it cannot read yet.
	Replaying
	// WarmingUp is one that has many series or rows, and whose requests go to its partners after a start or a heal.
	WarmingUp
)

// coldPartners names the other members that cannot take over a member's requests yet.
func (c *Census) coldPartners(r *quorum.Record, node quorum.NodeID) (reasons []string) {
	for _, w := range c.Nodes {
		switch {
		case w.ID == node, r.Member(w.ID) == nil:
		case w.Warmth == Replaying:
			reasons = append(reasons, fmt.Sprintf("%s is still replaying its log", w.ID))
		case w.Warmth == WarmingUp:
			reasons = append(reasons, fmt.Sprintf("%s is still warming up after a start or a heal", w.ID))
		}
	}
	return reasons
}
