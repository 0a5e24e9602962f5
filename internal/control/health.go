package control

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

// fullBelow is the share of a disk that is free, under which a node whose disk has failed stays evicted.
const fullBelow = 0.02

// exhaustedBelow is the free bytes under which such a disk counts as failed before any write has.
const exhaustedBelow = 64 << 10

// review has the judge weigh the nodes' latest reports, and sets each node's health. The caller holds u.mu.
func (u *upkeep) review(nodes []placement.Node, passed time.Duration) {
	var evidence []health.Node
	for _, n := range nodes {
		if n.Forgotten {
			continue
		}
		e := health.Node{ID: n.ID, Zone: n.Zone, Full: float64(n.FreeBytes) < fullBelow*float64(n.TotalBytes)}
		e.Exhausted = e.Full && n.FreeBytes < exhaustedBelow
		if n.Live {
			e.Report = &u.presence(n.ID).beat.Health
		}
		evidence = append(evidence, e)
	}
	u.verdicts = u.judge.Review(evidence, passed, u.Policy.StandInAfter)

	for i := range nodes {
		n, p := &nodes[i], u.presence(nodes[i].ID)
		verdict, evictedFor := u.judge.Of(n.ID)
		n.Health, n.Evicted, n.EvictedFor = verdict.State, verdict.Evicted, evictedFor
		if verdict.State != p.verdict.State || verdict.Evicted != p.verdict.Evicted {
			u.announce(verdict, p.verdict)
		}
		p.verdict, p.evictedFor = verdict, evictedFor
	}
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
