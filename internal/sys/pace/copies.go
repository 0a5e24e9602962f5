package pace

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Copies limits how many large copies a node serves at once. Moving and checking their bytes keeps
// processors busy outside any step of Compute, and the disk's limit does not see that. The zero value is ready.
type Copies struct {
	mu       sync.Mutex
	underWay int
	ended    sched.Broadcast
}

// Do runs one copy, once fewer are under way than the work of ctx may have processors.
// Beside requests, its turn then stays taken for as long again.
func (c *Copies) Do(ctx context.Context, rt sched.Runtime, run func() error) error {
	err := c.ended.Until(ctx, rt, func() bool {
		width := Width(ctx)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.underWay >= width {
			return false
		}
		c.underWay++
		return true
	})
	if err != nil {
		return err
	}
	began := rt.Uptime()
	err = run()
	var rest time.Duration
	if l := labelOf(ctx); l != nil && l.demand().any() {
		rest = rt.Uptime() - began
	}
	rt.Go(func() {
		sched.Sleep(context.WithoutCancel(ctx), rt, rest)
		c.mu.Lock()
		c.underWay--
		c.mu.Unlock()
		c.ended.Notify()
	})
	return err
}
