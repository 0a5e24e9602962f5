package query

import "time"

// Overdue returns how long the reader now waits for an answer before it asks someone else.
func (r *Reader) Overdue() time.Duration { return r.overdue() }
