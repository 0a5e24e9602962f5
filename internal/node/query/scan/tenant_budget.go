package scan

import (
	"context"
	"math"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// claims is a budget, with the memory that each tenant's larger scans hold or queue for. A tenant with several may claim
// only as much as it leaves unclaimed, so that slow ones do not keep the budget from the other tenants.
type claims struct {
	*memory.Queue
	rt sched.Runtime
	// next has each tenant's scans claim in order.
	next  *pace.Places
	freed sched.Broadcast

	mu       sync.Mutex
	total    int64
	byTenant map[string]int64 // no entry is 0
}

func newClaims(rt sched.Runtime, shares *pace.Shares, class *memory.Class) *claims {
	return &claims{
		Queue: newBudget(rt, class), rt: rt, byTenant: map[string]int64{},
		next: shares.NewPlaces(math.MaxInt, pace.Most{pace.Alone: 1, pace.Light: 1, pace.Heavy: 1}),
	}
}

// reserve waits until a tenant's scan has so many bytes of the budget.
func (c *claims) reserve(ctx context.Context, tenant string, bytes int64) (release func(), err error) {
	var claimed int64
	if bytes > c.Ceiling()/smallShare {
		if err := c.claim(ctx, tenant, bytes); err != nil {
			return nil, err
		}
		claimed = bytes
	}
	if err := c.Wait(ctx, bytes); err != nil {
		c.give(tenant, claimed)
		return nil, err
	}
	return func() {
		c.Release(bytes)
		c.give(tenant, claimed)
	}, nil
}

func (c *claims) claim(ctx context.Context, tenant string, bytes int64) error {
	next, err := c.next.Take(ctx, tenant)
	if err != nil {
		return err
	}
	defer next.Leave()
	return c.freed.Until(ctx, c.rt, func() bool { return c.take(tenant, bytes, c.Limit()) })
}

func (c *claims) take(tenant string, bytes, limit int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own := c.byTenant[tenant]; own > 0 && own+bytes > limit-c.total-bytes {
		return false
	}
	c.total += bytes
	c.byTenant[tenant] += bytes
	return true
}

func (c *claims) give(tenant string, bytes int64) {
	if bytes == 0 {
		return
	}
	defer c.freed.Notify()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total -= bytes
	if c.byTenant[tenant] -= bytes; c.byTenant[tenant] == 0 {
		delete(c.byTenant, tenant)
	}
}
