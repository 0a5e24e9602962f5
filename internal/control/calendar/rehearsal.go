package calendar

import "time"

// A rehearsal lets a test put a new cluster through months in an hour. It sets the committed time, and nothing
// else: clocks, votes and timeouts stay real. It can do so only within a few years that ended before Stemma
// existed. The committed time never moves back, so a cluster that has ever had a true one cannot be hurried.
// Nor can a rehearsal hide a row before real time would have.
var (
	// RehearsalStart and RehearsalEnd bound those years.
	RehearsalStart = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	RehearsalEnd   = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// Rehearsable reports whether the calendar is new, or has a time before the end of rehearsals.
func (c Calendar) Rehearsable() bool { return !c.Begun() || c.RehearsalLeft() > 0 }

// RehearsalLeft returns how far the committed time is from the end of rehearsals. In a real cluster that is 0.
func (c Calendar) RehearsalLeft() time.Duration {
	if c.Time < RehearsalStart.UnixMilli() {
		return 0
	}
	return max(RehearsalEnd.Sub(time.UnixMilli(c.Time)), 0)
}

// Rehearse is Advance to a date of the caller's choice, if the calendar is rehearsable. The hidden days
// count all the time up to that date as having passed.
func (c Calendar) Rehearse(date time.Time, e Evidence, purgeAfter time.Duration) Calendar {
	if !c.Rehearsable() {
		return c.Advance(e, purgeAfter)
	}
	c.Latest = max(c.Latest, e.Now)
	c.Time = max(c.Time, RehearsalStart.UnixMilli())
	e.Now = max(c.Time, min(date.UnixMilli(), RehearsalEnd.UnixMilli(), e.Now))
	e.Reached, e.Elapsed = e.Now, time.Duration(e.Now-c.Time)*time.Millisecond
	return c.Advance(e, purgeAfter)
}
