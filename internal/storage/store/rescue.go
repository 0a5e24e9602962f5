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
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A segment may have the last copy of a write: one that is kept (keep.go), or one whose part has been lost since.
// Such a segment is not deleted. It is read afresh now and then, and the writes that the node lacks are committed again.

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

var (
	errShort    = fmt.Errorf("%w: it ends before its last write", wal.ErrCorrupt)
	errRecommit = errors.New("commit its writes again")
)

// spare reports whether a segment that is due for deletion has to stay. The caller holds s.mu.
func (s *Store) spare(seg *logSegment) bool {
	was := seg.spared
	seg.spared = !seg.mark.Cleared() && s.mayHaveLost(seg)
	if seg.spared && !was {
		s.wakeRereader.Notify()
	}
	if !seg.due {
		seg.due = true
		s.keptChanged.Notify()
	}
	return seg.spared || seg.mark.Kept()
}

// mayHaveLost reports whether a segment may have writes that damage has taken from the node's parts. The caller holds s.mu.
func (s *Store) mayHaveLost(seg *logSegment) bool {
	return slices.ContainsFunc(s.days, func(d *day) bool {
		return len(d.lost) > 0 && !seg.mayHave(d.number, d.settle(extent.All).missing()).IsEmpty()
	})
}

// runRereader reads again the segments that are kept or spared.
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
	isSettled := !seg.listed() || seg.haste != distrusted // otherwise it may yet grow, or be in the middle of a replay
	return (seg.mark.Kept() || seg.spared) && isSettled && !s.replaying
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

// wanted returns the share of a write of which the segment may have this node's only copy.
func (s *Store) wanted(seg *logSegment, e *segment.Entry) (want extent.Extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch d := s.dayIfAny(e.Day); {
	case e.Day < s.horizon || d.holds(e.Keys, e.ID):
		return want
	case seg.mark.Kept() && !seg.mark.Taken.Has(e.Location.Offset): // no tombstone counts, since it was written without a look at this copy
		return extent.OfWrite(e.Keys, e.ID)
	default:
		return d.settle(e.Keys).missing()
	}
}

// isUnchanged reports whether a quiet segment can have nothing new, and then postpones its next reading.
// Every node has such segments after a power cut, so that must take no more than a look at their ends.
func (s *Store) isUnchanged(seg *logSegment) bool {
	var mark kept.Mark
	var hasLost bool
	if s.locked(func() { mark, hasLost = seg.mark, s.mayHaveLost(seg) }); mark.Level() != kept.Quiet || hasLost || !mark.Taken.Unbroken() {
		return false
	}
	began := s.rt.Uptime()
	if tail, err := segment.ReadTail(s.logDir, seg.Number, mark.Taken); err != nil || tail != 0 && tail != mark.Tail {
		return false
	}
	s.locked(func() { seg.reread.tried(began, s.rt.Uptime()) })
	return true
}

// rescue scans a segment afresh, and commits what is wanted of each write. If the segment is retired and
// every byte was good, what the scan found takes its place. In any case the next attempt has to wait.
func (s *Store) rescue(ctx context.Context, seg *logSegment) error {
	if s.isUnchanged(seg) {
		return nil
	}
	defer s.wakeFlusher.Notify() // the segment may be free to go
	began := s.rt.Uptime()
	file, err := s.scan(index.Segment{Number: seg.Number})
	if err == nil {
		err = s.takeFrom(ctx, seg, file)
	}
	var raised, listed, told, open bool
	s.locked(func() {
		was, missing := seg.mark, errors.Is(err, fs.ErrNotExist)
		switch {
		case missing && was.Missing, was.Cleared():
		case isFault(err):
			s.keep(seg, kept.Loud, false)
		case err == nil && seg.unsized && !was.Kept():
			s.keep(seg, kept.Quiet, true)
		}
		if file != nil && !was.Kept() { // its writes were all flushed
			seg.mark.Taken, seg.mark.Tail = file.Intact, file.Tail
		}
		seg.reread.tried(began, s.rt.Uptime())
		open = seg.stage == retired && !s.mayHaveLost(seg)
		seg.mark.Missing, raised, listed, told = missing, seg.mark.Level() > was.Level(), seg.listed(), missing && was.Missing
	})
	replaced := err == nil && !listed && s.replaceSegment(seg, newLogSegment(file.Segment, retired, file.Length()))
	if errors.Is(err, fs.ErrNotExist) && open { // or the bytes of a file that an operator has deleted would stay
		s.replaceSegment(seg, newLogSegment(&segment.Segment{Number: seg.Number, Torn: seg.Torn}, dormant, seg.knownLength()))
	}
	if file != nil && !replaced {
		_ = file.Close() // it was only read
	}
	if err != nil && !told {
		s.cfg.Log.Warn("a log segment is kept, and will be read again", "segment", segment.Name(seg.Number), "err", err)
	}
	if raised {
		_ = s.saveMarks() // the next edit of the list has them too
	}
	return err
}

// takeFrom commits what is wanted of a scan, and returns why that may not be all.
func (s *Store) takeFrom(ctx context.Context, seg *logSegment, file *segment.Scanned) error {
	var wasKept bool
	s.locked(func() { wasKept = seg.mark.Kept() })
	err := s.recommit(ctx, seg, file)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && wasKept {
		seg.mark.Taken, seg.mark.Tail = seg.mark.Taken.Union(file.Intact), file.Tail
	}
	if errors.Is(err, wal.ErrCorrupt) { // it matters more that some bytes could not be read at all
		err = cmp.Or(file.Unreadable, err)
	}
	if err = cmp.Or(err, file.Fault()); err == nil && file.Length() < seg.knownLength() {
		return errShort
	}
	return err
}

// recommit goes on past the writes that it cannot read, and then fails.
func (s *Store) recommit(ctx context.Context, seg *logSegment, file *segment.Scanned) error {
	ctx = s.cfg.Budget.For(ctx, pace.Flush)
	var writes []rows.Write
	var scratch []byte
	var bytes int64
	var unreadable error
	for i, e := range file.Entries.All() {
		err := pace.Compute(ctx, func() error {
			switch want := s.wanted(seg, e); {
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
		if len(writes) > 0 && (bytes >= recommitBytes || i == file.Entries.Len()-1) {
			if err := s.Commit(ctx, writes); err != nil {
				return fmt.Errorf("%w: %w", errRecommit, err)
			}
			s.cfg.Log.Info("took writes back from the log", "segment", segment.Name(file.Number), "writes", len(writes))
			s.cfg.Changed()
			writes, bytes = nil, 0
		}
	}
	return unreadable
}

// replaceSegment puts another state of the same file in the place of old, which it closes. It reports false if
// old has been deleted or replaced, or the store is closing.
func (s *Store) replaceSegment(old, seg *logSegment) (replaced bool) {
	s.locked(func() {
		i := slices.Index(s.segments, old)
		if replaced = i >= 0 && s.state == running; replaced {
			seg.haste, seg.flushedAt, seg.reread, seg.mark, seg.due = old.haste, old.flushedAt, old.reread, old.mark, old.due
			s.segments[i] = seg
		}
	})
	if replaced {
		_ = old.Close() // whatever counts has been synced
	}
	return replaced
}
