package parse

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A row that a deletion blocks is rejected before its series enters the table or counts against a limit.

// unblockedFrom returns the earliest time from which no row is blocked.
func (r *Limits) unblockedFrom() int64 {
	from := r.MinTime
	if r.Blocking != nil {
		for _, d := range r.Blocking.Scopes {
			from = max(from, min(d.MaxTime, math.MaxInt64-1)+1)
		}
	}
	return from
}

// BlockedBy returns the deletions for which rows have been rejected.
func (c *Collector) BlockedBy() tenant.Scopes { return c.blockedBy }

// rejectBlocked drops the pending rows that are blocked, and the series that have no other.
func (c *Collector) rejectBlocked(labels [][]byte, series []*rows.Handle) {
	b, p := &c.batch, &c.pending
	from, to := len(b.Series), len(b.Series)
	if c.limits.Blocking == nil || from == b.Len() || slices.Min(b.Times[from:]) >= c.limits.unblockedFrom() {
		return
	}
	for i, encoded := range labels {
		var selecting tenant.Scopes
		if encoded != nil {
			selecting = c.limits.Blocking.Selecting(fields.View(encoded))
		}
		for end := from + p.rows[i]; from < end; from++ {
			t := b.Times[from]
			if by := slices.IndexFunc(selecting, func(d *tenant.Scope) bool { return d.During(t, t) }); by >= 0 {
				c.noteBlocked(selecting[by], t, p.points[i])
				p.rows[i]--
				continue
			}
			if b.Times[to], b.Values[to] = t, b.Values[from]; len(b.Extras) > 0 {
				b.Extras[to] = b.Extras[from]
			}
			to++
		}
		if p.rows[i] == 0 {
			labels[i], series[i] = nil, nil
		}
	}
	b.Samples = b.Prefix(to)
}

// noteBlocked rejects a row. It names no label, since senders log the reply, and the labels may be what has leaked.
func (c *Collector) noteBlocked(by *tenant.Scope, t int64, point int) {
	c.rejects.add(Blocked, 1, func() string { return fmt.Sprintf("a row at %s is blocked by the deletion %v", formatTime(t), by.ID) })
	c.rejects.addPoint(point)
	if c.blockedBy.Find(by.ID) == nil {
		c.blockedBy = append(c.blockedBy, by)
	}
}
