package census

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
)

// A heal fills links and queues, so a node that misses a time limit need not be down.

// rollLimit returns how long a node has to answer the roll call.
func (t *Taker) rollLimit(id quorum.NodeID, last *wire.Overview) time.Duration {
	switch e := t.cfg.Endpoint; {
	case last.Of(id).Health.State == health.Slow && last.Of(id).Quiet < 2*longestPing:
		return longestPing
	case e.Unreachable(id):
		return min(e.Stretch(suspectPingTimeout), longestPing)
	default:
		return min(e.Stretch(PingTimeout), longestPing)
	}
}

// noteLate marks the witnesses that ran out of time, although this node and control have both lately heard from them.
func (t *Taker) noteLate(witnesses []Witness, o *wire.Overview) {
	for i, w := range witnesses {
		if errors.Is(w.Err, ask.ErrNoAnswer) && !t.cfg.Endpoint.Unreachable(w.ID) {
			n := o.Of(w.ID)
			witnesses[i].Late = n.Health.State.Works() && (n.Live || n.Health.State == health.Slow && n.Quiet < 2*longestPing)
		}
	}
}

// IsLate reports whether a node that has no report is known to be running all the same.
func (c *Census) IsLate(id quorum.NodeID) bool {
	i, found := slices.BinarySearchFunc(c.Nodes, id, Witness.compareID)
	return found && c.Nodes[i].Late
}

// WhySilent says why a node has no report.
func (c *Census) WhySilent(id quorum.NodeID) string {
	return phrase.Choose(c.IsLate(id), "is slow to answer", "is down")
}
