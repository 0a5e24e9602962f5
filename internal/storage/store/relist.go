package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A start on an empty or old disk lists the bucket again, at pauses that double from firstRelist to lastRelist.
const (
	firstRelist = 250 * time.Millisecond
	lastRelist  = 5 * time.Minute
)

const owedListPatience = 30 * time.Second

// Behind reports whether the disk is empty, or older than one on which a witness saw so many commits.
func (b Boot) Behind(witnessed uint64) bool { return b.Disk == 0 || b.Commits < witnessed }

// mayOutliveCover reports whether an unlisted file must stay although listed parts cover it. An old
// index lists the inputs of a merge that it never saw. Their DELETEs may be on their way, and the file
// is then the only copy. Nothing proves an index current at a start, so only the files that it removed itself may go.
func (s *Store) mayOutliveCover(f *file) bool {
	switch {
	case f.part != nil:
		return false
	case s.firstLook() != nil:
		return !s.firstLook().removed[f.fileKey]
	default:
		return s.deletesPending
	}
}

func isPart(object disk.Entry) bool {
	_, _, ok := part.ParseName(object.Name)
	_, isPack := pack.ParseName(object.Name)
	return ok || isPack
}

// runRelister notices parts that vanish soon after a start on an empty or old disk. The process
// before may have sent a DELETE that this disk knows nothing of, and S3 may carry it out late.
// The node would otherwise count that part as a copy until its next scrub.
func (s *Store) runRelister(ctx context.Context) {
	for pause := firstRelist; pause <= lastRelist && sched.Sleep(ctx, s.rt, pause); pause *= 2 {
		if err := s.relist(ctx); err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("could not check the bucket again", "err", err)
		}
	}
	s.locked(func() { s.deletesPending = false })
}

func (s *Store) relist(ctx context.Context) error {
	if err := s.scrubbing.Acquire(ctx); err != nil {
		return err
	}
	defer s.scrubbing.Release()
	_, err := s.checkBucket(ctx, nil)
	return err
}

// checkBucket lists the bucket, and reconciles the index with it. The caller holds s.scrubbing.
func (s *Store) checkBucket(ctx context.Context, pass *ScrubPass) (ScrubReport, error) {
	listed := s.pinParts(func(*Part) bool { return true })
	listing := ctx
	if s.cfg.RemoteBucket && pass != nil && !pass.awaitsListing {
		var cancel context.CancelFunc
		listing, cancel = s.rt.WithTimeout(ctx, owedListPatience)
		defer cancel()
	}
	objects, err := s.cfg.Bucket.List(listing)
	if err != nil {
		var report ScrubReport
		files := filesOf(listed)
		s.unpinAll(listed)
		if pass != nil && !errors.Is(err, bucket.ErrAway) { // the index names the parts, and they may be readable all the same
			err = errors.Join(err, s.verifyFiles(ctx, files, pass, &report))
		}
		return report, fmt.Errorf("list the bucket: %w", err)
	}
	return s.reconcile(ctx, objects, listed, pass)
}
