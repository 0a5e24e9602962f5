package repair

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// cutHeadsFor ends the shared shards' heads when a partner begins to miss writes. No log is shipped before cluster version 8,
// so the partner will have them flushed, and those parts should hold little that it has. Store.BeginOutage serves only this.
func (r *Repairer) cutHeadsFor(silent quorum.NodeID, shared []*quorum.Record) {
	if r.view.ClusterVersion() >= compat.V8 {
		return
	}
	for _, rec := range shared {
		r.store.BeginOutage(rec.Keys, r.flushDelay(silent))
	}
}

// flushDelay returns how long a head that is cut for a silent partner may wait for its flush. When a zone is lost
// every head of every node is cut, just as that zone's clients arrive. Nothing waits for those flushes, so they trickle.
func (r *Repairer) flushDelay(silent quorum.NodeID) time.Duration {
	const least, spread = 10 * time.Second, 2 * time.Minute
	if !r.cfg.Endpoint.CutOff(silent) {
		return 0
	}
	return least + time.Duration(r.rt.Uint64()%uint64(spread))
}
