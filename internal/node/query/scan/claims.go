package scan

import (
	"context"
	"math"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// claims is the memory that each tenant's larger scans hold or queue for. A tenant with several may claim
// only as much as it leaves unclaimed, so that slow ones do not keep the budget from the other tenants.
type claims struct {
	// next has each tenant's scans claim in order.
	next  *pace.Places
	freed sched.Broadcast

	mu       sync.Mutex
	total    int64
	byTenant map[string]int64 // no entry is 0
}

func newClaims(shares *pace.Shares) *claims {
	return &claims{next: shares.NewPlaces(math.MaxInt, pace.Most{pace.Alone: 1, pace.Light: 1, pace.Heavy: 1}), byTenant: map[string]int64{}}
}

// reserve waits until a tenant's scan has so many bytes of the budget.
func (c *pool) reserve(ctx context.Context, tenant string, bytes int64) (release func(), err error) {
	var claimed int64
	if bytes > c.budget.Ceiling()/smallShare {
		if err := c.claim(ctx, tenant, bytes); err != nil {
			return nil, err
		}
		claimed = bytes
	}
	if err := c.budget.Wait(ctx, bytes); err != nil {
		c.claims.give(tenant, claimed)
		return nil, err
	}
	return func() {
		c.budget.Release(bytes)
		c.claims.give(tenant, claimed)
	}, nil
}

func (c *pool) claim(ctx context.Context, tenant string, bytes int64) error {
	next, err := c.claims.next.Take(ctx, tenant)
	if err != nil {
		return err
	}
	defer next.Leave()
	return c.claims.freed.Until(ctx, c.rt, func() bool { return c.claims.take(tenant, bytes, c.budget.Limit()) })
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
