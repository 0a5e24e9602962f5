package store

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// retryInterval is how soon background work is tried again after it fails.
const retryInterval = time.Second

// damagedPackRetry is how soon the deletion of a part in a damaged pack is tried again. Each attempt searches the pack.
const damagedPackRetry = time.Minute

// deletesAtOnce is how many files or packs are deleted from together. Each deletion waits for a sync or for S3, and one merge
// can free hundreds of files, so one at a time would fall ever further behind.
const deletesAtOnce = 16

// runJanitor deletes garbage, closes readers, checks files that gave I/O errors, trims the seal, and records abandoned writes.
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
		if trim := s.trimSeal(); trim != sched.Forever {
			next = sooner(next, trim)
		}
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

	s.closeReaders(s.idleParts())
	groups := byPack(due)
	errs := make([]error, len(groups))
	_ = sched.Each(s.rt, len(groups), deletesAtOnce, func(i int) error {
		errs[i] = s.deleteFiles(ctx, groups[i])
		return nil
	})
	var readOnly []pack.ID
	for i, err := range errs {
		if id := pack.Of(groups[i][0].id); errors.Is(err, bucket.ErrReadOnlyPack) && !slices.Contains(readOnly, id) {
			readOnly = append(readOnly, id)
		}
	}
	s.dissolve(ctx, readOnly, due)
	if errors.Join(errs...) != nil {
		return sooner(next, retryInterval)
	}
	return next
}

// keptFile is garbage that waits for a lease to end, or for a retry. There may be thousands, so no wake looks at it sooner.
type keptFile struct {
	file *file
	till time.Duration
}

// byPack groups the files that may be in one pack. A deletion from a pack takes four syncs, and
// writes more than a small part has. A file whose deletion has failed goes alone, so that it holds up no other.
func byPack(files []*file) (groups [][]*file) {
	places := map[pack.ID]int{}
	for _, f := range files {
		switch i, seen := places[pack.Of(f.id)]; {
		case f.retryAt > 0:
			groups = append(groups, []*file{f})
		case seen:
			groups[i] = append(groups[i], f)
		default:
			places[pack.Of(f.id)] = len(groups)
			groups = append(groups, []*file{f})
		}
	}
	return groups
}

// deleteFiles deletes some files, or else leaves them all in the garbage.
func (s *Store) deleteFiles(ctx context.Context, files []*file) error {
	names := make([]string, len(files))
	for i, f := range files {
		names[i] = f.name()
	}
	err, pause := ctx.Err(), retryInterval
	if err == nil { // or a stop would wait for each request to a silent bucket
		err = s.cfg.Bucket.Delete(bucket.WithExcuse(ctx, s.excuseDamage), names...)
	}
	if errors.Is(err, bucket.ErrReadOnlyPack) && files[0].retryAt > 0 { // each attempt to dissolve it lists the bucket
		pause = damagedPackRetry
	}
	if errors.Is(err, pack.ErrDamaged) { // it goes only with its pack, which a listing has to note as Unread
		pause = damagedPackRetry
		s.recheckStrays()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if err == nil {
			s.untrack(f)
		} else { // retries fall due together, and so share a wake
			f.retryAt, s.garbage = (s.rt.Uptime() + pause).Truncate(retryInterval/4), append(s.garbage, f)
		}
	}
	return err
}

// sooner returns the shorter of two waits, of which the first may be sched.Forever.
func sooner(a, b time.Duration) time.Duration {
	if b = max(b, 0); a == sched.Forever {
		return b
	}
	return min(a, b)
}
