// Package latency estimates how long a kind of call usually takes, so that a caller can tell when one is late.
package latency

import (
	"sync/atomic"
	"time"
)

// Memory is about how many of the latest calls an estimate reflects.
type Memory int

const (
	// Long suits a timer, which a few slow calls should not move.
	Long Memory = 32
	// Short suits noticing a change of load.
	Short Memory = 4
)

// Estimate is a moving average. The zero value is ready to use, and is safe for concurrent use.
type Estimate struct{ usual atomic.Int64 }

// Observe takes in the time of one call.
func (e *Estimate) Observe(took time.Duration, memory Memory) {
	for {
		old := e.usual.Load()
		if e.usual.CompareAndSwap(old, old+(int64(took)-old)/int64(memory)) {
			return
		}
	}
}

// Usual returns the time that a call usually takes.
func (e *Estimate) Usual() time.Duration { return time.Duration(e.usual.Load()) }

// Overdue returns the time after which a call is late: factor times the usual, from least to most.
func (e *Estimate) Overdue(factor int, least, most time.Duration) time.Duration {
	return min(max(time.Duration(factor)*e.Usual(), least), most)
}
