package simsched

import (
	"container/heap"
	"time"
)

// Timer is a call that is due at some virtual time.
type Timer struct {
	world  *World
	at     time.Duration
	serial uint64 // orders timers that are due together
	index  int    // in world.timers; -1 once fired or stopped
	fire   func()
}

// After calls f once d has passed. It runs outside any task and must not block.
func (w *World) After(d time.Duration, f func()) *Timer {
	w.serial++
	t := &Timer{world: w, at: w.now + min(d, longestWait), serial: w.serial, fire: f}
	heap.Push(&w.timers, t)
	return t
}

// longestWait keeps due times from overflowing.
const longestWait = 50 * 365 * 24 * time.Hour

// Stop cancels the call, if it is still to come. A nil Timer has none.
func (t *Timer) Stop() {
	if t != nil && t.index >= 0 {
		heap.Remove(&t.world.timers, t.index)
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*Timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return t
}
