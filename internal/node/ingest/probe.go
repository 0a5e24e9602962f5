package ingest

import "github.com/corvane-telemetry/stemma/internal/sys/sched"

// ProbeLocks returns unless the write path is deadlocked. It waits for no disk and no peer.
func (r *Router) ProbeLocks() {
	sched.ProbeLocks(&r.mu, &r.streams, &r.admission.mu, &r.senders.mu, &r.relayPools.mu, &r.ticking.mu, &r.bundles.mu)
}
