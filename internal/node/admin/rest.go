package admin

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// In a troubled cluster, a census has every node survey all its partners. A client that polls
// status would keep a congested fleet at that, and so keep it from recovering.

// A census that takes dearCensus in such a fleet earns it as long a rest, up to longestRest.
const dearCensus, longestRest = time.Second, 5 * time.Second

// takeRestedCensus is takeCensus, after the rest that the last has earned.
func (a *Admin) takeRestedCensus(ctx context.Context) *census {
	rt := a.cfg.Runtime
	if rest := time.Duration(a.restTill.Load()) - rt.Uptime(); rest > 0 {
		sched.Sleep(ctx, rt, rest)
	}
	began := rt.Uptime()
	c := a.takeCensus(ctx)
	if now := rt.Uptime(); now-began >= dearCensus && a.cfg.Endpoint.Congestion() > 1 {
		a.restTill.Store(int64(now + min(now-began, longestRest)))
	}
	return c
}
