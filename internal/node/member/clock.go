package member

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// stepProbation is how long control must insist on a time far from the node's before the node takes it.
// A reply that waited while the node was paused tells an old time, and so may a controller that was suspended.
const stepProbation = 10 * time.Second

// repliesToGoBack is how many replies in a row must tell an earlier time, over stepProbation, to set a node back by a little.
const repliesToGoBack = 3

// wallLead is how far the node's own wall clock may be ahead of most machines', and still date a query.
const wallLead = time.Second

// mostUnsure is how far apart the clocks that first set the time may be, for it to date a query or reject a row.
const mostUnsure = 2 * time.Second

// drift is the most by which control's time may pass a node's, and the earlier replies still say roughly what it is.
const drift = 100 * time.Millisecond

var (
	errNoTime    = errors.New("the cluster's time is not known yet: that takes control, and machines whose clocks agree")
	errDisputed  = errors.New("the cluster's time is in doubt: most machines' clocks have jumped")
	errOutOfStep = errors.New("the cluster's time is in doubt: control's differs from this node's")
	errUnsure    = errors.New("the cluster's time is in doubt: the clocks of the machines that are up differ, and too few are up to tell which is right")
	errJumped    = errors.New("the cluster's time is in doubt: this machine's clock has jumped since control was last heard")
)

// Clock is the cluster's time and calendar as a node last heard them from control. Between
// heartbeats, and while control is down, the time runs on by the monotonic clock.
type Clock struct {
	rt sched.Runtime
	// calendar changes under mu, and is read without it.
	calendar atomic.Pointer[calendar.Calendar]
	// hearsay is the latest calendar that a peer has told since control last did, or nil. It changes under mu too.
	hearsay atomic.Pointer[calendar.Calendar]
	// overheard is the newest lines that any peer has told, or nil. Only reads go by them.
	overheard atomic.Pointer[calendar.Lines]

	mu   sync.Mutex
	told wire.TimeGist
	// asked is the uptime of the latest call that control has answered.
	asked time.Duration
	// offset turns the uptime into the cluster's time, in milliseconds. It is 0 until control has told that.
	offset int64
	// ceiling is the highest that offset could truly be, given how long control's replies may have been on the way.
	ceiling int64
	// trails is how far control's own time may be behind the machines'. unsure is that of wire.TimeNews.
	trails, unsure time.Duration
	// skew is how far the wall clock was ahead of the cluster's time when control was last heard.
	skew int64
	// outOfStep says that control has been telling another time, since the uptime outOfStepSince.
	outOfStep      bool
	outOfStepSince time.Duration
	// behind is the latest replies, if each has told a time a little before the node's.
	behind lateReplies
}

// lateReplies is a run of replies that began at the uptime since. offset is that of the least late.
type lateReplies struct {
	count  int
	since  time.Duration
	offset int64
}

func newClock(rt sched.Runtime) *Clock {
	c := &Clock{rt: rt}
	c.calendar.Store(new(calendar.At(extent.MinDay)))
	return c
}

// Calendar returns control's committed calendar, as last heard.
func (c *Clock) Calendar() calendar.Calendar { return *c.calendar.Load() }

// Committed returns control's committed time, or 1970 if there is none. Most machines have said that
// it has passed, and wrong clocks cannot make it leap, so it is the time on which to take a step that
// cannot be undone. It trails Now by seconds, stands still while control is down, and then catches up.
func (c *Clock) Committed() time.Time { return time.UnixMilli(c.Calendar().Time) }

// Age is a monotonic clock for waits that are a share of a day. It is the uptime, except that in a rehearsal
// the rehearsed days pass on it too.
func (c *Clock) Age() time.Duration { return c.rt.Uptime() - c.Calendar().RehearsalLeft() }

// Horizon returns the first day that clients can read and write. A longer retention moves it back.
// A peer's word can do that too, but never hides a day.
func (c *Clock) Horizon() extent.Day {
	own, heard := c.calendar.Load(), c.hearsay.Load()
	if heard == nil || heard.Time <= own.Time {
		return own.Horizon
	}
	return min(own.Horizon, max(heard.Horizon, own.Floor()))
}

// PurgeLine returns the first day that the node keeps and repairs. It never moves back.
func (c *Clock) PurgeLine() extent.Day { return purgeLine(c.Calendar()) }

// purgeLine never passes the horizon, so that one damaged value deletes nothing that clients can see.
func purgeLine(c calendar.Calendar) extent.Day { return min(c.PurgeLine, c.Horizon) }

// Now returns the cluster's time. With an error, that is in doubt, and the result is a time that has passed.
func (c *Clock) Now() (time.Time, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now()
}

// Exact is Now for a caller that a time which is some seconds behind would mislead.
func (c *Clock) Exact() (time.Time, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.exact()
}

func (c *Clock) exact() (time.Time, error) {
	now, doubt := c.now()
	if doubt == nil && c.unsure > mostUnsure {
		doubt = errUnsure
	}
	return now, doubt
}

// Present is Exact for a query. Now has passed, and Present errs the other way, so that no row which was just saved is after it.
func (c *Clock) Present() (time.Time, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, doubt := c.exact()
	if doubt != nil {
		return now, doubt
	}
	present := now.UnixMilli() + max(c.ceiling-c.offset, 0)
	if wall := c.rt.Now().UnixMilli(); wall <= present+(c.trails+wallLead).Milliseconds() {
		present = max(present, wall)
	}
	return time.UnixMilli(present), nil
}

func (c *Clock) now() (time.Time, error) {
	carried := c.carried()
	var doubt error
	switch {
	case c.told.Disputed:
		doubt = errDisputed
	case carried == 0:
		doubt = errNoTime
	case c.outOfStep:
		doubt = errOutOfStep
	case c.rt.Now().UnixMilli()-carried > c.skew+calendar.Tolerance.Milliseconds():
		doubt = errJumped // or the machine was suspended, which stops the monotonic clock
	default:
		return time.UnixMilli(carried), nil
	}
	return time.UnixMilli(max(carried, c.Calendar().Time)), doubt
}

// carried returns the cluster's time in Unix milliseconds, or 0. The caller holds c.mu.
func (c *Clock) carried() int64 {
	if c.offset == 0 {
		return 0
	}
	return c.offset + c.rt.Uptime().Milliseconds()
}

// lastAsked returns an uptime as of which the node has all of control's news.
func (c *Clock) lastAsked() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asked
}

// report returns the clock's share of a heartbeat.
func (c *Clock) report() wire.TimeReport {
	c.mu.Lock()
	defer c.mu.Unlock()
	return wire.TimeReport{Carried: c.carried(), Unsure: c.unsure, Told: c.told}
}

// hear takes news from control, and reports whether the calendar has changed enough to be stored.
func (c *Clock) hear(news wire.TimeNews) (changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told, c.asked = news.Gist(), max(c.asked, news.Asked)
	if news.Now != 0 {
		c.step(news)
	}
	if !news.Calendar.Begun() {
		return false
	}
	old, next := c.Calendar(), news.Calendar
	next.PurgeLine = max(next.PurgeLine, purgeLine(old)) // replies overtake each other
	next.Horizon = max(next.Horizon, purgeLine(old))
	next.Heed(old.SoundNotice())
	c.calendar.Store(&next)
	c.hearsay.Store(nil)
	return !next.SameLines(old) || next.Notice != old.Notice || next.Kept() != old.Kept() ||
		extent.DayOf(next.Latest) != extent.DayOf(old.Latest)
}

// step sets the time, unless that would be a jump which is still on probation. The caller holds c.mu.
func (c *Clock) step(news wire.TimeNews) {
	now, uptime, carried := news.Now, c.rt.Uptime(), c.carried()
	offset := now - uptime.Milliseconds()
	far := carried != 0 && !calendar.Agree(carried, now)
	if far {
		if !c.outOfStep {
			c.outOfStep, c.outOfStepSince = true, uptime
		}
		if uptime-c.outOfStepSince < stepProbation {
			return
		}
	}
	ceiling := offset
	if news.Asked != 0 {
		ceiling = max(ceiling, now-(news.Asked+news.Held).Milliseconds())
	}
	switch {
	case carried == 0 || offset > c.ceiling+drift.Milliseconds():
		c.ceiling = ceiling
	case offset > c.ceiling:
		c.ceiling = min(ceiling, offset+drift.Milliseconds())
	default:
		c.ceiling = min(ceiling, c.ceiling)
	}
	if carried != 0 && !far && offset < c.offset {
		offset = c.goBack(offset, uptime)
	} else {
		c.behind = lateReplies{}
	}
	c.offset, c.trails, c.unsure = offset, news.Trails, news.Unsure
	c.skew = c.rt.Now().UnixMilli() - c.carried()
	c.outOfStep = false
}

// goBack returns the offset to keep after a reply that is behind. A reply can be late but never early, and a query
// at a time that has gone back would miss rows that were just saved. The caller holds c.mu.
func (c *Clock) goBack(offset int64, uptime time.Duration) int64 {
	if c.behind.count == 0 {
		c.behind = lateReplies{since: uptime, offset: offset}
	}
	c.behind.count, c.behind.offset = c.behind.count+1, max(c.behind.offset, offset)
	if c.behind.count < repliesToGoBack || uptime-c.behind.since < stepProbation {
		return c.offset
	}
	offset, c.behind = c.behind.offset, lateReplies{}
	return offset
}
