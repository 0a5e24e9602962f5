package ingest

import (
	"context"
	"errors"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/latency"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Every request of a large tenant has a thin piece for each of its shards, so a coordinator may get hundreds a second.
// It then makes one write of those that come within a few milliseconds, and tells their routers that it is crowded. They pool
// the tenant's requests, and send them when their wall clocks reach a multiple of poolTick. So a zone's pieces come together,
// and the three zones' writes share commits. A clock that is wrong only makes smaller bundles. journal/bundles.md has the figures.
const (
	// thinPieceRows is the size of piece from which its rows cost more than its write.
	thinPieceRows = 512
	// crowdTime is about how long a coordinator counts pieces for.
	crowdTime = 250 * time.Millisecond
	// A bundle stays open for as long as one takes to save, within these bounds. When nodes are slow, a tick's pieces straggle too.
	leastBundleTime, mostBundleTime = 4 * time.Millisecond, 20 * time.Millisecond
	// bundleRows is the size at which one takes no more pieces.
	bundleRows = 8192
	// poolTick is doubled from slowTickShards on. Routers pool for about poolFor after they last heard of a crowd.
	poolTick, slowTickShards, poolFor = 40 * time.Millisecond, 32, 500 * time.Millisecond
	// pooledPieceRows is the mean size of a pool's pieces below which relays are cheaper.
	pooledPieceRows = 32
)

// Crowd says when a coordinator is crowded: a tenant has at least so many Shards, and sends it so many thin Pieces a second for one.
type Crowd struct{ Shards, Pieces int }

// DefaultCrowd is the value of Config.Crowd when that is zero. With fewer pieces, too few would share a write to be worth the wait.
var DefaultCrowd = Crowd{Shards: 6, Pieces: 80}

// bundles is what a coordinator is gathering.
type bundles struct {
	toSave latency.Estimate

	mu     sync.Mutex
	counts map[bundleID]*pieceCount
	open   map[bundleID]*bundle
}

// pieceCount is a tenant's thin pieces for one cell, as they had faded by the uptime at.
type pieceCount struct {
	pieces  float64
	at      time.Duration
	crowded bool
}

type bundleID struct {
	shard  quorum.Ref
	day    extent.Day
	tenant string
}

// bundle is pieces that become one write.
type bundle struct {
	// bundles.mu guards these while it is open.
	batches []*rows.Packed
	rows    int
	// own is this node's commit, once the write has begun.
	own atomic.Pointer[store.Commit]
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// tickFor returns the time between two pools of a tenant with so many shards.
func tickFor(shards int) time.Duration {
	if shards >= slowTickShards {
		return 2 * poolTick
	}
	return poolTick
}

// fillsPools reports whether this router gets so many of a tenant's rows a second that a call to each shard at each tick is cheaper than relays.
// It then has them pooled. One that pools already goes on a little below that rate, so that it does not keep changing.
func (r *Router) fillsPools(tenant string, shards int, rate float64) bool {
	enough := float64(shards * pooledPieceRows)
	if r.crowding.On(r.rt, tenant) {
		enough *= 7.0 / 8
	}
	if rate*tickFor(shards).Seconds() < enough {
		return false
	}
	r.noteCrowd(tenant)
	return true
}

// noteCrowd has a tenant's requests pooled for a while.
func (t *transit) noteCrowd(tenant string) { t.crowding.Begin(t.rt, strings.Clone(tenant), poolFor) }

// shardsOf returns how many shards a tenant has.
func (r *Router) shardsOf(tenant string) int {
	return len(r.view.Table().Overlapping(rows.TenantRange(tenant)))
}

// pooled saves a request together with its tenant's others of this tick.
func (r *Router) pooled(ctx context.Context, tenant string, shards int, batch *rows.Batch) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	r.pooledRequests.Inc()
	now, tick := r.rt.Now(), tickFor(shards)
	p := r.gather(&r.ticking, tenant, batch, now.Truncate(tick).Add(tick).Sub(now), shards*thinPieceRows, 0)
	defer r.ticking.leave(p)
	return r.outcome(ctx, p, batch)
}

// join adds a piece to a bundle, or returns nil if it should be a write by itself. It does not block.
func (r *Router) join(rec *quorum.Record, day extent.Day, batch *rows.Packed) *bundle {
	if batch.Len() == 0 || batch.Len() >= thinPieceRows {
		return nil
	}
	id := bundleID{rec.Ref(), day, batch.Series[0].Tenant()}
	if r.shardsOf(id.tenant) < r.cfg.Crowd.Shards {
		return nil
	}
	all := &r.bundles
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.isCrowded(id, r.rt.Uptime(), float64(r.cfg.Crowd.Pieces)) {
		return nil
	}
	b := all.open[id]
	if b == nil || b.rows >= bundleRows {
		b = &bundle{done: make(chan struct{})}
		all.open[id] = b
		r.rt.Go(func() {
			b.err = r.saveBundle(rec, id, b)
			close(b.done)
		})
	}
	b.batches, b.rows = append(b.batches, batch), b.rows+batch.Len()
	r.bundledPieces.Inc()
	return b
}

// isCrowded counts one more thin piece. A crowd begins at a rate, and lasts down to half of that, since pooling lowers it.
// The caller holds mu.
func (all *bundles) isCrowded(id bundleID, now time.Duration, rate float64) bool {
	c := all.counts[id]
	if c == nil {
		maps.DeleteFunc(all.counts, func(_ bundleID, old *pieceCount) bool { return now-old.at > 4*crowdTime })
		c = &pieceCount{at: now}
		id.tenant = strings.Clone(id.tenant) // or it would keep a page of series
		all.counts[id] = c
	}
	c.pieces, c.at = c.pieces*math.Exp(-float64(now-c.at)/float64(crowdTime))+1, max(now, c.at)
	if c.crowded {
		rate /= 2
	}
	c.crowded = c.pieces >= rate*crowdTime.Seconds()
	return c.crowded
}

func (r *Router) saveBundle(rec *quorum.Record, id bundleID, b *bundle) error {
	sched.Sleep(r.life, r.rt, r.bundles.toSave.Overdue(1, leastBundleTime, mostBundleTime))
	r.bundles.mu.Lock()
	if r.bundles.open[id] == b {
		delete(r.bundles.open, id)
	}
	r.bundles.mu.Unlock()

	began := r.rt.Uptime()
	c, err := r.coordinate(rec, id.day, rows.Join(b.batches))
	if b.batches = nil; err != nil {
		return err
	}
	b.own.Store(c.own)
	c.nameStream()
	ctx, cancel := r.step(r.life, replicateTimeout, func() bool { return r.isShort(rec, "") })
	defer cancel()
	err = r.saved(ctx, c)
	r.bundles.toSave.Observe(min(r.rt.Uptime()-began, 2*mostBundleTime), latency.Long)
	return err
}

// bundleSaved waits for a bundle's outcome.
func (r *Router) bundleSaved(ctx context.Context, b *bundle) error {
	if !r.rt.Wait(ctx, b.done, sched.Forever) {
		return errors.New("two replicas did not commit in time")
	}
	return b.err
}
