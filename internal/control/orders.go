package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An operator's drains, throttle and forgets must outlive control's disks, so every node stores them.

const (
	// orderTimeout is how long an operator's call waits for the nodes to store it, and orderPoll how often it looks.
	orderTimeout = 1500 * time.Millisecond
	orderPoll    = 10 * time.Millisecond
)

func (s *state) orders() wire.Orders {
	o := s.lastOrders()
	o.BulkBytesPerSecond, o.Draining = s.BulkBytesPerSecond, slices.Clone(s.DrainOnReturn)
	for _, id := range s.ids {
		if s.nodes[id].Draining {
			o.Draining = append(o.Draining, id)
		}
	}
	return o
}

// ordersAfter returns the orders if they are newer than a version, and the cluster has formed.
func (s *state) ordersAfter(version quorum.Epoch) *wire.Orders {
	if version >= s.Ordered || len(s.table) == 0 {
		return nil
	}
	return new(s.orders())
}

// publishOrders gives the orders a new version. Every node is told.
func (d *draft) publishOrders() {
	log := d.lastOrders().History()
	d.Ordered = d.nextEpoch()
	d.OrderLog = log.With(d.Writer, d.Ordered)
	for _, id := range d.ids {
		d.told[id] = true
	}
}

// adoptOrders gives a version to the orders that an earlier release has stored.
func (s *state) adoptOrders() {
	if o := s.orders(); o.Version == 0 && (o.BulkBytesPerSecond > 0 || len(o.Draining) > 0) {
		s.Ordered = s.Epoch
	}
}

// newestOrders returns those that a rebuild is to keep. An empty control's own came after all that the witnesses know.
func (ts testimonies) newestOrders(s *state) wire.Orders {
	own := s.orders()
	var newest wire.Orders
	for _, w := range ts.witnesses() {
		if o := w.Orders; o.Version > newest.Version && (len(s.table) == 0 || !own.Follows(o.Writer(), o.Version)) {
			newest = o
		}
	}
	switch {
	case len(s.table) == 0:
		newest.Draining = slices.Concat(newest.Draining, own.Draining)
		newest.BulkBytesPerSecond = cmp.Or(own.BulkBytesPerSecond, newest.BulkBytesPerSecond)
	case newest.Version == 0:
		return own
	default:
		return s.repeatOrders(own.Parting(newest), newest)
	}
	return newest
}

// repeatOrders applies to o the commands that the state has been given after a version.
func (s *state) repeatOrders(after quorum.Epoch, o wire.Orders) wire.Orders {
	if s.Throttled > after {
		o.BulkBytesPerSecond = s.BulkBytesPerSecond
	}
	for _, id := range s.ids {
		if entry := s.nodes[id]; entry.Drained > after {
			o.Draining = slices.DeleteFunc(slices.Clone(o.Draining), func(n quorum.NodeID) bool { return n == id })
			if entry.Draining {
				o.Draining = append(o.Draining, id)
			}
		}
	}
	return o
}

// recoverOrders gives a rebuilt control its orders. Their new version overrules whatever a silent node remembers.
func (d *draft) recoverOrders(o wire.Orders) {
	d.BulkBytesPerSecond, d.DrainOnReturn = o.BulkBytesPerSecond, nil
	for _, id := range o.Draining {
		if d.nodes[id] == nil {
			d.DrainOnReturn = append(d.DrainOnReturn, id)
		} else {
			d.editNode(id).Draining = true
		}
	}
	d.publishOrders()
	d.OrderLog, d.Throttled = nil, 0
}

// resumeDrain drains a node that has just registered, if a rebuild knew of its drain and nothing else of it.
func (d *draft) resumeDrain(id quorum.NodeID) {
	if i := slices.Index(d.DrainOnReturn, id); i >= 0 {
		d.DrainOnReturn = slices.Concat(d.DrainOnReturn[:i], d.DrainOnReturn[i+1:])
		d.editNode(id).Draining = true
	}
}

// drained reports whether a node is draining and holds nothing. It may be off, and counts toward no majority.
func (s *state) drained(id quorum.NodeID) bool {
	return s.nodes[id].Draining && len(s.involving[id]) == 0 && len(s.shelves.Involving(id)) == 0
}

// tooFewNodes is why a drain stands still.
const tooFewNodes = "fewer than three nodes would be left; add a node, or undo the drain"

// neededDespiteDrain returns the draining nodes without which rows could not have three copies, now that others
// are forgotten. Those that are away come last. The caller holds t.mu.
func (t *term) neededDespiteDrain(s *state) []quorum.NodeID {
	var draining, away []quorum.NodeID
	missing := quorum.Replicas
	for _, id := range s.ids {
		quiet, _ := t.presence(id).quiet(t.Runtime.Uptime())
		switch entry := s.nodes[id]; {
		case entry.Node.Forgotten:
		case entry.Draining && quiet >= t.Policy.StandInAfter:
			away = append(away, id)
		case entry.Draining:
			draining = append(draining, id)
		default:
			missing--
		}
	}
	draining = append(draining, away...)
	return draining[:min(max(missing, 0), len(draining))]
}

// spread waits a while for the orders of s to reach enough disks to survive a rebuild.
func (t *term) spread(ctx context.Context, s *state) (*wire.Ordered, error) {
	t.replan.Notify()
	safe, err := t.awaitStored(ctx, s, func(hb *wire.Heartbeat) bool { return hb.OrdersStored >= s.Ordered })
	return &wire.Ordered{Provisional: !safe}, err
}

// awaitStored waits a while for enough nodes to report that they have stored something of s, and reports whether they have.
func (t *term) awaitStored(ctx context.Context, s *state, stored func(*wire.Heartbeat) bool) (bool, error) {
	deadline := t.Runtime.Uptime() + orderTimeout
	for !s.Rebuilding && len(s.table) > 0 {
		latest := t.state.Load()
		if latest.Rebuilding || latest.Generation != s.Generation {
			return false, wire.ErrBehind // s came from old copies of control's disks
		}
		t.mu.Lock()
		safe := t.survivesRebuild(latest, stored)
		t.mu.Unlock()
		if safe {
			return true, nil
		}
		if t.Runtime.Uptime() >= deadline || !sched.Sleep(ctx, t.Runtime, orderPoll) {
			break
		}
	}
	return false, nil
}

// lastOrders returns the version of the state's orders and their log, without their contents.
func (s *state) lastOrders() wire.Orders { return wire.Orders{Version: s.Ordered, Log: s.OrderLog} }
