package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Control gives a busy fleet's seats back slowly. Until it has one, a node that is back follows the shard:
// its surveys ask the members to send it their new writes, and it then fetches what it has missed, once.

const (
	// reunionSpread is the time over which the partners of a zone that is back first survey it again.
	reunionSpread = 3 * time.Second
	// followLook is how often a node looks whether it has become well enough to follow.
	followLook = 250 * time.Millisecond
	// followerGrace outlasts the calls and dials that began while a follower was cut off, and fail after it is back.
	followerGrace = 10 * time.Second
)

// following is how far a node has come with a shard whose seat is kept for it.
type following uint8

const (
	notFollowing following = iota
	catchingUp
	keepingUp
)

// followShards has the node follow each shard that awaits it, until ctx ends. It begins with all
// at once: their sources only copy, and do that at the pace of their background budgets.
func (r *Repairer) followShards(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.view.Changed()
		awaiting := slices.DeleteFunc(r.view.Mine(), func(rec *quorum.Record) bool { return !rec.MayFollow(r.view.Self()) })
		switch due := r.dueToFollow(awaiting); {
		case len(awaiting) == 0:
			r.rt.Wait(ctx, changed, sched.Forever)
		case len(due) == 0:
			r.rt.Wait(ctx, r.mayFollow, followLook)
		default:
			r.beginToFollow(due...)
		}
	}
}

// dueToFollow stops following the shards that the node no longer can, and returns those that it could and does not.
func (r *Repairer) dueToFollow(awaiting []*quorum.Record) (due []*quorum.Record) {
	able := len(awaiting) > 0 && r.cfg.TakesWork()
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := map[extent.Range]following{}
	for _, rec := range awaiting {
		switch state := r.following[rec.Keys]; {
		case !able || len(r.presentMembers(rec)) < 2:
		case state != notFollowing:
			kept[rec.Keys] = state
		case rec.Move == nil:
			due = append(due, rec)
		}
	}
	r.following = kept
	return due
}

// presentMembers returns the last answers of those members of a shard that are answering. The caller holds r.mu.
func (r *Repairer) presentMembers(rec *quorum.Record) []copyOf {
	return slices.DeleteFunc(r.copies(rec), func(c copyOf) bool { return c.reliance != present || rec.Member(c.node) == nil })
}

// beginToFollow has the members asked at once. A question from the time of the cut may hang for seconds yet, and so is given up.
func (r *Repairer) beginToFollow(records ...*quorum.Record) {
	var hanging []context.CancelFunc
	r.mu.Lock()
	for _, rec := range records {
		r.following[rec.Keys] = catchingUp
		for _, n := range rec.Voters() {
			if p := r.partners[n]; p != nil {
				if p.wake.Notify(); p.abandon != nil {
					hanging = append(hanging, p.abandon)
				}
			}
		}
	}
	r.mu.Unlock()
	for _, abandon := range hanging {
		abandon()
	}
}

// awaitReunion puts off a survey that nothing waits for, of a partner that has been out of touch.
// All of a zone's come back at once, and each needs new connections.
func (r *Repairer) awaitReunion(p *partner) {
	if !r.canWait(p) {
		return
	}
	turn := r.rt.Uptime() + time.Duration(r.rt.Uint64()%uint64(reunionSpread))
	for waiting := true; waiting; {
		waiting = r.rt.Uptime() < turn && r.rt.Wait(p.life, p.wake, turn-r.rt.Uptime()) && r.canWait(p)
	}
}

// canWait reports whether a partner has been out of touch, and stand-ins have its seats.
func (r *Repairer) canWait(p *partner) bool {
	r.mu.Lock()
	shared, inTouch := p.shared, p.contact.state == answering
	r.mu.Unlock()
	if inTouch || r.awaitsAny(shared, p.id) || slices.ContainsFunc(shared, func(rec *quorum.Record) bool { return rec.Move != nil }) {
		return false
	}
	return !slices.ContainsFunc(shared, func(rec *quorum.Record) bool { return !rec.MayFollow(p.id) })
}

// followedKeys returns the keys of the shards that the node follows.
func (r *Repairer) followedKeys() extent.Ranges {
	r.mu.Lock()
	defer r.mu.Unlock()
	return extent.RangesOf(slices.Collect(maps.Keys(r.following))...)
}

// isSupplied reports whether the node follows a shard, and every member that answers knows it. The caller holds r.mu.
func (r *Repairer) isSupplied(rec *quorum.Record) bool {
	return r.following[rec.Keys] != notFollowing && !slices.ContainsFunc(r.presentMembers(rec), func(c copyOf) bool { return !c.followed })
}

// noteKeepingUp notes that the node lacks nothing of a shard, if it follows that.
func (r *Repairer) noteKeepingUp(rec *quorum.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.following[rec.Keys] == catchingUp {
		r.following[rec.Keys] = keepingUp
	}
}

// keepsUp reports whether the node follows a shard, and has fetched what it had missed.
func (r *Repairer) keepsUp(rec *quorum.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.following[rec.Keys] == keepingUp && rec.MayFollow(r.view.Self())
}

// dropFollower ends the writes to a partner that cannot be reached, which asks again when it is back.
// One that has just asked is kept. It would not know that it had been dropped, and would miss every write until its next survey.
func (r *Repairer) dropFollower(p *partner) {
	r.mu.Lock()
	lapsed := r.rt.Uptime() >= p.followedAt+followerGrace
	r.mu.Unlock()
	if lapsed {
		r.setFollowed(p.id, nil)
	}
}

// setFollowed replaces the keys on which a peer follows this node's writes. Late rows have three copies from
// then on, so the keepers are told at once of those that came before, which the follower does not fetch.
func (r *Repairer) setFollowed(peer quorum.NodeID, keys extent.Ranges) {
	r.cfg.Writes.SetFollowed(peer, keys)
	var begun extent.Ranges
	r.mu.Lock()
	if p := r.partners[peer]; p != nil {
		begun, p.followed, p.followedAt = keys.Subtract(p.followed), keys, r.rt.Uptime()
	}
	r.mu.Unlock()
	for _, shard := range begun {
		if late := r.store.Held(shard, r.view.PurgeLine(), r.view.PastDays().Open-1); len(late) > 0 {
			r.cfg.Keeper.Recheck()
			r.cfg.Keeper.Survey(late.Keys())
		}
	}
}
