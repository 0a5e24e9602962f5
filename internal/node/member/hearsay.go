package member

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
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
