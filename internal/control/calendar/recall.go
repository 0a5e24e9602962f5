package calendar

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Control's disks may be an old copy, from before a longer retention. Its calendar would hide the rows that were
// written since, and purge them with no wait. So every call says what its node was last told, and that can only keep more.

// Kept is what a node remembers of the retention.
type Kept struct {
	_         struct{} `cbor:",toarray"`
	Edition   uint64
	Retention time.Duration
	Horizon   extent.Day
}

// Kept returns the calendar's.
func (c Calendar) Kept() Kept {
	return Kept{Edition: c.Edition, Retention: c.Retention, Horizon: c.Horizon}
}

// Retain sets the retention. The horizon follows at the next Advance.
func (c *Calendar) Retain(retention time.Duration) {
	if retention != c.Retention || c.Edition == 0 {
		c.Edition++
	}
	if retention < c.Retention {
		c.Shortened = c.Edition
	}
	c.Retention = retention
}

// Lacks reports whether a node has been told of a retention, or of days that it opened, which the calendar knows nothing of.
func (c Calendar) Lacks(k Kept) bool {
	current := k.Edition > c.Shortened || (c.Shortened == 0 && k.Retention > 0) // an earlier release counted no editions
	return c.Begun() && current && (k.Edition > c.Edition || k.Retention > c.Retention || c.reopened(k) < c.Horizon)
}

// reopened returns the first day that both the node and the retention show.
func (c Calendar) reopened(k Kept) extent.Day { return max(k.Horizon, c.HorizonFor(c.Time), c.Floor()) }

// Recall returns the calendar with what it lacked. The days that stay hidden begin their wait again.
func (c Calendar) Recall(k Kept, purgeAfter time.Duration) Calendar {
	c.Edition = max(c.Edition, k.Edition)
	c.Retain(max(c.Retention, k.Retention))
	if horizon := c.reopened(k); horizon < c.Horizon {
		c.Horizon, c.Moves = horizon, c.Moves+1
	}
	c.Purgeable, c.Hidden = c.PurgeLine, []Hidden{{From: c.Horizon, To: c.Horizon, Left: purgeAfter}}
	return c
}
