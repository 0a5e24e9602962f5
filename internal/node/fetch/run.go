package fetch

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A node counts as healing while repairs of healingBytes are under way or planned, and for healingFor
	// after that. Others then send it no request that they can send elsewhere.
	healingBytes = 512 << 10
	healingFor   = 2 * time.Second
	// jobCostBytes is the least that a job counts for in that.
	jobCostBytes = 16 << 10
)

// Run fetches what the wanters want until ctx ends. Listing, asking and copying are tasks of their own, so none waits for another.
func (f *Fetcher) Run(ctx context.Context, wanters ...Wanter) {
	f.mu.Lock()
	f.wanters, f.queue.repairBegan = wanters, f.rt.Uptime()
	f.mu.Unlock()
	tasks := sched.NewGroup(f.rt)
	defer tasks.Wait()
	tasks.Go(func() { f.keepListing(ctx) })
	for ctx.Err() == nil {
		f.rt.Wait(ctx, f.changed, f.dispatch(ctx, tasks))
	}
}

// dispatch starts all that may start, and returns how soon to look again if nothing changes.
func (f *Fetcher) dispatch(ctx context.Context, tasks *sched.Group) time.Duration {
	room := f.store.RepairRoom()
	now, bulk := f.rt.Uptime(), f.view.Bulk()
	toAsk, toCopy := Bulk, Bulk
	if bulk.Braked || !f.roomForBulk.Load() {
		toAsk, toCopy = TwoCopies, TwoCopies
	}

	f.mu.Lock()
	q := &f.queue
	q.room = room
	if q.throttle.settle(now, bulk.BytesPerSecond); q.throttle.wait() > 0 {
		toCopy = TwoCopies
	}
	q.replanSlowShipments(now)
	unsupplied, relist := q.endCycles(now)
	for _, b := range q.nextBatches(now, toCopy) {
		var reading context.Context
		reading, b.cancel = context.WithCancel(ctx)
		b.began = now
		tasks.Go(func() { f.runBatch(ctx, reading, b) })
	}
	for cycles := q.nextAsk(now, toAsk); cycles != nil; cycles = q.nextAsk(now, toAsk) {
		wants := make([]Want, len(cycles))
		for i, c := range cycles {
			wants[i] = c.want
		}
		tasks.Go(func() { f.begin(ctx, cycles, wants) })
	}
	q.noteRepairing(now)
	wait, healing, repairing := q.nextLook(now), q.isHealing(), q.repairing
	f.mu.Unlock()

	if !repairing {
		f.repaired.Notify()
	}
	if healing {
		f.cfg.Endpoint.SayHealing(healingFor)
		f.cfg.Budget.Spared(healingFor)
		f.healing.Notify()
	}
	f.unsupplied(unsupplied...)
	if relist {
		f.work.Notify()
	}
	return wait
}

func (q *queue) isHealing() bool {
	var bytes int64
	for _, b := range q.batches {
		if b.urgency != Bulk {
			bytes += max(b.bytes, int64(len(b.jobs))*jobCostBytes)
		}
	}
	for _, c := range q.cycles { // a slow disk has little under way, however much it has to do
		if bytes > 0 && bytes < healingBytes && c.want.Urgency != Bulk {
			bytes += bytesOf(c.jobs)
		}
	}
	return bytes >= healingBytes
}

// nextLook returns how long it is until time alone may let more work start.
func (q *queue) nextLook(now time.Duration) time.Duration {
	if len(q.cycles)+len(q.waiting) == 0 {
		return sched.Forever
	}
	wait := maxRetry
	if len(q.batches) > 0 {
		wait = reliefEvery
	}
	for _, other := range []time.Duration{q.pausedTill - now, q.throttle.wait()} {
		if other > 0 {
			wait = min(wait, other)
		}
	}
	return wait
}

func (f *Fetcher) unsupplied(holders ...quorum.NodeID) {
	for _, w := range f.wanters {
		for _, node := range holders {
			w.Unsupplied(node)
		}
	}
}
