package node

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/census"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// coldFor is how long a node counts as cold once it has replayed its log. By then it knows whether it has rows to fetch.
	coldFor = 2 * time.Second
	// longestWarmUp is how much longer it may stay so, after that or after a heal, for its label index to catch up.
	longestWarmUp = 30 * time.Second
	// A node whose table of series grows by fillingBytes a second meets about 50,000 for the first time, and spends a quarter of a core on that.
	fillingBytes = 3 << 20
	// longestWithoutClients is how long after its start a node may keep clients away for being cold.
	longestWithoutClients = time.Minute
	// warmthLook is how often a node that is unready until it is warm looks whether it is.
	warmthLook = 20 * time.Millisecond
)

var errCold = errors.New("the node has just started, and is replaying its log or indexing its series while its partners serve")

func (n *Node) replayed() bool { return !n.Store.Replaying() }

// sayCold has requests go round the node for a while, its own clients' too.
func (n *Node) sayCold() {
	n.Endpoint.SayHealing(coldFor)
	n.Budget.Cold(coldFor)
}

// stayCold repeats that until the node has replayed its log, and then whenever it must warm up.
func (n *Node) stayCold() {
	for replayed := false; !replayed; {
		replayed = n.replayed()
		if n.sayCold(); !replayed && !sched.Sleep(n.life, n.rt, coldFor/4) {
			return
		}
	}
	for healed := true; healed; healed = n.rt.Wait(n.life, n.Fetcher.Healing(), sched.Forever) {
		n.warmUp()
	}
}

// warmUp keeps the node cold until it has indexed most of what it has replayed or fetched. Its queries would check every series meanwhile.
// A node with millions also stays so while it meets series that its log did not have, since a row costs it several times as much as its peers.
func (n *Node) warmUp() {
	ctx := n.Budget.For(n.life, pace.Flush)
	const look = coldFor / 4
	began := n.rt.Uptime()
	for end := began + longestWarmUp; n.rt.Uptime() < end; {
		switch before := n.Table.Bytes(); {
		case !sched.Sleep(ctx, n.rt, look):
			return
		case n.Fetcher.Repairing() && n.Endpoint.Healing(n.View.Self()):
			if end = n.rt.Uptime() + longestWarmUp; n.rt.Uptime()-began >= coldFor {
				n.labeller.CatchUp(ctx, n.View.PastDays().Open) // a long heal's heads would index all their series again without those files
			}
		case !n.replayed(): // the heal has shipped log records
			n.sayCold()
			end = n.rt.Uptime() + longestWarmUp
		case n.labeller.CatchUp(ctx, n.View.PastDays().Open), float64(n.Table.Bytes()-before) >= fillingBytes*look.Seconds():
			n.sayCold()
		default:
			return
		}
	}
}

// warmth says whether the node could take over a partner's requests. One with little data can as soon as it has replayed its log.
func (n *Node) warmth() census.Warmth {
	switch {
	case !n.replayed():
		return census.Replaying
	case n.Endpoint.Healing(n.View.Self()) && n.labeller.HasMuch(n.View.PastDays().Open):
		return census.WarmingUp
	}
	return census.Warm
}

// awaitWarmth lets a start become ready once it is warm, or sooner if the partners are no better off,
// since readiness may also decide who gets clients.
func (n *Node) awaitWarmth() {
	for n.warmth() != census.Warm && n.mostPartnersAreWarm() {
		if !sched.Sleep(n.life, n.rt, warmthLook) {
			return
		}
	}
	n.warmed.Store(true)
}

// isTooColdForClients reports whether the start has yet to get that far. Its replay fills its cores, so its own clients would
// wait a hundred times as long as at a partner. Unlike readiness, this waits for no lost rows.
func (n *Node) isTooColdForClients() bool {
	if int64(n.rt.Uptime()) < n.serveBy.Load() && !n.warmed.Load() && n.warmth() != census.Warm && n.mostPartnersAreWarm() {
		return true
	}
	n.serveBy.Store(0)
	return false
}

// mostPartnersAreWarm reports whether more than half of the other seats in the node's shards have warm nodes that answer.
func (n *Node) mostPartnersAreWarm() bool {
	var lead int
	for _, rec := range n.View.Mine() {
		for _, m := range rec.Members {
			switch {
			case m.Node == n.View.Self():
			case n.Endpoint.Healing(m.Node) || n.Endpoint.Unreachable(m.Node):
				lead--
			default:
				lead++
			}
		}
	}
	return lead > 0
}

// rejoin keeps clients away after each time that the node was cut off, until it has caught up.
func (n *Node) rejoin() { n.Vitals.Rejoin(n.life, n.caughtUp, n.View.Refresh) }

// caughtUp reports whether the node has all its seats, and lacks no rows in them.
func (n *Node) caughtUp() bool {
	return !slices.ContainsFunc(n.View.Mine(), func(rec *quorum.Record) bool { return rec.Awaits(n.View.Self()) || n.Repairer.Lagging(rec) })
}
