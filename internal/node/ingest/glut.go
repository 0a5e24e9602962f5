package ingest

import (
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A node whose heads or memory are full refuses every tenant's rows. So once either is nearly full,
// it coordinates no more for a tenant that is filling them fast. That tenant's routers wait, as for any busy member.

const (
	// glutTime is the time constant with which the memory that a tenant's writes took is forgotten.
	glutTime = 5 * time.Second
	// glutShare is the part of the heads' bound that a tenant must have taken in that time, by its denominator.
	// The last of the heads' room is kept for tenants that have taken less than leastGlutShare.
	glutShare, leastGlutShare = 8, 256
	// lateWriteBytes is about what a write on a closed day takes apart from its rows, since it usually begins a head.
	lateWriteBytes = 8 << 10
	// writerFor is how long after its last write a tenant counts as present.
	writerFor = 30 * time.Second
)

// gluts has what each tenant has lately added to the heads.
type gluts struct {
	// shortTill is the uptime until which memory counts as short. In a flood, that changes with each collection.
	shortTill atomic.Int64
	tallies
}

// tallies has a sum for each tenant, which fades with glutTime. The zero value is ready.
type tallies struct {
	mu       sync.Mutex
	byTenant map[string]*tally
	sweepAt  time.Duration
}

type tally struct {
	sum float64
	// came and at are the uptimes of its first write and its last.
	came, at time.Duration
}

func (g *tally) left(now time.Duration) float64 {
	return g.sum * math.Exp(-float64(now-g.at)/float64(glutTime))
}

// add returns how much the tenant has lately added in a second.
func (g *tallies) add(tenant string, amount int64, now time.Duration) (rate float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byTenant == nil {
		g.byTenant = map[string]*tally{}
	}
	if now >= g.sweepAt {
		g.sweepAt = now + glutTime
		maps.DeleteFunc(g.byTenant, func(_ string, old *tally) bool { return now-old.at > writerFor })
	}
	own := g.byTenant[tenant]
	if own == nil {
		own = &tally{came: now, at: now}
		g.byTenant[strings.Clone(tenant)] = own // or it would keep a page of series
	}
	own.sum, own.at = own.left(now)+float64(amount), now
	return own.sum / glutTime.Seconds()
}

// exceeds reports whether a tenant has added more than so many bytes, and is not alone.
func (g *gluts) exceeds(tenant string, bytes int64, now time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.byTenant[tenant]
	return own != nil && len(g.byTenant) > 1 && own.left(now) > float64(bytes)
}

// cameWithin reports whether a tenant has only lately begun to write to the node.
func (g *gluts) cameWithin(tenant string, lately, now time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.byTenant[tenant]
	return own != nil && now-own.came < lately
}

// noteGlut accounts for a write that has been queued in the log.
func (r *Router) noteGlut(write rows.Write) {
	if write.Batch.Len() == 0 {
		return
	}
	bytes := write.Batch.Bytes()
	if write.Day < r.view.PastDays().Open {
		bytes += lateWriteBytes
	}
	r.gluts.add(write.Batch.Series[0].Tenant(), bytes, r.rt.Uptime())
}

// isGlutted reports whether a tenant's writes must wait for the node's memory, and if so tells the store.
func (r *Router) isGlutted(tenant string) bool {
	now := r.rt.Uptime()
	if r.cfg.Table.Rationed() {
		r.gluts.shortTill.Store(int64(now + glutTime))
	}
	bound, nearlyFull, left := r.cfg.Store.HeadRoom()
	allowed := bound / glutShare
	if nearlyFull { // a flush may take long, so the allowance shrinks with the room
		allowed = min(allowed, max(left-bound/store.SparedShare, bound/leastGlutShare))
	}
	glutted := (nearlyFull || int64(now) < r.gluts.shortTill.Load()) && r.gluts.exceeds(tenant, allowed, now)
	if glutted {
		r.cfg.Store.WantRoom()
	}
	return glutted
}

// sparedFrom returns how much of a replica's heads a write must leave free. Its coordinator may have more room, and so hold nobody back.
func (r *Router) sparedFrom(write rows.Write) int64 {
	bound, nearlyFull, _ := r.cfg.Store.HeadRoom()
	if nearlyFull && write.Batch.Len() > 0 && r.gluts.exceeds(write.Batch.Series[0].Tenant(), bound/leastGlutShare, r.rt.Uptime()) {
		return bound / store.SparedShare
	}
	return 0
}
