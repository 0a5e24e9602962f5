package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// waits says what heals and drains are waiting for, other than the time that copying takes.
func (c censusView) waits(s *adminapi.Status, now time.Time) []adminapi.Wait {
	waits := []adminapi.Wait{}
	if !s.ThreeCopies {
		waits = append(waits, c.healWaits(s, now)...)
	}
	for _, n := range s.Nodes {
		if n.Up && n.Draining && n.Holds() && n.Shards+n.Shelves == 0 && len(waits) < phrase.MaxListed {
			waits = append(waits, adminapi.Wait{For: fmt.Sprintf("the new owners to have all the rows of %s, which is draining", n.ID), Nodes: idsOf(n)})
		}
	}
	return waits
}

// healWaits says what keeps rows from getting their third copy.
func (c censusView) healWaits(s *adminapi.Status, now time.Time) (waits []adminapi.Wait) {
	if s.Holes+s.Doubts > 0 {
		waits = append(waits, adminapi.Wait{For: "an operator to salvage or accept what `stemma holes` lists"})
	}
	stalled := slices.DeleteFunc(slices.Clone(s.Nodes), func(n adminapi.NodeStatus) bool { return n.Evicted || !isStalled(n) })
	if away := c.awaited(s); len(away) > 0 {
		waits = append(waits, c.awaitReturn(away, now))
	}
	for _, n := range stalled[:min(len(stalled), phrase.MaxListed)] {
		waits = append(waits, adminapi.Wait{For: fmt.Sprintf("%s to fetch about %s: %s", n.ID, phrase.Size(n.Progress.BytesLeft), c.whyStalled(n)), Nodes: idsOf(n)})
	}
	for _, why := range c.stuckNodes() {
		waits = append(waits, adminapi.Wait{For: "room or a node, since " + why})
	}
	return waits
}

// awaited returns the nodes that are down or evicted, and whose rows have yet to be given to others.
// One that has been replaced stays on the records until it is forgotten, and matters only if some rows are nowhere else.
func (c censusView) awaited(s *adminapi.Status) []adminapi.NodeStatus {
	hasStandIn := map[quorum.NodeID]bool{}
	for _, r := range c.Table {
		for _, m := range r.Members {
			hasStandIn[m.For] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n adminapi.NodeStatus) bool {
		replaced := c.Overview != nil && n.Shards+n.Shelves == 0 && !hasStandIn[n.ID] && s.Refusing.Queries == 0
		return !n.Down() && !n.Evicted || !n.Holds() || replaced
	})
}

// awaitReturn says how long the rows of some nodes that are down or evicted are left as they are.
func (c censusView) awaitReturn(away []adminapi.NodeStatus, now time.Time) adminapi.Wait {
	w := adminapi.Wait{Nodes: idsOf(away...)}
	w.For = phrase.Inline(w.Nodes, phrase.MaxInline) + " to be back and well"
	switch {
	case c.Overview == nil:
		w.For += ", or for control, which alone can give their rows to other nodes"
		return w
	case c.Overview.Braked:
		w.For += ": so many nodes are away that their rows are not copied. `stemma forget` those that are gone for good"
		return w
	}
	left := c.Overview.ReplaceAfter
	for _, id := range w.Nodes {
		left = min(left, c.waitLeft(id))
	}
	if left <= 0 {
		w.For += ", or for other nodes to take over, which is due"
		return w
	}
	running := slices.ContainsFunc(away, func(n adminapi.NodeStatus) bool { return !n.Down() })
	w.For += ". After that other nodes copy the rows; " + phrase.Choose(running, "a stop of the node and ", "") + "`stemma forget` has them begin now"
	w.Until = toSecond(now.Add(left))
	return w
}

// whyStalled says why a node that is up and lacks rows has fetched none lately.
func (c censusView) whyStalled(n adminapi.NodeStatus) string {
	switch {
	case n.DiskError != "":
		return "it cannot write to its disk: " + n.DiskError
	case n.BucketError != "":
		return n.BucketError
	case !n.Proven:
		return "it has yet to hear from its partners"
	case c.Overview != nil && c.Overview.Braked:
		return "so many nodes are away that only rows on one copy are being copied"
	}
	return "it has fetched nothing in the last few seconds. If that lasts over a minute, its log says which source fails"
}

func idsOf(nodes ...adminapi.NodeStatus) (ids []quorum.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

func isStalled(n adminapi.NodeStatus) bool {
	return n.Progress.BytesLeft > 0 && n.Progress.BytesPerSecond == 0
}
