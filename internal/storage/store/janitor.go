package store

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// retryInterval is how soon background work is tried again after it fails.
const retryInterval = time.Second

// damagedPackRetry is how soon the deletion of a part in a damaged pack is tried again. Each attempt searches the pack.
const damagedPackRetry = time.Minute

// deletesAtOnce is how many files are deleted together. Each deletion waits for a sync or for S3, and one merge
// can free hundreds of files, so one at a time would fall ever further behind.
const deletesAtOnce = 16

// runJanitor deletes garbage, closes readers, checks files that gave I/O errors, and records abandoned writes.
func (s *Store) runJanitor(ctx context.Context) {
	var failed error
	for retryAt := time.Duration(0); ctx.Err() == nil; {
		// After a failure each attempt encodes the whole index, so not every wake makes one.
		if failed == nil || s.rt.Uptime() >= retryAt {
			failed = s.saveAbandoned()
			retryAt = s.rt.Uptime() + retryInterval
		}
		s.checkSuspects(ctx)
		next := s.deleteGarbage(ctx)
		if failed != nil {
			next = sooner(next, max(retryAt-s.rt.Uptime(), time.Millisecond))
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
	for ; len(s.kept) > 0 && (s.kept[0].till <= now || isClosing); s.kept = s.kept[1:] {
		s.garbage, s.kept[0].file = append(s.garbage, s.kept[0].file), nil
	}
	for _, f := range s.garbage {
		till := max(time.Duration(f.leased.Load()), f.retryAt)
		switch {
		case f.pins.Load() > 0 || f.part != nil || s.files[f.fileKey] != f:
			f.doomed = false // collect will be called again if it needs to be
		case till > now && !isClosing:
			s.kept = slices.Insert(s.kept, sort.Search(len(s.kept), func(i int) bool { return s.kept[i].till > till }), keptFile{f, till})
		default:
			f.offered.Store(nil)
			due = append(due, f)
		}
	}
	if s.garbage = nil; len(s.kept) > 0 {
		next = s.kept[0].till - now
	}
	s.mu.Unlock()

	s.closeReaders(maxOpenParts)
	if err := sched.Each(s.rt, len(due), deletesAtOnce, func(i int) error { return s.deleteFile(ctx, due[i]) }); err != nil {
		return sooner(next, retryInterval)
	}
	return next
}

// keptFile is garbage that waits for a lease to end, or for a retry. There may be thousands, so no wake looks at it sooner.
type keptFile struct {
	file *file
	till time.Duration
}

// deleteFile deletes a file, or else leaves it in the garbage.
func (s *Store) deleteFile(ctx context.Context, f *file) error {
	err, pause := ctx.Err(), retryInterval
	if err == nil { // or a stop would wait for each request to a silent bucket
		err = s.cfg.Bucket.Delete(ctx, f.name())
	}
	if errors.Is(err, pack.ErrDamaged) { // it goes only with its pack, which a listing has to note as Unread
		pause = damagedPackRetry
		s.recheckStrays()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil { // retries fall due together, and so share a wake
		f.retryAt, s.garbage = (s.rt.Uptime() + pause).Truncate(retryInterval/4), append(s.garbage, f)
		return err
	}
	s.untrack(f)
	return nil
}

// sooner returns the shorter of two waits, of which the first may be sched.Forever.
func sooner(a, b time.Duration) time.Duration {
	if b = max(b, 0); a == sched.Forever {
		return b
	}
	return min(a, b)
}
