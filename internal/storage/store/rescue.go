package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A segment may have the last copy of a write: one that was unreadable or damaged at a start, or one whose part has been lost
// since. Such a segment is not deleted. It is read afresh until those writes have been committed again.

const (
	// lastReread is the longest pause between two attempts at a segment.
	lastReread = time.Minute
	// recommitBytes is how much of a segment's rows is committed at once.
	recommitBytes = 4 << 20
)

// backoff is when to try something again.
type backoff struct {
	at    time.Duration
	pause sched.Backoff
	// soonest is the uptime from which someone who waits for it may have it tried. That keeps it to a tenth of the time.
	soonest time.Duration
}

func (b *backoff) tried(began, now time.Duration) {
	b.at, b.soonest = now+b.pause.Next(retryInterval, lastReread), began+10*(now-began)
}

var errShort = fmt.Errorf("%w: a start found commits missing, which may lie beyond the end of what can be read", wal.ErrCorrupt)

// doubtTails keeps the segments whose length the index had not recorded, for a start that lacks commits.
// Zeros or a wrong size hide the sync points too, so what seems a torn tail may be those commits.
func (s *Store) doubtTails() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, file := range s.found.scanned {
		if !slices.ContainsFunc(s.listed.Segments, func(o index.Segment) bool { return o.Number == file.Number && o.Length > 0 }) {
			s.found.replay[i].segment.markShort(file)
		}
	}
}

// markShort has a segment flushed soon, after which it is read again.
func (seg *logSegment) markShort(file *segment.Scanned) {
	seg.unread, seg.short = true, true
	seg.hurry(hurried)
	seg.noteTaken(file)
}

// spare reports whether a segment that is due for deletion has to stay. The caller holds s.mu.
func (s *Store) spare(seg *logSegment) bool {
	was := seg.spared
	seg.spared = slices.ContainsFunc(s.days, func(d *day) bool {
		return len(d.lost) > 0 && !seg.mayHave(d.number, d.settle(extent.All).missing()).IsEmpty()
	})
	if seg.spared && !was {
		s.wakeRereader.Notify()
	}
	return seg.spared || seg.unread
}

// runRereader reads again the segments that are unread or spared.
func (s *Store) runRereader(ctx context.Context) {
	for ctx.Err() == nil {
		var due []*logSegment
		next := sched.Forever
		s.locked(func() {
			for _, seg := range s.segments {
				switch wait := seg.reread.at - s.rt.Uptime(); {
				case !s.awaitsRereading(seg):
				case wait > 0:
					next = sooner(next, wait)
				default:
					due = append(due, seg)
				}
			}
		})
		for _, seg := range due {
			_ = s.rescue(ctx, seg) // it has been logged, and is tried again
			s.rereadDone.Notify()
		}
		if len(due) == 0 {
			s.rt.Wait(ctx, s.wakeRereader, next)
		}
	}
}

func (s *Store) awaitsRereading(seg *logSegment) bool {
	return (seg.unread || seg.spared) && !seg.listed() && !s.replaying
}

// hurryRereader has the segments that wait for it read now, and waits for that until ctx ends.
func (s *Store) hurryRereader(ctx context.Context) {
	now := s.rt.Uptime()
	s.locked(func() {
		for _, seg := range s.segments {
			if seg.reread.soonest <= now {
				seg.reread.at = min(seg.reread.at, now)
			}
		}
	})
	s.wakeRereader.Notify()
	_ = s.rereadDone.Until(ctx, s.rt, func() (done bool) {
		s.locked(func() {
			done = !slices.ContainsFunc(s.segments, func(seg *logSegment) bool { return s.awaitsRereading(seg) && seg.reread.at <= now })
		})
		return done
	})
}

// rescue commits again the writes of a segment of which it may have this node's only copy.
func (s *Store) rescue(ctx context.Context, seg *logSegment) error {
	return s.rescan(ctx, seg, func(e *segment.Entry) (want extent.Extent) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch d := s.dayIfAny(e.Day); {
		case e.Day < s.horizon || d.holds(e.Keys, e.ID):
			return want
		case seg.unread && !seg.taken[e.Location.Offset]: // no tombstone counts, since it was written without a look at this copy
			return extent.OfWrite(e.Keys, e.ID)
		default:
			return d.settle(e.Keys).missing()
		}
	})
}

// rescan scans a retired segment afresh, and commits what is wanted of each write. If every byte
// was good, what the scan found takes the segment's place. In any case the next attempt has to wait.
func (s *Store) rescan(ctx context.Context, seg *logSegment, wanted func(*segment.Entry) extent.Extent) error {
	defer s.wakeFlusher.Notify() // the segment may be free to go
	began := s.rt.Uptime()
	postpone := func(seg *logSegment) { seg.reread.tried(began, s.rt.Uptime()) }
	file, err := s.scan(index.Segment{Number: seg.Number})
	if err == nil {
		fault := file.Fault()
		if err = s.recommit(ctx, file, wanted); err == nil {
			s.locked(func() {
				if seg.noteTaken(file); seg.short {
					fault = cmp.Or(fault, errShort)
				}
			})
		}
		if errors.Is(err, wal.ErrCorrupt) { // it matters more that some bytes could not be read at all
			err = cmp.Or(file.Unreadable, err)
		}
		if err = cmp.Or(err, fault); err != nil || !s.replaceSegment(seg, newLogSegment(file.Segment, retired, seg.length), postpone) {
			_ = file.Close() // it was only read
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		s.forgetSegment(seg)
		return nil
	}
	if err != nil {
		s.locked(func() { postpone(seg) })
		s.cfg.Log.Warn("a log segment is kept, and will be read again", "segment", segment.Name(seg.Number), "err", err)
	}
	return err
}

// noteTaken records that the intact writes of a scan have been dealt with, so that the next one of an unread
// segment does not bring back those that have been released or purged since. The caller holds s.mu.
func (seg *logSegment) noteTaken(file *segment.Scanned) {
	if !seg.unread {
		return
	}
	if seg.taken == nil {
		seg.taken = map[int64]bool{}
	}
	for i := range file.Entries {
		if e := &file.Entries[i]; !e.Lost {
			seg.taken[e.Location.Offset] = true
		}
	}
}

// recommit goes on past the writes that it cannot read, and then fails.
func (s *Store) recommit(ctx context.Context, file *segment.Scanned, wanted func(*segment.Entry) extent.Extent) error {
	ctx = s.cfg.Budget.For(ctx, pace.Flush)
	var writes []rows.Write
	var scratch []byte
	var bytes int64
	var unreadable error
	for i := range file.Entries {
		e := &file.Entries[i]
		err := pace.Compute(ctx, func() error {
			switch want := wanted(e); {
			case e.Lost:
			case !e.LabelsOnly && want.Overlaps(extent.OfWrite(e.Keys, e.ID)):
				batch, err := file.Read(e.Location, &scratch)
				if err != nil {
					return err
				}
				writes, bytes = appendWanted(writes, rows.Write{ID: e.ID, Keys: e.Keys, Day: e.Day, Batch: batch}, want), bytes+batch.Bytes()
			case e.Defines:
				return file.Learn(e.Location, &scratch)
			}
			return nil
		})
		if ctx.Err() != nil {
			return ctx.Err()
		} else if errors.Is(err, wal.ErrUnreadable) || errors.Is(err, wal.ErrCorrupt) {
			unreadable = err
		}
		if len(writes) > 0 && (bytes >= recommitBytes || i == len(file.Entries)-1) {
			if err := s.Commit(ctx, writes); err != nil {
				return err
			}
			s.cfg.Log.Info("took writes back from the log", "segment", segment.Name(file.Number), "writes", len(writes))
			s.cfg.Changed()
			writes, bytes = nil, 0
		}
	}
	return unreadable
}

// replaceSegment puts another state of the same file in the place of old, which it closes. It reports false if
// old has been deleted or replaced, or the store is closing. finish runs under s.mu.
func (s *Store) replaceSegment(old, seg *logSegment, finish func(*logSegment)) (replaced bool) {
	s.locked(func() {
		i := slices.Index(s.segments, old)
		if replaced = i >= 0 && s.state == running; replaced {
			seg.haste, seg.flushedAt, seg.reread = old.haste, old.flushedAt, old.reread
			finish(seg)
			s.segments[i] = seg
		}
	})
	if replaced {
		_ = old.Close() // whatever counts has been synced
	}
	return replaced
}

// forgetSegment lets go of a retired segment whose file is gone.
func (s *Store) forgetSegment(seg *logSegment) {
	s.locked(func() { s.segments = slices.DeleteFunc(s.segments, func(o *logSegment) bool { return o == seg }) })
	_ = seg.Close() // whatever counts is in parts
}
