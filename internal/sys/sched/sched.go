// Package sched is the only way node code starts goroutines, blocks, reads the
// clock or draws random numbers. The simulator supplies a Runtime that runs one
// task at a time, so a seed replays a run exactly.
//
// Code that runs under a Runtime keeps four rules:
//   - It blocks only in Runtime.Wait and GiveWay, or in disk and network calls. Closing a
//     channel, and a select with a default case, never block and are fine.
//   - It never holds a sync.Mutex while it blocks; Semaphore is for that.
//   - It never lets the iteration order of a map decide anything.
//   - It takes deadlines from Runtime.WithTimeout, not from package context.
package sched

import (
	"context"
	"math/rand/v2"
	"time"
	_ "unsafe" // for go:linkname
)

// Forever is the time limit of a Wait that has none.
const Forever time.Duration = -1

// Runtime is a process's scheduler, clocks and source of randomness.
type Runtime interface {
	// Now is the wall clock. It may be wrong and may jump.
	Now() time.Time
	// Uptime is a monotonic clock, for measuring intervals.
	Uptime() time.Duration
	// Uint64 draws a random number.
	Uint64() uint64
	// Go runs f as a new task.
	Go(f func())
	// Wait blocks until it receives from ch, which may be nil, or until ctx
	// ends or limit passes. It reports whether it received.
	Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) bool
	// GiveWay lets all other tasks that are ready go first, for up to about patience. Work that no client waits for
	// calls it many times in a Slice, and most calls return at once. It may block.
	GiveWay(patience time.Duration)
	// WithTimeout is context.WithTimeout on this runtime's monotonic clock.
	// Callers must not tell a timeout from a cancellation by ctx.Err.
	WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc)
}

// Real is the Runtime of an ordinary process.
var Real Runtime = goRuntime{start: nanotime()}

type goRuntime struct{ start int64 }

// nanotime reads the monotonic clock. A time.Time has no room for that reading if the wall clock is
// past the year 2157, so an interval that began at one would follow the wall clock when that is put right.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

func (goRuntime) Now() time.Time          { return time.Now() }
func (r goRuntime) Uptime() time.Duration { return time.Duration(nanotime() - r.start) }
func (goRuntime) Uint64() uint64          { return rand.Uint64() }
func (goRuntime) Go(f func())             { go f() }

func (goRuntime) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, limit)
}

func (goRuntime) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) bool {
	select {
	case <-ch:
		return true
	default:
	}
	var expired <-chan time.Time
	if limit != Forever {
		timer := time.NewTimer(limit)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-ch:
		return true
	case <-ctx.Done():
	case <-expired:
	}
	return false
}

// Sleep waits for d and reports whether ctx is still live.
func Sleep(ctx context.Context, rt Runtime, d time.Duration) bool {
	rt.Wait(ctx, nil, max(d, 0))
	return ctx.Err() == nil
}

// Jitter returns a random duration between three and five quarters of d.
func Jitter(rt Runtime, d time.Duration) time.Duration {
	return d - d/4 + time.Duration(rt.Uint64()%uint64(d/2+1))
}

// Simulated reports whether rt is other than the runtime of an ordinary process.
func Simulated(rt Runtime) bool { return rt != Real && rt != Reusing }
