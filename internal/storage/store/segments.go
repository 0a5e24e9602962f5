package store

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// By default a segment takes minSegmentRows, and rowsPerSeries for each of
	// its series, because each segment and each part pays for the labels again.
	minSegmentRows = 16 << 20
	rowsPerSeries  = 56
	// maxSegmentBytes ends a segment whatever is in it.
	maxSegmentBytes = 1 << 30
	// maxLiveSegments bounds what a start reads: the heads of older segments are flushed.
	maxLiveSegments = 4
)

// logSegment is a segment on its way through these states, guarded by Store.mu:
//
//	active   takes writes; it is the last, and Store.writer is its writer
//	ended    has a final length
//	retired  its writes are in parts and known is checkpointed, so the index no
//	         longer lists it; it serves wants until it is deleted
type logSegment struct {
	*segment.Segment
	length         int64
	ended, retired bool
	// dormant ones were retired by an earlier process, and have not been opened.
	dormant bool
	// urgent asks for its heads to be flushed now. Damaged ones serve no wants.
	urgent, damaged bool
	// flushed means that no head has needed it since the uptime flushedAt.
	flushed            bool
	flushedAt, startAt time.Duration

	// outage says that a peer began to miss writes when it had rowsBefore of its rows.
	outage           bool
	rows, rowsBefore int64

	firstCommit, lastCommit uint64
	days                    []extent.Day
}

func (s *Store) addSegment(file *segment.Segment, length int64) *logSegment {
	seg := &logSegment{Segment: file, length: length, startAt: s.rt.Uptime(), firstCommit: math.MaxUint64}
	s.segments = append(s.segments, seg)
	return seg
}

// Close closes the segment's file, if it was ever opened.
func (seg *logSegment) Close() error {
	if seg.dormant {
		return nil
	}
	return seg.Segment.Close()
}

func (seg *logSegment) note(e *segment.Entry) {
	seg.firstCommit, seg.lastCommit = min(seg.firstCommit, e.Commit), max(seg.lastCommit, e.Commit)
	seg.rows += int64(e.Rows)
	if !slices.Contains(seg.days, e.Day) {
		seg.days = append(seg.days, e.Day)
	}
}

// logList returns the list of segments for the index, without those in leaving.
func (s *Store) logList(leaving ...*logSegment) *index.Log {
	list := &index.Log{Last: s.listed.Last, Commit: s.listed.Commit}
	for _, seg := range s.segments {
		switch {
		case seg.retired:
		case slices.Contains(leaving, seg):
			list.Commit = max(list.Commit, seg.lastCommit)
		case seg.ended:
			list.Segments = append(list.Segments, index.Segment{Number: seg.Number, Length: seg.length})
		default:
			list.Segments = append(list.Segments, index.Segment{Number: seg.Number})
		}
		list.Last = max(list.Last, seg.Number)
	}
	return list
}

// ensureWriter makes s.writer a segment that has room. The caller holds s.logging.
func (s *Store) ensureWriter() error {
	previous := s.writer
	if previous != nil {
		full := s.writerIsFull()
		if !full && !previous.Broken() {
			return nil
		}
		s.endSegment(full)
	}
	var list *index.Log
	s.locked(func() { list = s.logList() })
	list.Last++
	list.Segments = append(list.Segments, index.Segment{Number: list.Last})
	w, err := segment.Create(s.cfg.Dir, list.Last, s.rt.Uint64(), s.cfg.Table)
	if err != nil {
		return err
	}
	w.Follow(previous)
	// The file stays even if this fails, since the index may list it all the same.
	err = s.edit(&pendingEdit{Edit: &index.Edit{Log: list}, then: func() {
		// Replicas get the same rows, and should not all flush at once.
		s.writer, s.writerShare = w, 1-float64(s.rt.Uint64()%256)/1024
		s.addSegment(w.Segment, w.Length())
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
	s.mu.Lock()
	defer s.mu.Unlock()
	return float64(rows) >= s.segments[len(s.segments)-1].rowLimit(float64(limit)*s.writerShare) || s.writer.Length() >= maxSegmentBytes || s.writer.Stale()
}

// endSegment lets the active segment take no more writes. The caller holds s.logging.
func (s *Store) endSegment(flushNow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := s.segments[len(s.segments)-1]
	seg.ended, seg.urgent, s.writer = true, seg.urgent || flushNow, nil
	s.wakeFlusher.Notify()
}

// distrust takes a segment with bad bytes out of use, and has its heads flushed
// while they still hold its rows.
func (s *Store) distrust(seg *logSegment, cause error) {
	s.cfg.Log.Warn("log segment is damaged", "segment", segment.Name(seg.Number), "err", cause)
	s.locked(func() { seg.damaged, seg.urgent = true, true })
	s.wakeFlusher.Notify()
}

// tidyLog moves segments on to their next states, and returns how soon it should run again.
func (s *Store) tidyLog() (next time.Duration, err error) {
	plan := s.planLog()
	if plan.end != nil || len(plan.retire) > 0 {
		release := hold(s.logging)
		if plan = s.planLog(); plan.end != nil {
			s.endSegment(!plan.end.flushed)
			plan = s.planLog()
		}
		err = s.retire(plan.retire)
		release()
		plan = s.planLog()
	}
	for _, seg := range plan.remove {
		if e := s.cfg.Dir.Remove(segment.Name(seg.Number)); e != nil && !errors.Is(e, fs.ErrNotExist) {
			err = errors.Join(err, e)
			continue
		}
		s.locked(func() { s.segments = slices.DeleteFunc(s.segments, func(o *logSegment) bool { return o == seg }) })
		_ = seg.Close() // whatever counts is in parts
	}
	return plan.next, err
}

type logPlan struct {
	end            *logSegment
	retire, remove []*logSegment
	next           time.Duration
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
	needed := uint64(math.MaxUint64)
	for _, h := range s.allHeads() {
		needed = min(needed, h.segment)
	}
	var live int
	var keptBytes int64
	for _, seg := range slices.Backward(s.segments) {
		if seg.Number < needed && !s.replaying && !seg.flushed {
			seg.flushed, seg.flushedAt = true, now
		}
		expired := seg.flushed && (seg.damaged || !seg.dormant && seg.Stale() || due(seg.flushedAt+s.cfg.KeepLog) || s.diskIsFull())
		switch {
		case seg.retired:
			if keptBytes += seg.length; expired || keptBytes > s.cfg.KeepLogBytes {
				plan.remove = append(plan.remove, seg)
			}
		case !seg.ended:
			empty := seg.lastCommit == 0 // ending it would free nothing
			if seg.damaged || !empty && (expired || due(seg.startAt+2*max(s.cfg.KeepLog, s.cfg.FlushInterval))) {
				plan.end = seg
			}
		case seg.flushed:
			plan.retire = append(plan.retire, seg)
		default:
			if live++; live >= maxLiveSegments && !seg.urgent {
				seg.urgent, plan.next = true, 0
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
	edit := new(index.Edit)
	s.locked(func() {
		edit.Log = s.logList(segments...)
		for _, d := range s.days {
			if slices.ContainsFunc(segments, func(seg *logSegment) bool { return slices.Contains(seg.days, d.number) }) {
				known := d.settle(extent.All).known
				edit.Days = append(edit.Days, index.Day{Day: d.number, Known: &known})
			}
		}
	})
	return s.edit(&pendingEdit{Edit: edit, then: func() {
		for _, seg := range segments {
			seg.retired = true
		}
	}})
}
