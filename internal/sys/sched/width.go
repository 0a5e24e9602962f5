package sched

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

// While a processor is idle, Go wakes a thread for each task that becomes ready, and most of those find nothing to do.
// So a process that has little work runs on one processor, and gets all of them back as soon as work piles up.
// journal/fewer-wake-ups.md has the figures.

const (
	// calmLoad is how busy one processor may be for the process to be narrowed, and all for its system calls to be quiet.
	calmLoad = 0.4
	// Work has piled up when the process has run for pileUp beyond half of the time, as after 3 ms without a pause.
	pileUp = 1500 * time.Microsecond
	// pulseGap is the least time between two readings of the processors' clock.
	pulseGap = time.Millisecond
	// The load is judged every wideTick, or narrowTick. Work that never calls Pulse is noticed only then.
	wideTick, narrowTick = 100 * time.Millisecond, 250 * time.Millisecond
	// Collections count as frequent if two end within collectionGap.
	collectionGap = 3 * time.Second
	// behindFor is how long a process stays wide after its work was late.
	behindFor = 10 * time.Second
)

var width struct {
	// full is the processors that the process may have, or 0 while nothing narrows it.
	full   atomic.Int64
	narrow atomic.Bool
	// pulsedAt and used are the two clocks at the last Pulse, and pile the work that had piled up by then.
	pulsedAt, used, pile atomic.Int64
	// behindTill is the time until which late work keeps it wide.
	behindTill atomic.Int64
}

var piledUp = NewSignal()

// Processors returns how many processors Go has when there is work for all.
func Processors() int {
	if full := width.full.Load(); full > 0 {
		return int(full)
	}
	return runtime.GOMAXPROCS(0)
}

// IsNarrowed reports whether the process has so little work that it runs on one processor.
func IsNarrowed() bool { return width.narrow.Load() }

// Pulse widens the process if work has piled up. Whatever computes for long calls it every millisecond or so. It never blocks.
func Pulse() {
	if !IsNarrowed() {
		return
	}
	now, last := nanotime(), width.pulsedAt.Load()
	if now-last < int64(pulseGap) || !width.pulsedAt.CompareAndSwap(last, now) {
		return
	}
	used := int64(CPUTime(Real))
	pile := max(width.pile.Load()+used-width.used.Swap(used)-(now-last)/2, 0)
	if width.pile.Store(pile); pile >= int64(pileUp) {
		piledUp.Notify()
		runtime.Gosched() // the task that widens needs the processor
	}
}

// NoteBehind widens the process for a while, because its work is late. On a crowded host it gets too little
// CPU time for work to seem to pile up, and one thread gets a smaller share of the cores than several would.
func NoteBehind() {
	if width.behindTill.Store(nanotime() + int64(behindFor)); IsNarrowed() {
		piledUp.Notify()
	}
}

// AwaitCompany lets the tasks that are ready go first, if the process is narrowed. A task that has just been
// woken to send or commit would otherwise run at once, ahead of those that could share its call or its fsync.
func AwaitCompany() {
	if IsNarrowed() {
		runtime.Gosched()
	}
}

// FitWidth keeps the number of Go's processors in step with the work, up to what it is now, until ctx ends.
func FitWidth(ctx context.Context) {
	full := runtime.GOMAXPROCS(0)
	width.full.Store(int64(full))
	defer width.full.Store(0)
	fit := func(narrow, calm bool) {
		processors := full
		if narrow {
			processors = 1
		}
		quiet.Set(calm)
		if narrow != IsNarrowed() {
			width.pulsedAt.Store(nanotime())
			width.used.Store(int64(CPUTime(Real)))
			width.pile.Store(0)
			width.narrow.Store(narrow)
			runtime.GOMAXPROCS(processors)
		}
	}
	defer fit(false, false)
	pressure := newPressure()
	for ctx.Err() == nil {
		began, used, tick := nanotime(), CPUTime(Real), wideTick
		if IsNarrowed() {
			tick = narrowTick
		}
		if Real.Wait(ctx, piledUp, tick) {
			fit(false, false)
			continue
		}
		// Pressure is a reason to keep every processor. While some of those are idle, quiet calls still pay.
		pressed, busyCores := pressure.isOn(), float64(CPUTime(Real)-used)/float64(nanotime()-began)
		fit(!pressed && busyCores < calmLoad, busyCores < calmLoad*float64(full) && (!pressed || pressure.tasks() <= full))
	}
}

// pressure finds the work that the processors' clock misses or that a Pulse comes too late for. Tasks may be waiting because other
// programs have the cores. And Go changes its width only between collections, so a process that is often in one must stay wide.
type pressure struct {
	samples     [3]metrics.Sample
	collections uint64
	// lastAt is the time by which the last collection had ended, and frequentTill that until which they count as frequent.
	lastAt, frequentTill int64
}

func newPressure() *pressure {
	return &pressure{samples: [3]metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
	}}
}

func (p *pressure) isOn() bool {
	metrics.Read(p.samples[:])
	now, collections := nanotime(), p.samples[0].Value.Uint64()
	if collections > p.collections {
		if collections > p.collections+1 || now-p.lastAt < int64(collectionGap) {
			p.frequentTill = now + int64(collectionGap)
		}
		p.collections, p.lastAt = collections, now
	}
	return now < max(p.frequentTill, width.behindTill.Load()) || p.tasks() > 1 && !IsNarrowed()
}

// tasks returns how many had or wanted a processor at the last look, its own included.
func (p *pressure) tasks() int { return int(p.samples[1].Value.Uint64() + p.samples[2].Value.Uint64()) }
