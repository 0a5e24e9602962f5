package ingest

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node that is back, and whose seat a stand-in still has, may follow the shard: coordinators send it each write,
// as they do a member. It takes them as it would from a repair, and its copy never counts toward
// saving one. The rows are then in its zone again long before the seat is.

// SetFollowed replaces the keys on which a peer has asked to follow this node's writes.
func (r *Router) SetFollowed(peer quorum.NodeID, keys extent.Ranges) {
	r.peer(peer).replica.followed.Store(&keys)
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
