package store

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// retryInterval is how soon background work is tried again after it fails.
const retryInterval = time.Second

// runJanitor deletes garbage, closes readers, checks files that gave I/O errors, and records abandoned writes.
func (s *Store) runJanitor(ctx context.Context) {
	for ctx.Err() == nil {
		err := s.saveAbandoned()
		s.checkSuspects(ctx)
		next := s.deleteGarbage(ctx)
		if err != nil {
			next = sooner(next, retryInterval)
		}
		s.rt.Wait(ctx, s.wakeJanitor, next)
	}
}

// deleteGarbage deletes the files that nothing needs any more, and returns how
// soon there will be more to do.
func (s *Store) deleteGarbage(ctx context.Context) (next time.Duration) {
	next = sched.Forever
	var due []*file
	s.mu.Lock()
	now, isClosing := s.rt.Uptime(), s.state >= closing
	s.garbage = slices.DeleteFunc(s.garbage, func(f *file) bool {
		switch {
		case f.pins > 0 || f.part != nil || s.files[f.fileKey] != f:
			f.doomed = false // collect will be called again if it needs to be
		case f.leased > now && !isClosing:
			next = sooner(next, f.leased-now)
			return false
		default:
			f.offered, due = nil, append(due, f)
		}
		return true
	})
	s.mu.Unlock()

	s.closeReaders(maxOpenParts)
	for _, f := range due {
		err := s.cfg.Bucket.Delete(ctx, f.name())
		s.mu.Lock()
		if err == nil {
			s.untrack(f)
		} else {
			s.garbage, next = append(s.garbage, f), sooner(next, retryInterval)
		}
		s.mu.Unlock()
	}
	return next
}

// sooner returns the shorter of two waits, of which the first may be sched.Forever.
func sooner(a, b time.Duration) time.Duration {
	if b = max(b, 0); a == sched.Forever {
		return b
	}
	return min(a, b)
}
