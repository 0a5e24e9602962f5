package store

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Pulse returns how the log has done since the last call.
func (s *Store) Pulse() commit.Pulse { return s.pipeline.TakePulse() }

// WriteFailure returns a failure to write that is at most age old, and that no success has followed.
// The bucket counts only if withBucket is set.
func (s *Store) WriteFailure(age time.Duration, withBucket bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for source, t := range s.troubles {
		recent := s.rt.Uptime() < t.at+age || s.flushFailed && disk.Hung(t.err) // the next attempt may be hanging too
		if t.err != nil && recent && (withBucket || source != bucketTrouble) {
			return t.err
		}
	}
	return nil
}

// RefusesCommits reports whether the last commit has failed or hangs, or there is no room for one since flushes fail.
func (s *Store) RefusesCommits() bool {
	// A failure counts until the slowest sender would have tried again.
	const hungAfter, failureLife = 3 * time.Second, 90 * time.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.troubles[logTrouble]
	return (last.err != nil && s.rt.Uptime() < last.at+failureLife) || s.pipeline.Hangs(hungAfter) || (s.flushFailed && s.headsFull())
}
