package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// lockWatchRest is the time between two looks at all tasks.
const lockWatchRest = time.Minute

var (
	errLockHeld = errors.New("a task is deadlocked; restart the node, and report the stacks in its log")
	// longWait matches the heading, in a dump, of a task that has waited for one mutex for a minute or more.
	longWait = regexp.MustCompile(`(?m)^goroutine \d+ .*\[sync\.(RW)?Mutex\.R?Lock, \d+ minutes`)
)

// lockWatch finds a deadlock among the mutexes that no probe can reach, such as a query's own. Only a full dump tells how
// long a task has waited, and that stops the process. So one is taken only if two profiles in a row have a task waiting at one place.
type lockWatch struct {
	log  *slog.Logger
	dump func() []byte
	// waiting has the places of the last profile.
	waiting    map[[32]uintptr]bool
	deadlocked atomic.Bool
}

func (w *lockWatch) err() error {
	if w.deadlocked.Load() {
		return errLockHeld
	}
	return nil
}

// run looks until ctx ends. A simulated node shares its process, and a deadlock there hangs the simulator.
func (w *lockWatch) run(ctx context.Context, rt sched.Runtime) {
	for !sched.Simulated(rt) && sched.Sleep(ctx, rt, lockWatchRest) {
		w.look()
	}
}

func (w *lockWatch) look() {
	before, again := w.waiting, false
	w.waiting = map[[32]uintptr]bool{}
	for _, task := range profile() {
		if waitsForMutex(task.Stack()) {
			w.waiting[task.Stack0], again = true, again || before[task.Stack0]
		}
	}
	deadlocked := again && longWait.Match(w.dump())
	if was := w.deadlocked.Swap(deadlocked); deadlocked && !was {
		w.log.Error("the node is deadlocked", "stacks", stacks())
	}
}

// profile returns the stacks of all goroutines, without stopping them.
func profile() []runtime.StackRecord {
	for {
		tasks := make([]runtime.StackRecord, 2*runtime.NumGoroutine())
		if n, ok := runtime.GoroutineProfile(tasks); ok {
			return tasks[:n]
		}
	}
}

func waitsForMutex(stack []uintptr) bool {
	const parkingFrames = 8
	return slices.ContainsFunc(stack[:min(len(stack), parkingFrames)], func(pc uintptr) bool {
		name := runtime.FuncForPC(pc - 1).Name()
		return strings.Contains(name, "sync.runtime_SemacquireMutex") || strings.Contains(name, "sync.runtime_SemacquireRWMutex")
	})
}

func dumpTasks() []byte {
	const withWaits = 2
	var text bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&text, withWaits) // a buffer takes any write
	return text.Bytes()
}
