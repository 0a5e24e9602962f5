package scan

import (
	"context"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Shares of the budget, by their denominators.
const (
	// A scan that needs no more than smallShare does not queue behind larger ones.
	smallShare = 64
	// Extra workers leave spareShare free, for scans that have yet to begin.
	spareShare = 4
	// Larger scans leave keptShare free for the small ones.
	keptShare = 16
)

// budget is the memory that a node's scans share.
type budget struct {
	rt    sched.Runtime
	size  int64
	held  atomic.Int64
	freed sched.Broadcast
	// queue lets one scan at a time wait, so that the largest is not passed over for ever.
	queue *sched.Semaphore
}

func newBudget(rt sched.Runtime, size int64) *budget {
	return &budget{rt: rt, size: size, queue: sched.NewSemaphore(rt, 1)}
}

// reserve waits for bytes, which the caller must release. However many they
// are, they are granted once the others hold no more than spareShare.
func (r *budget) reserve(ctx context.Context, bytes int64) error {
	limit := r.size
	if bytes > r.size/smallShare {
		limit -= r.size / keptShare
		if err := r.queue.Acquire(ctx); err != nil {
			return err
		}
		defer r.queue.Release()
	}
	return r.freed.Until(ctx, r.rt, func() bool { return r.take(bytes, max(limit, bytes+r.size/spareShare)) })
}

// lend is reserve for an extra worker, which never waits.
func (r *budget) lend(bytes int64) bool { return r.take(bytes, r.size-r.size/spareShare) }

func (r *budget) take(bytes, limit int64) bool {
	for held := r.held.Load(); held+bytes <= limit; held = r.held.Load() {
		if r.held.CompareAndSwap(held, held+bytes) {
			return true
		}
	}
	return false
}

func (r *budget) release(bytes int64) {
	r.held.Add(-bytes)
	r.freed.Notify()
}
