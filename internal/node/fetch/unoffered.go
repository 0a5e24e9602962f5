package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// AwaitOffers waits at most offersWait, and looks every offersPoll, which is well within minRetry.
const offersWait, offersPoll = 100 * time.Millisecond, 2 * time.Millisecond

// AwaitOffers waits briefly while writes on keys, other than those to ignore, are Arriving only in that holders
// have been asked for them. A node that has lost rows asks again and again, even if nobody has them.
func (f *Fetcher) AwaitOffers(ctx context.Context, keys extent.Range, ignore extent.ByDay) {
	for end := f.rt.Uptime() + offersWait; f.rt.Uptime() < end && f.unoffered(keys, ignore); {
		if !sched.Sleep(ctx, f.rt, offersPoll) {
			return
		}
	}
}

func (f *Fetcher) unoffered(keys extent.Range, ignore extent.ByDay) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.queue.cycles, func(c *cycle) bool {
		asking, idle := c.ends == 0, c.underWay == 0 && len(c.jobs) == 0
		return (asking || idle) && !ignore.On(c.want.Day).Contains(c.want.Extent.Clip(keys))
	})
}
