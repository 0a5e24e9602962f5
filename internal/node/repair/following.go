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
)

// following is how far a node has come with a shard whose seat is kept for it.
type following uint8

const (
	notFollowing following = iota
	catchingUp
	keepingUp
)

// toFollow returns those of the node's shards that it should follow. A node that is evicted for being slow is
// spared their writes, unless they would then be in too few zones: its copy counts, and no request waits for it.
func (r *Repairer) toFollow(mine []*quorum.Record) []*quorum.Record {
	works, evicted := r.cfg.TakesWork()
	return slices.DeleteFunc(slices.Clone(mine), func(rec *quorum.Record) bool {
		return !works || !rec.MayFollow(r.view.Self()) || evicted && !r.view.StaysForZone(rec.Members[0].Node, rec.Members[1].Node, rec.Members[2].Node)
	})
}

// refollow makes followed the shards that the node follows, and tells the members of those that it begins or ends with. It begins with all at
// once: their sources only copy. It returns what gives up the questions from the time of a cut, which may hang for seconds yet. The caller holds r.mu.
func (r *Repairer) refollow(mine, followed []*quorum.Record) (hanging []context.CancelFunc) {
	before := r.following
	r.following = make(map[extent.Range]following, len(followed))
	for _, rec := range followed {
		r.following[rec.Keys] = max(before[rec.Keys], catchingUp)
	}
	for _, rec := range mine {
		if r.following[rec.Keys] == before[rec.Keys] {
			continue
		}
		for _, n := range rec.Voters() {
			if p := r.partners[n]; p != nil {
				if p.wake.Notify(); p.abandon != nil && before[rec.Keys] == notFollowing {
					hanging = append(hanging, p.abandon)
				}
			}
		}
	}
	return hanging
}

func giveUp(questions []context.CancelFunc) {
	for _, abandon := range questions {
		abandon()
	}
}

// awaitRecords waits for new records. If a seat is kept for the node, it follows as its health allows meanwhile.
func (r *Repairer) awaitRecords(ctx context.Context, changed <-chan struct{}) {
	mine, look := r.view.Mine(), sched.Forever
	if slices.ContainsFunc(mine, func(rec *quorum.Record) bool { return rec.MayFollow(r.view.Self()) }) {
		look = followLook
	}
	for !r.rt.Wait(ctx, changed, look) && ctx.Err() == nil {
		followed := r.toFollow(mine)
		r.mu.Lock()
		hanging := r.refollow(mine, followed)
		r.mu.Unlock()
		giveUp(hanging)
	}
}

// presentMembers returns the last answers of those members of a shard that are answering. The caller holds r.mu.
func (r *Repairer) presentMembers(rec *quorum.Record) []copyOf {
	return slices.DeleteFunc(r.copies(rec), func(c copyOf) bool { return c.reliance != present || rec.Member(c.node) == nil })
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

// followsAny reports whether the node follows any of the shards of which n is a member. The caller holds r.mu.
func (r *Repairer) followsAny(records []*quorum.Record, n quorum.NodeID) bool {
	return slices.ContainsFunc(records, func(rec *quorum.Record) bool { return r.following[rec.Keys] != notFollowing && rec.Counts(n) })
}

// isSupplied reports whether the node follows a shard, and at least two members answer, all of which know it. The caller holds r.mu.
func (r *Repairer) isSupplied(rec *quorum.Record) bool {
	members := r.presentMembers(rec)
	return r.following[rec.Keys] != notFollowing && len(members) >= 2 && !slices.ContainsFunc(members, func(c copyOf) bool { return !c.followed })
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

// setFollowed takes in which of the keys that a survey is about its asker follows. Late rows have three copies from
// then on, so the keepers are told at once of those that came before, which the follower does not fetch.
//
// A follower that cannot be reached is kept, as a member is: the link to it stops, and tells it of the gap once it is back.
func (r *Repairer) setFollowed(asker quorum.NodeID, about, followed extent.Ranges) {
	begun := r.cfg.Writes.SetFollowed(asker, about, followed)
	for _, shard := range begun {
		if late := r.store.Held(shard, r.view.PurgeLine(), r.view.PastDays().Open-1); len(late) > 0 {
			r.cfg.Keeper.Recheck()
			r.cfg.Keeper.Survey(late.Keys())
		}
	}
}
