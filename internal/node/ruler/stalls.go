package ruler

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A sender that is refused may back off for long, so refusals do not show how long an outage lasts. But the members see when two
// of a shard's are away, or say with their offers that they cannot commit, as with full disks.

// cannotCommit is what this node says. The caller holds r.mu.
func (r *Ruler) cannotCommit() bool {
	counts := func(s *shard) bool {
		return s.rec.Halted() || r.View.Admit(r.View.Table().At(s.rec.Keys.First), func() {}) == nil
	}
	return r.Store.RefusesCommits() || (len(r.shards) > 0 && !slices.ContainsFunc(r.shards, counts))
}

// noteStalls notes the outages of tenants with a shard that can save nothing, and returns the nodes that must be asked to know of them. The caller holds r.mu.
func (r *Ruler) noteStalls(now int64) (doubted []quorum.NodeID) {
	if len(r.shards) == 0 {
		return nil
	}
	failing, unwell := r.troubledNodes()
	if len(unwell) < 2 {
		return nil
	}
	lost := func(n quorum.NodeID) bool {
		p := r.peers[n]
		return failing[n] || (p != nil && !r.answers(p) && r.rt.Uptime()-p.met >= silenceLimit)
	}
	// All others seem away to a node that is cut off, or has just been.
	for _, tenant := range r.tenantsOn(func(s *shard) bool { return s.from != 0 && s.from <= now }) {
		for _, rec := range r.View.Shards(rows.TenantRange(tenant)) {
			suspects := slices.DeleteFunc(rec.Voters(), func(n quorum.NodeID) bool { return !unwell[n] })
			if len(suspects) < 2 {
				continue
			}
			doubted = append(doubted, suspects...)
			if len(slices.DeleteFunc(suspects, func(n quorum.NodeID) bool { return !lost(n) })) >= 2 {
				r.noteOutages(now, outage{tenant, now - silenceLimit.Milliseconds(), now})
			}
		}
	}
	return doubted
}

// troubledNodes returns those that say that they cannot commit, and with those, all that are suspect. The caller holds r.mu.
func (r *Ruler) troubledNodes() (failing, unwell map[quorum.NodeID]bool) {
	failing, unwell = map[quorum.NodeID]bool{r.View.Self(): r.cannotCommit()}, map[quorum.NodeID]bool{}
	for n, p := range r.peers {
		failing[n] = r.answers(p) && slices.ContainsFunc(p.offers, func(o offer) bool { return o.CannotCommit })
	}
	for _, n := range r.View.Roster() {
		if failing[n.ID] || r.Endpoint.Slow(n.ID) || r.Endpoint.Suspect(n.ID) {
			unwell[n.ID] = true
		}
	}
	return failing, unwell
}
