package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Each worker of a flush writes at most so many series, and about so many bytes of the head, before
// the flush looks again at the part's size and at how many workers it should use.
const workerSeries, workerBytes = 1 << 14, 8 << 20

// What the workers write waits in memory. Together they take at most flushWaveShare of the heads' bound, by its denominator, or leastFlushWaveBytes.
const flushWaveShare, leastFlushWaveBytes = 16, 4 << 20

// leastSeriesBytes is a low guess at what one series takes in a part.
const leastSeriesBytes = 8

// healLook is how often the indexer looks whether a heal still goes first.
const healLook = 50 * time.Millisecond

// Flush returns once every write that overlaps keys, and was committed before the call, is in parts.
func (s *Store) Flush(ctx context.Context, keys extent.Range) error {
	if err := s.awaitReplay(ctx, keys, extent.MinDay, extent.MaxDay); err != nil {
		return err
	}
	return s.flushNow(ctx, func(h *dayHead) bool { return h.keys.Overlaps(keys) })
}

// FlushWrites returns once all that is held of e is in parts. It leaves other heads to grow.
func (s *Store) FlushWrites(ctx context.Context, day extent.Day, e extent.Extent) error {
	if err := s.awaitReplayOf(ctx, day, e); err != nil {
		return err
	}
	return s.flushNow(ctx, func(h *dayHead) bool { return h.day == day && h.extent().Overlaps(e) })
}

// flushNow flushes the heads for which chosen, which runs under s.mu, is true.
func (s *Store) flushNow(ctx context.Context, chosen func(*dayHead) bool) error {
	defer s.hurry(ctx, &s.flushesWaiting)()
	defer s.wakeFlusher.Notify() // segments may be free now
	return s.flush(ctx, endingWhole, func() []*dayHead {
		return slices.DeleteFunc(s.allHeads(), func(h *dayHead) bool { return !chosen(h) })
	})
}

// hurry makes the flush or the replay that is under way as urgent as the work of ctx, until done is called.
func (s *Store) hurry(ctx context.Context, waiting *[]pace.Class) (done func()) {
	class, background := pace.ClassOf(ctx)
	if !background {
		class = pace.Flush
	}
	s.locked(func() { *waiting = append(*waiting, class) })
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(*waiting, class)
		*waiting = slices.Delete(*waiting, i, i+1)
	}
}

// mostUrgent returns the class of a flush or a replay for which some calls wait.
func mostUrgent(waiting []pace.Class) pace.Class {
	if len(waiting) == 0 {
		return pace.Flush
	}
	return min(pace.Flush, slices.Min(waiting))
}

// Cut ends the heads that overlap keys, so that later writes reach other parts.
// They are flushed in the background.
func (s *Store) Cut(keys extent.Range) {
	s.cut(func(h *dayHead) bool { return h.keys.Overlaps(keys) })
}

// cut ends the heads for which chosen, which runs under s.mu, is true.
func (s *Store) cut(chosen func(*dayHead) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.allHeads() {
		h.frozen = h.frozen || chosen(h)
	}
	s.wakeFlusher.Notify()
}

// flushContext labels a flush. One runs at a time, so it is as urgent as any that waits for it,
// and once memory is short it is about to block writes. Once the heads are nearly full, it stops giving way to them.
func (s *Store) flushContext(ctx context.Context) context.Context {
	return s.cfg.Budget.ForAwaited(ctx, func() pace.Class {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.headBytes >= s.shortBytes() {
			return pace.Blocking
		}
		return mostUrgent(s.flushesWaiting)
	}, s.nearlyFull.Load)
}

// runFlusher flushes the heads that are due and lets go of the segments behind them.
func (s *Store) runFlusher(ctx context.Context) {
	for ctx.Err() == nil {
		var next time.Duration
		parkedNext := s.wakeDue()
		width := pace.Width(s.flushContext(ctx))
		flushErr := s.flush(ctx, endingRoutinely, func() (due []*dayHead) {
			due, next = s.dueHeads()
			if len(due) > width { // the rest take their turn after any Flush
				due, next = due[:width], 0
			}
			return due
		})
		s.locked(func() { s.flushFailed = flushErr != nil })
		logNext, logErr := s.tidyLog()
		if err := errors.Join(flushErr, logErr); err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("flush failed and will be retried", "err", err)
			sched.Sleep(ctx, s.rt, retryInterval)
			continue
		}
		for _, other := range []time.Duration{logNext, parkedNext} {
			if other != sched.Forever {
				next = sooner(next, other)
			}
		}
		s.rt.Wait(ctx, s.wakeFlusher, next)
	}
}

// urgentSegment returns the number up to which the node's own segments should be flushed now.
// One that is only in the way waits for shipped writes, since nobody can read the node until those are replayed.
func (s *Store) urgentSegment() (urgent uint64) {
	for _, seg := range s.segments {
		if seg.haste >= hurried && seg.stage != active && !seg.adopted && !s.replaying && (seg.haste == distrusted || s.pendingSegments == 0) {
			urgent = max(urgent, seg.Number)
		}
	}
	return urgent
}

// dueHeads returns the heads that are old, or hold up the log, or are the
// largest while memory is short, and how soon the next will be old.
func (s *Store) dueHeads() (due []*dayHead, next time.Duration) {
	urgent := s.urgentSegment()
	// A head that is flushed in the middle of its replay is followed by another with all the same series.
	holdsUpLog := func(h *dayHead) bool {
		return h.segment <= urgent && (!h.pieced.Load() || !s.restCanWait(h)) && s.dayIfAny(h.day).unreplayed.Clip(h.keys).IsEmpty()
	}
	type sized struct {
		*dayHead
		bytes int64
	}
	var rest []sized
	var restBytes int64
	next, now := sched.Forever, s.rt.Uptime()
	for _, h := range s.allHeads() {
		if at := s.dueAt(h); (h.frozen && !h.unhurried) || at <= now || h.holdsUpAdopted() || holdsUpLog(h) {
			due = append(due, h)
		} else {
			rest, next = append(rest, sized{h, h.Bytes()}), sooner(next, at-now)
			restBytes += rest[len(rest)-1].bytes
		}
	}
	slices.SortStableFunc(rest, func(a, b sized) int { return cmp.Compare(b.bytes, a.bytes) })
	for short := s.shortBytes(); len(rest) > 0 && restBytes >= short; rest = rest[1:] {
		due, restBytes = append(due, rest[0].dayHead), restBytes-rest[0].bytes
	}
	return due, next
}

// flush freezes the heads that choose returns, under s.mu, and writes them into
// parts. A head that fails stays frozen and readable, and is tried again.
func (s *Store) flush(ctx context.Context, how ending, choose func() []*dayHead) error {
	if err := s.flushing.Acquire(ctx); err != nil {
		return err
	}
	defer s.flushing.Release()
	var heads []*dayHead
	s.locked(func() {
		heads = choose()
		for _, h := range heads {
			h.frozen = true
		}
	})
	ctx = s.flushContext(ctx)
	return sched.Each(s.rt, len(heads), s.cfg.Workers, func(i int) error {
		return s.withReserve(s.cfg.ReserveBytes/flushFloorShare, func() error {
			return s.flushHead(ctx, heads[i], how)
		})
	})
}

// flushHead writes one frozen head, or what its pieces have left, and takes it away. If a repair interrupts it, the head stays.
func (s *Store) flushHead(ctx context.Context, h *dayHead, how ending) error {
	s.locked(func() {
		if h.ending = how; !s.restCanWait(h) {
			h.ending = endingWhole
		}
	})
	defer s.stopEnding(h)
	if err := s.awaitPieces(ctx, h); err != nil {
		return err
	}
	start := s.rt.Uptime()
	guess := Flush{Day: h.day, Series: h.handles(ctx, h.keys), MinTime: h.minTime, MaxTime: h.maxTime}
	guess.Bytes = leastSeriesBytes * int64(guess.Series.Len())
	var keys extent.Ranges
	s.locked(func() { guess.Extent, keys = h.extent(), s.unwritten(h) })
	if h.pieced.Load() {
		guess.Bytes = max(guess.Bytes, s.BlockBytes())
	}
	job := s.newJob(h.day)
	defer job.close()
	err := s.announce(ctx, guess, &job.edit, func(announcing func() bool) error {
		if err := s.writeKeys(ctx, job, h, keys); err != nil {
			return err
		}
		return s.heedInterruption(ctx, job, h, announcing)
	})
	if errors.Is(err, errInterrupted) {
		return nil
	} else if err != nil {
		return err
	}
	var lostAPiece bool
	err = s.commitFlush(job, func() {
		if lostAPiece = h.pieced.Load() && len(s.unwritten(h)) > 0; !lostAPiece {
			d := s.dayIfAny(h.day)
			d.heads = slices.DeleteFunc(d.heads, func(o *dayHead) bool { return o == h })
			s.recountHeads()
		}
	})
	if err != nil {
		return err
	} else if lostAPiece {
		return errLostPiece
	}
	s.metrics.flushSeconds.Observe((s.rt.Uptime() - start).Seconds())
	return nil
}

// handles returns the head's series on some keys, in order, and gives way to requests meanwhile.
func (h *dayHead) handles(ctx context.Context, keys extent.Range) rows.Sequence {
	return h.Ordered(keys, func() { pace.Yield(ctx) })
}

var errLostPiece = errors.New("a part that had some of the flushed rows has gone meanwhile")

// writeKeys writes a frozen head's rows on some keys into parts, and adds those to the job's edit. An interruption ends it early.
func (s *Store) writeKeys(ctx context.Context, job *job, h *dayHead, keys extent.Ranges) error {
	var known extent.Known
	s.locked(func() { known = h.known() })
	var claims []lineage.Claim
	for _, r := range keys {
		more, err := s.writeHead(ctx, job, h, known.Extent, r)
		if err != nil {
			return err
		}
		if claims = append(claims, more...); s.stopsWriting(h) {
			break
		}
	}
	job.edit.Known, job.edit.Claims = &known, index.EncodeClaims(claims...)
	return nil
}

// commitFlush lists the parts of writeKeys. then is that of pendingEdit.
func (s *Store) commitFlush(job *job, then func()) error {
	day, writes := job.edit.Day, job.edit.Known.Extent
	err := s.edit(&pendingEdit{Edit: &index.Edit{Days: []index.Day{job.edit}}, then: then})
	if err == nil {
		s.dropCovered(day, writes)
	}
	return err
}

// announce runs write, which adds a flush's parts to edit, and Config.Flushed. A repair may be waiting for both,
// so they run side by side unless the parts are so small that their exact size matters.
func (s *Store) announce(ctx context.Context, guess Flush, edit *index.Day, write func(announcing func() bool) error) error {
	var announcing atomic.Bool
	if s.cfg.Flushed == nil {
		return write(announcing.Load)
	}
	if guess.Bytes >= s.BlockBytes() {
		var err error
		group := sched.NewGroup(s.rt)
		announcing.Store(true)
		s.roomWanted.Store(false)
		unlessInTheWay, giveUp := context.WithCancel(ctx)
		defer giveUp()
		group.Go(func() {
			s.cfg.Flushed(unlessInTheWay, guess)
			announcing.Store(false)
			s.drained.Notify()
		})
		group.Join(func() {
			err = write(func() bool { // which is asked once the parts are written
				if s.roomWanted.Load() {
					giveUp() // the label file of new series takes four times as long, and can be made from the parts later
				}
				return announcing.Load()
			})
		})
		return err
	}
	if err := write(announcing.Load); err != nil {
		return err
	}
	s.cfg.Flushed(ctx, flushOf(edit, guess.Extent, guess.Series))
	return nil
}

// writeHead writes the parts for some keys of a frozen head that has these writes, and returns their claims.
func (s *Store) writeHead(ctx context.Context, job *job, h *dayHead, writes extent.Extent, keys extent.Range) ([]lineage.Claim, error) {
	var claims []lineage.Claim
	w := headWriter{store: s, head: h, keys: keys, series: h.handles(ctx, keys)}
	w.seriesBytes = h.Bytes()/(h.SeriesCount()+1) + 1
	for !w.done {
		id := s.newID()
		err := job.write(ctx, id, func(out *part.Writer, written func() int64) (part.Footer, error) {
			out.MarkExact()
			keys, err := w.fill(ctx, out, written)
			e := writes.Clip(keys)
			claims = append(claims, s.rootClaim(lineage.Flush, id, e))
			return part.Footer{Info: part.Info{Keys: keys, Extent: e}, Claim: claims[len(claims)-1]}, err
		})
		if err != nil {
			return nil, err
		}
	}
	return claims, nil
}

// headWriter cuts a frozen head into parts that tile its keys. It writes waves
// of series, each about a quarter of a part at most, and checks the size between them.
type headWriter struct {
	store       *Store
	head        *dayHead
	seriesBytes int64 // on average

	// keys is what is left to write, and its series are those from next on.
	keys   extent.Range
	series rows.Sequence
	next   int
	done   bool
}

// fill writes one part, and returns its keys.
func (w *headWriter) fill(ctx context.Context, out *part.Writer, written func() int64) (extent.Range, error) {
	keys, limit := w.keys, w.store.cfg.MaxPartBytes
	waveBytes := min(limit/4, max(w.store.cfg.MaxHeadBytes/flushWaveShare, leastFlushWaveBytes))
	for !w.done && written() < limit-limit/2 {
		width := pace.Width(ctx)
		n := min(int(max(min(waveBytes, int64(width)*workerBytes)/w.seriesBytes, 1)), width*workerSeries)
		end := min(w.next+n, w.series.Len())
		for end < w.series.Len() && rows.KeyAt(w.series, end) == rows.KeyAt(w.series, end-1) {
			end++
		}
		wave := w.keys
		if w.done = end == w.series.Len(); !w.done {
			w.keys.First = rows.KeyAt(w.series, end)
			wave.Last = w.keys.First.Prev()
		}
		err := out.Parallel(ctx, w.store.rt, part.Cuts(wave, w.series, w.next, end), func(cut extent.Range, out *part.Writer) error {
			for series, samples := range w.head.Sorted(cut) {
				if err := out.Extend(series, samples); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return keys, err
		}
		keys.Last, w.next, w.done = wave.Last, end, w.done || w.store.stopsWriting(w.head)
	}
	return keys, nil
}
