package labelindex

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"maps"
	"slices"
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

// missedSeries end a file of several parts, since no query gains by it until it is whole.
const missedSeries = 1 << 19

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
	// series is how many the part has, and queries how many have missed its file.
	series, queries int64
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
			one = miss{id: p.ID, day: p.Day, keys: p.Extent.Hull(), series: p.Series}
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

// next returns the parts for one file, which are of one day. If there are none, it says when to look again.
func (m *misses) next(now time.Duration) (chosen []miss, wait time.Duration) {
	m.mu.Lock()
	all := slices.Collect(maps.Values(m.parts))
	m.mu.Unlock()
	slices.SortFunc(all, func(a, b miss) int { return cmp.Or(cmp.Compare(b.queries, a.queries), cmp.Compare(a.id, b.id)) })
	var series int64
	wait = maxBackoff
	for _, one := range all {
		switch {
		case one.retry > now:
			wait = min(wait, one.retry-now)
		case len(chosen) == 0, one.day == chosen[0].day && series+one.series <= missedSeries && one.retry == 0 && chosen[0].retry == 0:
			chosen, series = append(chosen, one), series+one.series // a part that has failed is tried alone
		}
	}
	return chosen, wait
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
		chosen, wait := m.next(b.rt.Uptime())
		if len(chosen) == 0 {
			b.rt.Wait(ctx, m.noted, wait)
			continue
		}
		err := b.indexMissed(paced, chosen)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errUnerased) {
			b.noteFailure(chosen[0].day, err)
		}
		now := b.rt.Uptime()
		m.mu.Lock()
		for _, one := range chosen {
			if delete(m.parts, one.id); err != nil {
				one.retry = now + one.backoff.Next(b.cfg.Interval, maxBackoff)
				m.parts[one.id] = one
			}
		}
		m.mu.Unlock()
	}
}

// indexMissed copies or writes files for those of some parts that are still there, and still have none.
func (b *Builder) indexMissed(ctx context.Context, missed []miss) error {
	day, keys := missed[0].day, make([]extent.Range, len(missed))
	for i, one := range missed {
		keys[i] = one.keys
	}
	snapshot := b.cfg.Store.SnapshotParts(extent.RangesOf(keys...).Hull(), day, day)
	defer snapshot.Close()
	if len(snapshot.Days) == 0 || b.cfg.Closed(day) {
		return nil
	}
	isCovered := func(p *store.Part) bool { return len(b.cfg.Index.Cover(ctx, p)) > 0 }
	parts := slices.DeleteFunc(slices.Clone(snapshot.Days[0].Parts), func(p *store.Part) bool {
		return !slices.ContainsFunc(missed, func(one miss) bool { return one.id == p.ID }) || p.Extent.IsEmpty() || isCovered(p)
	})
	if len(parts) > 0 {
		b.copyDeltas(ctx, day, parts)
	}
	if parts = slices.DeleteFunc(parts, isCovered); len(parts) == 0 {
		return nil
	}
	if _, err := b.cfg.Index.on(ctx, day).open(); err != nil {
		return err // the file that they need may be there
	}
	return b.write(ctx, day, parts)
}
