package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A write costs three calls and three commits, however few rows it has, and a large tenant's
// request has a few rows for each of its shards. One router sees too few such requests to merge
// them. So all routers of a zone send the rows for a span of neighbouring shards to the same few relays, each of which
// saves what it has gathered once every relayTick. A relay only routes: it stores and promises
// nothing, and remembers no labels, which for its span would take more memory than all its own.
const (
	// DefaultSpanShards is the value of Config.SpanShards when it is zero.
	DefaultSpanShards = 6
	// leastRelayedShards is the fewest with which a tenant is relayed in spans of that size. With fewer, the writes saved are not worth the wait.
	leastRelayedShards = 24
	// relayTick sets how many writes a second a shard of a large tenant takes from each zone, whatever the fleet's size.
	relayTick = 80 * time.Millisecond
	// fullPieceRows is the mean size of piece from which merging saves too little to be worth a hop.
	fullPieceRows = 64
)

// relay asks any node to save a spelled batch together with those of other routers.
var relay = rpc.NewMethod[relayRequest, receipt]("ingest.relay", errUnsaved, errRelayBusy).Lingering(relayTick)

var (
	errUnsaved   = errors.New("the relay could not save the rows")
	errRelayBusy = fmt.Errorf("%w: %w", errUnsaved, errBusy)
)

type relayRequest struct {
	rpc.Payload `cbor:"-"`
	// These describe the payload, so that the relay can find room for it before it decodes it.
	Tenant     string `cbor:"1,keyasint"`
	Rows       int    `cbor:"2,keyasint"`
	LabelBytes int    `cbor:"3,keyasint"`
	// Lines and Tenants are as in a shipment.
	Lines   calendar.Lines `cbor:"20,keyasint"`
	Tenants *tenant.Rules  `cbor:"21,keyasint,omitempty"`
}

// relay saves the rows of one span through a relay, or by itself if none of the three takes them on.
func (r *Router) relay(ctx context.Context, p piece) error {
	req := newRelayRequest(p.batch)
	req.Lines, req.Tenants = r.view.Lines(), new(r.view.Tenants().Mark())
	hand := func(a *attempt, report func(error)) error {
		node, to, busy := a.node, r.view.Addr(a.node), &r.peer(a.node).busyRelay
		if busy.On(r.rt, req.Tenant) {
			return errRelayBusy
		}
		r.rt.Go(func() {
			// The call outlives a request that another relay saves, so that a silent one is noticed.
			ctx, cancel := r.step(r.life, forwardTimeout, func() bool { return r.isShort(p.record, node) })
			defer cancel()
			answer, err := relay.Call(ctx, r.endpoint, to, req)
			if err == nil {
				r.view.OverhearTenants(answer.Tenants)
			} else if errors.Is(err, errBusy) {
				busy.Begin(r.rt, req.Tenant, busyFor)
			}
			report(err)
		})
		return nil
	}
	// A node that seems cut off skips the relays, and so gives up as soon as it would without them.
	for round := 0; !r.cutOff(p.record); round++ {
		err := r.race(ctx, &r.relaying, r.endpoint.Rank(r.nearestFirst(p.record), r.relaying.delay()), hand)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if !errors.Is(err, errUnsaved) {
			break
		}
		pause := relayTick
		if errors.Is(err, errBusy) {
			pause = busyFor
			r.view.Refresh() // a refusal names no newer records
		}
		// The trouble is at some shard. Going direct would meet it too, and swamp the span's other shards.
		if round+1 == maxRounds || !sched.Sleep(ctx, r.rt, sched.Jitter(r.rt, pause)) {
			return err
		}
	}
	return r.write(ctx, p.batch, 0)
}

// pools is what a relay is gathering, by tenant.
type pools struct {
	mu       sync.Mutex
	byTenant map[string]*pool
}

// pool is rows from any number of routers that are saved together.
type pool struct {
	batch rows.Batch
	// charged is its share of the relay's room. It holds that until it is done, even if its routers have given up.
	charged int64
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

// outcome waits for the shards that have some of a batch's rows, and returns the
// failure of any. A shard that is down thus neither fails nor delays the others.
func (r *Router) outcome(ctx context.Context, p *pool, batch *rows.Batch) error {
	// Usually the whole pool is saved at once, and nobody need look for their own rows in it.
	done := r.rt.Wait(ctx, p.done, 2*relayTick)
	if !r.rt.Wait(ctx, p.begun, sched.Forever) {
		return ctx.Err()
	}
	for i := range p.pieces {
		in := &p.pieces[i]
		isIn := func(s *rows.Handle) bool { return in.record.Keys.Contains(s.Key) }
		if (done && in.err == nil) || !slices.ContainsFunc(batch.Series, isIn) {
			continue
		}
		if !r.rt.Wait(ctx, in.done, sched.Forever) {
			return ctx.Err()
		}
		if in.err != nil {
			return fmt.Errorf("%w: %s", errUnsaved, in.err.Error()) // the relay has acted on any newer records in it
		}
	}
	return nil
}

// gather adds a batch, which must not be empty, to the pool that is saved at the next tick. A full pool gets a successor.
func (r *Router) gather(tenant string, batch *rows.Batch, charged int64) *pool {
	r.pools.mu.Lock()
	defer r.pools.mu.Unlock()
	p := r.pools.byTenant[tenant]
	if p == nil || p.batch.Len() >= r.maxMessageRows() {
		p = &pool{begun: make(chan struct{}), done: make(chan struct{})}
		r.pools.byTenant[tenant] = p
		r.rt.Go(func() { r.empty(tenant, p) })
	}
	p.batch.AddAll(batch)
	p.charged += charged
	return p
}

func (r *Router) empty(tenant string, p *pool) {
	sched.Sleep(r.life, r.rt, relayTick-r.rt.Uptime()%relayTick)
	r.pools.mu.Lock()
	if r.pools.byTenant[tenant] == p {
		delete(r.pools.byTenant, tenant)
	}
	r.pools.mu.Unlock()

	pieces := cut(r.view.Shards(hull(&p.batch)), &p.batch)
	for _, in := range pieces {
		p.pieces = append(p.pieces, pooledPiece{piece: in, done: make(chan struct{})})
	}
	ctx, cancel := r.step(r.life, replicateTimeout, func() bool {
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
	r.relayRoom.Give(tenant, p.charged)
	close(p.done)
}

func (r *Router) serveRelay(ctx context.Context, req *relayRequest) (*receipt, error) {
	if err := cmp.Or(ctx.Err(), r.cfg.Overloaded()); err != nil {
		return nil, err
	}
	if len(r.view.Table()) == 0 {
		return nil, ErrNotReady
	}
	r.view.OverhearLines(req.Lines)
	place := r.relayed.enter(ctx, req.Tenant, len(req.Bytes))
	if place == nil {
		r.turnAway()
		return nil, errRelayBusy
	}
	defer r.relayed.leave(place)
	memory := req.memory()
	if err := r.relayRoom.take(req.Tenant, memory); err != nil {
		r.relayRefusals.Inc()
		return nil, err
	}
	batch, err := rows.DecodeSpelled(req.Bytes, req.LabelBytes)
	if err != nil || batch.Len() == 0 {
		r.relayRoom.Give(req.Tenant, memory)
		return &receipt{}, err
	}
	err = r.outcome(ctx, r.gather(req.Tenant, batch, memory), batch)
	return &receipt{Tenants: r.tenantNews(req.Tenants)}, err
}
