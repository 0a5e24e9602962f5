package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A change of epoch leaves some writes on two members: those of a move, in which only two count, and those that
// a member refuses because it already has the next record. The coordinator keeps such a write, and once it is saved
// and the move is over, sends it to the members that lack it. They take it as they would from a repair, so this
// copy never counts toward saving it. Repair makes up for any that is not delivered.

const (
	// arrearsLife is how long a write is kept for that. Control abandons most moves sooner.
	arrearsLife = 10 * time.Second
	// arrearRows is what a kept write counts for apart from its rows. Together they are bounded like one link's queue.
	arrearRows = 256
)

// owe keeps a write for the members of its shard's next record, apart from those that it has reached. It does not block.
func (r *Router) owe(p *parcel, reached []quorum.NodeID) {
	cost := int64(p.rows() + arrearRows)
	if r.arrears.Add(cost)-cost >= int64(r.maxQueuedRows) {
		r.arrears.Add(-cost)
		return
	}
	r.rt.Go(func() {
		defer r.arrears.Add(-cost)
		ctx, cancel := r.rt.WithTimeout(r.life, arrearsLife)
		defer cancel()
		if r.committedTwice(ctx, p.coordination) {
			r.makeUp(p, r.successors(ctx, p.record), reached)
		}
	})
}

// refused takes in a write that a member has refused for its epoch.
func (r *Router) refused(by quorum.NodeID, p *parcel, newer []*quorum.Record) {
	r.view.Adopt(newer...)
	if p.coordination != nil && p.record.Move == nil { // in a move the write needed that member
		r.owe(p, slices.DeleteFunc(p.record.Voters(), func(n quorum.NodeID) bool { return n == by }))
	}
}

// committedTwice waits for a write's outcome, and reports whether this node and a peer have committed it.
func (r *Router) committedTwice(ctx context.Context, c *coordination) bool {
	if !r.rt.Wait(ctx, c.decided, sched.Forever) || r.committed(ctx, c.own, c.write.Keys) != nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.acked
}

// successors waits until rec has been replaced by records without a move. It returns none if ctx ends first.
func (r *Router) successors(ctx context.Context, rec *quorum.Record) quorum.Table {
	unsettled := func(next *quorum.Record) bool { return next.Epoch <= rec.Epoch || next.Move != nil }
	for changed := r.view.Changed(); ctx.Err() == nil; changed = r.view.Changed() {
		if next := r.view.Shards(rec.Keys); !slices.ContainsFunc(next, unsettled) {
			return next
		}
		r.rt.Wait(ctx, changed, sched.Forever)
	}
	return nil
}

// makeUp sends a saved write to each node that is now a member for all its keys, and that it has not reached.
func (r *Router) makeUp(p *parcel, records quorum.Table, reached []quorum.NodeID) {
	if len(records) == 0 {
		return
	}
	for _, n := range records[0].Voters() {
		if !slices.Contains(reached, n) && !slices.ContainsFunc(records, func(rec *quorum.Record) bool { return !rec.Counts(n) }) {
			_ = r.peer(n).replica.offer(&parcel{record: records[0], write: p.write, done: func(error) {}}) // or repair brings it
		}
	}
}
