package vitals

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A node that was cut off has no connections, old routes and rows to fetch. Clients that came
// straight back would wait for all that, so it stays unready until it is done, while others can serve them.

const (
	// Once it has its seats, it calls every node within greetSpread, at most maxGreetGap apart.
	// Seats return to one node after another, so a zone's handshakes do not come all at once.
	greetSpread, maxGreetGap = 4 * time.Second, 50 * time.Millisecond
	// maxGreeted is the most other nodes with which it does that. A zone's greetings grow with the square of the fleet.
	maxGreeted = 512
	// greetTimeout outlasts a dial that began while the node was cut off.
	greetTimeout = 4 * time.Second
	// maxRejoin is the longest that it stays unready for want of its seats or rows. It looks every rejoinLook.
	maxRejoin, rejoinLook = time.Minute, 250 * time.Millisecond
	// steadyLooks in a row must find it caught up. By then its partners have said what it lacks, and it has the newest routes.
	steadyLooks = 4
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
		for m.rt.Uptime() < deadline && !caughtUp() && !m.isStranded() {
			if !pause() {
				return
			}
		}
		m.rt.Go(func() {
			m.greet(ctx)
			close(greeted)
		})
		for looks := 0; looks < steadyLooks && pause(); {
			if looks++; m.rt.Uptime() < deadline && (!m.rt.Wait(ctx, greeted, 0) || !caughtUp()) {
				looks = 0
			} else if looks == 1 {
				refresh()
			}
		}
		m.mu.Lock()
		if m.rejoining = m.stranded(); m.rejoining { // for so short a time, perhaps, that noteStranded misses it
			m.wasStranded.Notify()
		}
		m.mu.Unlock()
	}
}

// TakesWork reports whether the node can commit writes, however slowly, and whether it is evicted all the same.
// One that is not evicted may still count as unreachable, since that verdict outlasts a cut.
func (m *Monitor) TakesWork() (works, evicted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	own := m.ownVerdict()
	return m.disk.found.Failure == "" && (own.State.Works() || own.State == health.Unreachable && !own.Evicted), own.Evicted
}

// greet opens the connections that requests use to every other node. That only saves
// their first calls some time, so it ends once the fleet is congested.
func (m *Monitor) greet(ctx context.Context) {
	calls := sched.NewGroup(m.rt)
	defer calls.Wait()
	var all ring
	all.update(m.cfg.Nodes(), m.cfg.Endpoint.Self())
	others := all.others
	if len(others) > maxGreeted {
		return
	}
	for _, n := range others {
		if !sched.Sleep(ctx, m.rt, min(greetSpread/time.Duration(len(others)), maxGreetGap)) || m.cfg.Endpoint.Congestion() > 1 {
			return
		}
		calls.Go(func() {
			ctx, cancel := m.rt.WithTimeout(ctx, greetTimeout)
			defer cancel()
			for _, lane := range []rpc.Lane{rpc.Small, rpc.Rows} {
				_, _ = ping.On(lane).Call(ctx, m.cfg.Endpoint, rpc.Address(*n), &struct{}{}) // the endpoint notes the outcome
			}
		})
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
