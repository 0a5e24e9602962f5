package ruler

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

// What keeps a rule from its rows also keeps senders from delivering them. Answers just after an outage are whole,
// and yet lack what the senders still have. So the group waits for them, as a whole, and misses the slots of that time.

const (
	// DefaultOutageWait is that of a tenant for which Config.OutageWait gives none.
	DefaultOutageWait = time.Minute
	// silentWaits is how many times that wait recordings allow a sender that has yet to return. A gap can be seen, and a short value cannot.
	silentWaits = 4
	// longGap is how long refusals must last to count as an outage, if no node is away.
	longGap = 4 * time.Minute
)

var errResuming = &RefusedError{Err: errors.New("after an outage, the group waits for senders to catch up"), waits: true, holds: true}

// again returns a wait as begun again from some time, unless it is now too long after the outage.
func again(c lease.Wait, from, now int64) lease.Wait {
	if now < c.OutageEnded()+maxReplay.Milliseconds() {
		c.Ended, c.From = c.OutageEnded(), max(c.From, from)
	}
	return c
}

// waitAfter returns the wait after an outage. Senders ride out a brief one, and pause for longer the longer they have failed.
func (g *group) waitAfter(began, ended, lasted int64) lease.Wait {
	if lasted < silenceLimit.Milliseconds() {
		return lease.Wait{}
	}
	return lease.Wait{From: ended, For: min(2*lasted, g.fullWait()), Began: began}
}

// fullWait returns the wait after a long outage, in milliseconds.
func (g *group) fullWait() int64 {
	return cmp.Or(g.r.OutageWait(g.Tenant), DefaultOutageWait).Milliseconds()
}

// isLongWait reports whether the outage has earned the full wait, or the default one if that is less.
func (g *group) isLongWait() bool {
	return g.wait.For >= min(g.fullWait(), DefaultOutageWait.Milliseconds())
}

// silentWait returns how long recordings wait for a sender that has yet to return, in milliseconds.
func (g *group) silentWait() int64 {
	return max(g.fullWait(), silentWaits*min(g.fullWait(), DefaultOutageWait.Milliseconds()))
}

// beginWait takes the wait after an outage. A group that learns of it late, as when it could not be read, still looks for late rows first.
func (g *group) beginWait(now, began, ended int64) {
	const looks = 3
	if wait := g.waitAfter(began, ended, ended-began); wait.End() > g.wait.End() {
		g.extendWait(now, again(wait, now-max(wait.ForRecordings()-looks*lookEvery.Milliseconds(), 0), now))
	}
}

// heedOutages extends the group's wait to its tenant's last outage. One in which all members were away has no witness, so it
// is the time from the group's last sign of life until they began to serve. By the time of its lease, a new member has heard when that was.
func (g *group) heedOutages(now int64) {
	if g.ranAt != nil {
		// The members of a shard also begin together when it gets its first group, which may be an old one from a backup.
		if since, changed := g.r.servingSince(g.key); *g.ranAt != 0 || (g.r.resumed.Load() && changed != 0) {
			g.beginWait(now, max(*g.ranAt, changed), since)
		}
		g.ranAt = nil
	}
	var o outage
	g.r.locked(func() { o = g.r.outages[g.Tenant] })
	if o != g.outage {
		g.outage = o
		g.beginWait(now, o.Began, o.Ended)
	}
}

// extendWait takes another wait, if that ends later. One that lies far ahead is from before the time was set back.
func (g *group) extendWait(now int64, other lease.Wait) {
	const farAhead = 2 * time.Minute
	if g.wait.From > now+farAhead.Milliseconds() {
		g.wait = lease.Wait{}
	}
	if other.From == g.wait.From && other.For == g.wait.For { // another node has gone on with this wait
		g.wait.Silent = max(g.wait.Silent, other.Silent)
	}
	if other.End() <= g.wait.End() || other.From > now+farAhead.Milliseconds() {
		return
	}
	if other.Began < g.wait.Over() { // senders had yet to catch up with the outage before
		other.Began = min(other.Began, g.wait.Began)
		if other.OutageEnded() != g.wait.OutageEnded() {
			other.Silent = max(other.Silent, g.wait.Silent)
		}
	}
	g.wait = other
}

// resumesAt returns when a rule's wait for senders ends.
func (g *group) resumesAt(r *rule) int64 {
	switch {
	case len(r.selectors) == 0:
		return 0
	case r.recording != nil:
		return g.wait.RecordsFrom()
	}
	return g.wait.End()
}

// refusals follows the cluster's refusals of one rule, whose rows may lie in other shards than its group.
type refusals struct {
	// first and last are the times of those since it last worked, and away says that any was for want of nodes.
	first, last int64
	away        bool
}

func lacksNodes(gaps query.Gaps) bool {
	return slices.ContainsFunc(gaps.List, func(gap query.Gap) bool { return len(gap.Waiting) > 0 })
}

// note takes the result of an evaluation.
func (o *refusals) note(now int64, result *result) {
	refusal := refusalOf(result.err)
	switch {
	case refusal == nil || refusal == errResuming:
		*o = refusals{}
	case !refusal.Limit && !refusal.waits && (!result.answered || result.unconfirmed):
		gaps, isGap := errors.AsType[*query.GapError](refusal)
		o.first, o.last = cmp.Or(o.first, result.began.UnixMilli()), now
		o.away = o.away || refusal.away || result.unconfirmed || (isGap && lacksNodes(gaps.Gaps))
	}
}

// noteAnswer begins the group's wait, if a rule's answer is its first after an outage.
func (g *group) noteAnswer(r *rule, now int64) {
	o := r.refusals
	wait := g.waitAfter(o.first-min(g.interval(), time.Minute.Milliseconds()), now, o.last-o.first)
	if wait.For > 0 && (o.away || o.last-o.first > longGap.Milliseconds()) {
		g.extendWait(now, wait)
		r.refusals = refusals{}
	}
}

// takeWaits takes those of the group's last evaluator, and the last slot at which the group is known to have run, or 0.
func (g *group) takeWaits(now, ran int64, known lease.Progress) {
	g.ranAt = &ran
	g.extendWait(now, known.Wait)
	g.sourcesWait = max(g.sourcesWait, known.SourcesWait)
	g.locked(func() {
		for _, r := range g.rules {
			r.sourcesResumed, r.resumed = max(r.sourcesResumed, known.SourcesResumed), max(r.resumed, known.Resumed)
		}
	})
}
