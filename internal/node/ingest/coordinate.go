package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// smallShipmentBytes take under a millisecond to decode, even if all their series are new.
const smallShipmentBytes = 16 << 10

var errNoRoom = errors.New("overloaded: no new series while the node's memory is near the limit set by --memory-bytes")

// coordination is a write that this node coordinates. It is saved once the
// node's own commit and one peer's have succeeded (rule 4).
type coordination struct {
	store  *store.Store
	record *quorum.Record
	// write has no rows, so that it does not keep them in memory.
	write rows.Write
	own   *store.Commit
	// decided is closed at the first peer's ack, or when no peer is left to give one.
	decided chan struct{}

	mu       sync.Mutex
	waiting  int
	acked    bool
	refusals []error
}

// coordinate starts a write at rec's epoch. It does not block.
func (r *Router) coordinate(rec *quorum.Record, day extent.Day, batch *rows.Packed) (*coordination, error) {
	// Only here does a refusal save work. A replica that refused would have to fetch the rows later.
	if batch.Len() > 0 && r.isGlutted(batch.Series[0].Tenant()) {
		r.noteShortOfMemory(batch.Series[0].Tenant())
		return nil, errBusy
	}
	if !r.cfg.Table.Welcomes(batch.Series) {
		r.noteShortOfMemory(batch.Series[0].Tenant())
		return nil, errNoRoom
	}
	c := &coordination{store: r.cfg.Store, record: rec, decided: make(chan struct{})}
	var replicas []*replica
	for _, n := range rec.Voters() {
		if n != r.view.Self() {
			replicas = append(replicas, r.peer(n).replica)
		}
	}
	c.waiting = len(replicas)
	bulk := batch.Len() > 0 && r.isBulk(batch.Series[0].Tenant())
	var write rows.Write
	err := r.view.Admit(rec, func() {
		r.streams.Lock()
		defer r.streams.Unlock()
		write = rows.Write{ID: r.nextID(cell{rec.Keys, day}), Keys: rec.Keys, Day: day, Batch: batch}
		c.write = rows.Write{ID: write.ID, Keys: write.Keys, Day: day}
		// The write takes its place in the log before any peer can have it (rule 5).
		c.own = r.cfg.Store.Append([]rows.Write{write})
		r.coordinated.Inc()
		if !ended(c.own) || c.own.Err() == nil {
			p := &parcel{record: rec, write: write, bulk: bulk, coordination: c, done: c.answered}
			r.spread(p, replicas)
			r.sendToFollowers(p)
			if rec.Move != nil {
				r.owe(p, rec.Voters())
			}
		}
	})
	if err == nil {
		r.noteCommit(write)
	}
	return c, err
}

// spread sends a write to the other members. Stopped links are passed over, unless all are stopped.
func (r *Router) spread(p *parcel, replicas []*replica) {
	send := (*replica).insist
	if slices.ContainsFunc(replicas, func(to *replica) bool { return !to.isStopped() }) {
		send = (*replica).offer
	}
	for _, to := range replicas {
		if err := send(to, p); err != nil {
			r.dropped.Inc()
			p.done(err)
		}
	}
}

// noteCommit accounts for a write that has been queued in the log. The caller holds no lock.
func (r *Router) noteCommit(write rows.Write) {
	r.rowsCommitted.Add(float64(write.Batch.Len()))
	r.noteGlut(write)
	if r.cfg.OnCommit != nil {
		r.cfg.OnCommit(write)
	}
}

// ended reports whether a commit's outcome is known already.
func ended(c *store.Commit) bool {
	select {
	case <-c.Done():
		return true
	default:
		return false
	}
}

func (c *coordination) answered(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.acked {
		return
	}
	c.waiting--
	c.acked = err == nil
	c.refusals = append(c.refusals, err)
	if !c.acked && c.waiting == 0 {
		c.store.Abandon(c.write) // rule 12
	}
	if c.acked || c.waiting == 0 {
		close(c.decided)
	}
}

// nameStream puts a new stream in the seal, without which a start abandons nothing of it (rule 12).
// It must follow coordinate before anything is waited for, and may block.
func (c *coordination) nameStream() {
	if none := c.write; none.ID.Seq == 1 {
		none.ID.Seq = 0
		_ = c.store.Promise(none)
	}
}

// saved waits for the write's outcome.
func (r *Router) saved(ctx context.Context, c *coordination) error {
	if err := r.committed(ctx, c.own, c.write.Keys); err != nil {
		c.store.Abandon(c.write) // rule 12: a peer may have it
		return fmt.Errorf("%s: %w", r.view.Self(), err)
	}
	if err := r.awaitPeers(ctx, c); err != nil {
		c.store.Abandon(c.write) // nobody can call it saved any more
		return err
	}
	c.mu.Lock()
	acked, refusal := c.acked, errors.Join(c.refusals...)
	c.mu.Unlock()
	if acked {
		return c.store.Promise(c.write)
	}
	r.learn(refusal)
	return refusal
}

// awaitPeers waits until the write is decided, or is late and its shard has a newer record. The one peer that could
// still take it under the old record may be lost, and under the new one its router can save the rows without that peer.
func (r *Router) awaitPeers(ctx context.Context, c *coordination) error {
	for !r.rt.Wait(ctx, c.decided, max(r.forwarding.delay(), rpc.GoneAfter)) {
		if ctx.Err() != nil {
			return errors.New("no second replica committed in time")
		}
		c.mu.Lock()
		refusal := errors.Join(c.refusals...)
		c.mu.Unlock()
		r.learn(refusal)
		if err := r.view.Admit(c.record, func() {}); r.learn(err) {
			return err
		}
	}
	return nil
}

// committed waits until a commit, and the record of its keys, are on the disk.
func (r *Router) committed(ctx context.Context, c *store.Commit, keys extent.Range) error {
	if !r.rt.Wait(ctx, c.Done(), sched.Forever) || (c.Err() == nil && r.view.AwaitStoredOn(ctx, keys) != nil) {
		return errors.New("the disk did not commit in time")
	}
	return c.Err()
}

// learn adopts the newer records that a rejection carries, and reports whether it had any.
func (r *Router) learn(err error) bool {
	stale, ok := errors.AsType[*quorum.StaleError](err)
	if ok {
		r.view.Adopt(stale.Records...)
	}
	return ok
}

func (r *Router) serveForward(ctx context.Context, msg *shipment) (*receipt, error) {
	if err := ctx.Err(); err != nil {
		return nil, err // the router has given up, and has handed the writes to another member
	}
	if len(msg.Items) > 0 { // the last release pings with an empty one, which never waits
		defer r.noteIfBehind(msg.Line, len(msg.Bytes), r.rt.Uptime())
		if r.isGlutted(msg.Line) {
			r.busy.Inc()
			r.noteShortOfMemory(msg.Line)
			return nil, errBusy
		}
		place := r.forwarded.enter(ctx, msg.Line, len(msg.Bytes))
		if place == nil {
			r.turnAway()
			r.noteShortOfCPU(msg.Line, len(msg.Bytes))
			return nil, errBusy
		}
		defer r.forwarded.leave(place)
	}
	defer r.noteIfLate(r.rt.Uptime())
	parcels, err := r.receiveInTurn(ctx, r.forwardTurns, msg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := r.step(ctx, replicateTimeout, func() bool {
		return slices.ContainsFunc(parcels, func(p parcel) bool { return r.isShort(p.record, "") })
	})
	defer cancel()
	started, joined := make([]*coordination, len(parcels)), make([]*bundle, len(parcels))
	errs := make([]error, len(parcels))
	for i, p := range parcels {
		if joined[i] = r.join(p.record, p.write.Day, p.write.Batch); joined[i] != nil {
			continue
		}
		if started[i], errs[i] = r.coordinate(p.record, p.write.Day, p.write.Batch); errs[i] == nil {
			started[i].nameStream()
		}
	}
	answer := &receipt{}
	for i, err := range errs {
		if joined[i] != nil {
			err = r.bundleSaved(ctx, joined[i])
			answer.Crowded = answer.Crowded || parcels[i].write.Batch.Series[0].Tenant() == msg.Line
		} else if err == nil {
			err = r.saved(ctx, started[i])
		}
		answer.fail(i, err)
	}
	answer.Tenants = r.tenantNews(msg.Tenants)
	return answer, nil
}

// receiveInTurn is receive for one shipment on each processor. More at once would end no sooner, and delay all else.
// A small one does not wait, since those before it may each have thousands of series to create.
func (r *Router) receiveInTurn(ctx context.Context, turns *sched.Semaphore, msg *shipment) ([]parcel, error) {
	if len(msg.Bytes) > smallShipmentBytes {
		if err := turns.Acquire(ctx); err != nil {
			return nil, err
		}
		defer turns.Release()
	}
	return r.receive(rpc.Caller(ctx), msg)
}

func (r *Router) serveReplicate(ctx context.Context, msg *shipment) (*receipt, error) {
	defer r.noteIfLate(r.rt.Uptime())
	parcels, err := r.receiveInTurn(ctx, r.replicateTurns, msg)
	if err != nil {
		return nil, err
	}
	commits := make([]*store.Commit, len(parcels))
	errs := make([]error, len(parcels))
	for i, p := range parcels {
		admit := r.view.Admit
		if p.record.MayFollow(r.view.Self()) {
			admit = r.view.AdmitFollowed
		}
		spared := r.sparedFrom(p.write)
		errs[i] = admit(p.record, func() { commits[i] = r.cfg.Store.AppendLeaving(spared, []rows.Write{p.write}) })
		if errs[i] == nil {
			r.noteCommit(p.write)
		}
	}
	answer := &receipt{}
	for i, err := range errs {
		if err == nil {
			err = r.committed(ctx, commits[i], parcels[i].write.Keys)
		}
		answer.fail(i, err)
	}
	if msg.Gap || len(answer.Failures) > 0 {
		r.cfg.Missed(rpc.Caller(ctx))
	}
	answer.Tenants = r.tenantNews(msg.Tenants)
	return answer, nil
}
