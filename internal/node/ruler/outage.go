package ruler

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// What keeps a rule from its rows also keeps senders from delivering them. Answers just after an outage are whole,
// and yet lack what the senders still have. So the group waits for them, as a whole, and misses the slots of that time.

const (
	// DefaultOutageWait is that of a tenant for which Config.OutageWait gives none.
	DefaultOutageWait = time.Minute
	// longGap is how long refusals must last to count as an outage, if no node is away.
	longGap = 4 * time.Minute
)

var errResuming = &RefusedError{Err: errors.New("after an outage, the group waits for senders to catch up"), waits: true, holds: true}

// catchUp is such a wait, in milliseconds.
type catchUp struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	For  int64 `cbor:"2,keyasint,omitempty"`
	// Began is a time just before the outage.
	Began int64 `cbor:"3,keyasint,omitempty"`
	// Ended is the outage's end, if the wait has begun again since. Otherwise that is From.
	Ended int64 `cbor:"4,keyasint,omitempty"`
}

func (c catchUp) end() int64 { return c.From + c.For }

// recordsFrom is when recording rules go on. That is before the end, so that alerts then find the series which they read.
func (c catchUp) recordsFrom() int64 { return c.From + c.For*3/4 }

func (c catchUp) outageEnded() int64 { return cmp.Or(c.Ended, c.From) }

// again returns the wait as begun again at some time, unless that is too long after the outage.
func (c catchUp) again(now int64) catchUp {
	if now < c.outageEnded()+maxReplay.Milliseconds() {
		c.Ended, c.From = c.outageEnded(), max(c.From, now)
	}
	return c
}

// waitAfter returns the wait after an outage. Senders ride out a brief one, and pause for longer the longer they have failed.
func (g *group) waitAfter(began, ended, lasted int64) catchUp {
	if lasted < silenceLimit.Milliseconds() {
		return catchUp{}
	}
	return catchUp{From: ended, For: min(2*lasted, cmp.Or(g.r.OutageWait(g.Tenant), DefaultOutageWait).Milliseconds()), Began: began}
}

// extendWait takes another wait, if that ends later. One that lies far ahead is from before the time was set back.
func (g *group) extendWait(now int64, other catchUp) {
	const farAhead = 2 * time.Minute
	if g.wait.From > now+farAhead.Milliseconds() {
		g.wait = catchUp{}
	}
	if other.end() <= g.wait.end() || other.From > now+farAhead.Milliseconds() {
		return
	}
	if other.Began < g.wait.end() { // senders had yet to catch up with the outage before
		other.Began = min(other.Began, g.wait.Began)
	}
	g.wait = other
}

// resumesAt returns when a rule's wait for senders ends.
func (g *group) resumesAt(r *rule) int64 {
	switch {
	case len(r.selectors) == 0:
		return 0
	case r.recording != nil:
		return g.wait.recordsFrom()
	}
	return g.wait.end()
}

// outage follows the cluster's refusals of one rule, whose rows may lie in other shards than its group.
type outage struct {
	// first and last are the times of those since it last worked, and away says that any was for want of nodes.
	first, last int64
	away        bool
}

func lacksNodes(gaps query.Gaps) bool {
	return slices.ContainsFunc(gaps.List, func(gap query.Gap) bool { return len(gap.Waiting) > 0 })
}

// note takes the result of an evaluation.
func (o *outage) note(now int64, result *result) {
	refusal := refusalOf(result.err)
	switch {
	case refusal == nil || refusal == errResuming:
		*o = outage{}
	case !refusal.Limit && !refusal.waits && (!result.answered || result.unconfirmed):
		gaps, isGap := errors.AsType[*query.GapError](refusal)
		o.first, o.last = cmp.Or(o.first, result.began.UnixMilli()), now
		o.away = o.away || result.unconfirmed || (isGap && lacksNodes(gaps.Gaps))
	}
}

// noteAnswer begins the group's wait, if a rule's answer is its first after an outage.
func (g *group) noteAnswer(r *rule, now int64) {
	o := r.outage
	wait := g.waitAfter(o.first-min(g.interval(), time.Minute.Milliseconds()), now, o.last-o.first)
	if wait.For > 0 && (o.away || o.last-o.first > longGap.Milliseconds()) {
		g.extendWait(now, wait)
		r.outage = outage{}
	}
}

// noteOutage begins the group's wait, if all the members of its shard have begun to serve since it was last known to run.
func (g *group) noteOutage(now, ran, changed int64, known progress) {
	g.extendWait(now, known.waitAt(now))
	g.sourcesWait = max(g.sourcesWait, known.SourcesWait)
	for _, r := range g.rules {
		r.sourcesResumed = max(r.sourcesResumed, known.SourcesResumed)
	}
	// The members of a shard also begin together when it gets its first group, which may be an old one from a backup.
	if since := g.r.servingSince(g.key); ran != 0 || (g.r.resumed.Load() && since-changed > newFor.Milliseconds()) {
		g.extendWait(now, g.waitAfter(max(ran, changed), since, since-max(ran, changed)))
	}
}
