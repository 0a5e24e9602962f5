package usage

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A node repeats its last count to those who poll for reuseFor, or for reuseRatio times as long as the count took.
const reuseFor, reuseRatio = 5 * time.Second, 20

// recentCount is a node's last count for those who poll.
type recentCount struct {
	keys    extent.Ranges
	whole   bool
	totals  *Totals
	expires time.Duration
}

// Recent is Count for all tenants, without their stored bytes. It may be polled.
func (c *Counter) Recent(ctx context.Context) (totals Totals, missing []string) {
	running, missing := c.rollCall(ctx, "the requests to")
	totals, uncounted := c.activity(ctx, request{Keys: extent.Ranges{extent.All}, Recent: true}, running)
	return totals, slices.Concat(missing, uncounted, c.addTraffic(ctx, totals, running))
}

func (c *Counter) serveActivity(ctx context.Context, req *request) (*Totals, error) {
	if !req.Recent {
		return c.countActivity(ctx, req)
	}
	if err := c.polling.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.polling.Release()
	rt := c.peers.Runtime
	if began := rt.Uptime(); began >= c.recent.expires || !slices.Equal(c.recent.keys, req.Keys) || req.Whole && !c.recent.whole {
		// The count goes on if its caller gives up, so that the next gets an answer.
		counting, cancel := rt.WithTimeout(context.WithoutCancel(ctx), countTimeout)
		defer cancel()
		totals, err := c.countActivity(counting, req)
		if err != nil {
			return nil, err
		}
		c.recent = recentCount{req.Keys, req.Whole, totals, rt.Uptime() + max(reuseFor, reuseRatio*(rt.Uptime()-began))}
	}
	return c.recent.totals, nil
}
