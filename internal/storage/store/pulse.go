package store

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
)

// Pulse returns how the log has done since the last call.
func (s *Store) Pulse() commit.Pulse { return s.pipeline.TakePulse() }

// WriteFailure returns a failure to write that is at most age old, and that no success has followed.
// The bucket counts only if withBucket is set.
func (s *Store) WriteFailure(age time.Duration, withBucket bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for source, t := range s.troubles {
		if t.err != nil && s.rt.Uptime() < t.at+age && (withBucket || source != bucketTrouble) {
			return t.err
		}
	}
	return nil
}
