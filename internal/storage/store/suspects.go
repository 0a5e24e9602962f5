package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// suspectsAtOnce is how many files that gave errors are checked together. Most of a check is pauses.
const suspectsAtOnce = 16

// suspects are the files that a read has failed on, until a check has shown what they hold. Store.mu guards it.
type suspects struct {
	waiting, checking []*file
	// failing counts the checks under way, a scrub's too, that have met a failure.
	failing int
	// spares has the unlisted files that wait for a check of the parts that cover them, and settling says that a task is at it (covered.go).
	spares   []*stray
	settling bool
}

// Unconfirmed reports whether a read of a part has failed, and its check has not ended. The store may then
// hold less than it says, so its copies must not be counted. It goes on serving them.
func (s *Store) Unconfirmed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	holdsRows := func(f *file) bool { return f.part != nil && !f.part.Extent.IsEmpty() }
	return s.suspects.failing > 0 || slices.ContainsFunc(s.suspects.checking, holdsRows) || slices.ContainsFunc(s.suspects.waiting, holdsRows)
}

// NeedsCheck reports whether a read failed through the disk or the server, so that the part may not be a copy.
func NeedsCheck(err error) bool { return disk.Unreadable(err) || bucket.Unexplained(err) }

// suspect has a file checked in the background.
func (s *Store) suspect(f *file) {
	s.locked(func() {
		if !slices.Contains(s.suspects.waiting, f) {
			s.suspects.waiting = append(s.suspects.waiting, f)
		}
	})
	s.wakeJanitor.Notify()
}

// checkSuspects starts a check of each file that gave an error. One may wait minutes for S3, and holds up no other.
func (s *Store) checkSuspects(ctx context.Context) {
	var due []*file
	s.locked(func() {
		all := &s.suspects
		all.waiting = slices.DeleteFunc(all.waiting, func(f *file) bool {
			if len(all.checking) == suspectsAtOnce || slices.Contains(all.checking, f) {
				return false
			}
			due, all.checking = append(due, f), append(all.checking, f)
			return true
		})
	})
	for _, f := range due {
		s.tasks.Go(func() { s.checkSuspect(ctx, f) })
	}
	s.checkSpares(ctx)
}

// checkSuspect waits out a bucket that is away, or gives no object. After any other failure, a reader will report the file again.
func (s *Store) checkSuspect(ctx context.Context, f *file) {
	for {
		_, _, err := s.verifyFile(ctx, f)
		if undecided := errors.Is(err, bucket.ErrAway) || bucket.Unexplained(err); !undecided || !sched.Sleep(ctx, s.rt, retryInterval) {
			break
		}
	}
	s.locked(func() {
		s.suspects.checking = slices.DeleteFunc(s.suspects.checking, func(other *file) bool { return other == f })
	})
	s.wakeJanitor.Notify()
}
