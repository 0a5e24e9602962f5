package member

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A longer retention opens older days. A node that is cut off from control would go on hiding
// them, and so leave saved rows out of its answers. It therefore asks its peers for their horizon.

// hearsayAfter is how long a node goes without an answer from control before it asks, and then between questions.
const hearsayAfter = beatWait + beatWait/4

// tellCalendar asks a node for the calendar that it last had from control.
var tellCalendar = rpc.NewMethod[wire.Empty, calendar.Calendar]("member.calendar")

func (c *Clock) serveCalendar(context.Context, *wire.Empty) (*calendar.Calendar, error) {
	return c.calendar.Load(), nil
}

// overhear notes a peer's calendar, if it is the latest so far.
func (c *Clock) overhear(heard *calendar.Calendar) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.hearsay.Load(); old == nil || heard.Time > old.Time {
		c.hearsay.Store(heard)
	}
}

// overhear asks peers for their calendar, their tenants' policies, their routes and control's addresses, for as long as control does not answer.
func (s *Session) overhear(ctx context.Context) {
	for last := s.answers.Load(); sched.Sleep(ctx, s.rt, hearsayAfter); {
		if answers := s.answers.Load(); answers != last {
			last = answers
			continue
		}
		s.View.Refresh() // which falls back on peers too
		asking, cancel := s.rt.WithTimeout(ctx, borrowTimeout)
		s.askSome(s.View.Nodes(), func(addr string) {
			if heard, err := tellCalendar.Call(asking, s.View.endpoint, addr, &wire.Empty{}); err == nil {
				s.View.Clock.overhear(heard)
				s.View.OverhearLines(heard.Lines())
				s.View.askForTenants(asking, addr)
				s.askWhereControlIs(asking, addr)
				s.View.overhearTenure(*s.rumoured.Load())
			}
		})
		cancel()
	}
}

// A longer retention reaches nodes at different times. Writes and polls carry the newest lines that their
// senders have heard, so the members that save a row of a reopened day tell every later query of that day.

// Lines returns those of the newest calendar that the node has heard, from control or a peer.
func (v *View) Lines() calendar.Lines {
	lines := v.Clock.Calendar().Lines()
	if heard := v.Clock.overheard.Load(); heard != nil && heard.Supersedes(lines) {
		return *heard
	}
	return lines
}

// HeardHorizon returns the horizon of those lines.
func (v *View) HeardHorizon() extent.Day { return v.Lines().Horizon }

// OverhearLines takes a peer's lines, if they are the newest so far.
func (v *View) OverhearLines(lines calendar.Lines) {
	for lines.Time != 0 {
		old := v.Clock.overheard.Load()
		if (old != nil && !lines.Supersedes(*old)) || v.Clock.overheard.CompareAndSwap(old, new(lines)) {
			return
		}
	}
}

// Lines is View.Lines.
func (r *Routes) Lines() calendar.Lines { return r.view().Lines() }

// OverhearLines is View.OverhearLines.
func (r *Routes) OverhearLines(lines calendar.Lines) { r.view().OverhearLines(lines) }
