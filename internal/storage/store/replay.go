package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// replayJob is one segment that an earlier process wrote.
type replayJob struct {
	segment *logSegment
	entries []segment.Entry
	// unflushed runs parallel to entries.
	unflushed []bool
}

// planReplay counts as held the logged writes that are in no part. They have
// been verified, so decoding them can wait until the node is serving.
func (s *Store) planReplay(jobs []replayJob) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		d.settle(extent.All)
	}
	for i := range jobs {
		job := &jobs[i]
		job.unflushed = make([]bool, len(job.entries))
		var pending []segment.Entry
		for j, e := range job.entries {
			if !e.Lost && s.counts(&e) && !s.dayIfAny(e.Day).inParts.HasWrite(e.Keys, e.ID) {
				job.unflushed[j], pending = true, append(pending, e)
			}
		}
		for _, cell := range knownOf(pending) {
			d := s.day(cell.Day)
			d.unreplayed, d.held = d.unreplayed.Union(cell.Known.Extent), d.held.Union(cell.Known.Extent)
		}
	}
}

// counts reports whether a logged write belongs in known.
func (s *Store) counts(e *segment.Entry) bool {
	return e.Day >= s.horizon && !s.dayIfAny(e.Day).buried(e.Keys, e.ID, e.Commit)
}

// replay decodes the planned writes into heads. It also learns the labels of
// flushed writes, so that the segments can serve wants.
func (s *Store) replay(ctx context.Context, jobs []replayJob) {
	ctx = s.cfg.Budget.ForChanging(ctx, s.replayClass)
	failures := sched.Each(s.rt, len(jobs), s.cfg.Workers, func(i int) error { return s.replaySegment(ctx, jobs[i]) })
	if ctx.Err() != nil {
		return
	}
	s.locked(func() {
		for _, d := range s.days {
			d.shrunk, d.unreplayed = d.shrunk || !d.unreplayed.IsEmpty(), extent.Extent{}
		}
		if failures != nil {
			s.losses, s.mishaps = s.losses+1, s.mishaps+1
		}
		s.replaying = false
		s.isReplayed.Store(true)
	})
	s.drained.Notify()
	s.wakeFlusher.Notify()
	s.wakeRereader.Notify()
	if failures != nil {
		s.cfg.Changed()
	}
}

func (s *Store) replaySegment(ctx context.Context, job replayJob) (failure error) {
	hasRoom := func() (ok bool) {
		s.locked(func() { ok = s.headBytes < s.cfg.MaxHeadBytes-s.cfg.MaxHeadBytes/4 })
		return ok
	}
	var scratch []byte
	for i := range job.entries {
		e := &job.entries[i]
		var err error
		switch {
		case job.unflushed[i]:
			if s.drained.Until(ctx, s.rt, hasRoom) != nil {
				return nil
			}
			err = pace.Compute(ctx, func() error { return s.replayWrite(job.segment, e, &scratch) })
		case e.Defines && !e.Lost:
			err = pace.Compute(ctx, func() error { return job.segment.Learn(e.Place, &scratch) })
		}
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, wal.ErrUnreadable) {
			s.locked(func() { job.segment.unread = true })
		}
		if err != nil && failure == nil {
			failure = err
			s.distrust(job.segment, err)
		}
	}
	return failure
}

func (s *Store) replayWrite(seg *logSegment, e *segment.Entry, scratch *[]byte) error {
	batch, err := seg.Read(e.Place, scratch)
	if err != nil {
		return err
	}
	var h *dayHead
	s.locked(func() { h = s.addToHead(seg.Number, e, batch) })
	// A head counts labels only once it has indexed them, and replay would outrun the indexer.
	if h != nil && (e.Defines || seg.Stale()) {
		h.Index()
		s.locked(s.recountHeads)
	}
	return nil
}

// replayClass makes replay as urgent as a flush, until a query or a peer waits for it.
func (s *Store) replayClass() pace.Class {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replayWaiting > 0 {
		return pace.Blocking
	}
	return pace.Flush
}

// Replayed reports whether every held write in the keys and days can be read.
func (s *Store) Replayed(keys extent.Range, from, to extent.Day) bool {
	if s.isReplayed.Load() {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.replaying || !slices.ContainsFunc(s.daysIn(from, to), func(d *day) bool { return !d.unreplayed.Clip(keys).IsEmpty() })
}

// awaitReplay waits until Replayed is true.
func (s *Store) awaitReplay(ctx context.Context, keys extent.Range, from, to extent.Day) error {
	return s.await(ctx, func() bool { return s.Replayed(keys, from, to) })
}

// await waits for something that replay brings about, unless the store closes first.
func (s *Store) await(ctx context.Context, done func() bool) error {
	s.locked(func() { s.replayWaiting++ })
	defer s.locked(func() { s.replayWaiting-- })
	var stopped bool
	err := s.drained.Until(ctx, s.rt, func() bool {
		s.locked(func() { stopped = s.state != running })
		return stopped || done()
	})
	if stopped {
		return ErrClosed
	}
	return err
}
