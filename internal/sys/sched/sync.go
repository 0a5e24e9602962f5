package sched

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"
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

// After runs f as a task once d has passed, unless ctx has ended by then. The caller must call stop when it ends ctx.
// Outside the simulator no task exists meanwhile, which suits a time limit that is seldom reached.
func After(ctx context.Context, rt Runtime, d time.Duration, f func()) (stop func() bool) {
	if Simulated(rt) {
		rt.Go(func() {
			if Sleep(ctx, rt, d) {
				f()
			}
		})
		return func() bool { return false }
	}
	return time.AfterFunc(d, func() {
		if ctx.Err() == nil {
			f()
		}
	}).Stop
}

// FirstError keeps the first failure of several tasks, so that the others can stop
// and the caller sees the cause alone. The zero value is ready, and safe for concurrent use.
type FirstError struct{ first atomic.Pointer[error] }

// Set records err, unless it is nil or comes after another.
func (e *FirstError) Set(err error) {
	if err != nil {
		e.first.CompareAndSwap(nil, &err)
	}
}

// Err returns the first failure, if there has been one.
func (e *FirstError) Err() error {
	if err := e.first.Load(); err != nil {
		return *err
	}
	return nil
}

// Each is like the function [Each], but begins no call after a failure, and returns only that one.
func (e *FirstError) Each(rt Runtime, n, width int, f func(i int) error) error {
	_ = Each(rt, n, width, func(i int) error {
		if e.Err() == nil {
			e.Set(f(i))
		}
		return nil
	})
	return e.Err()
}

// ProbeLocks returns once each of the locks has been free. It holds one at a time.
func ProbeLocks(locks ...sync.Locker) {
	for _, l := range locks {
		l.Lock()
		l.Unlock() //nolint:staticcheck // getting the lock is the whole test
	}
}

// Backoff is the last of a run of pauses, each twice as long as the one before. The zero value begins a run.
// It only counts, since the libraries that also sleep do so on the real clock.
type Backoff time.Duration

// Next returns the next pause of a run that begins with first and grows to last.
func (b *Backoff) Next(first, last time.Duration) time.Duration {
	pause := min(max(2*time.Duration(*b), first), last)
	*b = Backoff(pause)
	return pause
}

// Pauses remembers what is to be left alone for a while, such as a peer that has had no room.
// The zero value has none. It is safe for concurrent use, and takes no lock while no pause is on.
type Pauses[K comparable] struct {
	// last is the uptime at which all have ended.
	last  atomic.Int64
	mu    sync.Mutex
	until map[K]time.Duration
}

// Begin pauses key for about d.
func (p *Pauses[K]) Begin(rt Runtime, key K, d time.Duration) {
	now := rt.Uptime()
	until := now + Jitter(rt, d)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until == nil {
		p.until = map[K]time.Duration{}
	}
	maps.DeleteFunc(p.until, func(_ K, until time.Duration) bool { return until <= now })
	p.until[key] = until
	p.last.Store(max(p.last.Load(), int64(until)))
}

// On reports whether key is paused.
func (p *Pauses[K]) On(rt Runtime, key K) bool {
	now := rt.Uptime()
	if int64(now) >= p.last.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return now < p.until[key]
}
