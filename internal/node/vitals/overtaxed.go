package vitals

import (
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A weak node's clients are the one load that any other node can take, while the writes of its shards may have no other
// member to go to. So it sends them away once they suffer, long before it would be evicted. journal/weak-routers.md has the figures.

const (
	// It does so only while at most one node in fewWeakAmong is weak, since the others get those clients.
	fewWeakAmong = 4
	// laggedFor is how long a node counts as weak after it has lagged. It stops lagging as soon as its clients have gone.
	laggedFor = 10 * time.Second
)

var errOvertaxed = errors.New("the node is much slower than most others, and has kept its clients waiting")

// LagsAlone reports whether the node's calls are late and other nodes' are not. It is then itself that is short of CPU, and not the fleet.
func (m *Monitor) LagsAlone() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lagsAlone()
}

func (m *Monitor) lagsAlone() bool {
	if m.cfg.Endpoint.Congestion() < rpc.ShortOfCPU {
		return false
	}
	nodes, weak := 1, 0
	for _, p := range m.witnesses() {
		if nodes++; p.weak {
			weak++
		}
	}
	return nodes >= fewWeakAmong && fewWeakAmong*weak < nodes
}

// isWeak is what the node tells those that watch it. One that has sent its clients away must not pass for having room for theirs.
func (m *Monitor) isWeak() bool {
	return m.overtaxed || m.cfg.Endpoint.Congestion() >= rpc.ShortOfCPU
}

// isAmongFewSlow reports whether control finds the node slow, and few others.
func (m *Monitor) isAmongFewSlow() bool {
	var slow int
	for _, v := range m.current() {
		if v.State == health.Slow {
			slow++
		}
	}
	return m.ownVerdict().State == health.Slow && slow > 0 && fewWeakAmong*slow <= m.nodes
}

// judgeBurden is told whether clients have just been kept waiting. The caller holds m.mu, as for the three above.
func (m *Monitor) judgeBurden(waiting bool) {
	now := m.rt.Uptime()
	if m.lagsAlone() {
		m.laggedTill = now + laggedFor
	}
	m.overtaxed = (m.overtaxed || waiting) && (now < m.laggedTill || m.isAmongFewSlow())
}
