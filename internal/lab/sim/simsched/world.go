// Package simsched runs many processes on virtual time, one task at a time, in
// an order drawn from a seed. The same seed gives the same run.
//
// Tasks are coroutines. Nothing here is safe for use from other goroutines, but
// separate Worlds share nothing and may run in parallel.
package simsched

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"strings"
	"time"
)

// stepTime is the virtual time that one step of a task takes, so that a busy
// loop cannot stop the clock.
const stepTime = time.Microsecond

// World is a set of processes that share a clock and a source of randomness.
// Its exported fields may be set before Run, or by a task.
type World struct {
	// Rand decides everything that is left to chance.
	Rand *rand.Rand
	// Epoch is the true time when the run begins.
	Epoch time.Time
	// Trace, if set, receives what Tracef is given.
	Trace io.Writer
	// MaxSteps ends a run that spins.
	MaxSteps int
	// StallChance is how often a task that is ready waits up to MaxStall first,
	// as it would on a busy machine.
	StallChance float64
	MaxStall    time.Duration

	now       time.Duration
	steps     int
	hash      uint64
	serial    uint64 // numbers tasks and timers
	timers    timerHeap
	ready     []*task
	current   *task
	spare     []*task // finished coroutines, kept for their grown stacks
	doomed    []*task // of killed processes, not unwound yet
	processes []*Process
	main      *Process
	over      bool
	failure   error
}

// New returns an empty World.
func New(seed uint64) *World {
	return &World{
		Rand:     rand.New(rand.NewPCG(seed, 0x5713a)), //nolint:gosec // a run must be repeatable
		Epoch:    time.Date(2030, time.March, 10, 12, 0, 0, 0, time.UTC),
		MaxSteps: 50_000_000,
	}
}

// Run runs main in a process of its own until it returns, then kills every
// process. It fails if a task panics or calls Fail, if every task is blocked
// for good, or after MaxSteps. No goroutine outlives it.
//
// The main process may share channels and contexts with any other. The others
// must not share them among themselves, unless they call Process.Poke.
func (w *World) Run(main func(p *Process)) error {
	defer w.shutDown()
	w.main = w.NewProcess("main")
	w.main.Go(func() {
		main(w.main)
		w.over = true
	})
	for !w.over {
		w.step()
	}
	return w.failure
}

// Fail ends the run with err once the running task blocks. The first failure counts.
func (w *World) Fail(err error) {
	if !w.over {
		w.Tracef("FAILED: %v", err)
		w.over, w.failure = true, err
	}
}

func (w *World) step() {
	w.unwindDoomed()
	switch {
	case len(w.timers) > 0 && (len(w.ready) == 0 || w.timers[0].at <= w.now):
		timer := heap.Pop(&w.timers).(*Timer)
		w.now = max(w.now, timer.at)
		timer.fire()
	case len(w.ready) > 0:
		i, last := w.Rand.IntN(len(w.ready)), len(w.ready)-1
		t := w.ready[i]
		w.ready[i], w.ready = w.ready[last], w.ready[:last]
		w.dispatch(t)
	default:
		if w.PokeAll(); len(w.ready) == 0 {
			w.Fail(errors.New("deadlock: every task is blocked and no timer is set"))
		}
	}
}

func (w *World) dispatch(t *task) {
	p := t.process
	switch {
	case p.dead:
		return
	case p.paused:
		p.held = append(p.held, t)
		return
	case w.Chance(w.StallChance):
		w.After(w.Between(0, w.MaxStall), func() { w.ready = append(w.ready, t) })
		return
	}
	if w.steps++; w.steps > w.MaxSteps {
		w.Fail(fmt.Errorf("still running after %d steps; the last was in %s", w.MaxSteps, p.name))
		return
	}
	w.now += stepTime
	w.Mix(t.id ^ uint64(w.now)<<16)
	w.resume(t)
	if p == w.main {
		w.PokeAll()
	} else {
		p.Poke()
	}
}

// PokeAll calls Poke on every process.
func (w *World) PokeAll() {
	for _, p := range w.processes {
		p.wake()
	}
}

func (w *World) shutDown() {
	w.over, w.current = true, nil
	for len(w.processes) > 0 {
		w.processes[0].Kill()
	}
	w.unwindDoomed()
	for _, t := range w.spare {
		t.stop()
	}
}

// Elapsed is the virtual time since the run began.
func (w *World) Elapsed() time.Duration { return w.now }

// Now is the true time.
func (w *World) Now() time.Time { return w.Epoch.Add(w.now) }

// Steps counts how often a task has run.
func (w *World) Steps() int { return w.steps }

// Hash sums up the run so far: which task ran when, and what Mix was given.
func (w *World) Hash() uint64 { return w.hash }

// Mix adds v to Hash.
func (w *World) Mix(v uint64) { w.hash = (bits.RotateLeft64(w.hash, 5) ^ v) * 0x9e3779b97f4a7c15 }

// Chance reports true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Between draws a duration from low to high, inclusive.
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Rand.Int64N(int64(high-low)+1))
}

// Tracef writes one line to Trace, after the virtual time.
func (w *World) Tracef(format string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%11.6f %s\n", w.now.Seconds(), strings.ReplaceAll(fmt.Sprintf(format, args...), "\n", "; "))
	}
}
