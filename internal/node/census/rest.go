package census

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// In a troubled cluster, a census has every node survey all its partners. A client that polls
// status would keep a congested fleet at that, and so keep it from recovering.

// A census that takes dearCensus in such a fleet earns it as long a rest, up to longestRest.
const dearCensus, longestRest = time.Second, 5 * time.Second

// TakeRested is Take, after the rest that the last has earned.
func (t *Taker) TakeRested(ctx context.Context) *Census {
	rt := t.cfg.Runtime
	if rest := time.Duration(t.restTill.Load()) - rt.Uptime(); rest > 0 {
		sched.Sleep(ctx, rt, rest)
	}
	began := rt.Uptime()
	c := t.Take(ctx)
	if now := rt.Uptime(); now-began >= dearCensus && t.cfg.Endpoint.Congestion() > 1 {
		t.restTill.Store(int64(now + min(now-began, longestRest)))
	}
	return c
}
