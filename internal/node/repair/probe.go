package repair

import "github.com/corvane-telemetry/stemma/internal/sys/sched"

// ProbeLocks returns unless repair is deadlocked. It waits for no disk and no peer.
func (r *Repairer) ProbeLocks() { sched.ProbeLocks(&r.mu) }
