package store

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// By default a segment takes minSegmentRows, and rowsPerSeries for each of
	// its series, because each segment and each part pays for the labels again.
	minSegmentRows = 16 << 20
	rowsPerSeries  = 56
	// A segment ends at maxSegmentBytes whatever its rows, or at bytesPerSeries for each series if that is more.
	maxSegmentBytes, bytesPerSeries = 1 << 30, 512
	// Each write takes about 10 bytes of memory while its segment is open, and 22 during a start. So a segment ends at one
	// for each headBytesPerWrite of the heads' bound, or at leastSegmentWrites. Retired ones stay open for twice as many in all.
	headBytesPerWrite, leastSegmentWrites = 128, 1 << 16
	// maxLiveSegments bounds what a start reads: the heads of older segments are flushed.
	maxLiveSegments = 4
	// maxAdoptedSegments is the same for shipped ones, also of an earlier start, of which one heal makes one or two for each cell.
	maxAdoptedSegments = 256
)

func (s *Store) addSegment(file *segment.Segment, at stage, length int64) *logSegment {
	seg := newLogSegment(file, at, length)
	seg.startAt = s.rt.Uptime()
	s.segments = append(s.segments, seg)
	return seg
}

// logEdit returns the edit that lists the segments, without those in leaving.
func (s *Store) logEdit(leaving ...*logSegment) *index.Edit {
	list := &index.Log{Last: max(s.listed.Last, s.lastSegment), Commit: s.listed.Commit}
	edit := &index.Edit{Log: list}
	var marks kept.Numbers
	for _, seg := range s.segments {
		marks.Add(seg.Number, seg.mark)
		switch {
		case !seg.listed():
		case slices.Contains(leaving, seg):
			if !seg.Shipped {
				list.Commit = max(list.Commit, seg.lastCommit)
			}
		case seg.stage == ended:
			list.Segments = append(list.Segments, index.Segment{Number: seg.Number, Length: seg.knownLength()})
		default:
			list.Segments = append(list.Segments, index.Segment{Number: seg.Number})
		}
		list.Last = max(list.Last, seg.Number)
	}
	edit.Unread, edit.Short, edit.Stake = marks.Kept, marks.Loud, s.stake
	return edit
}

// ensureWriter makes s.writer a segment that has room. The caller holds s.logging.
func (s *Store) ensureWriter() error {
	previous := s.writer
	if previous != nil {
		switch {
		case s.writerIsFull():
			s.endSegment(hurried)
		case previous.Broken():
			s.endSegment(unhurried)
		default:
			return nil
		}
	}
	var edit *index.Edit
	s.locked(func() { edit = s.logEdit() })
	list := edit.Log
	list.Last++
	list.Segments = append(list.Segments, index.Segment{Number: list.Last})
	w, err := segment.Create(disk.ImpatientOfAll(s.cfg.Dir, s.rt), list.Last, s.rt.Uint64(), s.cfg.Table)
	if err != nil {
		return err
	}
	w.Follow(previous)
	// The file stays even if this fails, since the index may list it all the same.
	err = s.edit(&pendingEdit{Edit: edit, then: func() {
		// Replicas get the same rows, and should not all flush at once.
		s.writer, s.writerShare = w, 1-float64(s.rt.Uint64()%256)/1024
		s.addSegment(w.Segment, active, w.Length())
	}})
	if s.writer == nil {
		_ = w.Close() // empty
	}
	return err
}

// writerIsFull reports whether the active segment should end for its size.
func (s *Store) writerIsFull() bool {
	rows, series := s.writer.Counts()
	limit := s.cfg.SegmentRows
	if limit == 0 {
		limit = max(minSegmentRows, series*rowsPerSeries)
	}
	var writes int64
	s.locked(func() { writes = s.segments[len(s.segments)-1].writes })
	reaches := func(count, limit int64) bool { return float64(count) >= float64(limit)*s.writerShare }
	return reaches(rows, limit) || reaches(writes, s.maxSegmentWrites()) || s.writer.Length() >= max(maxSegmentBytes, series*bytesPerSeries) || s.writer.Stale()
}

func (s *Store) maxSegmentWrites() int64 {
	return max(s.cfg.MaxHeadBytes/headBytesPerWrite, leastSegmentWrites)
}

// endSegment lets the active segment take no more writes. The caller holds s.logging.
func (s *Store) endSegment(flush haste) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := s.segments[len(s.segments)-1]
	seg.end()
	seg.hurry(flush)
	s.writer = nil
	s.wakeFlusher.Notify()
}

// distrust takes a segment with bad or unreadable bytes out of use, and has its heads flushed
// while they still hold its rows.
func (s *Store) distrust(seg *logSegment, cause error) {
	s.cfg.Log.Warn("log segment is damaged, or cannot be read", "segment", segment.Name(seg.Number), "err", cause)
	s.locked(func() { seg.hurry(distrusted) })
	s.wakeFlusher.Notify()
}

// tidyLog moves segments on to their next states, and returns how soon it should run again.
func (s *Store) tidyLog() (next time.Duration, err error) {
	plan := s.planLog()
	if plan.end != nil || len(plan.retire) > 0 {
		release := hold(s.logging)
		if plan = s.planLog(); plan.end != nil {
			s.endSegment(plan.endWith)
			plan = s.planLog()
		}
		err = s.retire(plan.retire)
		release()
		s.trimReserves()
		plan = s.planLog()
	}
	for _, seg := range plan.rest {
		s.replaceSegment(seg, newLogSegment(&segment.Segment{Number: seg.Number, Torn: seg.Torn}, dormant, seg.length))
	}
	for _, seg := range plan.remove {
		err = errors.Join(err, s.removeSegment(seg))
	}
	return plan.next, err
}

func (s *Store) removeSegment(seg *logSegment) error {
	var mark kept.Mark
	s.locked(func() { mark = seg.mark })
	return kept.Remove(s.cfg.Dir, seg.Number, mark, func() {
		s.locked(func() {
			s.segments = slices.DeleteFunc(s.segments, func(o *logSegment) bool { return o == seg })
			s.passedAt = max(s.passedAt, seg.flushedAt)
		})
		_ = seg.Close() // whatever counts is in parts
	})
}

type logPlan struct {
	end            *logSegment
	endWith        haste
	retire, remove []*logSegment
	// rest is the retired segments whose series or writes take memory that is needed, and the adopted ones, which may be too many to keep open.
	rest []*logSegment
	next time.Duration
}

func (s *Store) planLog() logPlan {
	s.mu.Lock()
	defer s.mu.Unlock()
	plan, now := logPlan{next: sched.Forever}, s.rt.Uptime()
	due := func(at time.Duration) bool {
		if at > now {
			plan.next = sooner(plan.next, at-now)
		}
		return at <= now
	}
	oldest, adopted := uint64(math.MaxUint64), map[*logSegment]bool{}
	for _, h := range s.allHeads() {
		oldest = min(oldest, h.segment)
		for _, seg := range h.adopted {
			adopted[seg] = true
		}
	}
	for _, p := range s.allParked() {
		oldest = min(oldest, p.segment.Number)
	}
	var own, copied int
	var keptBytes, openWrites int64
	for _, seg := range slices.Backward(s.segments) {
		needed := seg.Number >= oldest || s.replaying
		if seg.adopted {
			needed = seg.pending || adopted[seg]
		}
		if !needed && !seg.flushed() {
			seg.flushedAt = now
		}
		stale := seg.stage != dormant && seg.Stale()
		expired := seg.flushed() && (seg.haste == distrusted || due(seg.flushedAt+s.cfg.KeepLog) || s.diskIsFull())
		switch {
		case !seg.listed():
			openWrites += seg.writes
			stale = stale || seg.stage != dormant && openWrites > 2*s.maxSegmentWrites()
			if keptBytes += seg.length; (expired || keptBytes > max(s.cfg.KeepLogBytes, seg.length)) && !s.spare(seg) {
				plan.remove = append(plan.remove, seg)
			} else if (stale || seg.adopted) && !seg.spared {
				plan.rest = append(plan.rest, seg)
			}
		case seg.stage == active:
			empty := seg.lastCommit == 0 // ending it would free nothing
			if seg.haste == distrusted || !empty && (expired || stale && seg.flushed() || due(seg.startAt+2*max(s.cfg.KeepLog, s.cfg.FlushInterval))) {
				plan.end = seg
				if !seg.flushed() {
					plan.endWith = hurried
				}
			}
		case seg.flushed():
			plan.retire = append(plan.retire, seg)
		default:
			live, most := &own, maxLiveSegments
			if seg.Shipped {
				live, most = &copied, maxAdoptedSegments
			}
			if *live++; *live >= most && seg.haste == unhurried {
				seg.hurry(hurried)
				plan.next = 0
			}
		}
	}
	return plan
}

// retire takes flushed segments off the index's list. It checkpoints known for
// their days, which covers the writes that they named but whose rows they had
// lost. The caller holds s.logging.
func (s *Store) retire(segments []*logSegment) error {
	if len(segments) == 0 {
		return nil
	}
	defer hold(s.shrinking)()
	var edit *index.Edit
	s.locked(func() {
		edit = s.logEdit(segments...)
		for _, d := range s.days {
			if slices.ContainsFunc(segments, func(seg *logSegment) bool { return slices.Contains(seg.days, d.number) }) {
				known := d.settle(extent.All).known
				edit.Days = append(edit.Days, index.Day{Day: d.number, Known: &known})
			}
		}
	})
	return s.edit(&pendingEdit{Edit: edit, then: func() {
		for _, seg := range segments {
			seg.retire()
		}
		s.wakeRereader.Notify()
	}})
}
