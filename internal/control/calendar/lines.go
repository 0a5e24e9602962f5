package calendar

import "github.com/corvane-telemetry/stemma/internal/core/extent"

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
