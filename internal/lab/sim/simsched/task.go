package simsched

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// A task is a coroutine that runs one function after another. At any moment it
// is running, ready, held by a pause, stalled, waiting, doomed or spare.
type task struct {
	id      uint64
	process *Process
	slot    int    // in process.tasks
	body    func() // nil once it has returned

	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool

	timer    *Timer // ends the current wait
	received bool   // how the last wait ended
}

// killed is the panic that unwinds the tasks of a dead process.
type killed struct{}

func (w *World) newTask() *task {
	if last := len(w.spare) - 1; last >= 0 {
		t := w.spare[last]
		w.spare = w.spare[:last]
		return t
	}
	t := &task{}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		for t.run(); yield(struct{}{}); {
			t.run()
		}
	})
	return t
}

func (t *task) run() {
	p := t.process
	defer func() {
		t.body = nil
		// Deferred calls may trip over each other while a dead process unwinds.
		if cause := recover(); cause != nil && !p.dead {
			p.world.Fail(fmt.Errorf("panic in %s: %v\n%s", p.name, cause, debug.Stack()))
		}
	}()
	t.body()
}

// park hands control back to the scheduler until the task is resumed.
func (t *task) park() {
	if !t.yield(struct{}{}) {
		panic(killed{})
	}
}

func (w *World) resume(t *task) {
	w.current = t
	t.next()
	w.current = nil
	if p := t.process; t.body == nil && !p.dead {
		last := len(p.tasks) - 1
		p.tasks[t.slot] = p.tasks[last]
		p.tasks[t.slot].slot = t.slot
		p.tasks = p.tasks[:last]
		w.spare = append(w.spare, t)
	}
}

func (w *World) unwindDoomed() {
	for len(w.doomed) > 0 {
		t := w.doomed[0]
		w.doomed = w.doomed[1:]
		t.timer.Stop()
		t.stop()
	}
}
