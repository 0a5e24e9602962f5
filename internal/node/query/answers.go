package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// answer is the latest word from one node.
type answer struct {
	node  quorum.NodeID
	reply *askReply // nil until the node has replied
	held  extent.ByDay
	err   error     // of the latest call that ended, unless that timed out
	busy  bool      // a call is under way
	score rpc.Score // when the poll began
}

func (a answer) vouched() bool { return a.reply != nil && a.reply.Vouched }

func (a answer) silent() bool { return a.busy || (a.reply == nil && a.err == nil) }

// answers is a poll's state at one moment. Every reply in it is from one epoch.
type answers []answer

// of returns a node's answer, or nil if the node is not in the poll.
func (as answers) of(node quorum.NodeID) *answer {
	for i := range as {
		if as[i].node == node {
			return &as[i]
		}
	}
	return nil
}

func (as answers) hasReply(node quorum.NodeID) bool {
	a := as.of(node)
	return a != nil && a.reply != nil
}

// required returns what may have been saved, if two proven members have said.
func (as answers) required() (extent.ByDay, bool) {
	var known []extent.ByDay
	for _, a := range as {
		if a.vouched() {
			known = append(known, a.reply.Known)
		}
	}
	if len(known) < 2 {
		return nil, false
	}
	return extent.Combine(known, quorum.Required), true
}

func (as answers) quorate() bool {
	first := slices.IndexFunc(as, answer.vouched)
	return first >= 0 && slices.ContainsFunc(as[first+1:], answer.vouched)
}

// held returns what any node holds.
func (as answers) held() extent.ByDay {
	held := make([]extent.ByDay, len(as))
	for i, a := range as {
		held[i] = a.held
	}
	return extent.UnionByDay(held...)
}

// unrelated returns the writes that some node knows to have no row of the tenant.
func (as answers) unrelated() extent.ByDay {
	var unrelated []extent.ByDay
	for _, a := range as {
		if a.reply != nil && len(a.reply.Unrelated) > 0 {
			unrelated = append(unrelated, a.reply.Unrelated)
		}
	}
	return extent.UnionByDay(unrelated...)
}

// sources returns the nodes that hold some of want, best first: those with the best scores that lack
// the fewest writes, which passes over a replica that is catching up, and of those, self.
// Self may lack a few that are in flight: they come sooner than a replica that is seldom read warms up.
func (as answers) sources(want extent.ByDay, self quorum.NodeID) []quorum.NodeID {
	var nodes []quorum.NodeID
	cost := map[quorum.NodeID]int64{}
	for _, a := range as {
		if !want.Overlaps(a.held) {
			continue
		}
		nodes = append(nodes, a.node)
		if cost[a.node] = 2 * want.Subtract(a.held).Writes(); a.node != self {
			cost[a.node]++
		} else if cost[self] <= 2*scan.FewInFlight && a.reply.isCurrent(want) {
			cost[self] = 0
		}
		if a.reply.Replaying {
			a.score = rpc.Silent
		}
		cost[a.node] += 2 * scan.MaxInFlight * int64(a.score)
	}
	slices.SortStableFunc(nodes, func(a, b quorum.NodeID) int { return cmp.Compare(cost[a], cost[b]) })
	return nodes
}

// isCurrent reports whether a node holds all of want, but for writes in flight.
func (as answers) isCurrent(node quorum.NodeID, want extent.ByDay) bool {
	return as.hasReply(node) && as.of(node).reply.isCurrent(want)
}

// awaited returns the nodes whose word is still missing, and says why for each.
func (as answers) awaited(rec *quorum.Record) (nodes []quorum.NodeID, why string) {
	var reasons []string
	for _, a := range as {
		switch {
		case a.vouched() || (a.reply != nil && !rec.Counts(a.node)):
			continue
		case a.reply != nil && a.reply.Purged:
			reasons = append(reasons, fmt.Sprintf("%s has purged some of the days since the query began", a.node))
		case a.reply != nil:
			reasons = append(reasons, fmt.Sprintf("%s has yet to check its data with its partners", a.node))
		case a.err != nil:
			reasons = append(reasons, fmt.Sprintf("%s: %v", a.node, a.err))
		default:
			reasons = append(reasons, fmt.Sprintf("%s does not answer", a.node))
		}
		nodes = append(nodes, a.node)
	}
	return nodes, strings.Join(reasons, "; ")
}

// bounds returns times between which the rows of one day's writes lie.
func (as answers) bounds(day extent.Day, writes extent.Extent) (minT, maxT int64) {
	return unionFor(writes, as.knownOn(day)).Bounds(writes, day)
}

// knownOn returns what each node that has sent time bounds knows of a day.
func (as answers) knownOn(day extent.Day) (each []extent.Known) {
	for _, a := range as {
		if a.reply == nil || len(a.reply.Times) != len(a.reply.Known) {
			continue
		}
		if i := slices.IndexFunc(a.reply.Known, func(d extent.DayExtent) bool { return d.Day == day }); i >= 0 {
			each = append(each, extent.Known{Extent: a.reply.Known[i].Extent, Times: a.reply.Times[i]})
		}
	}
	return each
}

// unionFor returns what the nodes know together, or no times at all unless that has the writes.
// A node's times span the writes that it has missed too, and are wrong for those.
func unionFor(writes extent.Extent, each []extent.Known) (all extent.Known) {
	for _, known := range each {
		all = all.Union(known)
	}
	if !all.Extent.Contains(writes) {
		return extent.Known{}
	}
	return all
}
