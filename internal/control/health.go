package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// fullBelow is the share of a disk that is free, under which a node whose disk has failed stays evicted.
const fullBelow = 0.02

// exhaustedBelow is the free bytes under which such a disk counts as failed before any write has.
const exhaustedBelow = 64 << 10

// refillPatience is the longest that refilling excuses a slow disk or link.
const refillPatience = 15 * time.Minute

// review has the judge weigh the nodes' latest reports, and sets each node's health. The caller holds u.mu.
func (u *upkeep) review(s *state, nodes []placement.Node, passed time.Duration) {
	var evidence []health.Node
	for _, n := range nodes {
		if n.Forgotten {
			continue
		}
		e := health.Node{ID: n.ID, Zone: n.Zone, Machine: n.Machine, Role: n.Role, Full: float64(n.FreeBytes) < fullBelow*float64(n.TotalBytes)}
		e.Exhausted = e.Full && n.FreeBytes < exhaustedBelow
		e.Vacated, e.Seatless = n.Vacated, !slices.ContainsFunc(s.involving[n.ID], func(r *quorum.Record) bool { return r.Member(n.ID) != nil })
		if e.Refilling = u.refilling(n); n.Live {
			e.Report = &u.presence(n.ID).beat.Health
		}
		evidence = append(evidence, e)
	}
	u.unwell = unwellOf(u.judge.Review(evidence, passed, u.Policy.StandInAfter))

	for i := range nodes {
		n, p := &nodes[i], u.presence(nodes[i].ID)
		verdict, evictedFor := u.judge.Of(n.ID)
		n.Health, n.Hung, n.Evicted, n.EvictedFor = verdict.State, verdict.Hung, verdict.Evicted, evictedFor
		if verdict.State != p.verdict.State || verdict.Evicted != p.verdict.Evicted {
			u.announce(verdict, p.verdict)
		}
		p.verdict, p.evictedFor = verdict, evictedFor
	}
}

// doubtAddresses has the plans take a node for unreachable until others have reached it at its present address.
// A verdict takes ten seconds, in which it would be given seats and shelves. The caller holds u.mu.
func (u *upkeep) doubtAddresses(s *state, nodes []placement.Node) {
	for i, n := range nodes {
		p, addr := u.presence(n.ID), s.nodes[n.ID].Node.Addr
		seatedEarlier := p.reachedAt == nil && len(s.involving[n.ID]) > 0
		if seatedEarlier || u.judge.Answers(n.ID) {
			p.reachedAt = &addr
		}
		if p.reachedAt == nil || *p.reachedAt != addr {
			nodes[i].Health = max(n.Health, health.Unreachable)
		}
	}
}

// refilling reports whether a node takes part in a rebuild, or is still copying what that or an empty disk left it to copy,
// for up to refillPatience. Evicting it for being slow would only have others copy the same rows. The caller holds u.mu.
func (u *upkeep) refilling(n placement.Node) bool {
	k, p := &u.keepers, u.presence(n.ID)
	if n.Wiped || k.rebuilding && k.tookPart[n.ID] {
		k.refilling[n.ID] = u.lastRound
	}
	since, ok := k.refilling[n.ID]
	if !ok {
		return false
	}
	behind := func(r wire.ShardReport) bool { return r.Lagging || !r.Proven }
	waited, waiting := u.lastRound-since, false
	copying := waited <= u.Policy.Settle || p.beat != nil && slices.ContainsFunc(p.beat.Shards, behind)
	if p.shelves != nil {
		for _, h := range p.shelves.Holdings {
			copying, waiting = copying || h.Lagging, waiting || h.Waiting
		}
	}
	// Waiting for a backfill to pause explains no slowness, but the copying that follows does.
	if waited > refillPatience || !copying && !waiting {
		delete(k.refilling, n.ID)
		return false
	}
	return copying
}

// announce logs a change of a node's health.
func (u *upkeep) announce(now, before health.Verdict) {
	switch {
	case now.Evicted && !before.Evicted:
		u.metrics.evictions.Inc()
		u.Log.Warn("evicting a node that cannot do its work", "node", now.Node, "health", now.State, "reason", now.Reason)
	case now.State != health.OK:
		u.Log.Warn("a node is unwell", "node", now.Node, "health", now.State, "reason", now.Reason)
	default:
		u.Log.Info("a node is no longer unwell", "node", now.Node)
	}
}

// Every node goes round the unwell ones, and a third of a fleet may be. So it is told only their states, and only when those change.

// unwell is what all nodes are told of the verdicts.
type unwell struct {
	states []health.Verdict
	digest uint64
}

func unwellOf(verdicts []health.Verdict) (u unwell) {
	var text []byte
	for _, v := range verdicts {
		if v.State != health.OK {
			u.states, text = append(u.states, health.Verdict{Node: v.Node, State: v.State}), fmt.Appendf(text, "%q%d", v.Node, v.State)
		}
	}
	u.digest = xxh3.Hash(text)
	return u
}

// verdictsFor returns that part of the answer to a heartbeat.
func (t *term) verdictsFor(hb *wire.Heartbeat) (verdicts []health.Verdict, digest uint64) {
	t.mu.Lock()
	own, all := t.presence(hb.Node).verdict, t.unwell
	t.mu.Unlock()
	if digest = xxh3.HashSeed(fmt.Appendf(nil, "%#v", own), all.digest) | 1; digest == hb.VerdictsHeard {
		return nil, digest
	}
	verdicts = slices.DeleteFunc(slices.Clone(all.states), func(v health.Verdict) bool { return v.Node == hb.Node })
	if own.State != health.OK || own.Strikes > 0 {
		verdicts = append(verdicts, own)
	}
	return verdicts, digest
}
