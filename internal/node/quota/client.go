package quota

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// callTimeout is how long a counter has to answer, before the next is asked.
	callTimeout = time.Second
	// patience is how long a write waits for a counter to read the store.
	patience = 3 * time.Second
)

// Client asks tenants' counters for one node. It is safe for concurrent use, and keeps nothing for a series.
type Client struct {
	Runtime sched.Runtime
	// Counters returns the nodes that may count a tenant, in the order in which to try them.
	Counters func(tenant string) []quorum.NodeID
	Call     func(context.Context, quorum.NodeID, *Request) (*Verdict, error)

	uncounted atomic.Int64
	mu        sync.Mutex
	tenants   map[string]contact
}

// contact is a client's last exchange about a tenant. Its times are uptimes.
type contact struct {
	// counter is empty if the series were admitted without a count.
	counter quorum.NodeID
	at      time.Duration
	// The tenant has no rows left until the time spent, unless its limits change from rate and burst.
	spent       time.Duration
	rate, burst uint32
}

// Direct returns a client whose only counter is c.
func (c *Counter) Direct() *Client {
	return &Client{
		Runtime:  c.rt,
		Counters: func(string) []quorum.NodeID { return []quorum.NodeID{"self"} },
		Call:     func(ctx context.Context, _ quorum.NodeID, req *Request) (*Verdict, error) { return c.Judge(ctx, req) },
	}
}

// Wait returns how long the request's tenant is known to have no rows left. It asks nobody.
func (c *Client) Wait(req *Request) time.Duration {
	if last, _ := c.last(req.Tenant); last.rate == req.RowsPerSecond && last.burst == req.BurstRows {
		return max(0, last.spent-c.Runtime.Uptime())
	}
	return 0
}

func (c *Client) last(tenant string) (contact, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, ok := c.tenants[tenant]
	return last, ok
}

// Ask returns the verdict of the first counter that answers. If none does in time, it admits the write.
func (c *Client) Ask(ctx context.Context, req Request) Verdict {
	last, known := c.last(req.Tenant)
	next := contact{rate: req.RowsPerSecond, burst: req.BurstRows}
	verdict := Verdict{Uncounted: true}
	began := c.Runtime.Uptime()
	for counters := c.Counters(req.Tenant); len(counters) > 0 && ctx.Err() == nil; {
		if req.Bypassed = 0; known && last.counter != counters[0] {
			req.Bypassed = c.Runtime.Uptime() - last.at + 1
		}
		v, err := c.call(ctx, counters[0], &req)
		if err != nil {
			counters = counters[1:]
			continue
		}
		now := c.Runtime.Uptime()
		next.spent = max(next.spent, now+v.Wait)
		if !v.Pending {
			verdict, next.counter = *v, counters[0]
			break
		}
		req.Repeated, req.Insists = true, now-began > patience
		if !req.Insists && !sched.Sleep(ctx, c.Runtime, time.Millisecond+(now-began)/4) {
			break
		}
	}
	if ctx.Err() != nil {
		return verdict // the write goes no further
	}
	if next.at = c.Runtime.Uptime(); verdict.Uncounted {
		c.uncounted.Add(1)
	} else if known && (verdict.OverRate || req.ActiveSeries == 0) { // the counter has not looked at Bypassed
		if next.counter != last.counter {
			next.counter, next.at = last.counter, last.at
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tenants == nil {
		c.tenants = map[string]contact{}
	}
	c.tenants[strings.Clone(req.Tenant)] = next
	return verdict
}

func (c *Client) call(ctx context.Context, counter quorum.NodeID, req *Request) (*Verdict, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.Call(ctx, counter, req)
}

func (c *Client) sweep() {
	now := c.Runtime.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.tenants, func(_ string, last contact) bool { return now-last.at > ActiveFor })
}

// Overrule admits the series that a counter has refused by a limit which cannot be confirmed. The counter learns of them.
func (c *Client) Overrule(ctx context.Context, req Request) Verdict {
	v := c.Ask(ctx, req.unlimited())
	if !v.Uncounted {
		c.uncounted.Add(1)
	}
	return Verdict{Uncounted: true, Mixed: v.Mixed}
}
