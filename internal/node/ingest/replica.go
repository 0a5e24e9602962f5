package ingest

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A stopped replica is probed after firstProbe, and then ever more slowly, up to lastProbe.
const (
	firstProbe = 10 * time.Millisecond
	lastProbe  = time.Second
)

var errStopped = errors.New("not answering")

// replica is the link to another member, or to a follower. When a call fails or the queue
// overflows it stops, and it resumes only once a probe gets through with the
// queue drained. The peer then has one gap to repair, and the probe tells it so.
type replica struct {
	*link
	cfg  Config
	wake sched.Signal
	// followed has the keys on which the peer has asked to follow.
	followed atomic.Pointer[extent.Ranges]
}

// newReplica returns the link to a member. refused is told of each write that the member refuses for its epoch.
func newReplica(l *link, cfg Config, refused func(by quorum.NodeID, p *parcel, newer []*quorum.Record)) *replica {
	r := &replica{link: l, cfg: cfg, wake: sched.NewSignal()}
	l.failed = r.stop
	l.outdated = func(parcels []*parcel, answer *receipt) {
		for _, f := range answer.Failures {
			if len(f.Stale) > 0 && f.Item >= 0 && f.Item < len(parcels) {
				refused(l.peer, parcels[f.Item], f.Stale)
			}
		}
		r.announceGap()
	}
	return r
}

// offer sends p unless the link is stopped.
func (r *replica) offer(p *parcel) error {
	if r.isStopped() {
		return fmt.Errorf("%s: %w", r.peer, errStopped)
	}
	return r.insist(p)
}

// insist sends p even if the link is stopped.
func (r *replica) insist(p *parcel) error {
	if err := r.send(p); err != nil {
		r.stop()
		return fmt.Errorf("%s: %w", r.peer, err)
	}
	if r.newlyStalled() {
		// The caller holds the view's lock, which repair takes under its own, so another task tells repair.
		r.rt.Go(func() { r.cfg.Stopped(r.peer) })
	}
	return nil
}

func (r *replica) stop() {
	if r.life.Err() == nil && r.newlyStopped() {
		r.rt.Go(r.probe)
	}
}

func (r *replica) probe() {
	r.cfg.Log.Info("a replica is missing writes", "peer", r.peer)
	r.cfg.Stopped(r.peer)
	var pause sched.Backoff
	for r.life.Err() == nil {
		if r.rt.Wait(r.life, r.wake, sched.Jitter(r.rt, r.endpoint.Stretch(pause.Next(firstProbe, lastProbe)))) {
			pause = sched.Backoff(firstProbe)
		}
		if !slices.ContainsFunc(r.view.Mine(), func(rec *quorum.Record) bool { return rec.Member(r.peer) != nil || r.follows(rec) }) {
			r.resume()
			return
		}
		if !r.drained() {
			continue
		}
		if _, err := r.call(nil, false); err != nil {
			continue
		}
		// The gap is announced only after it has closed, so that one repair fills it.
		r.resume()
		r.cfg.Log.Info("a replica is taking writes again", "peer", r.peer)
		r.announceGap()
		r.cfg.Missed(r.peer) // only a node that knows of late rows can tell the keepers that they are short of a copy
		return
	}
}

// announceGap tells the peer that it lacks writes which are no longer in flight. One that has refused
// a write looks for it at once, but is then often told that it may still come, and leaves it.
func (r *replica) announceGap() {
	if _, err := r.call(nil, true); err != nil {
		r.stop()
	}
}

func (r *replica) drained() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queuedRows < r.maxQueuedRows/2
}

// Heard tells the router that peer is alive, so that a stopped link to it is probed at once.
func (r *Router) Heard(peer quorum.NodeID) {
	if replica := r.peer(peer).replica; replica.isStopped() {
		replica.wake.Notify()
	}
}

// A node that is back, and whose seat a stand-in still has, may follow the shard: coordinators send it each write,
// as they do a member. It takes them as it would from a repair, and its copy never counts toward
// saving one. The rows are then in its zone again long before the seat is.

// SetFollowed has a peer follow this node's writes on keys, and on no others within about. It returns those that it did not follow before.
func (r *Router) SetFollowed(peer quorum.NodeID, about, keys extent.Ranges) (begun extent.Ranges) {
	for followed := &r.peer(peer).replica.followed; ; {
		var before extent.Ranges
		old := followed.Load()
		if old != nil {
			before = *old
		}
		if followed.CompareAndSwap(old, new(before.Subtract(about).Union(keys))) {
			return keys.Subtract(before)
		}
	}
}

// follows reports whether the peer is a follower of a shard.
func (r *replica) follows(rec *quorum.Record) bool {
	keys := r.followed.Load()
	return keys != nil && keys.Covers(rec.Keys) && rec.MayFollow(r.peer)
}

// sendToFollowers offers a write to those who follow its shard. The write must be in the log already,
// so that one who asks to follow too late for it is told of it.
func (r *Router) sendToFollowers(p *parcel) {
	for _, seat := range p.record.Members {
		if seat.For == "" {
			continue
		}
		if to := r.peer(seat.For).replica; to.follows(p.record) {
			_ = to.offer(&parcel{record: p.record, write: p.write, done: func(error) {}}) // or repair brings it
		}
	}
}
