package scan

import (
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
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

// newBudget returns memory that scans wait for. However much one needs, it gets that once the others hold no more than spareShare.
func newBudget(rt sched.Runtime, class *memory.Class) *memory.Queue {
	size := class.Ceiling()
	return class.Queue(rt, memory.Order{SmallBytes: size / smallShare, KeptBytes: size / keptShare, BesideBytes: size / spareShare})
}

const (
	// keyBytes is the memory of a key that was taken, with room to grow.
	keyBytes = 48
	// fewKeys are granted whatever the other scans hold, so that wide selections cannot make narrow ones read everything.
	fewKeys = 4096
)

// allowance bounds the keys and words that one scan takes from label files. It never
// waits: a scan that is refused reads the day's blocks, a page at a time.
type allowance struct {
	shared *memory.Class
	// most is the limit of this scan. It and taken count keys.
	most  int64
	taken atomic.Int64
}

func (a *allowance) take(keys int) bool {
	n := int64(keys)
	taken := a.taken.Add(n)
	if n != 0 && (taken > a.most || taken > fewKeys && n*keyBytes > a.shared.Spare()) {
		a.taken.Add(-n)
		return false
	}
	a.shared.Add(n * keyBytes)
	return true
}

func (a *allowance) release() { a.shared.Add(-a.taken.Swap(0) * keyBytes) }
