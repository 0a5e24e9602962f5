package query

import (
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sched"
)

// At most largeScans scans of largeRows or more run at once, which bounds the memory
// of pages being read. The others wait a page's turn. Smaller scans never wait.
const largeScans, largeRows = 4, 4 << 20

// crew shares a node's processors among its scans. A quarter of them is never lent,
// so that writes and small queries do not queue behind a large one.
type crew struct {
	rt    sched.Runtime
	large *sched.Semaphore

	mu   sync.Mutex
	idle int
}

func newCrew(rt sched.Runtime, workers int) *crew {
	return &crew{rt: rt, large: sched.NewSemaphore(rt, largeScans), idle: workers - 1 - workers/4}
}

// each calls f(0) to f(n-1), on the caller's task and on as many helpers as are idle.
func (c *crew) each(n int, f func(i int) error) error {
	helpers := c.borrow(max(n-1, 0))
	defer c.borrow(-helpers)
	return sched.Each(c.rt, n, 1+helpers, f)
}

func (c *crew) borrow(wanted int) (granted int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	granted = min(wanted, c.idle)
	c.idle -= granted
	return granted
}
