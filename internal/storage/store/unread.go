package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Of some files nobody can say which rows they have: a part that was found with no readable
// footer, a pack with no table, and the log segments of keep.go. No word of another node about some writes
// can clear them. They are read again now and then, and kept until every saved row that they may have has been read back elsewhere.

const givingUp = "giving up a file that cannot be read, since no row is short of a copy"

// unreadObject is a file in the bucket whose contents are not known.
type unreadObject struct {
	size int64
	// since is the uptime from which it has had that size.
	since time.Duration
	// givenUp says that it is only there because the disk refuses to delete it.
	givenUp bool
}

// Unread names, in order, the files whose contents are not known. Any of them may have the last copy of a row.
func (s *Store) Unread() []string {
	names := s.UnreadObjects()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.loud() {
			names = append(names, segment.Name(seg.Number))
		}
	}
	slices.Sort(names)
	return names
}

// UnreadObjects is those of them that are in the bucket.
func (s *Store) UnreadObjects() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.unreadObjects))
}

// noteUnread remembers the files of unknown contents in a listing whose strays have been adopted.
func (s *Store) noteUnread(objects []disk.Entry) {
	unread := map[string]unreadObject{}
	var failed bool
	s.locked(func() {
		for _, o := range objects {
			f := s.fileNamed(o.Name)
			if untracked := f == nil && o.Err != nil && isPart(o); untracked || f != nil && f.part != nil && f.part.unread() {
				seen, ok := s.unreadObjects[o.Name]
				if !ok || seen.size != o.Size {
					seen = unreadObject{size: o.Size, since: s.rt.Uptime()}
				}
				unread[o.Name], failed = seen, failed || untracked
			}
		}
		s.unreadObjects = unread
	})
	if failed {
		s.recheckStrays()
	}
}

// fileNamed returns the part's file that has a name, if the store tracks it. The caller holds s.mu.
func (s *Store) fileNamed(name string) *file {
	if day, id, ok := part.ParseName(name); ok {
		return s.files[fileKey{day, id}]
	}
	return nil
}

// UnreadOutside returns those of the UnreadObjects that can have no rows of some times. Only a part's name says which day its rows are of.
func (s *Store) UnreadOutside(lost ...extent.Period) []string {
	return slices.DeleteFunc(s.UnreadObjects(), func(name string) bool {
		day, _, isPart := part.ParseName(name)
		return slices.ContainsFunc(lost, func(p extent.Period) bool { return !isPart || p.MinTime <= day.End() && day.Start() <= p.MaxTime })
	})
}

// DropUnread tries once more to read some of the UnreadObjects, and deletes those that it still cannot.
// The caller has had three copies read back of every saved row that they may have.
func (s *Store) DropUnread(ctx context.Context, names []string) error {
	if !s.isRunning() {
		return ErrClosed
	} else if len(names) == 0 {
		return nil
	}
	if err := s.scrubbing.Acquire(ctx); err != nil {
		return err
	}
	defer s.scrubbing.Release()
	if _, err := s.checkBucket(ctx, nil); err != nil {
		return err
	}
	var unread map[string]unreadObject
	s.locked(func() { unread = maps.Clone(s.unreadObjects) })
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(unread)) {
		if slices.Contains(names, name) && s.rt.Uptime() >= unread[name].since+s.cfg.KeepUnread {
			errs = append(errs, s.dropUnreadObject(ctx, name))
		}
	}
	if len(errs) > 0 {
		_, err := s.checkBucket(ctx, nil) // to see what is left
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (s *Store) dropUnreadObject(ctx context.Context, name string) error {
	if id, ok := pack.ParseName(name); ok {
		return s.dropPack(ctx, id)
	}
	var f *file
	if s.locked(func() { f = s.fileNamed(name) }); f == nil {
		return s.giveUp(ctx, name)
	}
	defer hold(s.shrinking)()
	var unread bool
	if s.locked(func() { unread = f.part != nil && f.part.unread() }); !unread {
		return nil
	}
	s.cfg.Log.Warn(givingUp, "file", name)
	files := []lineage.PartID{f.id}
	return s.editDay(index.Day{Day: f.day, Removed: files, Tombstones: []index.Tombstone{{Files: files}}})
}

// giveUp deletes an unread file that the index does not list. If the disk refuses, nothing waits for that file any more.
func (s *Store) giveUp(ctx context.Context, name string) error {
	err := s.cfg.Bucket.Delete(ctx, name)
	if err != nil && !disk.Unreadable(err) {
		return err
	}
	var o unreadObject
	s.locked(func() {
		o = s.unreadObjects[name]
		s.unreadObjects[name] = unreadObject{o.size, o.since, true}
	})
	if !o.givenUp {
		s.cfg.Log.Warn(givingUp, "file", name, "err", err)
	}
	return nil
}

// awaitedUnread is Unread, less the files that have been given up.
func (s *Store) awaitedUnread() []string {
	names := s.Unread()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(names, func(name string) bool { return s.unreadObjects[name].givenUp })
}
