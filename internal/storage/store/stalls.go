package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// changes has the uptimes at which the changes to the index and the bucket that are under way began. None of them can be given up.
type changes struct {
	mu    sync.Mutex
	began []time.Duration
}

// Stalled returns how long the oldest change to the index or to a local bucket has taken so far. No flush ends behind one that hangs.
func (s *Store) Stalled() time.Duration {
	now := s.rt.Uptime()
	s.changing.mu.Lock()
	defer s.changing.mu.Unlock()
	if len(s.changing.began) == 0 {
		return 0
	}
	return now - s.changing.began[0]
}

// beginChange times a change until end is called.
func (s *Store) beginChange() (end func()) {
	c, now := &s.changing, s.rt.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.began = append(c.began, now)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		at := slices.Index(c.began, now)
		c.began = slices.Delete(c.began, at, at+1)
	}
}

// changeBucket runs a change to the bucket, and times it unless that is remote.
func (s *Store) changeBucket(change func() error) error {
	if !s.IsRemote() {
		defer s.beginChange()()
	}
	return change()
}

// createObject begins an upload whose changes to a local bucket are timed.
func (s *Store) createObject(ctx context.Context, name string) (_ bucket.Upload, err error) {
	if s.IsRemote() {
		return s.cfg.Bucket.Create(ctx, name)
	}
	defer s.beginChange()()
	u := &timedUpload{store: s}
	if u.Upload, err = s.cfg.Bucket.Create(pace.OnWriteWait(ctx, u.pause), name); err != nil {
		return nil, err
	}
	return u, nil
}

// timedUpload leaves its waits for the write budget out of the time, since those say nothing of the disk.
type timedUpload struct {
	bucket.Upload
	store *Store
	// end is nil unless a change is being timed.
	end func()
}

func (u *timedUpload) Commit() error { return u.timed(u.Upload.Commit) }

func (u *timedUpload) Place() error { return u.timed(u.Upload.Place) }

func (u *timedUpload) timed(change func() error) error {
	u.end = u.store.beginChange()
	err := change()
	u.end()
	u.end = nil
	return err
}

func (u *timedUpload) pause() (resume func()) {
	if u.end == nil {
		return func() {}
	}
	u.end()
	return func() { u.end = u.store.beginChange() }
}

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
