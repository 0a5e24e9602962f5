package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	Lines   calendar.Lines   `cbor:"20,keyasint"`
	Tenants *tenant.Policies `cbor:"21,keyasint,omitempty"`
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
	err = r.outcome(ctx, r.gather(&r.relayPools, req.Tenant, batch, relayTick-r.rt.Uptime()%relayTick, r.maxMessageRows(), memory), batch)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %s", errUnsaved, err.Error()) // the relay has acted on any newer records in it
	}
	return &receipt{Tenants: r.tenantNews(req.Tenants)}, err
}
