package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A store whose index is intact and current begins without its bucket's listing if the bucket is away.
// It commits to its log, and reconciles the index with the bucket once that is back.

// listBucket takes the listing for Begin, unless the bucket is away.
func (s *Store) listBucket(ctx context.Context) (err error) {
	s.found.objects, err = s.cfg.Bucket.List(ctx)
	if s.found.unlisted = err; errors.Is(err, bucket.ErrAway) {
		return nil
	}
	return err
}

// requireListing fails while the bucket is away, if the parts in it may have rows that the index does not know of.
func (s *Store) requireListing(ctx context.Context, start Start) error {
	if needsParts := s.boot.Damaged || s.boot.Behind(start.Commits); s.found.unlisted == nil || !needsParts {
		return nil
	}
	if err := s.listBucket(ctx); err != nil {
		return err
	}
	if s.found.unlisted != nil {
		return fmt.Errorf("a damaged or old disk cannot start without its parts: %w", s.found.unlisted)
	}
	return nil
}

// reconcileWithListing reconciles the index with the start's listing, or notes that this is still to be done.
func (s *Store) reconcileWithListing(ctx context.Context) error {
	if s.found.unlisted != nil {
		s.locked(func() { s.unreconciled = &found{removed: s.found.removed} })
		return nil
	}
	s.locked(func() { s.unreconciled = nil })
	_, err := s.reconcile(ctx, s.found.objects, s.pinParts(func(*Part) bool { return true }), nil)
	return err
}

// reconcileLater does what Begin could not, as soon as the bucket is back.
func (s *Store) reconcileLater(ctx context.Context) {
	for sched.Sleep(ctx, s.rt, retryInterval) {
		if s.relist(ctx) == nil {
			s.locked(func() { s.unreconciled = nil })
			return
		}
	}
}

// firstLook returns what Open found, for as long as the bucket may have files that the last process was about
// to delete, and otherwise nil. The caller holds s.mu.
func (s *Store) firstLook() *found {
	if s.state == opened {
		return s.found
	}
	return s.unreconciled
}

// BucketAway returns an error while a remote bucket does not answer.
func (s *Store) BucketAway() error { return s.cfg.BucketAway() }
