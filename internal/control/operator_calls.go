package control

import (
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (t *term) drain(ctx context.Context, req *wire.DrainRequest) (*wire.Ordered, error) {
	s, err := t.amend(ctx, func(d *draft) error { return d.drain(req) })
	if err != nil {
		return nil, err
	}
	return t.spread(ctx, s)
}

func (t *term) forget(ctx context.Context, req *wire.ForgetRequest) (*wire.Ordered, error) {
	s, err := t.transact(ctx, func(d *draft) error {
		if isLate(req, d.nodes[req.Node]) {
			return wire.ErrLate
		}
		p := t.nodes[req.Node]
		live := p != nil && p.live(t.Runtime.Uptime())
		if d.Rebuilding && !live {
			return d.forgetAbsent(t.testimonies, req.Node)
		}
		return d.forget(req.Node, live)
	})
	if err != nil {
		return nil, err
	}
	return t.spread(ctx, s)
}

func (t *term) accept(ctx context.Context, req *wire.AcceptRequest) (*wire.Update, error) {
	s, err := t.amend(ctx, func(d *draft) error { return d.accept(req, d.latest) })
	if err != nil {
		return nil, err
	}
	var records []*quorum.Record
	for _, a := range req.Losses {
		records = append(records, s.table.Overlapping(a.Shard.Keys)...)
	}
	return t.update(s, records, s.Epoch), nil
}

func (t *term) throttle(ctx context.Context, req *wire.ThrottleRequest) (*wire.Ordered, error) {
	if req.BytesPerSecond < 0 {
		return nil, fmt.Errorf("%w: the rate is negative", wire.ErrRefused)
	}
	s, err := t.amend(ctx, func(d *draft) error {
		if d.BulkBytesPerSecond != req.BytesPerSecond && d.changedSince(req.Basis, d.Throttled) {
			return wire.ErrLate
		}
		d.publishOrders() // even for the same rate, which must overtake an abandoned request too
		d.BulkBytesPerSecond, d.Throttled = req.BytesPerSecond, d.Ordered
		return nil
	})
	if err != nil {
		return nil, err
	}
	return t.spread(ctx, s)
}

func (t *term) overview(context.Context, *wire.Empty) (*wire.Overview, error) {
	s := t.state.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	o := &wire.Overview{
		Active: t.Addr, Epoch: s.Epoch, Formed: len(s.table) > 0, Generation: s.Generation, Rebuilding: s.Rebuilding, Version: s.version(),
		Braked: t.braked, Unsteady: t.unsteady, Retention: s.Retention, BulkBytesPerSecond: s.bulkRate(), Shards: len(s.table),
	}
	if s.Rebuilding {
		v := t.testimonies.judge(s)
		o.Absent, o.Obstacle = t.testimonies.absent(v), t.testimonies.obstacle(v)
	}
	o.Moves, o.StandIns = s.unsettled()
	o.ReplaceAfter, o.Dealing = t.Policy.ReplaceAfter, t.halveAbove > 0
	o.Shelves, o.Stuck, o.Undealt = len(s.shelves), t.stuck, t.undealt
	kept, former := s.shelvesByNode()
	for _, id := range s.ids {
		n := t.presence(id).overview(s, id, t.Runtime.Uptime())
		n.HoldsZone = !n.Draining && !n.Node.Forgotten
		n.Shelves, n.FormerShelves, n.Changes = kept[id], former[id], s.nodes[id].changes()
		for _, start := range s.suspension(id).Unwitnessed {
			n.Awaits = append(n.Awaits, start.Unheard...)
		}
		o.Nodes = append(o.Nodes, n)
	}
	return o, nil
}
