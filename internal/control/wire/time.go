package wire

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// TimeNews is what an Update says of the time.
type TimeNews struct {
	Calendar calendar.Calendar
	// Now is the cluster's time in Unix milliseconds, or 0 if control does not know it yet.
	Now int64
	// Disputed says that most machines' clocks have jumped, and control does not believe them yet.
	Disputed bool
	// Trails is how far Now may be behind most machines' clocks.
	Trails time.Duration `cbor:",omitempty"`
	// Unsure is how much of that is because Now was first taken from clocks that differ.
	Unsure time.Duration `cbor:",omitempty"`
	// Held is how long control had had the call, at least, when it read Now.
	Held time.Duration `cbor:",omitempty"`
	// Asked is the node's uptime when it made the call, or 0. It is not sent.
	Asked time.Duration `cbor:"-"`
}

// TimeGist is the part of TimeNews whose change ends a heartbeat's wait.
type TimeGist struct {
	_                  struct{} `cbor:",toarray"`
	Horizon, PurgeLine extent.Day
	Notice             calendar.Notice
	Known, Disputed    bool
}

// Gist returns the news without what changes all the time.
func (n TimeNews) Gist() TimeGist {
	c := n.Calendar
	return TimeGist{Horizon: c.Horizon, PurgeLine: c.PurgeLine, Notice: c.Notice, Known: n.Now != 0, Disputed: n.Disputed}
}

// TimeReport is what a Heartbeat says of the time.
type TimeReport struct {
	// Carried is the cluster's time as the node's monotonic clock has kept it, or 0.
	Carried int64
	// Unsure is that of the last news of it.
	Unsure time.Duration `cbor:",omitempty"`
	// Told is the gist of the last news that the node took.
	Told TimeGist
	// Stored is the notice that the node would remember after a restart.
	Stored calendar.Notice
	// Purged is the first day that its store has not purged.
	Purged extent.Day
	// Oldest is the first day, from the purge line on, of which it has anything.
	Oldest *extent.Day
}
