package labelindex

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Step waits until a day is quiet and the node has healed, and then gives way to everything. A busy node's open day is never quiet,
// and the scans of a large part that has no file can take all of its processors. So the parts that queries miss do not wait for Step.

// misses is the parts whose files queries have missed, and the queries that wait for one.
type misses struct {
	mu      sync.Mutex
	parts   map[lineage.PartID]miss
	waiters list.List // of context.CancelFunc
	noted   sched.Signal
}

type miss struct {
	id   lineage.PartID
	day  extent.Day
	keys extent.Range
	// queries counts those that have missed its file.
	queries int64
	// After a failure, the next attempt is at the uptime retry.
	retry   time.Duration
	backoff sched.Backoff
}

// NoteMissed notes that a query has met some parts of open days which no file covers. Those that are missed most are indexed first.
func (x *Index) NoteMissed(parts []*store.Part) {
	m := &x.misses
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range parts {
		one, known := m.parts[p.ID]
		if !known {
			one = miss{id: p.ID, day: p.Day, keys: p.Extent.Hull()}
			m.noted.Notify()
		}
		one.queries++
		m.parts[p.ID] = one
	}
}

// UntilNextFile returns a context that ends when a file is added. The caller must call stop.
func (x *Index) UntilNextFile(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := x.cfg.Runtime.WithTimeout(ctx, patience)
	m := &x.misses
	m.mu.Lock()
	defer m.mu.Unlock()
	at := m.waiters.PushBack(cancel)
	return ctx, func() {
		m.mu.Lock()
		m.waiters.Remove(at)
		m.mu.Unlock()
		cancel()
	}
}

func (m *misses) wake() {
	var all []context.CancelFunc
	m.mu.Lock()
	for e := m.waiters.Front(); e != nil; e = e.Next() {
		all = append(all, e.Value.(context.CancelFunc))
	}
	m.mu.Unlock()
	for _, cancel := range all {
		cancel()
	}
}

// next returns the part that is missed most, or else when to look again.
func (m *misses) next(now time.Duration) (most *miss, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	wait = maxBackoff
	for _, one := range m.parts {
		if one.retry > now {
			wait = min(wait, one.retry-now)
		} else if most == nil || cmp.Or(cmp.Compare(one.queries, most.queries), cmp.Compare(one.id, most.id)) > 0 {
			most = &one
		}
	}
	return most, wait
}

// RunMissed indexes the parts that queries miss, until ctx ends. While a query waits, it does so as urgently as requests are served.
func (b *Builder) RunMissed(ctx context.Context) {
	x, m := b.cfg.Index, &b.cfg.Index.misses
	awaited := func() bool { return x.hurried.Load() > 0 }
	paced := b.cfg.Budget.ForAwaited(ctx, func() pace.Class {
		if awaited() {
			return pace.Blocking
		}
		return pace.Flush
	}, awaited)
	for ctx.Err() == nil {
		one, wait := m.next(b.rt.Uptime())
		if one == nil {
			b.rt.Wait(ctx, m.noted, wait)
			continue
		}
		err := b.indexMissed(paced, one)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errUnerased) {
			b.noteFailure(one.day, err)
		}
		one.retry = b.rt.Uptime() + one.backoff.Next(b.cfg.Interval, maxBackoff)
		m.mu.Lock()
		if delete(m.parts, one.id); err != nil {
			m.parts[one.id] = *one
		}
		m.mu.Unlock()
	}
}

// indexMissed copies or writes the deltas for a part, if that is still there and still has no file.
func (b *Builder) indexMissed(ctx context.Context, one *miss) error {
	snapshot := b.cfg.Store.SnapshotParts(one.keys, one.day, one.day)
	defer snapshot.Close()
	for _, view := range snapshot.Days {
		for _, p := range view.Parts {
			if p.ID == one.id && !b.cfg.Closed(p.Day) && len(b.cfg.Index.Cover(ctx, p)) == 0 {
				b.copyDeltas(ctx, p.Day, []*store.Part{p})
				return b.writeDeltaOf(ctx, p)
			}
		}
	}
	return nil
}
