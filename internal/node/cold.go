package node

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// coldFor is how long a node counts as cold once it has replayed its log. By then it knows whether it has rows to fetch.
const coldFor = 2 * time.Second

// sayCold has requests go round the node for a while, its own clients' too.
func (n *Node) sayCold() {
	n.Endpoint.SayHealing(coldFor)
	n.Budget.Cold(coldFor)
}

// stayCold repeats that until the node has replayed its log.
func (n *Node) stayCold() {
	for replayed := false; !replayed; {
		replayed = n.Store.Replayed(extent.All, extent.MinDay, extent.MaxDay)
		if n.sayCold(); !replayed && !sched.Sleep(n.life, n.rt, coldFor/4) {
			return
		}
	}
}

// rejoin keeps clients away after each time that the node was cut off, until it has caught up.
func (n *Node) rejoin() { n.Vitals.Rejoin(n.life, n.caughtUp, n.View.Refresh) }

// caughtUp reports whether the node has all its seats, and lacks no rows in them.
func (n *Node) caughtUp() bool {
	return !slices.ContainsFunc(n.View.Mine(), func(rec *quorum.Record) bool { return rec.Awaits(n.View.Self()) || n.Repairer.Lagging(rec) })
}
