package sched

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

// Go's scheduler has no priorities. A processor looks at the network only when it has no task to run, and
// runtime.Gosched leaves it one. So a task gives way by waiting for a descriptor that Go takes for a network
// connection. It wakes once a processor has run out of tasks, together with every request that has arrived.
// journal/giving-way.md compares this with threads of idle priority and with a second process.

const (
	// Slice is how long tasks that give way may keep a processor from others.
	Slice        = 400 * time.Microsecond
	longestSlice = 8 * Slice
	// A step that has overrun its slice waits longer in proportion, for up to mostOwed.
	// After longestStep, the processor has more likely been doing something else.
	mostOwed, longestStep = 3 * Slice, 10 * time.Millisecond
	// napTime is how long a processor is left alone so that it takes tasks from another's queue.
	napTime = 10 * time.Microsecond
)

// turn is what is known of one of Go's processors. A sync.Pool keeps a value with the processor that put it there.
type turn struct {
	ends int64
	// spareFrom is when its slice began, if background work has that only because no other task wanted it. It is zero otherwise.
	spareFrom int64
	tasks     [3]metrics.Sample
}

// spare adds up such slices.
var spare atomic.Int64

// SpareTime returns for how long background work has had processors that would have been idle without it.
func SpareTime(rt Runtime) time.Duration {
	if Simulated(rt) {
		return 0
	}
	return time.Duration(spare.Load())
}

// LetOthersFirst is Runtime.GiveWay for a request that has had its fair share. Its time is never spare.
func LetOthersFirst(rt Runtime, patience time.Duration) {
	if Simulated(rt) {
		rt.GiveWay(patience)
		return
	}
	giveWay(patience, false)
}

// latestEnd is the end of the slice that began last. A new turn goes on with that slice, since the pool
// may drop a turn at any time: under the race detector, it does so at every fourth call.
var latestEnd atomic.Int64

var turns = sync.Pool{New: func() any {
	return &turn{
		ends: latestEnd.Load(),
		tasks: [3]metrics.Sample{
			{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/not-in-go:goroutines"},
		},
	}
}}

func (goRuntime) GiveWay(patience time.Duration) { giveWay(patience, true) }

func giveWay(patience time.Duration, background bool) {
	t := turns.Get().(*turn)
	defer turns.Put(t)
	over := time.Duration(nanotime() - t.ends)
	if over < 0 {
		return
	}
	if background && t.spareFrom != 0 && over < longestStep {
		spare.Add(min(t.ends+int64(over)-t.spareFrom, int64(longestSlice)))
	}
	Pulse()
	slice, processors, idle := Slice, int64(runtime.GOMAXPROCS(0)), true
	switch ready, all := t.count(); {
	case ready == 0 && over >= longestStep && quiet.On():
		// The task has most likely just woken, so the network has just been looked at.
	case all < processors:
		// Other processes may keep the core for longer than the patience. The next slice makes up for that.
		slice = min(max(Slice, scale(Slice, stepAside(processors), patience)), longestSlice)
	default:
		yieldCore(processors)
		if over < longestStep {
			patience += scale(patience, min(over, mostOwed), Slice)
		}
		// Patience is for each processor, so that many tasks get no more than a few would.
		patience = scale(patience, max(line.length.Add(1), processors), processors)
		deadline := time.Now().Add(patience)
		t.awaitIdle(deadline, processors)
		idle = time.Now().Before(deadline)
		line.length.Add(-1)
	}
	if t.ends, t.spareFrom = nanotime()+int64(slice), 0; background && idle {
		t.spareFrom = t.ends - int64(slice)
	}
	latestEnd.Store(t.ends)
}

func scale[N ~int64](d time.Duration, times, per N) time.Duration {
	return time.Duration(float64(d) * float64(times) / float64(max(per, 1)))
}

// stepAside is enough while a processor is idle. It wakes that, since nothing else may be watching the network.
// It returns how long it took.
func stepAside(processors int64) time.Duration {
	began := nanotime()
	runtime.Gosched()
	yieldCore(processors)
	return time.Duration(nanotime() - began)
}

// yielding counts the tasks in yieldCore.
var yielding atomic.Int64

// yieldCore lets in any thread that the kernel has queued behind this one, such as the log's when its fsync has ended.
// On a busy machine that takes long, and Go starts another thread for the next task meanwhile. So only one yields for each processor.
func yieldCore(processors int64) {
	defer yielding.Add(-1)
	if yielding.Add(1) <= processors {
		schedYield()
	}
}

// schedYield cannot fail. Only a test replaces it.
var schedYield = func() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// count returns how many tasks wait for a processor, and how many have or want one.
func (t *turn) count() (ready, all int64) {
	metrics.Read(t.tasks[:])
	ready = int64(t.tasks[0].Value.Uint64())
	return ready, ready + int64(t.tasks[1].Value.Uint64()+t.tasks[2].Value.Uint64()) - quiet.Threads()
}

// line is the tasks that have given way. The first has the timer, and the others wait for that.
var line = struct {
	length atomic.Int64
	first  *Semaphore
	timer  *os.File
}{first: NewSemaphore(nil, 1), timer: pollable(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))}

// awaitIdle returns once no other task waits for a processor, or at the deadline.
func (t *turn) awaitIdle(deadline time.Time, processors int64) {
	idleAfter := func(file *os.File, set func(fd int) error) bool {
		if setAndWait(file, set, deadline) != nil {
			return true
		}
		if ready, all := t.count(); all >= processors && ready >= min(line.length.Load(), processors) {
			return false
		}
		// So few may all have given way too, and waiting for each other would leave processors idle.
		runtime.Gosched()
		return true
	}
	idleAfterEvent := func() bool {
		event := takeEvent()
		defer putEvent(event)
		return idleAfter(event, setEvent)
	}
	if line.length.Load() <= processors && idleAfterEvent() {
		return
	}
	if !Real.Wait(context.Background(), line.first.slots, max(time.Until(deadline), 0)) {
		return
	}
	defer line.first.Release()
	for idle := idleAfterEvent(); !idle; {
		idle = idleAfter(line.timer, setTimer)
	}
}

// spareEvents has room for all that can be waited for at once: one for each processor, and the first in line's.
// A sync.Pool would leave those that it drops open until a collection.
var spareEvents = make(chan *os.File, runtime.NumCPU()+1)

func takeEvent() *os.File {
	select {
	case event := <-spareEvents:
		return event
	default:
		return pollable(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC))
	}
}

func putEvent(event *os.File) {
	if event == nil {
		return
	}
	select {
	case spareEvents <- event:
	default:
		_ = event.Close() // it has no data
	}
}

// pollable returns nil, on which every wait fails at once, if the process is out of descriptors.
func pollable(fd int, err error) *os.File {
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "give way")
}

// setAndWait never reads the descriptor, since a read of one that is ready would not wait. Each setting is a new event.
func setAndWait(file *os.File, set func(fd int) error, deadline time.Time) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if err := file.SetReadDeadline(deadline); err != nil {
		return err
	}
	var isSet bool
	return raw.Read(func(fd uintptr) (done bool) {
		done, isSet = isSet, true
		return done || set(int(fd)) != nil
	})
}

func setEvent(fd int) error {
	_, err := unix.Write(fd, []byte{0: 1, 7: 0})
	return err
}

func setTimer(fd int) error {
	return unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(napTime))}, nil)
}
