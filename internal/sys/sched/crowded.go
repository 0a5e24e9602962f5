package sched

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// The run queue is looked at once in crowdGap at most, and counts as crowded for crowdedFor after it was seen to be.
const crowdGap, crowdedFor = 5 * time.Millisecond, 20 * time.Millisecond

var crowd struct{ lookedAt, until atomic.Int64 }

// Crowded reports whether more tasks want a core than there are. A simulated process has no measure of that, and assumes so.
// A narrowed one can be crowded too: under a quota or on a full host, it gets little CPU however much work it has.
func Crowded(rt Runtime) bool {
	if Simulated(rt) {
		return true
	}
	now := nanotime()
	if last := crowd.lookedAt.Load(); now-last >= int64(crowdGap) && crowd.lookedAt.CompareAndSwap(last, now) {
		tasks := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
		if metrics.Read(tasks); tasks[0].Value.Uint64()+tasks[1].Value.Uint64() > uint64(Cores()) {
			crowd.until.Store(now + int64(crowdedFor))
		}
	}
	return now < crowd.until.Load()
}
