package ingest

import (
	"errors"
	"math"
	"sync"
	"time"
)

const (
	// slowWrite is the usual time for a request above which the cluster counts as overloaded.
	slowWrite = 500 * time.Millisecond
	// backlog is how much work a router then keeps under way. It is below
	// replicateTimeout, at which links stop and repair adds to the load.
	backlog = 2 * time.Second
	// fewRequests under way are no queue, however slow they are, as while many shards move. They are always let in.
	fewRequests = 24
)

// ErrOverloaded refuses a write before any of it is stored.
var ErrOverloaded = errors.New("the cluster is saving rows more slowly than they arrive")

// admission sheds requests at the router, where no other node has worked on them yet.
// While requests are slow, it lets in only as many rows as were saved in the last backlog,
// so by Little's law they take about that long. A tenant with nothing under way always gets in.
type admission struct {
	mu       sync.Mutex
	usual    time.Duration  // a moving average of the time to save; failures speak of faults, not load
	saved    float64        // rows, fading with a time constant of backlog
	faded    time.Duration  // the uptime for which saved holds
	pending  int            // rows
	requests int            // pending
	byTenant map[string]int // pending requests
}

// request is a write that asks for admission.
type request struct {
	tenant string
	rows   int
	began  time.Duration // uptime
}

// enter reports whether q is admitted. If so, leave must follow.
func (a *admission) enter(q request) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isFull(q.tenant, q.began) {
		return false
	}
	if a.byTenant == nil {
		a.byTenant = map[string]int{}
	}
	a.pending, a.requests = a.pending+q.rows, a.requests+1
	a.byTenant[q.tenant]++
	return true
}

// isFull reports whether a tenant's next request would be refused. The caller holds a.mu.
func (a *admission) isFull(tenant string, now time.Duration) bool {
	a.fade(now)
	return a.usual > slowWrite && a.requests >= fewRequests && float64(a.pending) > a.saved && a.byTenant[tenant] > 0
}

// isSlow reports whether the cluster counts as overloaded.
func (a *admission) isSlow() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.usual > slowWrite
}

// Admit fails if Write would now refuse a tenant's request, which then need not be parsed.
func (r *Router) Admit(tenant string) error {
	r.admission.mu.Lock()
	defer r.admission.mu.Unlock()
	if r.admission.isFull(tenant, r.rt.Uptime()) {
		r.shed.Inc()
		return ErrOverloaded
	}
	return nil
}

func (a *admission) leave(q request, now time.Duration, saved bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.fade(now); saved {
		a.saved += float64(q.rows)
		a.usual += (now - q.began - a.usual) / 4
	}
	a.pending, a.requests = a.pending-q.rows, a.requests-1
	if a.byTenant[q.tenant]--; a.byTenant[q.tenant] == 0 {
		delete(a.byTenant, q.tenant)
	}
}

func (a *admission) fade(now time.Duration) {
	if now > a.faded {
		a.saved *= math.Exp(-float64(now-a.faded) / float64(backlog))
		a.faded = now
	}
}
