package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A node is deadlocked once a probe has not returned for deadlockTicks ticks. Ticks are counted, and
	// not the time, so that a process which was paused or starved of CPU is not taken for deadlocked.
	watchdogTick  = time.Second
	deadlockTicks = 60
	// watchdogRest is the time between two rounds of probes. Each wakes the process, which is most of what an idle node costs.
	watchdogRest = 10 * time.Second
)

// probe takes the mutexes of one component and lets them go. No mutex is held across a call to a disk,
// a bucket, control or a peer, so neither their faults nor an overload can keep a probe from returning.
type probe struct {
	component string
	run       func()
}

// watchdog tells a deadlocked node, which only a restart helps, from one that is merely slow.
type watchdog struct {
	rt     sched.Runtime
	log    *slog.Logger
	probes []probe
	// deadlocked is the probe that does not return, or nil.
	deadlocked atomic.Pointer[probe]
}

func (n *Node) probes() []probe {
	return []probe{
		{"membership", func() { n.View.Active() }},
		{"the store", n.Store.ProbeLocks},
		{"the pacing of background work", n.Budget.ProbeLocks},
		{"the write path", n.Router.ProbeLocks},
		{"fetching", n.Fetcher.ProbeLocks},
		{"the keeping of past days", n.Keeper.ProbeLocks},
		{"repair", n.Repairer.ProbeLocks},
	}
}

// Unhealthy says why the node must be restarted, or returns nil.
func (n *Node) Unhealthy() error { return cmp.Or(n.watchdog.err(), n.lockWatch.err()) }

func (w *watchdog) err() error {
	if p := w.deadlocked.Load(); p != nil {
		return fmt.Errorf("%s is deadlocked; restart the node, and report the stacks in its log", p.component)
	}
	return nil
}

// run probes one component after another until ctx ends.
func (w *watchdog) run(ctx context.Context) {
	for sched.Sleep(ctx, w.rt, watchdogRest) {
		for i := range w.probes {
			w.await(ctx, &w.probes[i])
		}
	}
}

// await runs a probe, and reports a deadlock for as long as it is overdue.
func (w *watchdog) await(ctx context.Context, p *probe) {
	returned := make(chan struct{})
	w.rt.Go(func() {
		p.run()
		close(returned)
	})
	for ticks := 1; !w.rt.Wait(ctx, returned, watchdogTick) && ctx.Err() == nil; ticks++ {
		if ticks == deadlockTicks {
			w.deadlocked.Store(p)
			w.log.Error("the node is deadlocked", "component", p.component, "stacks", stacks())
		}
	}
	w.deadlocked.Store(nil)
}

// stacks returns where every goroutine is, with those at one place counted together.
func stacks() string {
	var text bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // a buffer takes any write
	return text.String()
}
