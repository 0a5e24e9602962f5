package store

import "github.com/corvane-telemetry/stemma/internal/sys/sched"

// ProbeLocks returns unless the store is deadlocked. It waits for no disk and no bucket.
func (s *Store) ProbeLocks() { sched.ProbeLocks(&s.mu) }
