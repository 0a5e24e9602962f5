package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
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

func (s *Store) createObject(ctx context.Context, name string) (upload bucket.Upload, err error) {
	err = s.changeBucket(func() (err error) {
		upload, err = s.cfg.Bucket.Create(ctx, name)
		return err
	})
	return upload, err
}
