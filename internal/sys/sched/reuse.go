package sched

import "sync/atomic"

// maxIdleGoroutines bounds those that Reusing keeps, each with a stack of some tens of KiB.
const maxIdleGoroutines = 32

// Reusing is Real, except that a goroutine whose task has ended waits for another. Its stack has
// grown already, and growing one takes a short task, such as serving a call, a tenth of its time.
var Reusing Runtime = &reusing{Runtime: Real, tasks: make(chan func())}

type reusing struct {
	Runtime
	tasks chan func()
	idle  atomic.Int32
}

func (r *reusing) Go(f func()) {
	select {
	case r.tasks <- f:
	default:
		go r.work(f)
	}
}

func (r *reusing) work(f func()) {
	for f(); r.idle.Add(1) <= maxIdleGoroutines; f() {
		f = <-r.tasks
		r.idle.Add(-1)
	}
	r.idle.Add(-1)
}
