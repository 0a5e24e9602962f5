package member

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// countGap is the least time between two reports of the commit count.
const countGap = 500 * time.Millisecond

// count tells control how many commits the disk has made, soon after each and until that is stored. Control can
// recognise an old copy of the disk only by a higher count, and heartbeats are seconds apart.
func (s *Session) count(ctx context.Context) {
	for ctx.Err() == nil {
		grown := s.Store.Changes()
		report := &wire.CommitCount{Identity: s.identity(), Commits: s.Store.Commits()}
		if report.Commits == s.countStored.Load() {
			s.rt.Wait(ctx, grown, sched.Forever)
			continue
		}
		began, gap := s.rt.Uptime(), countGap
		reply, err := ask(ctx, s, wire.Count, report, callTimeout)
		if err == nil && !reply.Unstored {
			s.countStored.Store(report.Commits)
		}
		if err == nil && !reply.Stuck {
			s.countedAt.Store(int64(s.rt.Uptime()))
		}
		if s.rt.Uptime()-began > countGap { // control is behind, and needs its time for heartbeats, which have the count too
			gap = s.View.endpoint.Stretch(gap)
		}
		sched.Sleep(ctx, s.rt, gap)
	}
}
