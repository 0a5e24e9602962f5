package vitals

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// ring says whom a node watches. All nodes stand in one order, which mixes zones, and each is watched by
// the nearest before it on other machines. Those of its own machine would reach it with the cable pulled.
//
// It is remembered, since sorting a large fleet at every tick would be most of an idle node's work.
type ring struct {
	nodes []quorum.Node
	// others begins with the nodes after this one, and ends with those of its own machine.
	others []*quorum.Node
	// apart is how many of them show whether this node reaches the cluster. It leaves out its own machine, if there are two more.
	apart int
	// due is how many of those it must watch, so that each has watchedNodes watchers.
	due int
}

// update makes the ring that of self among some nodes.
func (r *ring) update(nodes []quorum.Node, self quorum.NodeID) {
	if len(nodes) == len(r.nodes) && (len(nodes) == 0 || &nodes[0] == &r.nodes[0]) {
		return
	}
	*r = ring{nodes: nodes, due: watchedNodes}
	var home quorum.Site
	var after, beside []*quorum.Node
	for i, n := range nodes {
		if n.ID == self {
			home = n.Site()
		} else if !n.Forgotten {
			after = append(after, &nodes[i])
		}
	}
	own := xxh3.HashString(string(self))
	distance := func(n *quorum.Node) uint64 { return xxh3.HashString(string(n.ID)) - own }
	slices.SortFunc(after, func(a, b *quorum.Node) int { return cmp.Compare(distance(a), distance(b)) })
	passed := map[quorum.Site]int{}
	for i, n := range after {
		if n.Site() == home {
			beside = append(beside, n)
			continue
		}
		r.others = append(r.others, n)
		if nearerWatchers := i - passed[n.Site()]; nearerWatchers < watchedNodes {
			r.due = max(r.due, len(r.others))
		}
		passed[n.Site()]++
	}
	if r.others = append(r.others, beside...); len(passed) < quorum.Replicas-1 {
		beside = nil
	}
	r.apart = len(r.others) - len(beside)
}

// most bounds the watched nodes together with those that are silent, in whose place further ones are watched.
func (r *ring) most() int { return min(r.due+watchedNodes, r.apart) }
