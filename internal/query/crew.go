package query

import (
	"sync/atomic"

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
	idle  atomic.Int32
}

func newCrew(rt sched.Runtime, workers int) *crew {
	c := &crew{rt: rt, large: sched.NewSemaphore(rt, largeScans)}
	c.idle.Store(int32(workers - 1 - workers/4))
	return c
}

// work calls step until it reports that nothing is left, on the caller's task and
// on up to most-1 helpers, which join as they become idle.
func (c *crew) work(most int, step func() (more bool)) {
	helpers := sched.NewGroup(c.rt)
	var recruited atomic.Int32
	var loop func()
	loop = func() {
		for more := true; more; more = step() {
			for range 2 { // helpers recruit too, so the caller is not held up by starting them all
				if int(recruited.Load()) < most-1 && c.borrow() {
					recruited.Add(1)
					helpers.Go(func() {
						defer c.idle.Add(1)
						loop()
					})
				}
			}
		}
	}
	loop()
	helpers.Wait()
}

func (c *crew) borrow() bool {
	idle := c.idle.Load()
	for idle > 0 && !c.idle.CompareAndSwap(idle, idle-1) {
		idle = c.idle.Load()
	}
	return idle > 0
}
