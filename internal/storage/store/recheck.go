package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// No reading is final. An error, a missing file and wrong bytes may all pass, as after a loose cable or a
// fault of S3, and what failed may be the last copy. So it is read again for as long as this node lacks its writes.

const (
	// lastRecheck is the longest pause between two rounds of the rechecker. They double from retryInterval.
	lastRecheck = 10 * time.Minute
	// maxOverdueReads is how many hung reads of a file, or hung listings, keep Recheck from starting another.
	maxOverdueReads = 4
)

// runRechecker takes back what can be read again, without waiting for a scrub.
func (s *Store) runRechecker(ctx context.Context) {
	var pause sched.Backoff
	for s.awaitRecheck(ctx, &pause) {
		parts := s.pinNeeded(extent.All, nil)
		for _, p := range parts {
			s.recheckFile(ctx, p.file)
		}
		s.unpinAll(parts)
		strays := len(s.vanished(extent.All)) > 0 || slices.ContainsFunc(parts, (*Part).unread) // its size may have been wrong
		if s.locked(func() { strays, s.strayUnread = strays || s.strayUnread, false }); strays && s.relist(ctx) != nil {
			s.locked(func() { s.strayUnread = true })
		}
		if len(parts) == 0 && !strays {
			s.rt.Wait(ctx, s.wakeRechecker, sched.Forever)
			pause = 0
		}
	}
}

// awaitRecheck waits out the next pause. A new fault starts the pauses again, since an old one may have made them long for good.
func (s *Store) awaitRecheck(ctx context.Context, pause *sched.Backoff) bool {
	if rest := pause.Next(retryInterval, lastRecheck) - retryInterval; rest > 0 {
		s.rt.Wait(ctx, s.wakeRechecker, 0) // the last round's own
		if s.rt.Wait(ctx, s.wakeRechecker, rest) {
			*pause = 0
		}
	}
	return sched.Sleep(ctx, s.rt, retryInterval)
}

// recheckStrays has the bucket listed again, after a pause.
func (s *Store) recheckStrays() {
	s.locked(func() { s.strayUnread = true })
	s.wakeRechecker.Notify()
}

// Recheck looks again, now, for the lost writes on keys, other than those to ignore: in the quarantined parts, among
// the bucket's files, and in the log. What it can read is held again. The rechecker would do that too, but
// perhaps only after minutes. It returns when ctx ends, even if a read hangs, and leaves the rest to the rechecker.
func (s *Store) Recheck(ctx context.Context, keys extent.Range, ignore extent.ByDay) {
	parts := s.pinNeeded(keys, ignore)
	defer s.unpinAll(parts)
	_ = sched.Each(s.rt, len(parts), suspectsAtOnce, func(i int) error {
		f := parts[i].file
		s.attempt(ctx, &f.overdue, func() { s.recheckFile(ctx, f) })
		return nil
	})
	s.hurryRereader(ctx)
	// A damaged index has forgotten which files it listed, so any write that is not held may be in one.
	unheld := s.Known(keys, extent.MinDay, extent.MaxDay).Subtract(ignore).Subtract(s.Held(keys, extent.MinDay, extent.MaxDay))
	if len(unheld) > 0 || slices.ContainsFunc(parts, (*Part).unread) {
		s.attempt(ctx, &s.relisting.overdue, func() { s.relistSparingly(ctx) })
	}
	if ctx.Err() != nil {
		s.wakeRechecker.Notify()
	}
}

// pinNeeded pins the quarantined parts that may have writes on keys which this node does not hold, other than those to ignore.
func (s *Store) pinNeeded(keys extent.Range, ignore extent.ByDay) []*Part {
	needed := s.OutOfReach(keys, extent.MinDay, extent.MaxDay).Subtract(ignore)
	return s.pinParts(func(p *Part) bool { return p.Quarantined && (p.unread() || p.givenUp().Overlaps(needed.On(p.Day))) })
}

// vanished returns the lost writes on keys whose files were missing.
func (s *Store) vanished(keys extent.Range) extent.ByDay {
	return s.clipped(keys, extent.MinDay, extent.MaxDay, (*day).vanished)
}

// recheckFile reads only the blocks that a part has given up, so one that stays bad costs little. Those stay as they are.
func (s *Store) recheckFile(ctx context.Context, f *file) {
	_, _, _ = s.verifyBlocks(ctx, f, func(p *Part) extent.Ranges { return p.givenUp().Keys() })
}

// relisting is the state of Recheck's listings. Store.mu guards it.
type relisting struct {
	backoff
	overdue int
}

// relistSparingly lists the bucket, unless that has taken a tenth of the time lately.
func (s *Store) relistSparingly(ctx context.Context) {
	if s.scrubbing.Acquire(ctx) != nil {
		return
	}
	defer s.scrubbing.Release()
	began, due := s.rt.Uptime(), false
	if s.locked(func() { due = s.relisting.soonest <= began }); due {
		_, _ = s.checkBucket(ctx, nil) // the rechecker goes on trying
		s.locked(func() { s.relisting.tried(began, s.rt.Uptime()) })
	}
}

// attempt runs read, and waits for it until ctx ends. One that goes on after that is counted in overdue, which s.mu guards.
func (s *Store) attempt(ctx context.Context, overdue *int, read func()) {
	var skip, done, late bool
	if s.locked(func() { skip = *overdue >= maxOverdueReads }); skip || ctx.Err() != nil {
		return
	}
	ended := sched.NewSignal()
	s.tasks.Go(func() {
		defer ended.Notify()
		read()
		s.locked(func() {
			if done = true; late {
				*overdue--
			}
		})
	})
	s.rt.Wait(ctx, ended, sched.Forever)
	s.locked(func() {
		if late = !done; late {
			*overdue++
		}
	})
}

// RereadQuarantined reads every quarantined file now, and takes back the blocks that are good after all.
func (s *Store) RereadQuarantined(ctx context.Context) error {
	s.resortTo((*Part).whole)
	return s.reread(ctx, func(p *Part) bool { return p.Quarantined })
}

// Reread reads the files that have some of the writes now, and sets aside the blocks that are bad. It adopts the files that those had covered.
func (s *Store) Reread(ctx context.Context, day extent.Day, writes extent.Extent) error {
	return errors.Join(s.reread(ctx, func(p *Part) bool { return p.Day == day && p.Extent.Overlaps(writes) }), s.settleSpares(ctx))
}

func (s *Store) reread(ctx context.Context, which func(*Part) bool) error {
	parts := s.pinParts(which)
	defer s.unpinAll(parts)
	return s.verifyFiles(ctx, filesOf(parts), new(ScrubPass), new(ScrubReport))
}

func filesOf(parts []*Part) []*file {
	files := make([]*file, len(parts))
	for i, p := range parts {
		files[i] = p.file
	}
	return files
}
