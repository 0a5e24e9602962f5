package memory

import (
	"os"
	"runtime/debug"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Between collections the heap may grow by mostGrowthPercent, as far as roomyPercent of the budget. Beyond that it
	// grows by leastGrowthBytes, but by no less than half and no more than its size.
	mostGrowthPercent = 400
	roomyPercent      = 50
	leastGrowthBytes  = 256 << 20
	// putOffBytes is how much more it may grow while collections are put off, within the same share of the budget.
	putOffBytes = 512 << 20
	// The bursts of a heap that is larger than that are larger and longer in proportion. It may grow as far as
	// putOffPercent of the budget, for up to longestPutOff.
	putOffPercent = 70
	longestPutOff = 15 * time.Second
	// The runtime takes any heap to have at least smallestHeapBytes.
	smallestHeapBytes = 4 << 20
)

// growthPercent returns how far a heap may grow before the next collection. Requests queue while the collector marks,
// so it should run seldom while there is memory to spare.
func growthPercent(live, extra, budget int64) int64 {
	live = max(live, smallestHeapBytes)
	room := budget / 100 * roomyPercent
	if extra > 0 {
		room = min(room+max(live-putOffBytes, 0), budget/100*putOffPercent)
	}
	growth := min(room-live, live*mostGrowthPercent/100+extra)
	return max(100*growth/live, min(100*leastGrowthBytes/live, 100), 50)
}

// PutOff avoids collections for a while, as far as there is memory to spare.
// It is for a short burst of work, beside which one would leave requests no processor.
func (g *Guard) PutOff(d time.Duration) {
	if g.budget/100*roomyPercent < putOffBytes {
		return // a small budget has none
	}
	d = max(d, min(d*time.Duration(liveBytes()/putOffBytes), longestPutOff))
	g.putOffTill.Store(int64(sched.Real.Uptime() + d))
	g.pace()
	time.AfterFunc(d, g.pace)
}

// pace tells the collector how far the heap may grow, unless GOGC is set.
func (g *Guard) pace() {
	g.pacing.Lock()
	defer g.pacing.Unlock()
	var extra int64
	if int64(sched.Real.Uptime()) < g.putOffTill.Load() {
		extra = putOffBytes
	}
	live, before, cycles := liveBytes(), read("/gc/gogc:percent"), read("/gc/cycles/total:gc-cycles")
	percent := growthPercent(live, extra, g.budget)
	if cycles == g.pacedCycles {
		percent = max(percent, min(before, reachablePercent(live, read("/memory/classes/heap/objects:bytes"))))
	}
	if g.pacedCycles = cycles; os.Getenv("GOGC") == "" && percent != before {
		debug.SetGCPercent(int(percent))
	}
}

// reachablePercent returns the least to which growth can be lowered between two collections, given the heap's size by then.
// In a collection that began at its goal, or beyond, every request would have to help.
func reachablePercent(live, heap int64) int64 {
	const earliestPercent = 70 // of the way to its goal, at which the collector may begin
	live = max(live, smallestHeapBytes)
	return 100 * (heap - live) / live * 100 / earliestPercent
}
