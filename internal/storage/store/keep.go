package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Package kept has the rules for segments that may have writes which the node has not taken. This file applies them.

// keep raises a segment's mark. placed says that only the shards of the last process need be asked. That is never so after
// a fault, since the bad bytes may be rows of a shard that came later, or a keeper's late rows. The caller holds s.mu.
func (s *Store) keep(seg *logSegment, level kept.Level, placed bool) {
	if level == kept.Free {
		return
	}
	if stake := s.startStake; placed && len(stake.Keys) > 0 {
		s.stake = s.stake.Join(stake)
	} else {
		s.stake = s.stake.Join(stake.Anywhere())
	}
	if seg.mark.Keep(level); level == kept.Loud {
		seg.hurry(hurried)
	}
	s.keptChanged.Notify()
}

// inheritMarks gives the segments that a start has found the marks that the index has for them.
func (s *Store) inheritMarks() {
	for _, seg := range s.segments {
		level := s.marks.Level(seg.Number)
		if level == kept.Free {
			continue
		}
		if seg.mark.Keep(level); s.storedStake != nil {
			s.stake = s.stake.Join(*s.storedStake)
		} else {
			s.stake = s.stake.Join(kept.Stake{}.Anywhere())
		}
	}
}

// keepFound keeps the segments that may have commits which a start has not seen.
func (s *Store) keepFound(start Start) {
	past := kept.Start{
		Proven: s.boot.Seal != nil && !s.boot.Adrift && !s.boot.Damaged,
		Behind: s.boot.Commits < start.Commits || start.BehindSeal,
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		sized := slices.ContainsFunc(s.listed.Segments, func(o index.Segment) bool { return o.Number == seg.Number && o.Length > 0 })
		s.keep(seg, past.Keeps(seg.listed(), sized), !past.Behind && !s.found.indexDamaged)
	}
}

// KeptLog is the kept segments at one moment.
type KeptLog struct {
	kept.Stake
	// Due says that some would otherwise be deleted, and Loud that some are kept after a sign of loss.
	Due, Loud bool
	// Pressed says that the disk is full, so that the node cannot catch up until they have gone.
	Pressed bool

	all, due []uint64
	// stake is replaced whenever a segment is kept anew.
	stake *kept.Stake
}

// KeptLog waits until some segments are kept, and then until one that is quiet is due or patience has passed.
func (s *Store) KeptLog(ctx context.Context, patience time.Duration) (log KeptLog, err error) {
	look := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		log = KeptLog{Pressed: s.diskIsFull(), stake: s.stake}
		for _, seg := range s.segments {
			if seg.mark.Kept() {
				log.Stake, log.all, log.Loud = *s.stake, append(log.all, seg.Number), log.Loud || seg.loud()
			}
			if seg.mark.Kept() && !seg.listed() && !s.replaying && (seg.due || seg.loud()) {
				log.Due, log.due = true, append(log.due, seg.Number)
			}
		}
	}
	if err := s.keptChanged.Until(ctx, s.rt, func() bool { look(); return len(log.all) > 0 }); err != nil {
		return log, err
	}
	waiting, cancel := s.rt.WithTimeout(ctx, patience)
	defer cancel()
	_ = s.keptChanged.Until(waiting, s.rt, func() bool { look(); return log.Due && !log.Loud }) // running out of patience is no failure
	look()
	return log, ctx.Err()
}

// Heed acts on what the cluster has said since log was taken. Segments go only if they were due, and after one more reading.
func (s *Store) Heed(ctx context.Context, log KeptLog, verdict kept.Verdict) error {
	if !s.isRunning() {
		return ErrClosed
	}
	numbers := log.all
	if verdict == kept.Safe {
		numbers = log.due
		for _, seg := range s.numbered(numbers) {
			if err := s.rescue(ctx, seg); err != nil && !isFault(err) {
				return err
			}
		}
	}
	var changed bool
	segments := s.numbered(numbers)
	s.locked(func() {
		for _, seg := range segments {
			if changed = seg.mark.Heed(verdict) || changed; !seg.mark.Kept() {
				seg.hurry(distrusted)
			}
		}
		if !slices.ContainsFunc(s.segments, func(seg *logSegment) bool { return seg.mark.Kept() }) {
			s.stake = nil
		} else if verdict == kept.Safe && !log.Loud && !log.Pressed && s.stake == log.stake && !log.Settled() {
			s.stake, changed = new(kept.Stake), true
		}
	})
	if !changed {
		return nil
	}
	defer s.wakeFlusher.Notify()
	return s.saveMarks()
}

func (s *Store) numbered(numbers []uint64) (segments []*logSegment) {
	s.locked(func() {
		segments = slices.DeleteFunc(slices.Clone(s.segments), func(seg *logSegment) bool { return !slices.Contains(numbers, seg.Number) })
	})
	return segments
}

// isFault reports whether a failed reading is the file's fault, and not a shortage or the failure of a commit.
func isFault(err error) bool {
	return !errors.Is(err, errRecommit) && (disk.Unreadable(err) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, fs.ErrNotExist))
}

func (s *Store) saveMarks() error {
	defer hold(s.logging)()
	var edit *index.Edit
	s.locked(func() { edit = s.logEdit() })
	return s.edit(&pendingEdit{Edit: edit})
}

// ReadWholeLog ends the replay, and takes from every segment the writes that the store does not hold.
// It names those that it could not read whole. It is for a store that nothing else uses.
func (s *Store) ReadWholeLog(ctx context.Context) (unread []string, err error) {
	if err := s.awaitReadable(ctx, nil); err != nil {
		return nil, err
	}
	var numbers []uint64
	s.locked(func() {
		for _, seg := range s.segments {
			if seg.stage != active {
				s.keep(seg, kept.Quiet, false)
				numbers = append(numbers, seg.Number)
			}
		}
	})
	for _, seg := range s.numbered(numbers) {
		if err := s.rescue(ctx, seg); isFault(err) {
			unread = append(unread, segment.Name(seg.Number))
		} else if err != nil {
			return nil, err
		}
	}
	return unread, nil
}
