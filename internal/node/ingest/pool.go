package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// pools is the rows that a node is gathering, for one purpose, by tenant.
type pools struct {
	// patience is how long a pool's pieces may take while others could be tried.
	patience time.Duration

	mu       sync.Mutex
	byTenant map[string]*pool
}

// pool is the rows of any number of requests, which are cut and saved together.
type pool struct {
	batch rows.Batch
	// charged is its share of the relay's room. It holds that until it is done, even if its routers have given up.
	charged int64
	// wanted counts the requests that have not left. giveUp is set once it takes no more. pools.mu guards both.
	wanted int
	giveUp context.CancelFunc
	// begun is closed once pieces is set, and done once each of them has ended.
	begun, done chan struct{}
	pieces      []pooledPiece
}

// pooledPiece is the rows of a pool that fall in one cell.
type pooledPiece struct {
	piece
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// hasAnyOf reports whether some of a batch's rows fall in the piece's cell.
func (p *piece) hasAnyOf(batch *rows.Batch) bool {
	for i, s := range batch.Series {
		if p.record.Keys.Contains(s.Key) && extent.DayOf(batch.Times[i]) == p.day {
			return true
		}
	}
	return false
}

// outcome waits for the cells that have some of a batch's rows, and returns the
// failure of any. A shard that is down thus neither fails nor delays the others.
func (r *Router) outcome(ctx context.Context, p *pool, batch *rows.Batch) error {
	// Usually the whole pool is saved at once, and nobody need look for their own rows in it.
	done := r.rt.Wait(ctx, p.done, 2*relayTick)
	if !r.rt.Wait(ctx, p.begun, sched.Forever) {
		return ctx.Err()
	}
	for i := range p.pieces {
		in := &p.pieces[i]
		if (done && in.err == nil) || !in.hasAnyOf(batch) {
			continue
		}
		if !r.rt.Wait(ctx, in.done, sched.Forever) {
			return fmt.Errorf("two of %v did not commit in time: %w", in.record.Voters(), ctx.Err())
		}
		if in.err != nil {
			return in.err
		}
	}
	return nil
}

// gather adds a batch, which must not be empty, to its tenant's open pool. One that has fullRows gets a successor.
// A new pool stays open for the given time.
func (r *Router) gather(into *pools, tenant string, batch *rows.Batch, open time.Duration, fullRows int, charged int64) *pool {
	into.mu.Lock()
	defer into.mu.Unlock()
	p := into.byTenant[tenant]
	if p == nil || p.batch.Len() >= fullRows {
		p = &pool{begun: make(chan struct{}), done: make(chan struct{})}
		into.byTenant[tenant] = p
		r.rt.Go(func() {
			sched.Sleep(r.life, r.rt, open)
			r.empty(into, tenant, p)
		})
	}
	p.batch.AddAll(batch)
	p.charged += charged
	p.wanted++
	return p
}

// leave notes that a request no longer waits for a pool. Rows that nobody waits for are not tried again, since their senders will repeat them.
func (from *pools) leave(p *pool) {
	from.mu.Lock()
	p.wanted--
	unwanted, giveUp := p.wanted == 0, p.giveUp
	from.mu.Unlock()
	if unwanted && giveUp != nil {
		giveUp()
	}
}

func (r *Router) empty(from *pools, tenant string, p *pool) {
	wanted, giveUp := context.WithCancel(r.life)
	defer giveUp()
	from.mu.Lock()
	if from.byTenant[tenant] == p {
		delete(from.byTenant, tenant)
	}
	p.giveUp = giveUp
	unwanted := p.wanted == 0
	from.mu.Unlock()
	if unwanted {
		giveUp()
	}

	pieces := cut(r.view.Shards(hull(&p.batch)), &p.batch)
	p.pieces = make([]pooledPiece, len(pieces))
	for i, in := range pieces {
		p.pieces[i] = pooledPiece{piece: in, done: make(chan struct{})}
	}
	ctx, cancel := r.step(wanted, from.patience, func() bool {
		return slices.ContainsFunc(pieces, func(in piece) bool { return r.isShort(in.record, "") })
	})
	defer cancel()
	close(p.begun)
	_ = sched.Each(r.rt, len(p.pieces), cellsAtOnce, func(i int) error { // each piece keeps its own outcome
		in := &p.pieces[i]
		in.err = r.persist(ctx, in.piece, 0)
		close(in.done)
		return nil
	})
	if p.charged > 0 {
		r.relayRoom.Give(tenant, p.charged)
	}
	close(p.done)
}
