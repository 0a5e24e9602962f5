package store

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// indexBytes is how much of heads may wait to be indexed before the indexer is woken.
	indexBytes = 2 << 20
	// indexGrowth is how many times its bytes a batch takes once indexed, if all its series are new.
	// Heads are charged for labels only then, so what waits must be small beside their bound.
	indexGrowth = 32
	// leastIndexBytes keeps that rule from waking the indexer for every write.
	leastIndexBytes = 64 << 10
	// SparedShare is the part of the heads' bound that is left to small tenants, by its denominator.
	SparedShare = 8
)

// Commit is the outcome of an Append. Success means that the writes are in known and held.
type Commit = commit.Commit

// Append commits writes to the log. It never blocks, and they have their place
// in the log's order when it returns. A write that is already held succeeds without being logged.
func (s *Store) Append(writes []rows.Write) *Commit { return s.AppendLeaving(0, writes) }

// AppendLeaving is Append for writes that must leave some of the heads' room to others.
func (s *Store) AppendLeaving(spared int64, writes []rows.Write) *Commit {
	c := commit.New(writes)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.state != running:
		return commit.Refused(ErrClosed)
	case slices.ContainsFunc(writes, func(w rows.Write) bool { return w.Day < s.horizon }):
		return commit.Refused(ErrPurged)
	case len(writes) > 0 && s.headRoom() <= spared:
		s.metrics.busy.Inc()
		s.WantRoom()
		return commit.Refused(ErrBusy)
	}
	s.pipeline.Add(c)
	return c
}

func (s *Store) headRoom() int64 { return s.cfg.MaxHeadBytes - s.pipeline.Bytes() - s.headBytes }
func (s *Store) headsFull() bool { return s.headRoom() <= 0 }

// noteFullness follows every change of headBytes.
func (s *Store) noteFullness() {
	s.nearlyFull.Store(s.headBytes >= s.cfg.MaxHeadBytes-s.cfg.MaxHeadBytes/4)
}

// HeadRoom returns the bound on unflushed rows, and whether they are near it. Only then does it take a lock, and say how much is left.
func (s *Store) HeadRoom() (bound int64, nearlyFull bool, left int64) {
	if nearlyFull = s.nearlyFull.Load(); nearlyFull {
		s.locked(func() { left = s.headRoom() })
	}
	return s.cfg.MaxHeadBytes, nearlyFull, left
}

// WantRoom says that a write was refused for the heads' memory. The flushes that are under way then wait only for their parts. It takes no lock of the store.
func (s *Store) WantRoom() {
	if !s.roomWanted.Swap(true) {
		s.drained.Notify()
	}
}

// HeadsFull reports whether writes are refused until a flush has made room.
func (s *Store) HeadsFull() (full bool) {
	s.locked(func() { full = s.headsFull() })
	return full
}

// Sync returns once every earlier Append has committed or failed for good.
func (s *Store) Sync(ctx context.Context) error { return s.Commit(ctx, nil) }

// Commit is Append, and waits for the outcome.
func (s *Store) Commit(ctx context.Context, writes []rows.Write) error {
	return s.outcome(ctx, s.Append(writes))
}

// CommitSparingly is Commit for writes that must leave the SparedShare.
func (s *Store) CommitSparingly(ctx context.Context, writes []rows.Write) error {
	return s.outcome(ctx, s.AppendLeaving(s.cfg.MaxHeadBytes/SparedShare, writes))
}

func (s *Store) outcome(ctx context.Context, c *Commit) error {
	if !s.rt.Wait(ctx, c.Done(), sched.Forever) {
		return ctx.Err()
	}
	return c.Err()
}

// Commits counts this disk's commits. It never falls while the disk is intact,
// so a lower count than a witness saw reveals a rollback.
func (s *Store) Commits() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastCommit + s.editCount
}

// lastLogged returns the number up to which a tombstone buries writes. The caller holds s.mu.
func (s *Store) lastLogged() uint64 { return max(s.lastCommit, s.lastShipped) }

// storeLog is the store as its commit pipeline sees it.
type storeLog struct{ *Store }

func (l storeLog) Write(writes []rows.Write) commit.Outcome {
	l.locked(func() {
		writes = slices.DeleteFunc(writes, func(w rows.Write) bool {
			return w.Day < l.horizon || l.dayIfAny(w.Day).holds(w.Keys, w.ID)
		})
	})
	return l.commit(writes)
}

func (l storeLog) Prepare() {
	defer hold(l.logging)()
	if l.writer != nil && !l.isShort(l.reserve) {
		began := l.rt.Uptime()
		if size := l.zeros.sizeAt(began); l.writer.Reserve(size) {
			l.zeros.last, l.zeros.lastAt = size, began
			l.zeros.took(l.rt.Uptime() - began)
		}
	}
}

// commit logs writes and publishes them. Even with no writes it makes sure
// that the seal is not stale, since the caller is about to acknowledge.
func (s *Store) commit(writes []rows.Write) commit.Outcome {
	if len(writes) == 0 {
		defer hold(s.sealing)()
		return commit.Outcome{StaleSeal: s.sealFile.Add(nil)}
	}
	defer hold(s.logging)()
	start := s.rt.Uptime()
	entries, err := s.log(writes)
	if s.noteDisk(logTrouble, err); err != nil {
		return commit.Outcome{Unlogged: fmt.Errorf("commit to the log: %w", err)}
	}
	took := s.rt.Uptime() - start
	s.metrics.commitSeconds.Observe(took.Seconds())
	s.cfg.Budget.Committed(took)
	var grown []sealfile.Day
	if s.cfg.Seal != nil {
		grown = knownOf(entries, func(int) bool { return true })
	}
	parkable := s.parkable(writes)
	err = s.publish(grown, func() {
		seg := s.segments[len(s.segments)-1]
		seg.grow(s.writer.Length())
		for i := range entries {
			seg.note(&entries[i])
			if tenants, ok := parkable[i]; !ok || !s.park(seg, &entries[i], tenants) {
				s.addToHead(seg, &entries[i], writes[i].Batch)
			}
		}
		s.lastCommit = seg.lastCommit
	})
	return commit.Outcome{StaleSeal: err}
}

func (s *Store) log(writes []rows.Write) ([]segment.Entry, error) {
	if err := s.fillReserves(); err != nil {
		return nil, err
	}
	if err := s.ensureWriter(); err != nil {
		return nil, err
	}
	// Numbers are spent even on failure, because the writes may yet turn up at a start.
	first := s.lastNumber + 1
	s.lastNumber += uint64(len(writes))
	entries, err := s.writer.Commit(writes, first)
	if disk.Full(err) { // the reserve is whole, and has room for the parts that let the log go
		s.Cut(extent.All)
	}
	return entries, err
}

// addToHead makes a durable write readable. It returns the head, or nil if the day has expired.
func (s *Store) addToHead(seg *logSegment, e *segment.Entry, batch head.Rows) *dayHead {
	if e.Day < s.horizon {
		return nil
	}
	d := s.day(e.Day)
	i := slices.IndexFunc(d.heads, func(h *dayHead) bool { return h.keys == e.Keys && !h.frozen })
	if i < 0 {
		due := s.rt.Uptime() + s.headWait()
		i, d.heads = len(d.heads), append(d.heads, &dayHead{
			Head: head.New(), tally: tally{day: e.Day, keys: e.Keys}, segment: math.MaxUint64, due: due, minTime: e.MinTime, maxTime: e.MaxTime,
		})
		s.wakeFlusher.Notify()
	}
	h := d.heads[i]
	bytes := batch.Bytes()
	if s.cfg.Table.Overflows() {
		h.pinned.Add(batch.WideBytes())
		s.headBytes += batch.WideBytes()
	}
	h.Add(batch)
	h.needs(seg)
	h.minTime, h.maxTime, h.idle = min(h.minTime, e.MinTime), max(h.maxTime, e.MaxTime), false
	if h.add(e) {
		d.show()
	}

	s.headBytes, s.unindexedBytes = s.headBytes+bytes, s.unindexedBytes+bytes
	s.noteFullness()
	share := s.cfg.MaxHeadBytes / 8
	if s.unindexedBytes >= min(indexBytes, share, max(share/indexGrowth, leastIndexBytes)) {
		s.wakeIndexer.Notify()
	}
	s.metrics.rows.Add(float64(e.Rows))
	return h
}

// knownOf returns the writes of the entries that count, with their time bounds, cell by cell.
func knownOf(entries []segment.Entry, counts func(i int) bool) []sealfile.Day {
	type cell struct {
		day  extent.Day
		keys extent.Range
	}
	type gathered struct {
		cell
		runs  []extent.Run
		times extent.TimesBuilder
	}
	var cells []*gathered
	byCell := map[cell]*gathered{}
	for _, s := range stretchesOf(entries, counts) {
		e := s.first
		g := byCell[cell{e.Day, e.Keys}]
		if g == nil {
			g = &gathered{cell: cell{e.Day, e.Keys}}
			cells, byCell[g.cell] = append(cells, g), g
		}
		run := extent.Run{Stream: e.ID.Stream, First: e.ID.Seq, Last: s.last}
		g.runs = append(g.runs, run)
		g.times.AddRun(run, e.MinTime, e.MaxTime)
	}
	days := make([]sealfile.Day, len(cells))
	for i, g := range cells {
		days[i] = sealfile.Day{Day: g.day, Known: extent.Known{Extent: extent.Of(g.keys, extent.IDsOf(g.runs...)), Times: g.times.Build()}}
	}
	return days
}

// knownOfAll is knownOf for a long list. It calls counts once for each entry, in order.
func knownOfAll(entries *segment.Entries, counts func(i int, e *segment.Entry) bool) (days []sealfile.Day) {
	for first, window := range entries.Windows() {
		for _, cell := range knownOf(window, func(i int) bool { return counts(first+i, &window[i]) }) {
			if at := slices.IndexFunc(days, func(d sealfile.Day) bool { return d.Day == cell.Day }); at >= 0 {
				days[at].Known = days[at].Known.Union(cell.Known)
			} else {
				days = append(days, cell)
			}
		}
	}
	return days
}

// stretch is consecutive writes of one stream that have the same cell and time bounds.
type stretch struct {
	first *segment.Entry
	last  uint32
}

func (s stretch) isFollowedBy(e *segment.Entry) bool {
	f := s.first
	return e.ID.Seq == s.last+1 && e.Day == f.Day && e.Keys == f.Keys && f.MinTime <= f.MaxTime &&
		extent.SameSlot(e.MinTime, f.MinTime) && extent.SameSlot(e.MaxTime, f.MaxTime)
}

// stretchesOf joins the entries that count. Thousands make only a few stretches.
func stretchesOf(entries []segment.Entry, counts func(i int) bool) (stretches []stretch) {
	latest := map[extent.StreamID]int{}
	for i := range entries {
		if !counts(i) {
			continue
		}
		e := &entries[i]
		if at, ok := latest[e.ID.Stream]; ok && stretches[at].isFollowedBy(e) {
			stretches[at].last++
		} else {
			latest[e.ID.Stream], stretches = len(stretches), append(stretches, stretch{e, e.ID.Seq})
		}
	}
	return stretches
}

const (
	// The next commit waits for the zeros that are written ahead of the log. On a capped disk a
	// MiB of them takes a tenth of a second or more, so after slowZeros they come in smaller steps.
	slowZeros     = 10 * time.Millisecond
	minZerosBytes = 32 << 10
	// A step is no more than the log takes in zerosLast. A larger one saves little, and
	// would hang a disk for seconds if that has become slow since the last.
	zerosLast = time.Second
)

// zerosStep is the most zeros to write ahead of the log at once. Store.logging guards it.
type zerosStep struct {
	bytes int64
	// The last step was of up to last bytes, at the uptime lastAt.
	last   int64
	lastAt time.Duration
}

func (z *zerosStep) size() int64 { return cmp.Or(z.bytes, wal.MaxReserveBytes) }

// sizeAt is size, or less if the last step has taken long to use up.
func (z *zerosStep) sizeAt(now time.Duration) int64 {
	if z.last == 0 {
		return z.size()
	}
	used := z.last * int64(zerosLast) / int64(max(now-z.lastAt, 1))
	return min(z.size(), max(used, minZerosBytes))
}

// took notes how long a step has taken.
func (z *zerosStep) took(d time.Duration) {
	if d > slowZeros {
		z.bytes = max(z.size()/4, minZerosBytes)
	} else {
		z.bytes = min(z.size()+z.size()/32, wal.MaxReserveBytes)
	}
}

// headWait returns how long a head that begins now may wait for its flush. Jitter
// keeps heads, and replicas, from all flushing at once.
func (s *Store) headWait() time.Duration { return sched.Jitter(s.rt, s.cfg.FlushInterval) * 4 / 5 }
