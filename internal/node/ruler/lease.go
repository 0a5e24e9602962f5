package ruler

import (
	"context"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Members that cannot hear each other may each take a group for their own, and rows that arrive between their queries would give one
// slot two answers. So a node evaluates a group only under a lease: its own vote and a partner's. A member votes for one node at a time.
// Claims travel with each question for offers, and a node gives up a lease by leaving the group out of the next.

// leaseTerm is how long a vote lasts. A node gives none for that long after its start, since it has forgotten those that it gave before.
const leaseTerm = 5 * time.Second

// claims are all the groups that a node asks one partner for. Of one Run of a node, the highest Serial counts.
type claims struct {
	Run    uint64  `cbor:"1,keyasint,omitempty"`
	Serial uint64  `cbor:"2,keyasint,omitempty"`
	Groups []claim `cbor:"3,keyasint,omitempty"`
}

type claim struct {
	Key      extent.Key `cbor:"1,keyasint"`
	Progress progress   `cbor:"2,keyasint"`
}

// progress is what a group's rows cannot tell its next evaluator, in Unix milliseconds. It may be old, or zero if nobody remembers.
type progress struct {
	// Evaluated is the last slot that was. Each slot before Settled has all its answers, or has been counted as missed.
	Evaluated int64 `cbor:"1,keyasint,omitempty"`
	Settled   int64 `cbor:"2,keyasint,omitempty"`
	// Wait and SourcesWait are the group's.
	Wait        catchUp `cbor:"3,keyasint,omitzero"`
	SourcesWait int64   `cbor:"10,keyasint,omitempty"`
	// SourcesResumed is that of its rules, if none waits for its sources.
	SourcesResumed int64 `cbor:"12,keyasint,omitempty"`
	// Finished is the last slot whose evaluation came to every rule, and Failed has a bit for each rule that failed in it.
	Finished int64  `cbor:"5,keyasint,omitempty"`
	Failed   []byte `cbor:"9,keyasint,omitempty"`
	// Unconfirmed has the hashes of the rules whose last write may yet be stored.
	Unconfirmed []uint64 `cbor:"11,keyasint,omitempty"`
}

// votes are those that a node has given one partner, at an uptime.
type votes struct {
	run, serial uint64
	keys        map[extent.Key]bool
	at          time.Duration
}

type notedProgress struct {
	progress
	at time.Duration
}

// leases is a node's part in them. Ruler.mu guards it.
type leases struct {
	// run tells this start of the node from others, and began is its uptime. serial counts the changes of own.
	run, serial uint64
	began       time.Duration
	// own has the groups for which it votes for itself, and given its other votes.
	own      map[extent.Key]*group
	given    map[quorum.NodeID]*votes
	progress map[extent.Key]notedProgress
	pledges  map[extent.Key]heldPledges
	// voted is notified when a vote may have come or gone.
	voted sched.Broadcast
}

// lease is one group's. Ruler.mu guards it.
type lease struct {
	voters []quorum.NodeID
	// until is the uptime at which it ends. Up to outvoted, another node is taken to have it.
	until, outvoted time.Duration
	// renewed is the uptime at which the node last got a vote for it, or 0.
	renewed time.Duration
}

// isFree reports whether the node may give its vote on a group. The caller holds r.mu.
func (r *Ruler) isFree(key extent.Key) bool {
	uptime := r.rt.Uptime()
	for _, v := range r.leases.given {
		if v.keys[key] && uptime-v.at < leaseTerm {
			return false
		}
	}
	return r.leases.own[key] == nil && !r.abstains()
}

func (r *Ruler) abstains() bool { return r.rt.Uptime()-r.leases.began < leaseTerm }

// vote replaces a partner's votes, and returns the groups that it does not get. The caller holds r.mu.
func (r *Ruler) vote(n quorum.NodeID, asked *claims) (refused []extent.Key) {
	old, given := r.leases.given[n], &votes{asked.Run, asked.Serial, map[extent.Key]bool{}, r.rt.Uptime()}
	overtaken := old != nil && old.run == asked.Run && old.serial > asked.Serial
	if !overtaken {
		r.leases.given[n] = given
	}
	for _, c := range asked.Groups {
		if overtaken || !r.isFree(c.Key) {
			refused = append(refused, c.Key)
		} else {
			given.keys[c.Key] = true
		}
		if (given.keys[c.Key] || r.abstains()) && c.Progress.Evaluated != 0 {
			r.takeProgress(c.Key, c.Progress)
		}
	}
	r.leases.voted.Notify()
	return refused
}

// takeProgress notes a group's. The caller holds r.mu.
func (r *Ruler) takeProgress(key extent.Key, p progress) {
	r.leases.progress[key] = notedProgress{p, r.rt.Uptime()}
	r.dropPledges(key, p)
}

// claimsFor returns what to ask of a partner, and the groups of those claims. The caller holds r.mu.
func (r *Ruler) claimsFor(n quorum.NodeID) (_ *claims, claimed []*group) {
	for _, g := range r.leases.own {
		if slices.Contains(g.lease.voters, n) {
			claimed = append(claimed, g)
		}
	}
	slices.SortFunc(claimed, func(a, b *group) int { return a.key.Compare(b.key) })
	asked := &claims{Run: r.leases.run, Serial: r.leases.serial}
	for _, g := range claimed {
		asked.Groups = append(asked.Groups, claim{g.key, r.leases.progress[g.key].progress})
	}
	return asked, claimed
}

// takeVotes notes a partner's answer to claims that were made at some uptime. The caller holds r.mu.
func (r *Ruler) takeVotes(claimed []*group, reply offer, asked time.Duration) {
	for _, g := range claimed {
		if _, found := slices.BinarySearchFunc(reply.Refused, g.key, extent.Key.Compare); found && !reply.Abstains {
			g.lease.outvoted = asked + leaseTerm
		} else if !found && r.leases.own[g.key] == g {
			if r.rt.Uptime() >= g.lease.until {
				g.overtaken.Store(true)
			}
			g.lease.until, g.lease.renewed = max(g.lease.until, asked+leaseTerm), asked
		}
	}
	r.leases.voted.Notify()
}

// forgetOldLeases drops what partners have long ceased to repeat. The caller holds r.mu.
func (r *Ruler) forgetOldLeases() {
	uptime := r.rt.Uptime()
	maps.DeleteFunc(r.leases.given, func(_ quorum.NodeID, v *votes) bool { return uptime-v.at > recallSpan })
	maps.DeleteFunc(r.leases.pledges, func(_ extent.Key, p heldPledges) bool { return uptime-p.at > recallSpan })
	maps.DeleteFunc(r.leases.progress, func(key extent.Key, p notedProgress) bool {
		return uptime-p.at > recallSpan && r.leases.own[key] == nil
	})
}

// awaitLease claims the group, and reports whether it has the lease within a tick.
func (g *group) awaitLease(ctx context.Context) bool {
	if g.claim() {
		return true
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, tick)
	defer cancel()
	return g.r.leases.voted.Until(ctx, g.r.rt, g.claim) == nil
}

func (g *group) claim() (leased bool) {
	r := g.r
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.leases.own[g.key] == g:
	case r.isFree(g.key):
		r.leases.own[g.key] = g
		r.leases.serial++
		r.replan.Notify()
	default:
		g.lease.outvoted = r.rt.Uptime() + leaseTerm
	}
	return r.rt.Uptime() < g.lease.until
}

func (g *group) release() {
	r := g.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if g.lease.until = 0; r.leases.own[g.key] == g {
		delete(r.leases.own, g.key)
		r.leases.serial++
		r.replan.Notify()
	}
}

// leased reports whether the node has had the lease ever since it recalled the group's state.
func (g *group) leased() bool {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return g.r.rt.Uptime() < g.lease.until && !g.overtaken.Load()
}

// outvoted reports whether the node takes the group for its own, while another has the lease.
func (g *group) outvoted() bool {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return g.r.rt.Uptime() >= g.lease.until && g.r.rt.Uptime() < g.lease.outvoted
}

// hasJustLostTouch reports whether the node is without the lease, and has known within some time that a node had it.
func (g *group) hasJustLostTouch(within time.Duration) bool {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	uptime, known := g.r.rt.Uptime(), max(g.lease.renewed, g.r.leases.progress[g.key].at)
	return uptime >= g.lease.until && known != 0 && uptime-known < within
}

// progress returns the last that this node has made with the group, or has heard of.
func (g *group) progress() progress {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return g.r.leases.progress[g.key].progress
}

// noteProgress leaves the group's for its next claim, and for reports.
func (g *group) noteProgress() {
	if !g.leased() {
		return
	}
	p := progress{Evaluated: g.evaluated, Settled: g.done + g.interval(), Wait: g.wait, SourcesWait: g.sourcesWait, Finished: g.finished}
	if g.isIncomplete() {
		p.Settled = g.done
	}
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.sourcesResumed != g.wait.outageEnded() }) {
		p.SourcesResumed = g.wait.outageEnded()
	}
	var failed big.Int
	g.locked(func() {
		g.reportedWait = g.waitEnd()
		for i, r := range g.rules {
			if r.next = g.rowTime(g.done + g.interval()); r.mayRetry {
				r.next = g.rowTime(g.done)
			}
			if r.err != nil || r.lacks != nil {
				failed.SetBit(&failed, i, 1)
			}
			if r.unconfirmed && r.recording != nil {
				p.Unconfirmed = append(p.Unconfirmed, r.hash())
			}
		}
	})
	p.Failed = failed.Bytes()
	g.r.locked(func() { g.r.takeProgress(g.key, p) })
}
