package vitals

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// watchedNodes is how many nodes watch each node for control, and so about how many each watches.
	// It calls one of them in each tick, so the cost to a node does not grow with the fleet.
	watchedNodes = 4
	// maxExamined bounds the others that it calls because they were late.
	maxExamined = 8
	// pingTimeout is how long a ping waits. After silentAfter in a row with no answer, the node is silent.
	pingTimeout = 1500 * time.Millisecond
	silentAfter = 2
	// oldNewsAfter is how many it takes for that to be no reason to hurry to control, since the node is probably down.
	oldNewsAfter = 10
)

// ping times the way to a node, and asks about its disk. The answer waits for nothing.
var ping = rpc.NewMethod[struct{}, pong]("vitals.ping")

type pong struct {
	health.Disk
	// PingsOnly says that most of the nodes that it watches answer it a ping and no echo.
	PingsOnly bool `cbor:",omitempty"`
	// Weak says that its own calls are late, or that it has sent its clients away. The last release never says so, and keeps its clients.
	Weak bool `cbor:",omitempty"`
}

func (m *Monitor) servePing(context.Context, *struct{}) (*pong, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &pong{m.disk.found, m.mostWatched(func(p *peer) bool { return p.pingsOnly }), m.isWeak()}, nil
}

// peer is what pings have shown of another node.
type peer struct {
	node quorum.Node
	// watched says that control is told of it. Any other is dropped as soon as it is found well.
	watched bool
	// beside says that it is on this node's machine, so that its answers say nothing of the network.
	beside  bool
	calling bool
	// answered counts its answers, and missed the pings since the last.
	answered, missed int
	// mayBeBack says that it is silent, and that another which was has answered since its last ping began.
	mayBeBack bool
	// echoesDue is how many of its next pings are to be followed by an echo, and turns counts its turns since one was due.
	echoesDue, turns int
	// pingsOnly says that it has answered a ping and no echo, and not both since.
	pingsOnly bool
	// othersPingOnly and weak are the PingsOnly and the Weak of its last pong.
	othersPingOnly, weak bool
	roundTrip            samples
	stalls               stalls
	disk                 health.Disk
}

func (p *peer) isSilent() bool { return p.missed >= silentAfter }

func (p *peer) isNewlySilent() bool { return p.isSilent() && p.missed < oldNewsAfter }

func (p *peer) answers() bool { return p.answered > 0 && p.missed == 0 }

// carriesOnlyPings reports whether the node has failed an echo, and finds the same of most nodes that it watches.
func (p *peer) carriesOnlyPings() bool { return p.pingsOnly && p.othersPingOnly }

// answersIn returns how long the node takes to answer, as far as that can be no chance.
func (p *peer) answersIn() time.Duration {
	if p.stalls.lossy() {
		return max(p.roundTrip.least(), p.stalls.quickest+stallTime)
	}
	return p.roundTrip.least()
}

func (p *peer) isKnown() bool { return p.answered > 0 || p.isSilent() }

// checkPeers pings the watched node whose turn it is, and the nodes that are in doubt. In a congested fleet, where all are, those take turns too.
func (m *Monitor) checkPeers(ctx context.Context, round int) {
	m.ring.update(m.cfg.Nodes(), m.cfg.Endpoint.Self())
	others, late := m.ring.others, m.cfg.Endpoint.TakeLate()
	m.mu.Lock()
	defer m.mu.Unlock()
	usualSync, usualRoundTrip := m.usualSync(), m.usualRoundTrip()
	inDoubt := func(p *peer) bool {
		return p.answered == 0 || p.echoesDue > 0 || p.stalls.lossy() || p.disk.Failure != "" ||
			health.StandsOut(p.disk.Sync, usualSync, detourAbove) || health.StandsOut(p.roundTrip.last, usualRoundTrip, detourAbove)
	}
	known := make(map[quorum.NodeID]*peer, len(m.peers))
	for _, p := range m.peers {
		known[p.node.ID] = p
	}
	var watched, examined, newlyLate []*peer
	var answering int
	for i, n := range others {
		p, watching := known[n.ID], answering < m.ring.due && i < m.ring.most()
		_, isLate := slices.BinarySearch(late, n.ID)
		if p == nil && !watching && !isLate {
			continue
		}
		if p == nil || p.node.Addr != n.Addr {
			p = &peer{node: *n}
		}
		p.watched, p.beside = watching, i >= m.ring.apart
		switch {
		case p.watched:
			watched = append(watched, p)
			if !p.isSilent() {
				answering++
			}
		case p == known[n.ID] && !p.isSilent() && inDoubt(p):
			examined = append(examined, p)
		case isLate:
			newlyLate = append(newlyLate, p)
		}
	}
	// Under an overload every node is late, and they take turns.
	every := m.cfg.Endpoint.Congestion()
	first := round * maxExamined % max(len(newlyLate), 1)
	examined = slices.Concat(examined, newlyLate[first:], newlyLate[:first])
	m.peers, m.nodes = slices.Concat(watched, examined[:min(len(examined), maxExamined/every)]), len(others)+1
	m.apart = m.ring.apart
	m.peersWell = len(late) == 0 && !slices.ContainsFunc(m.peers, inDoubt)

	// When a node's links carry only pings, so may this one's. The answers that make its silence credible must then be echoes.
	mayShareFault := slices.ContainsFunc(watched, (*peer).carriesOnlyPings)
	for i, p := range m.peers {
		itsTurn := i == round%len(watched)
		if itsTurn && !m.disk.idle {
			p.turns++
		}
		if itsTurn && p.turns > 0 && len(late) > 0 || p.turns == turnsPerEcho || m.isUnreachable(p.node.ID) || p.watched && mayShareFault {
			p.echoesDue, p.turns = max(p.echoesDue, 1), 0
		}
		undecided := p.watched && !p.isSilent() && (p.answered == 0 || p.missed > 0)
		looksCloser := (inDoubt(p) || slices.Contains(late, p.node.ID)) && (round+i)%every == 0
		if !p.calling && (itsTurn || undecided || looksCloser || p.mayBeBack) {
			p.calling, p.mayBeBack = true, false
			m.rt.Go(func() { m.call(ctx, p) })
		}
	}
	if m.scout(ctx, round); m.alone() {
		m.cfg.Endpoint.SayHealing(2 * tick) // so that even an idle watcher looks closer
	}
}

// call pings a node once, and has it echo if that is due.
func (m *Monitor) call(ctx context.Context, p *peer) {
	pinging, cancel := m.rt.WithTimeout(ctx, pingTimeout)
	defer cancel()
	began := m.rt.Uptime()
	reply, err := ping.Call(pinging, m.cfg.Endpoint, rpc.Address(p.node), &struct{}{})
	took := m.rt.Uptime() - began
	m.mu.Lock()
	if err == nil {
		p.othersPingOnly, p.weak = reply.PingsOnly, reply.Weak
	}
	troubled := m.cfg.Endpoint.Healing(p.node.ID) && began > aloneAfter // all are healing when the whole cluster has just started
	echoes := err == nil && (p.echoesDue > 0 || m.disk.idle && p.watched && troubled)
	m.mu.Unlock()
	if echoes {
		err = m.sendEcho(ctx, p.node)
	}
	echoTook := m.rt.Uptime() - began - took
	defer m.steer()
	m.mu.Lock()
	defer m.mu.Unlock()
	p.calling, p.pingsOnly = false, err != nil && (echoes || p.pingsOnly)
	if err != nil {
		p.missed, p.echoesDue = p.missed+1, echoesAfterMiss
		return
	}
	if p.stalls.add(took, echoTook) {
		p.echoesDue = echoesAfterMiss
	} else if echoes {
		p.echoesDue = max(p.echoesDue-1, 0)
	}
	if p.isSilent() { // the others have probably returned with it, or this node has. In their turns they would be silent for many seconds yet
		for _, other := range m.peers {
			other.mayBeBack = other != p && other.watched && other.isSilent()
		}
	}
	p.answered, p.missed, p.disk = p.answered+1, 0, reply.Disk
	p.roundTrip.add(took)
}

// usualSync returns the median over this node's disk and those of the nodes that it watches. The caller holds m.mu.
func (m *Monitor) usualSync() time.Duration {
	times := []time.Duration{m.disk.found.Sync}
	for _, p := range m.witnesses() {
		times = append(times, p.disk.Sync)
	}
	return health.Usual(times)
}

// usualRoundTrip returns the median over the nodes that it watches. The caller holds m.mu.
func (m *Monitor) usualRoundTrip() time.Duration {
	var times []time.Duration
	for _, p := range m.witnesses() {
		times = append(times, p.answersIn())
	}
	return health.Usual(times)
}

// peersFailToo reports whether the disks of half the nodes that it watches have failed. The caller holds m.mu.
func (m *Monitor) peersFailToo() bool {
	witnesses := m.witnesses()
	var failed int
	for _, p := range witnesses {
		if p.disk.Failure != "" {
			failed++
		}
	}
	return failed > 0 && 2*failed >= len(witnesses)
}

// witnesses returns the watched nodes that answer. The others were picked for being late, and show nothing of what is usual.
func (m *Monitor) witnesses() []*peer {
	return slices.DeleteFunc(slices.Clone(m.peers), func(p *peer) bool { return !p.watched || p.answered == 0 || p.isSilent() })
}
