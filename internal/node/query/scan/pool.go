package scan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// At most largeScans scans of largeRows or more run at once, so that they cannot
// fill the memory budget. The others wait a page's turn, and hold up no smaller scan.
const largeScans, largeRows = 4, 4 << 20

// Of the other scans, scansPerWorker run at once, but at least minScans, since they also
// wait for storage. A node refuses a scan when it has maxScans, running or waiting.
const scansPerWorker, minScans, maxScans = 4, 16, 512

// fewScans of one tenant are let in however many the others have, up to another maxScans.
const fewScans = 8

// ErrBusy refuses a scan because too many wait already.
var ErrBusy = errors.New("too many reads at once")

// pool shares a node's processors and memory among its scans. A quarter of the processors
// is never lent, so that writes and small queries do not queue behind a large one.
// While several tenants are present, each may have half of the places, and one that has none gets a spare.
type pool struct {
	rt           sched.Runtime
	large, small *pace.Places
	// long is the one place for a scan that may meet a long series.
	long *pace.Places
	// unindexed has a place for each of a few tenants, for a scan of large parts that have no label file yet.
	unindexed *pace.Places
	// places is the size of small.
	places int
	idle   atomic.Int32
	budget *claims

	mu sync.Mutex
	// scans counts those that run or wait. No entry of byTenant is 0.
	scans    int
	byTenant map[string]int
}

func newPool(rt sched.Runtime, shares *pace.Shares, workers int, class *memory.Class) *pool {
	c := &pool{rt: rt, places: max(minScans, scansPerWorker*workers), budget: newClaims(rt, shares, class), byTenant: map[string]int{}}
	c.large, c.small = shares.NewHalvesOfTheRest(largeScans), shares.NewHalvesWithSpares(c.places)
	c.long, c.unindexed = shares.NewSingle(), shares.NewPlaces(largeScans, pace.Most{pace.Alone: 1, pace.Light: 1, pace.Heavy: 1})
	c.idle.Store(int32(workers - 1 - workers/4))
	return c
}

// place is a scan's place among those that run.
type place struct {
	pool   *pool
	tenant string
	// held is one of among.
	held  pace.Place
	among *pace.Places
	// unindexed may be held too. unhurry, if set, tells the label index that the scan no longer waits for it.
	unindexed pace.Place
	unhurry   func()
}

// admit waits for a place, which the caller must end. An optional scan is refused where it would wait long.
func (c *pool) admit(ctx context.Context, tenant string, optional bool) (*place, error) {
	limit := maxScans
	if optional {
		limit = 2 * c.places
	}
	p, err := &place{pool: c, tenant: tenant}, ErrBusy
	// A tenant with few scans is not refused for another's many.
	if all, own := c.count(tenant, 1); all <= limit || (own <= fewScans && all <= limit+maxScans) {
		err = p.take(ctx, c.small)
	}
	if err != nil {
		p.end()
		return nil, err
	}
	return p, nil
}

// count adds to a tenant's scans, and returns the number of all and of its own.
func (c *pool) count(tenant string, add int) (all, own int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scans += add
	if c.byTenant[tenant] += add; c.byTenant[tenant] == 0 {
		delete(c.byTenant, tenant)
	}
	return c.scans, c.byTenant[tenant]
}

// Scans returns how many of a tenant's scans run or wait.
func (r *Scanner) Scans(tenant string) int {
	_, own := r.pool.count(tenant, 0)
	return own
}

// take gives up the place for one of places.
func (p *place) take(ctx context.Context, places *pace.Places) (err error) {
	if p.among == places {
		return nil
	}
	p.leave()
	if p.held, err = places.Take(ctx, p.tenant); err != nil {
		return err
	}
	p.among = places
	return ctx.Err()
}

func (p *place) leave() {
	p.held.Leave()
	p.among = nil
}

func (p *place) end() {
	p.leave()
	if p.unindexed.Leave(); p.unhurry != nil {
		p.unhurry()
	}
	p.pool.count(p.tenant, -1)
}

// work calls step until it reports that nothing is left, on the caller's task and
// on up to most-1 extras, which join as they become idle and there are bytes for each.
func (c *pool) work(most int, bytes int64, step func() (more bool)) {
	extras := sched.NewGroup(c.rt)
	var recruited atomic.Int32
	var loop func()
	loop = func() {
		for more := true; more; more = step() {
			for range 2 { // extras recruit too, so the caller is not held up by starting them all
				if int(recruited.Load()) < most-1 && c.borrow(bytes) {
					recruited.Add(1)
					extras.Go(func() {
						defer c.idle.Add(1)
						defer c.budget.Release(bytes)
						loop()
					})
				}
			}
		}
	}
	extras.Join(loop)
}

func (c *pool) borrow(bytes int64) bool {
	idle := c.idle.Load()
	for idle > 0 && !c.idle.CompareAndSwap(idle, idle-1) {
		idle = c.idle.Load()
	}
	if idle > 0 && !c.budget.Borrow(bytes, c.budget.Limit()/spareShare) {
		c.idle.Add(1)
		return false
	}
	return idle > 0
}

// A scan keeps its places, and its asker's room, until its page ends. Where windows overlap, a few rows can take minutes to
// evaluate. So a page also ends by the points that it has looked at. A slice of keys cannot be cut short, and may be one series:
// one that is too slow by itself ends the scan, and the asker takes the plan a stretch of steps at a time.

// ErrSlow asks for the request to be made again, with fewer steps.
var ErrSlow = errors.New("the plan has too many steps for one page")

const (
	// pointsPerRow is how many points of windows take as long to look at as one row to decode.
	pointsPerRow = 4
	// fewPasses over the rows are not cut, since each stretch decodes them again.
	fewPasses = 16
)

// checkPace returns ErrSlow if a task that has looked at so many points of so many rows should not go on.
func (r *Scanner) checkPace(sel *Selection, points, rows int64) error {
	if sel.MayPostpone && sel.Plan.Steps > 1 && points > max(fewPasses*rows, pageOverrun*rolledRows*pointsPerRow*r.cfg.PageRows) {
		return ErrSlow
	}
	return nil
}

// work returns what a slice has cost, in rows.
func (g *gather) work() int64 { return g.decoded + g.visited/pointsPerRow }
