package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Replay decodes a wave of writes side by side, while the last wave fills the heads. A wave has at most waveBytes
	// of log, and waveShare of the heads' bound, by its denominator, since new series take many times more in a head.
	waveBytes, waveShare = 4 << 20, 1024
	// A worker takes stepWrites of a wave at a time.
	stepWrites = 16
)

// replayJob is writes of one segment that are held and in no head: a start has found them, a peer has shipped them, or they were parked.
type replayJob struct {
	segment *logSegment
	// parked is set for the last kind.
	parked  *parkedCell
	entries segment.Entries
	// unflushed runs parallel to entries.
	unflushed []bool
	// planned is the writes of those entries.
	planned []sealfile.Day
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
		job.unflushed = make([]bool, job.entries.Len())
		last := s.dayIfAny(0)
		s.holdUnreplayed(job, knownOfAll(&job.entries, func(j int, e *segment.Entry) bool {
			if e.Day != last.number {
				last = s.dayIfAny(e.Day)
			}
			job.unflushed[j] = !e.Lost && !last.inParts.HasWrite(e.Keys, e.ID) && s.counts(e)
			return job.unflushed[j]
		}))
	}
}

// holdUnreplayed counts some writes as held until a job has replayed them. The caller holds s.mu.
func (s *Store) holdUnreplayed(job *replayJob, cells []sealfile.Day) {
	job.planned = append(job.planned, cells...)
	for _, cell := range cells {
		d := s.day(cell.Day)
		d.unreplayed, d.held = d.unreplayed.Union(cell.Known.Extent), d.held.Union(cell.Known.Extent)
	}
}

// noteReplaying follows every change of replaying, pendingSegments and woken.
func (s *Store) noteReplaying() {
	s.isReplayed.Store(!s.replaying && s.pendingSegments == 0 && len(s.woken) == 0)
}

// runReplayer replays adopted segments and woken cells.
func (s *Store) runReplayer(ctx context.Context) {
	tasks, turns := sched.NewGroup(s.rt), sched.NewSemaphore(s.rt, s.cfg.Workers)
	defer tasks.Wait()
	for turns.Acquire(ctx) == nil {
		job, ok := s.nextReplay()
		for ; !ok; job, ok = s.nextReplay() {
			if s.rt.Wait(ctx, s.wakeReplayer, sched.Forever); ctx.Err() != nil {
				return
			}
		}
		tasks.Go(func() {
			defer turns.Release()
			if job.parked != nil {
				job.find()
				s.replay(ctx, []replayJob{job}, func(bool) { s.endWaking(job.parked) })
				return
			}
			s.replay(ctx, []replayJob{job}, func(failed bool) { s.endAdoption(job.segment, failed) })
			job.segment.ForgetSeries() // a flapping link brings them all again each time
		})
	}
}

// nextReplay takes the job with the most rows. One task fills each head, so that job would otherwise end long after the rest.
func (s *Store) nextReplay() (job replayJob, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.toReplay) == 0 {
		return job, false
	}
	at := 0
	for i := range s.toReplay {
		if s.toReplay[i].rows() > s.toReplay[at].rows() {
			at = i
		}
	}
	job, s.toReplay = s.toReplay[at], slices.Concat(s.toReplay[:at], s.toReplay[at+1:])
	return job, true
}

func (job *replayJob) rows() int64 {
	if job.parked != nil {
		return job.parked.rows
	}
	return job.segment.rows
}

// counts reports whether a logged write belongs in known.
func (s *Store) counts(e *segment.Entry) bool {
	return !e.LabelsOnly && e.Day >= s.horizon && !s.dayIfAny(e.Day).buried(e.Keys, e.ID, e.Commit)
}

// replay decodes the planned writes into heads. It also learns the labels of
// flushed writes, so that the segments can serve wants. At the end it runs finish under s.mu.
func (s *Store) replay(ctx context.Context, jobs []replayJob, finish func(failed bool)) {
	// After a start, all reads wait for the log. A stand-in goes on serving its other shards, whose requests go first.
	parked := slices.ContainsFunc(jobs, func(job replayJob) bool { return job.parked != nil })
	ctx = s.cfg.Budget.ForAwaited(ctx, s.replayClass, func() bool { return !parked && s.readsWaiting.Load() > 0 })
	slices.SortStableFunc(jobs, func(a, b replayJob) int { return cmp.Compare(b.rows(), a.rows()) })
	failures := sched.Each(s.rt, len(jobs), s.cfg.Workers, func(i int) error { return s.replaySegment(ctx, jobs[i]) })
	if ctx.Err() != nil {
		return
	}
	var full bool
	s.locked(func() {
		full = s.diskIsFull()
		for _, job := range jobs {
			for _, cell := range job.planned {
				d := s.dayIfAny(cell.Day)
				d.shrunk, d.unreplayed = true, d.unreplayed.Subtract(cell.Known.Extent)
			}
		}
		for _, d := range s.days {
			d.show()
		}
		if failures != nil {
			s.losses, s.mishaps = s.losses+1, s.mishaps+1
		}
		finish(failures != nil)
		s.noteReplaying()
	})
	if full { // the heads that were cut when it filled lacked these writes
		s.Cut(extent.All)
	}
	s.grew.Notify() // what goes by the heads has more to look at
	s.drained.Notify()
	s.wakeFlusher.Notify()
	s.wakeRereader.Notify()
	if failures != nil {
		s.cfg.Changed()
	}
}

func (s *Store) replaySegment(ctx context.Context, job replayJob) (failure error) {
	filling := sched.NewGroup(s.rt)
	defer filling.Wait()
	for first, entries := range job.entries.Windows() {
		if failure = s.replayWindow(ctx, window{job.segment, entries, job.unflushed[first:]}, filling, failure); ctx.Err() != nil {
			return nil
		}
	}
	return failure
}

// window is as much of a replayJob as is unpacked at once.
type window struct {
	segment   *logSegment
	entries   []segment.Entry
	unflushed []bool
}

// replayWindow returns the segment's first failure, which may be the one that it is given.
func (s *Store) replayWindow(ctx context.Context, job window, filling *sched.Group, failure error) error {
	hasRoom := func() (ok bool) {
		s.locked(func() { ok = s.headBytes < s.cfg.MaxHeadBytes-s.cfg.MaxHeadBytes/4 })
		return ok
	}
	for first := 0; first < len(job.entries); {
		var wave []replayed
		wave, first = job.wave(first, min(waveBytes, s.cfg.MaxHeadBytes/waveShare))
		if slices.ContainsFunc(wave, func(r replayed) bool { return r.unflushed }) && s.drained.Until(ctx, s.rt, hasRoom) != nil {
			return nil
		}
		if done := s.decodeWave(ctx, job.segment, wave); done < len(wave) {
			wave, first = wave[:done], wave[done].index
		}
		if ctx.Err() != nil {
			return nil
		}
		filling.Wait()
		if grown := s.addWave(ctx, job.segment, wave); job.segment.Stale() {
			s.fillHeads(ctx, grown)
		} else if len(grown) > 0 {
			filling.Go(func() { s.fillHeads(ctx, grown) })
		}
		for _, r := range wave {
			if errors.Is(r.err, wal.ErrUnreadable) || errors.Is(r.err, wal.ErrCorrupt) {
				s.locked(func() {
					s.keep(job.segment, kept.Loud, false)
					job.segment.hurry(distrusted)
					job.segment.mark.Taken = nil
				})
			}
			if r.err != nil && failure == nil {
				failure = r.err
				s.distrust(job.segment, r.err)
			}
		}
	}
	return failure
}

// replayed is a write of a wave. Of one that is flushed, only the labels are read.
type replayed struct {
	*segment.Entry
	index           int
	unflushed, done bool
	batch           *rows.Loose
	err             error
}

// wave returns the writes to read from first on, as far as so many bytes, and where the next wave begins.
// Without memory for the segment's series a write may take any amount, so it goes alone.
func (job window) wave(first int, bytes int64) (wave []replayed, next int) {
	if job.segment.Stale() {
		bytes = 0
	}
	for next = first; next < len(job.entries) && (bytes > 0 || len(wave) == 0); next++ {
		if e := &job.entries[next]; job.unflushed[next] || e.Defines && !e.Lost {
			wave, bytes = append(wave, replayed{Entry: e, index: next, unflushed: job.unflushed[next]}), bytes-e.Location.Size
		}
	}
	return wave, next
}

func (r *replayed) read(ctx context.Context, seg *logSegment, scratch *[]byte) {
	r.err = pace.Compute(ctx, func() (err error) {
		if !r.unflushed {
			return seg.Learn(r.Location, scratch)
		}
		batch := rows.NewLoose()
		if err = seg.Unpack(r.Location, scratch, &batch.Batch); err == nil {
			r.batch = batch
			r.MinTime, r.MaxTime = batch.Bounds() // the entry of a parked write lacks them
		}
		return err
	})
	r.done = !errors.Is(r.err, rows.ErrUnknownSeries)
}

// decodeWave reads the first writes of a wave, and returns how many. That is all of them, unless the segment's series outgrow their memory.
func (s *Store) decodeWave(ctx context.Context, seg *logSegment, wave []replayed) (done int) {
	_ = sched.Each(s.rt, (len(wave)+stepWrites-1)/stepWrites, pace.Width(ctx), func(step int) error {
		var scratch []byte
		for i := step * stepWrites; i < min((step+1)*stepWrites, len(wave)) && !seg.Stale(); i++ {
			wave[i].read(ctx, seg, &scratch)
		}
		return nil
	})
	// A write may have overtaken the one that defines its series. Only in the log's order is that a failure.
	var scratch []byte
	for ; done < len(wave) && (wave[done].done || done == 0 || !seg.Stale()); done++ {
		if !wave[done].done {
			wave[done].read(ctx, seg, &scratch)
		}
	}
	return done
}

// addWave adds the decoded writes to their heads, and returns those.
func (s *Store) addWave(ctx context.Context, seg *logSegment, wave []replayed) (grown []*dayHead) {
	for step := range slices.Chunk(wave, stepWrites) {
		s.locked(func() {
			for _, r := range step {
				if r.batch == nil {
					continue
				}
				if h := s.addToHead(seg, r.Entry, r.batch); h != nil && !slices.Contains(grown, h) {
					grown = append(grown, h)
				}
			}
		})
		pace.Yield(ctx)
	}
	return grown
}

// fillHeads indexes what a wave has added. A head counts new series only then, and replay would outrun the indexer.
func (s *Store) fillHeads(ctx context.Context, grown []*dayHead) {
	_ = sched.Each(s.rt, len(grown), pace.Width(ctx), func(i int) error {
		grown[i].Tidy(func() { pace.Yield(ctx) })
		return nil
	})
	s.locked(s.recountHeads)
}

// replayClass makes replay as urgent as a flush, or as any work that waits for it.
func (s *Store) replayClass() pace.Class {
	s.mu.Lock()
	defer s.mu.Unlock()
	return mostUrgent(s.replayWaiting)
}

// Replayed reports whether every held write in the keys and days can be read.
func (s *Store) Replayed(keys extent.Range, from, to extent.Day) bool {
	isParked := func(d *day) bool { return d.view.Load().hasParked(keys) }
	return !slices.ContainsFunc(s.shown(from, to), isParked) && s.noneDue(keys, from, to) // in this order, as a cell may be woken meanwhile
}

// Replaying reports whether any held write is waiting for a replay that has not been put off.
func (s *Store) Replaying() bool { return !s.noneDue(extent.All, extent.MinDay, extent.MaxDay) }

func (s *Store) noneDue(keys extent.Range, from, to extent.Day) bool {
	if s.isReplayed.Load() {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(s.daysIn(from, to), func(d *day) bool { return !d.unreplayed.Clip(keys).IsEmpty() })
}

// awaitReplay waits until the writes that are now held in the keys and days can be read.
func (s *Store) awaitReplay(ctx context.Context, keys extent.Range, from, to extent.Day) error {
	s.locked(func() {
		s.wake(func(p *parkedCell) bool { return from <= p.day && p.day <= to && p.keys.Overlaps(keys) })
	})
	return s.await(ctx, func() bool { return s.noneDue(keys, from, to) })
}

// awaitReplayOf is awaitReplay for the keys of some writes.
func (s *Store) awaitReplayOf(ctx context.Context, day extent.Day, e extent.Extent) error {
	if e.IsEmpty() {
		return nil
	}
	return s.awaitReplay(ctx, e.Hull(), day, day)
}

// awaitReadable waits until the writes of some segments can be read in any order.
func (s *Store) awaitReadable(ctx context.Context, segments []*logSegment) error {
	return s.await(ctx, func() (done bool) {
		s.locked(func() {
			done = !s.replaying && !slices.ContainsFunc(segments, func(seg *logSegment) bool { return seg.pending })
		})
		return done
	})
}

// await waits for something that replay brings about, unless the store closes first.
func (s *Store) await(ctx context.Context, done func() bool) error {
	defer s.hurry(ctx, &s.replayWaiting)()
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
