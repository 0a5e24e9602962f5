// Package patience ends a test that hangs or has become much slower, and spares one that only has a slow host.
// A test that needs 130 s passes a limit of four minutes on cores at half speed, where it takes 260 s.
// The same test made twice as slow fails on either host. journal/patience.md has the design.
package patience

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"
)

// These are in the host's seconds.
const (
	// Whole is how long a test may take.
	Whole = 4 * time.Minute
	// Quiet is how long a test that is followed may go without progress.
	Quiet = 2 * time.Minute
	// grace is how long it then has to return, before the whole program is ended.
	grace = time.Minute
)

// askEvery is how often a test that takes no steps is asked for its work.
const askEvery = 10 * time.Second

// ErrOut is in the cause of a context whose test has run out of patience.
var ErrOut = errors.New("out of patience")

// A watch follows one test, whose context carries it.
type watch struct {
	now func() time.Duration

	mu    sync.Mutex
	work  func(context.Context) float64
	moved time.Duration // when the test last made progress
}

type watchKey struct{}

// Begin watches a test by a clock such as Clock.Now. When its patience runs out, it fails the test with
// this program's goroutines and ends the context. It logs the share of its patience that the test used.
func Begin(t testing.TB, now func() time.Duration) context.Context {
	w, began, realBegan := &watch{now: now}, now(), time.Now()
	ctx, cancel := context.WithCancelCause(context.WithValue(t.Context(), watchKey{}, w))
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { w.askForWork(ctx) })
	tasks.Go(func() {
		var quietest time.Duration
		out := poll(ctx, time.Second, func() bool {
			quietest = max(quietest, w.quiet())
			return quietest >= Quiet || now()-began >= Whole
		})
		used, took := now()-began, time.Since(realBegan)
		t.Logf("%s used %.0f%% of its patience: %.0f s at a speed of %.2f, and at most %.0f s without progress",
			t.Name(), 100*used.Seconds()/Whole.Seconds(), took.Seconds(), used.Seconds()/took.Seconds(), quietest.Seconds())
		if !out {
			return
		}
		err := fmt.Errorf("%w: not done in %v of the host's time", ErrOut, Whole)
		if quietest >= Quiet {
			err = fmt.Errorf("%w: no progress in %v of the host's time", ErrOut, Quiet)
		}
		t.Errorf("%v\n%s", err, goroutines())
		cancel(err)
		if poll(t.Context(), time.Second, func() bool { return now()-began >= used+grace }) {
			panic(fmt.Sprintf("%s does not return, and is %v\n%s", t.Name(), err, goroutines()))
		}
	})
	return ctx
}

// Follow holds a test to Quiet from now on. It makes progress whenever it calls Step, or work returns another number.
// The context must come from Begin.
func Follow(ctx context.Context, work func(context.Context) float64) {
	w := ctx.Value(watchKey{}).(*watch)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.work, w.moved = work, w.now()
}

// Step records a test's progress, if the context comes from Begin.
func Step(ctx context.Context) {
	if w, watched := ctx.Value(watchKey{}).(*watch); watched {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.moved = w.now()
	}
}

// Within is context.WithTimeout in the host's seconds, for a context from Begin. A time that the product promises needs real ones.
func Within(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	now := ctx.Value(watchKey{}).(*watch).now
	end := now() + limit
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		poll(ctx, time.Second, func() bool { return now() >= end })
		cancel(fmt.Errorf("%w: a step was not done in %v of the host's time", ErrOut, limit))
	}()
	return ctx, func() { cancel(nil) }
}

// quiet returns how long a test that is followed has gone without progress.
func (w *watch) quiet() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.work == nil {
		return 0
	}
	return w.now() - w.moved
}

// askForWork needs a goroutine of its own, since the asking may hang too.
func (w *watch) askForWork(ctx context.Context) {
	var last float64
	poll(ctx, askEvery, func() bool {
		if w.quiet() >= askEvery {
			w.mu.Lock()
			work := w.work
			w.mu.Unlock()
			if next := work(ctx); next != last {
				last = next
				Step(ctx)
			}
		}
		return false
	})
}

// poll calls done after each pause, and reports whether it returned true before ctx ended.
func poll(ctx context.Context, pause time.Duration, done func() bool) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pause):
			if done() {
				return true
			}
		}
	}
}

func goroutines() string {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2) // a Builder takes everything
	return stacks.String()
}
