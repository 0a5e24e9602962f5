package vitals

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A node that was cut off has no connections, old routes and rows to fetch. Clients that came
// straight back would wait for all that, so it stays unready until it is done, while others can serve them.

const (
	// greetGap is the pause between its first calls to each node, so that a zone's handshakes do not come all at once.
	greetGap = 10 * time.Millisecond
	// greetTimeout outlasts a dial that began while the node was cut off.
	greetTimeout = 4 * time.Second
	// maxRejoin is the longest that it stays unready for want of its seats or rows. It looks every rejoinLook.
	maxRejoin, rejoinLook = 30 * time.Second, 250 * time.Millisecond
)

var errRejoining = errors.New("the node was cut off, and is reconnecting and catching up")

// Rejoin sees the node through each return, until ctx ends. caughtUp reports whether it
// has its seats and their rows again, and refresh has the routes read anew.
func (m *Monitor) Rejoin(ctx context.Context, caughtUp func() bool, refresh func()) {
	pause := func() bool {
		m.cfg.Endpoint.SayHealing(2 * rejoinLook)
		return sched.Sleep(ctx, m.rt, rejoinLook)
	}
	for m.rt.Wait(ctx, m.wasStranded, sched.Forever) && ctx.Err() == nil {
		for m.isStranded() {
			if !pause() {
				return
			}
		}
		m.rt.Wait(ctx, m.wasStranded, 0) // that is of the outage which has just ended
		greeted, deadline := make(chan struct{}), m.rt.Uptime()+maxRejoin
		m.rt.Go(func() {
			m.greet(ctx)
			close(greeted)
		})
		for done := false; !done && pause(); {
			done = (m.rt.Wait(ctx, greeted, 0) && caughtUp()) || m.rt.Uptime() > deadline
			refresh()
		}
		m.mu.Lock()
		m.rejoining = m.stranded()
		m.mu.Unlock()
	}
}

// greet opens the connections that requests use to every other node.
func (m *Monitor) greet(ctx context.Context) {
	calls := sched.NewGroup(m.rt)
	defer calls.Wait()
	for _, n := range new(ring).of(m.cfg.Nodes(), m.cfg.Endpoint.Self()) {
		calls.Go(func() {
			ctx, cancel := m.rt.WithTimeout(ctx, greetTimeout)
			defer cancel()
			for _, lane := range []rpc.Lane{rpc.Rows, rpc.Small, rpc.Small} {
				_, _ = ping.On(lane).Call(ctx, m.cfg.Endpoint, rpc.Address(*n), &struct{}{}) // the endpoint notes the last outcome
			}
		})
		if !sched.Sleep(ctx, m.rt, greetGap) {
			return
		}
	}
}

// noteStranded begins a return if the node is cut off.
func (m *Monitor) noteStranded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stranded() {
		m.rejoining = true
		m.wasStranded.Notify()
	}
}

func (m *Monitor) isStranded() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stranded()
}

// othersAreCold reports whether the watched nodes that were not cut off with this one are no
// better off, as after an outage of the whole network. The caller holds m.mu.
func (m *Monitor) othersAreCold() bool {
	others := m.witnesses()
	if e := m.cfg.Endpoint; e.SpansZones() {
		others = slices.DeleteFunc(others, func(p *peer) bool { return e.Near(p.node.ID) })
	}
	return len(others) > 0 && !slices.ContainsFunc(others, func(p *peer) bool { return !m.cfg.Endpoint.Healing(p.node.ID) })
}
