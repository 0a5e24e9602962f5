package pace

import (
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// The process's CPU time is read once in loadGap at most, and forgotten with a time constant of loadTime.
	loadGap, loadTime = 50 * time.Millisecond, 250 * time.Millisecond
	// fullShare is how busy processors are when they count as full.
	fullShare = 0.9
	// burstLasts is how long a request may wait and still be part of a burst, such as the panels of one dashboard.
	burstLasts = 500 * time.Millisecond
	// stallLasts takes its place for a tenant that is not being shed. A stall fills the processors too, but the line that it leaves only shrinks.
	stallLasts = 3 * time.Second
	// A write is late after lateWrite. If that is for lack of CPU, and has lasted, the node counts as overloaded for starvedFor.
	// A lone tenant's queries are held back for writesFirstFor, which is long because that makes its writes prompt again.
	lateWrite, starvedFor, writesFirstFor = 250 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// lateLasts is how long writes must have been late, with no gap of starvedFor, for that to be more than a busy moment.
	// It is longer than one write can wait and run, so that no single burst reaches it.
	lateLasts = 15 * time.Second
)

// load is how a node's processors have lately been used. It goes by the process's own CPU time,
// which neither a slow disk nor a crowded host raises. Shares.mu guards it.
type load struct {
	// capacity is the processors, or the container's quota if that is less.
	capacity           float64
	cpuTime, spareTime func() time.Duration
	// used and spared are what those returned at the uptime readAt. heavySince is the time of heavy tenants' turns since, apart from writes'.
	used, spared, readAt, heavySince time.Duration
	// busy and heavy are the processors that the process, and those turns, have kept busy.
	// spare is those of busy that background work had only because nothing else wanted them.
	busy, heavy, spare float64
}

func newLoad(rt sched.Runtime, processors int) load {
	return load{
		capacity: min(float64(processors), sched.Quota(rt)),
		cpuTime:  func() time.Duration { return sched.CPUTime(rt) }, spareTime: func() time.Duration { return sched.SpareTime(rt) },
		used: sched.CPUTime(rt), spared: sched.SpareTime(rt), readAt: rt.Uptime(),
	}
}

// isFull reports whether the processors would be full even without the work that only fills their idle time.
func (l *load) isFull() bool { return l.busy-l.spare >= fullShare*l.capacity }

func (l *load) update(now time.Duration) {
	if now < l.readAt+loadGap {
		return
	}
	used, spared, passed := l.cpuTime(), l.spareTime(), float64(now-l.readAt)
	weight := 1 - math.Exp(-passed/float64(loadTime))
	l.busy += weight * (float64(used-l.used)/passed - l.busy)
	l.heavy += weight * (float64(l.heavySince)/passed - l.heavy)
	l.spare += weight * (float64(spared-l.spared)/passed - l.spare)
	l.used, l.spared, l.readAt, l.heavySince = used, spared, now, 0
}

// hasIdleProcessor reports whether another turn would keep nobody waiting. Turns that take longer than all
// the process's CPU time show that other processes have the cores, which only seem idle. The caller holds mu.
func (s *Shares) hasIdleProcessor(*line, time.Duration) bool {
	return s.turns.counted < s.processors && s.load.busy >= fullShare*s.load.heavy && !s.crowded()
}

// overloaded reports whether the processors are full, and mostly of other work than heavy tenants' queries.
// Those give way to all the rest, so while they have half, nothing else is short, unless writes say so. The caller holds mu.
func (s *Shares) overloaded(now time.Duration) bool {
	s.load.update(now)
	return now < s.starvedTill || s.load.isFull() && s.load.heavy < s.load.capacity/2
}

// NoteWrite is told how long a write has taken. If writes stay late while the processors are full, heavy tenants' queries are held back, and so are
// those of a tenant that is alone.
func (s *Shares) NoteWrite(took time.Duration) {
	if s == nil || took < lateWrite {
		return
	}
	sched.NoteBehind()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	if s.load.update(now); !s.load.isFull() {
		return
	}
	// Holding queries back makes writes prompt, so the gap that follows does not end the spell.
	if now >= max(s.lateTill, s.writesFirstTill) {
		s.lateSince = now
	}
	if s.lateTill = now + starvedFor; now-s.lateSince >= lateLasts {
		s.starvedTill, s.writesFirstTill = now+starvedFor, now+writesFirstFor
	}
}

// Overloaded reports whether heavy tenants are held to their shares, and have queries shed.
func (s *Shares) Overloaded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overloaded(s.rt.Uptime())
}

// Sheds reports whether a tenant's next request should be refused at once: the node is overloaded,
// the tenant is heavy, and the next in its line has waited for too long. Those in the line keep their places.
func (p *Places) Sheds(tenant string) bool {
	s := p.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	l := p.lines[s.accounts[tenant]]
	if l == nil || l.waiters.Len() == 0 {
		return false
	}
	patience := stallLasts
	if now < l.account.overloadsTill || now < s.starvedTill {
		patience = burstLasts
	}
	if now-l.waiters.Front().Value.(*waiter).came < patience || l.standing(false, now) != Heavy || !s.overloaded(now) {
		return false
	}
	l.account.overloadsTill = now + shedFor
	return true
}
