package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// purgeLineSlack is how far an earlier release's purge line may trail its retention: its day, and one of outage.
const purgeLineSlack = 48 * time.Hour

// setRetention applies the configured retention, unless it is shorter than the draft's and not confirmed.
func (t *term) setRetention(d *draft) {
	stored, requested := model.Duration(d.Retention), model.Duration(t.Retention)
	if requested < stored && !t.ShortenRetention {
		t.Log.Warn("keeping the longer retention; to delete the older rows, also pass --shorten-retention",
			"stored", stored, "requested", requested, "would_delete", expiring(d.Calendar, t.Retention))
		d.Retain(d.Retention) // an earlier release gave it no edition
		return
	}
	if requested < stored {
		t.Log.Warn(fmt.Sprintf("shortening the retention: rows are hidden now, and deleted for good after %v; "+
			"until then, --retention=%v brings them back", model.Duration(t.PurgeAfter), stored),
			"stored", stored, "requested", requested, "will_delete", expiring(d.Calendar, t.Retention))
	}
	d.Retain(t.Retention)
}

// recallRetention gives control back a retention that a node remembers, before the node is told any calendar.
func (t *term) recallRetention(ctx context.Context, id wire.Identity) error {
	if s := t.state.Load(); s.Rebuilding || !s.Lacks(id.Kept) {
		return nil
	}
	_, err := t.amend(ctx, func(d *draft) error {
		if d.Lacks(id.Kept) {
			t.Log.Warn("a node remembers a retention or days that control's disks lack; hidden days begin their wait again",
				"node", id.Node, "retention", model.Duration(id.Kept.Retention))
			d.Calendar = d.Recall(id.Kept, t.PurgeAfter)
			t.setRetention(d)
		}
		return nil
	})
	return err
}

// expiring describes the rows that a shorter retention takes.
func expiring(c calendar.Calendar, retention time.Duration) string {
	c.Retention = retention
	if horizon := c.HorizonFor(c.Time); c.Time != 0 && horizon > c.Horizon {
		return fmt.Sprintf("every tenant's rows from %v to %v", c.Horizon, horizon-1)
	}
	return fmt.Sprintf("every tenant's rows older than %v", model.Duration(retention))
}

// countConfirmedTime votes on the time, and credits a round's length if the machines
// confirmed it at both ends, and control was not paused meanwhile. The caller holds t.mu.
func (t *term) countConfirmedTime(s *state, round time.Duration) {
	before := t.clock.Status()
	t.vote(s)
	if before != calendar.Confirmed || t.clock.Status() != calendar.Confirmed || round > outageGap {
		round = 0
	}
	t.confirmedFor += round
	t.pacer.Round(s.Time, t.clock.Now(t.Runtime.Uptime()), round)
}

// nextCalendar returns the calendar that the evidence so far allows. The caller holds t.mu.
func (t *term) nextCalendar(s *state) calendar.Calendar {
	now := t.clock.Now(t.Runtime.Uptime())
	if t.clock.Status() != calendar.Confirmed {
		next := s.Calendar
		next.Latest = max(next.Latest, now)
		return next
	}
	e := calendar.Evidence{
		Now: now, Reached: t.pacer.Reached(), Elapsed: t.confirmedFor, Oldest: extent.MaxDay, Purged: extent.MinDay,
		Noticed: t.noticeIsStored(s), Generation: s.Generation,
	}
	note := func(day extent.Day) {
		if day >= s.PurgeLine {
			e.Oldest = min(e.Oldest, day)
		}
	}
	for _, id := range s.ids {
		if hb := t.presence(id).beat; hb != nil {
			e.Purged = max(e.Purged, hb.Time.Purged)
			if hb.Time.Oldest != nil {
				note(*hb.Time.Oldest)
			}
		}
	}
	for _, r := range s.table {
		for _, doubt := range r.Doubts {
			note(extent.DayOf(doubt.Until))
		}
		for _, loss := range r.Losses {
			if !loss.IsMark() && !loss.IsLasting() { // purging a day for its mark would keep a restore from ever bringing it
				note(loss.LastDay())
			}
		}
	}
	if t.Rehearsal != nil {
		return s.Rehearse(t.Rehearsal(), e, t.PurgeAfter)
	}
	return s.Advance(e, t.PurgeAfter)
}

// calendarDue reports whether keepCalendar has something to commit that should not wait. The caller holds t.mu.
func (t *term) calendarDue(s *state) bool {
	next := t.nextCalendar(s)
	return !next.SameLines(s.Calendar) || !calendar.Agree(next.Latest, s.Latest) || t.tenantsDue(s) ||
		(next.RehearsalLeft() > 0 && next.Time != s.Time) ||
		(t.latest(s) != undated && slices.ContainsFunc(s.table, hasUndated))
}

// keepCalendar advances the draft's calendar, and drops what that ends. The caller holds t.mu.
func (t *term) keepCalendar(d *draft) {
	d.Calendar = t.nextCalendar(&d.state)
	t.keepTenants(d)
	t.confirmedFor = 0
	d.date()
	d.dropPurged()
}

// announceCalendar logs the lines that a commit has moved, and tells the nodes. The caller holds t.mu.
func (t *term) announceCalendar(before, after calendar.Calendar) {
	if after.Horizon != before.Horizon {
		t.Log.Info("moved the horizon; rows before it are hidden", "horizon", after.Horizon,
			"retention", model.Duration(after.Retention))
	}
	if after.PurgeLine != before.PurgeLine {
		t.Log.Info("moved the purge line; nodes delete the rows before it", "purge_line", after.PurgeLine)
	}
	if !after.SameLines(before) {
		t.wakeBeats()
	}
}

// dropPurged drops the doubts and losses that lie before the purge line, except for rule groups and limits, which never expire.
func (d *draft) dropPurged() {
	for _, r := range d.table { // an edit swaps one record in place
		if !r.HasExpired(d.PurgeLine) || !d.confirmed(r) {
			continue
		}
		d.edit(r, func(r *quorum.Record) {
			r.Outlast(r.Expire(d.PurgeLine))
		})
	}
}

// recoverCalendar gives a rebuilt control the calendar that the witnesses remember.
func (t *term) recoverCalendar(d *draft, witnesses []*wire.Testimony) {
	var remembered []calendar.Calendar
	for _, w := range witnesses {
		if w.Calendar.Begun() {
			remembered = append(remembered, w.Calendar)
		}
	}
	if len(remembered) == 0 {
		return
	}
	c := calendar.Recover(remembered, t.PurgeAfter, d.Generation)
	if c.Retention == 0 {
		// Nodes of an earlier release remember only the purge line, which shows roughly what they kept.
		if kept := t.Runtime.Now().Sub(time.UnixMilli(c.PurgeLine.Start())); kept > t.Retention+purgeLineSlack {
			c.Retention = kept
		}
	}
	c.Latest = max(c.Latest, d.Latest)
	d.Calendar = c
	t.setRetention(d)
}
