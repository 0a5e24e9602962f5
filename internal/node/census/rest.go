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

// Each node that is refilling takes censuses of its own, so many at once would cost the square of the fleet. It rests for restPerRefill
// for each of them beyond fewRefills. A fleet that is too busy to say how many there are makes a census slow, and that earns twice its time.
const fewRefills, restPerRefill, longestRefillRest = 8, 200 * time.Millisecond, time.Minute

// restOfRefill returns how much longer a refilling node waits for its next census, after one that took some time.
func (c *Census) restOfRefill(took time.Duration) time.Duration {
	var refilling int
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.Refilling {
			refilling++
		}
	}
	rest := time.Duration(max(refilling-fewRefills, 0)) * restPerRefill
	if took >= slowCensus && len(c.Nodes) > fewRefills {
		rest = max(rest, 2*took)
	}
	return min(rest, longestRefillRest)
}
