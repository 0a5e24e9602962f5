package scan

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// At most largeScans scans of largeRows or more run at once, so that they cannot
// fill the memory budget. The others wait a page's turn, and hold up no smaller scan.
const largeScans, largeRows = 4, 4 << 20

// Of the other scans, scansPerWorker run at once, but at least minScans, since they also
// wait for storage. A node refuses a scan when it has maxScans, running or waiting.
const scansPerWorker, minScans, maxScans = 4, 16, 512

var errBusy = errors.New("too many reads at once")

// pool shares a node's processors and memory among its scans. A quarter of the processors
// is never lent, so that writes and small queries do not queue behind a large one.
type pool struct {
	rt           sched.Runtime
	large, small *sched.Semaphore
	// scans counts those that run or wait, and places is the size of small.
	scans  atomic.Int32
	places int
	idle   atomic.Int32
	budget *budget
}

func newPool(rt sched.Runtime, workers int, bytes int64) *pool {
	c := &pool{rt: rt, large: sched.NewSemaphore(rt, largeScans), places: max(minScans, scansPerWorker*workers)}
	c.small, c.budget = sched.NewSemaphore(rt, c.places), newBudget(rt, bytes)
	c.idle.Store(int32(workers - 1 - workers/4))
	return c
}

// turn is a scan's place among those that run.
type turn struct {
	pool *pool
	held *sched.Semaphore
}

// admit waits for a turn, which the caller must end. An optional scan is refused where it would wait long.
func (c *pool) admit(ctx context.Context, optional bool) (*turn, error) {
	t := &turn{pool: c}
	err := errBusy
	if n := int(c.scans.Add(1)); n <= maxScans && (!optional || n <= 2*c.places) {
		err = t.take(ctx, c.small)
	}
	if err != nil {
		t.end()
		return nil, err
	}
	return t, nil
}

// take gives up the turn's place for one of places.
func (t *turn) take(ctx context.Context, places *sched.Semaphore) error {
	if t.held == places {
		return nil
	}
	t.leave()
	if err := places.Acquire(ctx); err != nil {
		return err
	}
	t.held = places
	return ctx.Err()
}

func (t *turn) leave() {
	if t.held != nil {
		t.held.Release()
		t.held = nil
	}
}

func (t *turn) end() {
	t.leave()
	t.pool.scans.Add(-1)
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
						defer c.budget.release(bytes)
						loop()
					})
				}
			}
		}
	}
	loop()
	extras.Wait()
}

func (c *pool) borrow(bytes int64) bool {
	idle := c.idle.Load()
	for idle > 0 && !c.idle.CompareAndSwap(idle, idle-1) {
		idle = c.idle.Load()
	}
	if idle > 0 && !c.budget.lend(bytes) {
		c.idle.Add(1)
		return false
	}
	return idle > 0
}
