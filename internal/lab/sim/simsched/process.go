package simsched

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Process is a group of tasks that are paused and killed together. It is the
// sched.Runtime of the code that runs in it.
//
// The tasks of a killed process unwind, so their deferred calls run, but the
// first attempt to block ends each of those. Whatever they can reach without
// blocking, such as a simulated disk, must be cut off by OnKill.
type Process struct {
	world   *World
	name    string
	started time.Duration
	skew    time.Duration
	paused  bool
	busy    bool
	gaveWay int
	dead    bool
	tasks   []*task
	held    []*task  // ready, but paused
	waiters []waiter // oldest first, as a channel would serve them
	onKill  []func()
}

type waiter struct {
	task     *task
	ch, done <-chan struct{}
}

var _ sched.Runtime = (*Process)(nil)

// NewProcess returns a process with no tasks and a correct clock.
func (w *World) NewProcess(name string) *Process {
	p := &Process{world: w, name: name, started: w.now}
	w.processes = append(w.processes, p)
	return p
}

// World returns the world that the process is in.
func (p *Process) World() *World { return p.world }

// Name returns the name that the process was given.
func (p *Process) Name() string { return p.name }

// Now implements sched.Runtime.
func (p *Process) Now() time.Time { return p.world.Now().Add(p.skew) }

// SetSkew makes the wall clock jump to the true time plus skew.
func (p *Process) SetSkew(skew time.Duration) { p.skew = skew }

// Uptime implements sched.Runtime. It goes on during a pause.
func (p *Process) Uptime() time.Duration { return p.world.now - p.started }

// Uint64 implements sched.Runtime.
func (p *Process) Uint64() uint64 { return p.world.Rand.Uint64() }

// Go implements sched.Runtime. It may be called from anywhere in the World.
func (p *Process) Go(f func()) {
	if p.dead {
		return
	}
	w := p.world
	w.serial++
	t := w.newTask()
	t.id, t.process, t.slot, t.body = w.serial, p, len(p.tasks), f
	p.tasks = append(p.tasks, t)
	w.ready = append(w.ready, t)
}

// Wait implements sched.Runtime. It lets other tasks run even if ch is ready.
// The caller may be a task of another process.
func (p *Process) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) bool {
	w, t := p.world, p.world.current
	if t == nil || t.process.dead {
		panic(killed{})
	}
	owner := t.process
	t.received = false
	done := ctx.Done()
	if ch != nil || done != nil {
		owner.waiters = append(owner.waiters, waiter{t, ch, done})
	}
	if limit != sched.Forever {
		t.timer = w.After(max(limit, 0), func() {
			owner.waiters = slices.DeleteFunc(owner.waiters, func(x waiter) bool { return x.task == t })
			w.ready = append(w.ready, t)
		})
	}
	t.park()
	return t.received
}

// SetBusy says whether requests leave the process's processors no idle time.
func (p *Process) SetBusy(busy bool) { p.busy = busy }

// GiveWay implements sched.Runtime. Computing takes no time here, so on busy processors every few calls use up a slice.
func (p *Process) GiveWay(patience time.Duration) {
	const callsPerSlice = 8
	if p.gaveWay++; p.busy && p.Uint64()%callsPerSlice == 0 {
		p.Wait(context.Background(), nil, patience)
	}
}

// GaveWay counts the calls of GiveWay.
func (p *Process) GaveWay() int { return p.gaveWay }

// Poke wakes the tasks whose channel is ready or whose context has ended. The
// scheduler does this after each step of the process; whoever else closes one
// of its channels must do so too.
func (p *Process) Poke() {
	p.wake()
	if main := p.world.main; main != p {
		main.wake()
	}
}

func (p *Process) wake() {
	kept := 0
	var open <-chan struct{} // most waiters share their context with the one before
	for i, x := range p.waiters {
		if received := x.ch != nil && poll(x.ch); received || x.done != open && poll(x.done) {
			x.task.received = received
			x.task.timer.Stop()
			p.world.ready = append(p.world.ready, x.task)
			continue
		}
		if kept != i {
			p.waiters[kept] = x
		}
		kept, open = kept+1, x.done
	}
	p.waiters = p.waiters[:kept]
}

func poll(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

// WithTimeout implements sched.Runtime.
func (p *Process) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := p.world.After(max(limit, 0), func() {
		cancel()
		p.Poke()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// Do runs f as a task of p and blocks the calling task until f returns or p is
// killed. It reports whether f returned.
func (p *Process) Do(f func()) (returned bool) {
	if p.dead {
		return false
	}
	caller, ended := p.world.current.process, sched.NewSignal()
	end := func() {
		ended.Notify()
		caller.Poke()
	}
	defer p.OnKill(end)()
	p.Go(func() {
		f()
		returned = !p.dead
		end()
	})
	caller.Wait(context.Background(), ended, sched.Forever)
	return returned
}

// Pause stops the process from running until Resume, like SIGSTOP.
func (p *Process) Pause() { p.paused = true }

// Resume undoes Pause.
func (p *Process) Resume() {
	p.world.ready = append(p.world.ready, p.held...)
	p.paused, p.held = false, nil
}

// Paused reports whether the process is paused.
func (p *Process) Paused() bool { return p.paused }

// Dead reports whether the process has been killed.
func (p *Process) Dead() bool { return p.dead }

// Tasks counts the tasks that have not returned.
func (p *Process) Tasks() int { return len(p.tasks) }

// OnKill has Kill call f, which must not block, unless forget is called first.
func (p *Process) OnKill(f func()) (forget func()) {
	i := slices.IndexFunc(p.onKill, func(f func()) bool { return f == nil })
	if i < 0 {
		i, p.onKill = len(p.onKill), append(p.onKill, nil)
	}
	p.onKill[i] = f
	return func() { p.onKill[i] = nil }
}

// Kill ends the process at once, like SIGKILL. Called from one of its own
// tasks, it does not return.
func (p *Process) Kill() {
	if p.dead {
		return
	}
	w := p.world
	p.dead = true
	w.doomed = append(w.doomed, p.tasks...)
	p.tasks, p.held, p.waiters = nil, nil, nil
	w.processes = slices.DeleteFunc(w.processes, func(q *Process) bool { return q == p })
	for _, f := range p.onKill {
		if f != nil {
			f()
		}
	}
	if w.current != nil && w.current.process == p {
		panic(killed{})
	}
}
