package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/seal"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// writeBytes is the memory charged for a queued write apart from its rows.
	writeBytes = 128
	// groupBytes is the memory of rows beyond which a group commit takes no more writes.
	groupBytes = 32 << 20
	// indexBytes is how much of heads may wait to be indexed before the indexer is woken.
	indexBytes = 2 << 20
)

// Commit is the outcome of an Append.
type Commit struct {
	writes []rows.Write
	bytes  int64
	done   chan struct{}
	err    error
}

// Done is closed once the outcome is known.
func (c *Commit) Done() <-chan struct{} { return c.done }

// Err may be called after Done. Nil means that the writes are fsynced, in known
// and held, readable and mirrored.
func (c *Commit) Err() error { return c.err }

func (c *Commit) finish(err error) {
	c.writes, c.err = nil, err
	close(c.done)
}

// Append commits writes to the log. It never blocks, and they have their place
// in the log's order when it returns. A write that is already held, or is older
// than the horizon, succeeds without being logged.
func (s *Store) Append(writes []rows.Write) *Commit {
	c := &Commit{writes: slices.Clone(writes), done: make(chan struct{})}
	for i, w := range c.writes {
		if w.Batch == nil {
			c.writes[i].Batch = new(rows.Packed)
		}
		c.bytes += writeBytes + c.writes[i].Batch.Bytes()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.state != running:
		c.finish(ErrClosed)
	case len(writes) > 0 && s.queuedBytes+s.headBytes >= s.cfg.MaxHeadBytes:
		s.metrics.busy.Inc()
		c.finish(ErrBusy)
	default:
		s.queue, s.queuedBytes = append(s.queue, c), s.queuedBytes+c.bytes
		s.wakeCommitter.Notify()
	}
	return c
}

// Sync returns once every earlier Append has committed or failed for good.
func (s *Store) Sync(ctx context.Context) error { return s.Commit(ctx, nil) }

// Commit is Append, and waits for the outcome.
func (s *Store) Commit(ctx context.Context, writes []rows.Write) error {
	c := s.Append(writes)
	if !s.rt.Wait(ctx, c.done, sched.Forever) {
		return ctx.Err()
	}
	return c.err
}

// Commits counts this disk's commits. It never falls while the disk is intact,
// so a lower count than a witness saw reveals a rollback.
func (s *Store) Commits() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastCommit + s.editCount
}

// runCommitter commits whatever has queued up since its last fsync, with one more.
func (s *Store) runCommitter(ctx context.Context) {
	for ctx.Err() == nil {
		group, writes := s.nextGroup()
		if len(group) == 0 {
			s.rt.Wait(ctx, s.wakeCommitter, sched.Forever)
			continue
		}
		logErr, mirrorErr := s.commit(writes)
		s.locked(func() {
			for _, c := range group {
				s.queuedBytes -= c.bytes
			}
		})
		for _, c := range group {
			if len(c.writes) > 0 && logErr != nil {
				c.finish(logErr)
			} else {
				c.finish(mirrorErr)
			}
		}
		s.reserve()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = max(s.state, closing)
	for _, c := range s.queue {
		c.finish(ErrClosed)
	}
	s.queue, s.queuedBytes = nil, 0
}

// reserve readies the log for the next commits, now that the last are acknowledged.
func (s *Store) reserve() {
	defer hold(s.logging)()
	if s.writer != nil {
		s.writer.Reserve()
	}
}

// nextGroup takes commits from the queue, and returns those of their writes that are needed.
func (s *Store) nextGroup() (group []*Commit, writes []rows.Write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var n int
	for bytes := int64(0); n < len(s.queue) && bytes < groupBytes; n++ {
		bytes += s.queue[n].bytes
		for _, w := range s.queue[n].writes {
			if w.Day >= s.horizon && !s.dayIfAny(w.Day).holds(w.Keys, w.ID) {
				writes = append(writes, w)
			}
		}
	}
	group, s.queue = s.queue[:n:n], s.queue[n:]
	return group, writes
}

// commit logs writes and publishes them. Even with no writes it makes sure
// that the mirror is not stale, since the caller is about to acknowledge.
func (s *Store) commit(writes []rows.Write) (logErr, mirrorErr error) {
	if len(writes) == 0 {
		defer hold(s.mirroring)()
		return nil, s.mirror.Add(nil)
	}
	defer hold(s.logging)()
	start := s.rt.Uptime()
	entries, err := s.log(writes)
	if s.noteDisk(logTrouble, err); err != nil {
		return fmt.Errorf("commit to the log: %w", err), nil
	}
	s.metrics.commitSeconds.Observe((s.rt.Uptime() - start).Seconds())
	var grown []seal.Day
	if s.cfg.Seal != nil {
		grown = knownOf(entries)
	}
	return nil, s.publish(grown, func() {
		seg := s.segments[len(s.segments)-1]
		seg.length, seg.flushed = s.writer.Length(), false
		for i := range entries {
			seg.note(&entries[i])
			s.addToHead(seg.Number, &entries[i], writes[i].Batch)
		}
		s.lastCommit = seg.lastCommit
	})
}

func (s *Store) log(writes []rows.Write) ([]segment.Entry, error) {
	if err := s.ensureWriter(); err != nil {
		return nil, err
	}
	// Numbers are spent even on failure, because the writes may yet turn up at a start.
	first := s.lastNumber + 1
	s.lastNumber += uint64(len(writes))
	return s.writer.Commit(writes, first)
}

// addToHead makes a durable write readable.
func (s *Store) addToHead(segment uint64, e *segment.Entry, batch *rows.Packed) {
	if e.Day < s.horizon {
		return
	}
	d := s.day(e.Day)
	i := slices.IndexFunc(d.heads, func(h *dayHead) bool { return h.keys == e.Keys && !h.frozen })
	if i < 0 {
		due := s.rt.Uptime() + s.headWait()
		i, d.heads = len(d.heads), append(d.heads, &dayHead{Head: head.New(), day: e.Day, keys: e.Keys, segment: segment, due: due})
		s.wakeFlusher.Notify()
	}
	h := d.heads[i]
	h.Add(batch)
	h.ids, h.dirty, h.segment = h.ids.Add(e.ID), true, min(h.segment, segment)
	h.times.Add(e.ID, e.MinTime, e.MaxTime)

	bytes := batch.Bytes()
	s.headBytes, s.unindexedBytes = s.headBytes+bytes, s.unindexedBytes+bytes
	if s.unindexedBytes >= min(indexBytes, s.cfg.MaxHeadBytes/8) {
		s.wakeIndexer.Notify()
	}
	s.metrics.rows.Add(float64(e.Rows))
}

// knownOf returns the entries' writes, with their time bounds, cell by cell.
func knownOf(entries []segment.Entry) []seal.Day {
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
	for i := range entries {
		e := &entries[i]
		g := byCell[cell{e.Day, e.Keys}]
		if g == nil {
			g = &gathered{cell: cell{e.Day, e.Keys}}
			cells, byCell[g.cell] = append(cells, g), g
		}
		g.runs = append(g.runs, extent.Run{Stream: e.ID.Stream, First: e.ID.Seq, Last: e.ID.Seq})
		g.times.Add(e.ID, e.MinTime, e.MaxTime)
	}
	days := make([]seal.Day, len(cells))
	for i, g := range cells {
		days[i] = seal.Day{Day: g.day, Known: extent.Known{Extent: extent.Of(g.keys, extent.IDsOf(g.runs...)), Times: g.times.Build()}}
	}
	return days
}
