package sched

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// Signal wakes one waiter. Notifications that nobody has taken yet count as one.
type Signal chan struct{}

// NewSignal returns a Signal that is not set.
func NewSignal() Signal { return make(Signal, 1) }

// Notify sets the signal. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Broadcast wakes every waiter. The zero value is ready to use.
type Broadcast struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Notify closes. Take it before checking
// the condition, so that no change is missed.
func (b *Broadcast) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Notify wakes everyone who called Next before it.
func (b *Broadcast) Notify() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// Until blocks until done reports true, asking again after each Notify.
func (b *Broadcast) Until(ctx context.Context, rt Runtime, done func() bool) error {
	for {
		next := b.Next()
		if done() {
			return nil
		}
		if !rt.Wait(ctx, next, Forever) {
			return ctx.Err()
		}
	}
}

// Semaphore bounds concurrency. With one slot it is a lock that may be held while blocking.
type Semaphore struct {
	rt    Runtime
	slots chan struct{}
}

// NewSemaphore returns a Semaphore with n free slots.
func NewSemaphore(rt Runtime, n int) *Semaphore {
	s := &Semaphore{rt, make(chan struct{}, n)}
	for range n {
		s.Release()
	}
	return s
}

// Acquire takes a slot, or fails when ctx ends.
func (s *Semaphore) Acquire(ctx context.Context) error {
	if !s.rt.Wait(ctx, s.slots, Forever) {
		return ctx.Err()
	}
	return nil
}

// Release returns a slot.
func (s *Semaphore) Release() { s.slots <- struct{}{} }

// Group waits for a set of tasks.
type Group struct {
	rt      Runtime
	running atomic.Int64
	idle    Broadcast
	mistake FirstError
}

// NewGroup returns an empty Group.
func NewGroup(rt Runtime) *Group { return &Group{rt: rt} }

// Go runs f as a task of the group.
func (g *Group) Go(f func()) {
	g.running.Add(1)
	g.rt.Go(func() {
		g.call(f)
		if g.running.Add(-1) == 0 {
			g.idle.Notify()
		}
	})
}

func (g *Group) call(f func()) {
	g.mistake.Set(Catch(g.rt, func() error {
		f()
		return nil
	}))
}

// Wait blocks until every task has returned. If the runtime is Catching, it then panics with any task's mistake.
func (g *Group) Wait() {
	_ = g.idle.Until(context.Background(), g.rt, func() bool { return g.running.Load() == 0 })
	if mistake := g.mistake.Err(); mistake != nil {
		panic(mistake)
	}
}

// Join calls f on the caller's task, as one of the group, and then waits for the others.
func (g *Group) Join(f func()) {
	g.call(f)
	g.Wait()
}

// Each calls f(0) to f(n-1), at most width at a time, waits for all of them
// and joins their errors.
func Each(rt Runtime, n, width int, f func(i int) error) error {
	errs := make([]error, n)
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			Yield(rt)
			errs[i] = f(i)
		}
	}
	group := NewGroup(rt)
	for range min(n, width) - 1 {
		group.Go(work)
	}
	group.Join(work)
	return errors.Join(errs...)
}
