// Package calendar decides what time it is in a cluster, and which days it keeps.
//
// Deleting rows cannot be undone, and clocks and flags can be wrong. So a day that has expired is
// first hidden, which a longer retention undoes, and only later purged. The package does no I/O
// and reads no clock: control commits each Calendar before any node hears of it.
package calendar

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

const (
	// MinRetention is the shortest retention. Anything less is likely to be months, typed as minutes.
	MinRetention = 24 * time.Hour
	// DefaultPurgeAfter is how long a day stays hidden before it may be purged.
	DefaultPurgeAfter = 24 * time.Hour
)

// Calendar is the committed time and what follows from it. Times are Unix milliseconds.
// Its keys are those of control's head, which embeds it.
type Calendar struct {
	// PurgeLine is the first day that nodes keep. It never moves back.
	PurgeLine extent.Day    `cbor:"7,keyasint"`
	Retention time.Duration `cbor:"8,keyasint"`
	// Time is the committed time, or 0 if there is none yet. Most machines have said that it has
	// passed. It never moves back, nor faster than maxPace.
	Time int64 `cbor:"20,keyasint,omitempty"`
	// Latest is the highest that the cluster's time has been. It bounds the times of all rows,
	// even those that were written while most clocks were ahead.
	Latest int64 `cbor:"21,keyasint,omitempty"`
	// Horizon is the first day that clients can read and write. It is never before PurgeLine.
	Horizon extent.Day `cbor:"22,keyasint"`
	// Purgeable is the first day that has not been hidden for long enough to be purged.
	Purgeable extent.Day `cbor:"23,keyasint"`
	// Hidden has the days from Purgeable to Horizon, oldest first.
	Hidden []Hidden `cbor:"24,keyasint,omitempty"`
	// Notice is where the purge line is about to move, or has moved.
	Notice Notice `cbor:"25,keyasint,omitzero"`
	// Moves counts the horizon's. A new retention may move it before the time moves on.
	Moves uint64 `cbor:"26,keyasint,omitempty"`
	// Edition counts the retentions that there have been, and Shortened is the last that was shorter than the one before.
	Edition   uint64 `cbor:"27,keyasint,omitempty"`
	Shortened uint64 `cbor:"28,keyasint,omitempty"`
}

// Hidden is a run of days that were hidden together.
type Hidden struct {
	// The run begins with From, and ends with the day before To. It may be empty.
	From extent.Day `cbor:"1,keyasint"`
	To   extent.Day `cbor:"2,keyasint"`
	// Left is how much longer they must stay hidden. No wall clock counts it down.
	Left time.Duration `cbor:"3,keyasint"`
}

// At returns a calendar that has purged the days before line, and has no time yet.
func At(line extent.Day) Calendar { return Calendar{PurgeLine: line, Purgeable: line, Horizon: line} }

// Begun reports whether the calendar is that of a cluster which has formed. One that
// an earlier release left has a purge line and no time.
func (c Calendar) Begun() bool { return c.Time != 0 || c.PurgeLine > 0 }

// SameLines reports whether two calendars hide, give notice of and purge the same days.
func (c Calendar) SameLines(o Calendar) bool {
	return c.Horizon == o.Horizon && c.Floor() == o.Floor() && c.PurgeLine == o.PurgeLine
}

// HorizonFor returns the first day that the retention asks for at a time.
func (c Calendar) HorizonFor(now int64) extent.Day {
	return extent.DayOf(now - c.Retention.Milliseconds())
}

// Evidence is what a calendar advances on.
type Evidence struct {
	// Now is a time that most machines agree on.
	Now int64
	// Reached is how far a Pacer lets the committed time go.
	Reached int64
	// Elapsed is for how long they have agreed since the last advance, by a monotonic clock.
	Elapsed time.Duration
	// Oldest is the first day, from the purge line on, of which anything is left. It is MaxDay if nothing is.
	Oldest extent.Day
	// Purged is the highest purge line that a node has acted on. It exceeds the calendar's
	// only if control has lost its data.
	Purged extent.Day
	// Noticed says that enough nodes have stored the calendar's notice.
	Noticed bool
	// Generation is control's.
	Generation uint64
}

// Advance returns the calendar that follows c. Newly hidden days wait for purgeAfter.
func (c Calendar) Advance(e Evidence, purgeAfter time.Duration) Calendar {
	if c.Time == 0 {
		c.Time = e.Now
	}
	c.Time = max(c.Time, min(e.Now, e.Reached))
	c.Latest = max(c.Latest, e.Now)

	// A node's word can stop the horizon from going back to days that it has deleted, but never hides more.
	floor := max(c.Floor(), min(e.Purged, c.Horizon))
	horizon := max(c.HorizonFor(min(c.Time, e.Now)), floor)
	c.countDown(e.Elapsed, horizon)
	if horizon > c.Horizon {
		run := Hidden{From: c.Horizon, To: horizon, Left: purgeAfter}
		if c.Horizon == extent.MinDay {
			run.From = horizon // a new cluster has no earlier days
		}
		c.Hidden = append(c.Hidden, run)
	}
	if horizon != c.Horizon {
		c.Horizon, c.Moves = horizon, c.Moves+1
	}

	// Passing days that have nothing would only keep a longer retention from taking their rows.
	next := c.Floor()
	if e.Oldest < c.Purgeable {
		if e.Noticed && e.Oldest < next {
			c.PurgeLine = max(c.PurgeLine, e.Oldest+1)
		}
		next = max(next, e.Oldest+1)
	}
	c.Notice = Notice{Line: next, Generation: e.Generation}
	return c
}

// countDown lets time pass for the hidden days. Those from horizon on are hidden no more.
func (c *Calendar) countDown(elapsed time.Duration, horizon extent.Day) {
	c.Purgeable = min(c.Purgeable, horizon)
	var waiting []Hidden
	for _, run := range c.Hidden {
		run.To = min(run.To, horizon)
		run.Left -= elapsed
		switch {
		case run.To <= c.Purgeable:
		case run.Left <= 0:
			c.Purgeable, waiting = run.To, nil // earlier runs have been hidden for longer
		default:
			waiting = append(waiting, run)
		}
	}
	c.Hidden = waiting
}

// Recover returns the calendar that nodes remember, for a control that has lost its own. It takes
// the middle of each value, so that one damaged memory hides and purges nothing that the others
// show. Only the latest notice counts by itself, since it may have been acted on, and control's
// new generation repeats it. The hidden days begin their wait again. There must be at least one calendar.
func Recover(remembered []Calendar, purgeAfter time.Duration, generation uint64) Calendar {
	noticed := At(extent.MinDay)
	for _, c := range remembered {
		noticed.Heed(c.SoundNotice())
	}
	horizon := max(lowerMedian(remembered, func(c Calendar) extent.Day { return c.Horizon }), noticed.Floor())
	purged := slices.MaxFunc(remembered, func(a, b Calendar) int { return cmp.Compare(a.PurgeLine, b.PurgeLine) })
	c := At(min(purged.PurgeLine, horizon))
	c.Horizon = horizon
	c.Notice = Notice{Line: max(c.PurgeLine, noticed.Floor()), Generation: generation}
	c.Time = lowerMedian(remembered, func(c Calendar) int64 { return c.Time })
	c.Moves = slices.MaxFunc(remembered, func(a, b Calendar) int { return cmp.Compare(a.Moves, b.Moves) }).Moves
	for _, o := range remembered {
		c.Edition, c.Shortened = max(c.Edition, o.Edition), max(c.Shortened, o.Shortened)
	}
	// For these two it is the higher of the middle pair that is safe.
	c.Latest = -lowerMedian(remembered, func(c Calendar) int64 { return -c.Latest })
	c.Retention = -lowerMedian(remembered, func(c Calendar) time.Duration { return -c.Retention })
	if c.PurgeLine < horizon {
		c.Hidden = []Hidden{{From: horizon, To: horizon, Left: purgeAfter}}
	}
	return c
}

func lowerMedian[T any, V cmp.Ordered](items []T, value func(T) V) V {
	values := make([]V, len(items))
	for i, item := range items {
		values[i] = value(item)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Lines is what a read needs of a calendar. Members tell theirs with every answer to a poll.
type Lines struct {
	_ struct{} `cbor:",toarray"`
	// Time and Moves are the calendar's, and tell the newer of two.
	Time               int64
	Moves              uint64
	Horizon, PurgeLine extent.Day
}

// Lines returns the calendar's. The purge line never passes the horizon, so that one damaged value hides nothing.
func (c Calendar) Lines() Lines {
	return Lines{Time: c.Time, Moves: c.Moves, Horizon: c.Horizon, PurgeLine: min(c.PurgeLine, c.Horizon)}
}

// Supersedes reports whether l is newer than old.
func (l Lines) Supersedes(old Lines) bool {
	return l.Time > old.Time || (l.Time == old.Time && l.Moves > old.Moves)
}

// Notice announces the next purge line. The horizon never goes back past it, and nothing is purged until
// enough nodes have stored it. So a control that is rebuilt from the nodes never opens a day that one has purged.
type Notice struct {
	Line extent.Day `cbor:"1,keyasint"`
	// Generation is that of the control that gave the notice, or 0 if there is none. A rebuilt control
	// has heard of every notice that was acted on, so its own overrules those of earlier generations.
	Generation uint64 `cbor:"2,keyasint"`
}

// Compare orders notices from the earliest to the latest.
func (n Notice) Compare(o Notice) int {
	return cmp.Or(cmp.Compare(n.Generation, o.Generation), cmp.Compare(n.Line, o.Line))
}

// SoundNotice returns the notice, but never one past the horizon, so that one damaged value hides nothing.
func (c Calendar) SoundNotice() Notice {
	if c.Notice.Generation == 0 {
		return Notice{}
	}
	return Notice{Line: min(c.Notice.Line, c.Horizon), Generation: c.Notice.Generation}
}

// Floor returns the first day that a longer retention can bring back.
func (c Calendar) Floor() extent.Day {
	if c.Notice.Generation == 0 {
		return c.PurgeLine
	}
	return max(c.PurgeLine, c.SoundNotice().Line)
}

// Heed takes a notice, unless the calendar has a later one.
func (c *Calendar) Heed(n Notice) {
	if n.Generation != 0 && n.Compare(c.SoundNotice()) > 0 {
		c.Notice, c.Horizon = n, max(c.Horizon, n.Line)
	}
}
