package patience

import (
	"cmp"
	"maps"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// computeTakes is the CPU time of compute on the machine of journal/patience.md while all its cores are busy,
	// so that a test which loads the other thread of a core gains nothing by it.
	computeTakes = 2200 * time.Microsecond
	// A host above fullSpeed counts as idle: the kernel's own work and the error of its accounts make up the rest.
	fullSpeed = 0.9
	// leastSpeed bounds what any host, or any mistake in measuring it, can add to a limit.
	leastSpeed = 1.0 / 3
	// rootVariable names the first test program to the copies that it runs, so that they count its servers as their own load.
	rootVariable = "TESTED_BY"
)

// A Clock counts the host's seconds. They are real seconds on an idle host, and last twice as long at half speed.
type Clock struct {
	mu      sync.Mutex
	counted time.Duration // up to since
	since   time.Time
	speed   float64
}

// StartClock returns a clock that measures the host once a second, for as long as the program runs.
// Call it before starting any process.
func StartClock() (*Clock, error) {
	root, err := strconv.Atoi(cmp.Or(os.Getenv(rootVariable), strconv.Itoa(os.Getpid())))
	if err != nil {
		return nil, err
	}
	own := family{root: true}
	last, err := read(own)
	if err != nil {
		return nil, err
	}
	c := &Clock{since: time.Now(), speed: 1}
	go func() {
		runtime.LockOSThread() // for timeComputing
		for range time.Tick(time.Second) {
			if next, err := read(own); err == nil {
				c.setSpeed(speed(last, next, timeComputing()))
				last = next
			} else {
				c.setSpeed(1)
			}
		}
	}()
	return c, os.Setenv(rootVariable, strconv.Itoa(root))
}

// Now returns the host's time since the clock started.
func (c *Clock) Now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(time.Now())
}

func (c *Clock) at(t time.Time) time.Duration {
	return c.counted + time.Duration(float64(t.Sub(c.since))*c.speed)
}

func (c *Clock) setSpeed(speed float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.counted, c.since, c.speed = c.at(now), now, speed
}

// speed is how fast a core computes, times the share of the cores that others left to the tests between two readings.
// The tests' own load is in neither factor.
func speed(from, to reading, computing time.Duration) float64 {
	others := (to.busy - from.busy) - (to.own - from.own)
	left := 1 - max(others, 0)/(to.at.Sub(from.at).Seconds()*float64(to.cores))
	if s := left * min(float64(computeTakes)/float64(computing), 1); s < fullSpeed {
		return max(s, leastSpeed)
	}
	return 1
}

// A reading has the CPU-seconds used so far on the cores that this process may run on.
type reading struct {
	at    time.Time
	cores int
	// busy includes what a hypervisor took. It leaves out niced programs, such as the gate's untimed jobs, which give way.
	busy float64
	own  float64
}

func read(own family) (r reading, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &allowed); err != nil {
		return r, err
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return r, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return r, err
	}
	r.at, r.cores = time.Now(), allowed.Count()
	for core, used := range stat.CPU {
		if allowed.IsSet(int(core)) {
			r.busy += used.User + used.System + used.Steal
		}
	}
	r.own, err = own.cpuSeconds()
	return r, err
}

// A family says of each process that it has seen whether that descends from the test program.
// It remembers, so one that outlives its parent stays a member.
type family map[int]bool

// cpuSeconds returns what the members have used, with the children that they have waited for.
func (f family) cpuSeconds() (seconds float64, err error) {
	const ticksPerSecond = 100
	all, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	live := map[int]bool{}
	for _, p := range all {
		if live[p.PID] = true; !f.has(p.PID) {
			continue
		}
		if stat, err := p.Stat(); err == nil {
			seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	maps.DeleteFunc(f, func(pid int, _ bool) bool { return !live[pid] }) // its id may be used again
	return seconds, nil
}

func (f family) has(pid int) bool {
	if _, seen := f[pid]; !seen {
		f[pid] = false
		if p, err := procfs.NewProc(pid); err == nil {
			stat, err := p.Stat()
			f[pid] = err == nil && f.has(stat.PPID)
		}
	}
	return f[pid]
}

// timeComputing returns the CPU time of compute, which leaves out any wait for a core.
func timeComputing() time.Duration {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // it fails only for an unknown clock
	runtime.KeepAlive(compute())
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// compute does a fixed amount of arithmetic. It touches no memory, so neither the race detector nor a full cache slows it.
//
//go:noinline
func compute() uint64 {
	a, b, c, d := uint64(1), uint64(2), uint64(3), uint64(4)
	for range 1_000_000 {
		a, b, c, d = a^a<<13, b^b>>7, c^c<<17, d^d>>11
		a, b, c, d = a+b, b+c, c+d, d+a
	}
	return a ^ b ^ c ^ d
}
