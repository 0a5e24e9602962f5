package ruler

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A shard may answer queries and yet save nothing, as when two of its disks are full. That keeps senders from delivering
// as any outage does, and no rule need be refused. So nodes say with their offers whether they can commit.

// stall is a time in which one of a tenant's shards could save nothing, in Unix milliseconds.
type stall struct{ first, last int64 }

// cannotCommit is what this node says. The caller holds r.mu.
func (r *Ruler) cannotCommit() bool {
	counts := func(s *shard) bool {
		return s.rec.Halted() || r.View.Admit(r.View.Table().At(s.rec.Keys.First), func() {}) == nil
	}
	return r.Store.RefusesCommits() || (len(r.shards) > 0 && !slices.ContainsFunc(r.shards, counts))
}

// noteStalls notes those that go on, and returns the nodes that must be asked to know of them. The caller holds r.mu.
func (r *Ruler) noteStalls(now int64) (doubted []quorum.NodeID) {
	maps.DeleteFunc(r.stalls, func(_ string, s stall) bool { return now < s.first || now-s.last > recallSpan.Milliseconds() })
	if len(r.shards) == 0 {
		return nil
	}
	failing, unwell := r.troubledNodes()
	if len(unwell) < 2 {
		return nil
	}
	away := func(n quorum.NodeID) bool {
		p := r.peers[n]
		return p != nil && !r.answers(p) && r.rt.Uptime()-p.met >= silenceLimit
	}
	for tenant := range r.tenants() {
		for _, rec := range r.View.Shards(rows.TenantRange(tenant)) {
			suspects := slices.DeleteFunc(rec.Voters(), func(n quorum.NodeID) bool { return !unwell[n] })
			if len(suspects) < 2 {
				continue
			}
			doubted = append(doubted, suspects...)
			lost := slices.DeleteFunc(suspects, func(n quorum.NodeID) bool { return !failing[n] && !away(n) })
			if len(lost) < 2 || !slices.ContainsFunc(lost, func(n quorum.NodeID) bool { return failing[n] }) { // with two away, queries are refused
				continue
			}
			s := r.stalls[tenant]
			if now-s.last > silenceLimit.Milliseconds() {
				s.first = now
			}
			r.stalls[tenant] = stall{s.first, now}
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

// tenants returns those that have groups in the node's shards. The caller holds r.mu.
func (r *Ruler) tenants() map[string]bool {
	tenants := map[string]bool{}
	for _, s := range r.shards {
		for _, h := range s.heads {
			tenants[h.Tenant] = true
		}
	}
	return tenants
}

// noteStall extends the group's wait to its tenant's last stall.
func (g *group) noteStall(now int64) {
	const noticedWithin = 5 * time.Second
	var s stall
	g.r.locked(func() { s = g.r.stalls[g.Tenant] })
	if s != g.stall {
		g.stall = s
		g.extendWait(now, g.waitAfter(s.first-noticedWithin.Milliseconds(), s.last, s.last-s.first+silenceLimit.Milliseconds()))
	}
}
