package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// What keeps a rule from its rows also keeps senders from delivering them. Answers just after an outage are whole, and yet
// lack what the senders still have, so rules that read rows wait for them.

const (
	// maxCatchUp is the longest wait. Up to that, it is twice the outage, since senders pause for longer the longer they have failed.
	maxCatchUp = time.Minute
	// longGap is how long refusals of any other kind must last to count as an outage.
	longGap = 4 * time.Minute
)

var errResuming = &RefusedError{Err: errors.New("after an outage, the rule waits up to a minute for senders to catch up"), waits: true}

// catchUp is such a wait, in milliseconds.
type catchUp struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	For  int64 `cbor:"2,keyasint,omitempty"`
	// Began is a time just before the outage.
	Began int64 `cbor:"3,keyasint,omitempty"`
}

// catchUpAfter returns the wait after an outage. Senders ride out a brief one.
func catchUpAfter(began, ended, lasted int64) catchUp {
	if lasted < silenceLimit.Milliseconds() {
		return catchUp{}
	}
	return catchUp{ended, min(2*lasted, maxCatchUp.Milliseconds()), began}
}

func (c catchUp) end() int64 { return c.From + c.For }

// recordsFrom is when recording rules go on. That is before the end, so that alerts then find the series which they read.
func (c catchUp) recordsFrom() int64 { return c.From + c.For*3/4 }

// latestWait returns the one that ends last. One that lies far ahead is from before the time was set back.
func latestWait(now int64, waits ...catchUp) (latest catchUp) {
	for _, c := range waits {
		if c.end() > latest.end() && c.From < now+2*maxCatchUp.Milliseconds() {
			latest = c
		}
	}
	return latest
}

// outage follows the cluster's refusals of one rule, whose rows may lie in other shards than its group.
type outage struct {
	// first and last are the times of those since it last worked, and away says that any was for want of nodes.
	first, last int64
	away        bool
	// wait goes by the least that the last outage may have lasted, and fills, which is for making up, by the most.
	wait, fills catchUp
}

func lacksNodes(gaps query.Gaps) bool {
	return slices.ContainsFunc(gaps.List, func(gap query.Gap) bool { return len(gap.Waiting) > 0 })
}

// note takes the result of an evaluation.
func (o *outage) note(slot, now int64, result *result) {
	refusal := refusalOf(result.err)
	switch {
	case refusal == nil || refusal == errResuming:
		o.first, o.away = 0, false
	case !refusal.Limit && !refusal.waits && (!result.answered || result.unconfirmed):
		gaps, isGap := errors.AsType[*query.GapError](refusal)
		o.first, o.last = cmp.Or(o.first, max(slot, result.began.UnixMilli())), now
		o.away = o.away || result.unconfirmed || (isGap && lacksNodes(gaps.Gaps))
	}
}

func (o *outage) began(interval int64) int64 {
	return o.first - min(interval, maxCatchUp.Milliseconds())
}

// end begins the wait, if an answer for a slot is the first after an outage.
func (o *outage) end(slot, now, interval int64) {
	if o.first != 0 && (o.away || o.last-o.first > longGap.Milliseconds()) {
		o.wait = latestWait(now, o.wait, catchUpAfter(o.began(interval), slot, o.last-o.first))
		o.fills = catchUpAfter(o.began(interval), slot, slot-o.first)
	}
}

// fillsBy returns the wait of making up, if an outage that goes on is over by the next evaluation.
func (o *outage) fillsBy(now, interval int64) catchUp {
	if o.away {
		return catchUpAfter(o.began(interval), o.last+min(interval, maxCatchUp.Milliseconds()), o.last+interval-o.first)
	}
	return latestWait(now, o.fills, o.wait)
}

// noteOutage begins the group's wait, if all the members of its shard have begun to serve since it was last known to run.
func (g *group) noteOutage(now, ran, changed int64, known progress) {
	var own catchUp
	// The members of a shard also begin together when it gets its first group, which may be an old one from a backup.
	if since := g.r.servingSince(g.key); ran != 0 || (g.r.resumed.Load() && since-changed > newFor.Milliseconds()) {
		own = catchUpAfter(max(ran, changed), since, since-max(ran, changed))
	}
	g.wait, g.fills = latestWait(now, g.wait, known.Wait, own), latestWait(now, g.fills, known.Fills)
}

// postpones returns for how long a slot that lies in the group's wait is put off. Only a group that is seldom
// due does that, since its alerts would otherwise lose a long interval. Other groups have made up their recordings by then.
func (g *group) postpones(ctx context.Context, slot, now int64) time.Duration {
	until := g.wait.end() + g.wait.For
	if g.stored.Every() < lookback || slot <= g.done || until >= slot+g.interval() || g.haste.needed {
		return 0
	}
	if slot < g.wait.end() && now < until {
		return time.Duration(until-now) * time.Millisecond
	}
	for i := range g.rules {
		if g.holdsBack(ctx, i, slot) {
			return probeEvery
		}
	}
	g.wait, g.fills = catchUp{}, latestWait(now, g.wait, g.fills)
	return 0
}

func (g *group) waitOf(r *rule, now int64) catchUp {
	if len(r.selectors) == 0 {
		return catchUp{}
	}
	return latestWait(now, g.wait, r.outage.wait)
}

// longestWaitOf is waitOf by the most that the outage may have lasted.
func (g *group) longestWaitOf(r *rule, now int64) catchUp {
	return latestWait(now, g.waitOf(r, now), r.outage.fills, g.fills)
}

// waits reports whether it is too soon to act on a rule's answer for the slot that is due.
func (g *group) waits(r *rule, slot, now int64) bool {
	if r.recording != nil {
		return now < g.waitOf(r, now).recordsFrom() && !g.haste.needed
	}
	return slot < g.waitOf(r, now).end()
}

// fillsFrom returns when a rule may make up a slot.
func (g *group) fillsFrom(r *rule, slot, now int64) int64 {
	switch wait := g.waitOf(r, now); {
	case len(r.selectors) == 0 || g.haste.needed:
		return 0
	case slot == g.slotAt(now) && slot >= wait.From:
		return wait.recordsFrom()
	default:
		return g.longestWaitOf(r, now).end()
	}
}
