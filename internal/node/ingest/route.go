package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// writeTimeout is how long a request may take before its client is told to retry.
	writeTimeout = 8 * time.Second
	// cutOffTimeout replaces it on a node that seems cut off, so that the client soon tries another.
	cutOffTimeout = 500 * time.Millisecond
	// A batch that no member could save is tried maxRounds times, at pauses that double from firstPause.
	maxRounds  = 8
	firstPause = 4 * time.Millisecond
	// joinGrace is how long after its start a node holds writes that it cannot route yet, looking every joinPoll.
	joinGrace, joinPoll = 3 * time.Second, 10 * time.Millisecond
	// cellsAtOnce bounds the cells of one request that are being saved together.
	cellsAtOnce = 256
)

// ErrNotReady refuses a write while the node cannot route.
var ErrNotReady = errors.New("the node has not joined a formed cluster yet")

// Write saves every row of batch at two of its three replicas, or fails. After a
// failure any of the rows may be stored, and sending them again is harmless. It
// keeps nothing of batch but the series.
func (r *Router) Write(ctx context.Context, batch *rows.Batch) error {
	if batch.Len() == 0 {
		return nil
	}
	if r.AwaitStart(ctx); len(r.view.Table()) == 0 {
		return ErrNotReady
	}
	return r.admitted(ctx, batch.Series[0].Tenant(), batch.Len(), func(t *ticket) error {
		ctx, cancel := r.rt.WithTimeout(ctx, writeTimeout)
		defer cancel()
		t.cold = r.endpoint.Healing(r.view.Self())
		r.admission.window.contended.Store(r.endpoint.Congestion() >= rpc.ShortOfCPU && !r.cfg.LagsAlone() && r.cfg.Shares.Standing(t.tenant) != pace.Alone)
		return r.route(ctx, t, batch)
	})
}

// AwaitStart waits until the node has learnt the shards, and with them the time and the tenants' policies.
// It does so only in the node's first seconds: one that cannot join sends its clients elsewhere.
func (r *Router) AwaitStart(ctx context.Context) {
	for len(r.view.Table()) == 0 && r.rt.Uptime() < r.born+joinGrace {
		if !sched.Sleep(ctx, r.rt, joinPoll) {
			return
		}
	}
}

// route saves a request through relays if it is spread thinly over a large tenant's shards, at the next tick
// if their coordinators are crowded, and otherwise at once.
func (r *Router) route(ctx context.Context, t *ticket, batch *rows.Batch) error {
	if spans := r.spansFor(r.view.Table(), batch); len(spans) > 0 {
		return cmp.Or(r.dispatch(ctx, t, cut(spans, batch), func(p piece) error { return r.relay(ctx, p) })...)
	}
	shards := r.view.Shards(hull(batch))
	if n := len(shards); n >= r.cfg.Crowd.Shards && batch.Len() < n*thinPieceRows && r.crowding.On(r.rt, t.tenant) {
		return cmp.Or(r.dispatch(ctx, t, []piece{{batch: batch}}, func(p piece) error { return r.pooled(ctx, t.tenant, n, p.batch) })...)
	}
	return cmp.Or(r.dispatch(ctx, t, cut(shards, batch), func(p piece) error { return r.persist(ctx, p, 0) })...)
}

func (r *Router) write(ctx context.Context, batch *rows.Batch, round int) error {
	pieces := cut(r.view.Shards(hull(batch)), batch)
	return cmp.Or(r.each(pieces, func(p piece) error { return r.persist(ctx, p, round) })...)
}

// each saves pieces side by side, and returns the outcome of each.
func (r *Router) each(pieces []piece, save func(piece) error) []error {
	if len(pieces) == 1 {
		return []error{save(pieces[0])}
	}
	errs := make([]error, len(pieces))
	_ = sched.Each(r.rt, len(pieces), cellsAtOnce, func(i int) error {
		errs[i] = save(pieces[i])
		return nil
	})
	return errs
}

// persist saves a piece. Each further round cuts it again, since its shard may have split.
func (r *Router) persist(ctx context.Context, p piece, round int) error {
	if r.cutOff(p.record) {
		var cancel context.CancelFunc
		ctx, cancel = r.rt.WithTimeout(ctx, cutOffTimeout)
		defer cancel()
	}
	err := r.save(ctx, p)
	if err == nil {
		return nil
	}
	next, pause := round+1, time.Duration(0)
	if r.view.Table().At(p.record.Keys.First) == p.record {
		r.view.Refresh()
		next, pause = r.refusals.next(p.record.Ref(), round, r.rt.Uptime())
		if errors.Is(err, errBusy) { // it waits for room, or for the shard to be split or moved, as long as its request may
			next, pause = round, busyFor/4
		} else if awaitsFlush(err) || r.awaitsMemory(p.batch.Series[0].Tenant(), err) {
			pause = min(flushPauses*pause, longestFlushPause)
		}
		pause = sched.Jitter(r.rt, pause)
	}
	if r.hasReserve(p.record) {
		next = min(next, maxRounds/2) // rounds are kept for the record that follows
	}
	if next == maxRounds {
		r.refusals.note(p.record.Ref(), r.rt.Uptime())
	}
	if next == maxRounds || !sched.Sleep(ctx, r.rt, pause) {
		if p.record.Halted() {
			return fmt.Errorf("a doubt has halted the shard of %v; see `stemma holes`: %w", p.record.Voters(), err)
		}
		return fmt.Errorf("two of %v could not commit: %w", p.record.Voters(), err)
	}
	return r.write(ctx, p.batch, next)
}

// cutOff reports whether two of a shard's members have long been unreachable from here.
func (r *Router) cutOff(rec *quorum.Record) bool {
	return len(slices.DeleteFunc(rec.Voters(), r.endpoint.Unreachable)) < 2 && !r.hasReserve(rec)
}

// hasReserve reports whether the shard would have another member if its move were abandoned.
func (r *Router) hasReserve(rec *quorum.Record) bool {
	return rec.Sidelined() != "" && !r.endpoint.Suspect(rec.Sidelined())
}

// save hands a piece to a member of its shard, which coordinates. Of those with the best score
// this node comes first, since that saves a hop.
func (r *Router) save(ctx context.Context, p piece) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	self, members := r.view.Self(), r.nearestFirst(p.record)
	r.endpoint.Rank(toFront(members, slices.Index(members, self)), r.forwarding.delay())
	write := rows.Write{Keys: p.record.Keys, Day: p.day, Batch: p.batch.Pack()}
	return r.race(ctx, &r.forwarding, members, func(a *attempt, report func(error)) error {
		if a.node != self {
			tenant := p.batch.Series[0].Tenant()
			return r.linkFor(tenant, a.node).send(&parcel{record: p.record, write: write, tenant: tenant, done: report, unwanted: ctx.Err})
		}
		batch := r.interned(write.Batch)
		if b := r.join(p.record, p.day, batch); b != nil {
			a.bundle = b
			r.noteCrowd(batch.Series[0].Tenant())
			r.rt.Go(func() { report(r.bundleSaved(ctx, b)) })
			return nil
		}
		c, err := r.coordinate(p.record, p.day, batch)
		if err == nil {
			a.own = c.own
			r.rt.Go(func() {
				c.nameStream()
				report(r.saved(ctx, c))
			})
		}
		return err
	})
}

// linkFor returns the link on which to forward a tenant's writes. In the calm all share one, and so share calls.
func (r *Router) linkFor(tenant string, to quorum.NodeID) *link {
	p := r.peer(to)
	if p.bulk.busy.On(r.rt, tenant) || r.isBulk(tenant) {
		return p.bulk
	}
	return p.forwarding
}

// isBulk reports whether other tenants' writes should go apart from this one's: it is heavy, and the cluster is slow.
func (r *Router) isBulk(tenant string) bool {
	return (r.admission.isSlow() || r.endpoint.Congestion() > 1) && r.cfg.Shares.Standing(tenant) == pace.Heavy
}

// interned returns a batch in the form in which this node may keep it. Rows that were
// only passing through it, as at a relay, have series without refs.
func (r *Router) interned(batch *rows.Packed) *rows.Packed {
	if !slices.ContainsFunc(batch.Series, func(s *rows.Handle) bool { return s.Ref() == 0 }) {
		return batch
	}
	own := batch.Unpack()
	r.cfg.Table.Adopt(own.Series)
	return own.Pack()
}
