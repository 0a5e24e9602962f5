package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// healingHeardFor is how long a node counts as healing after the last message that said so.
const healingHeardFor = 3 * time.Second

// healers tracks which nodes are busy catching up. Every message says that of its sender.
type healers struct {
	rt sched.Runtime
	// ownTill is the uptime until which this node is.
	ownTill atomic.Int64
	// till has that uptime for the others, as a time.Duration by NodeID. It is nearly always empty.
	till sync.Map
}

func (h *healers) includeSelf() bool { return int64(h.rt.Uptime()) < h.ownTill.Load() }

func (h *healers) heard(n quorum.NodeID, healing bool) {
	if healing {
		h.till.Store(n, h.rt.Uptime()+healingHeardFor)
	} else if _, was := h.till.Load(n); was {
		h.till.Delete(n)
	}
}

// SayHealing has this node's messages say, for at least so long from now, that it is busy catching up.
func (e *Endpoint) SayHealing(d time.Duration) {
	till := &e.healers.ownTill
	till.Store(max(till.Load(), int64(e.healers.rt.Uptime()+d))) // a race only shortens it until the next call
}

// Healing reports whether n, which may be this node, is busy catching up. It serves, but a request is better off elsewhere.
func (e *Endpoint) Healing(n quorum.NodeID) bool {
	if n == e.self {
		return e.healers.includeSelf()
	}
	till, ok := e.healers.till.Load(n)
	return ok && e.healers.rt.Uptime() < till.(time.Duration)
}
