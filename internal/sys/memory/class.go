package memory

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// smallShare of a class's ceiling, by its denominator, is the size of a request that a short pool does not hold up.
const smallShare = 64

// Class is one use of a pool's memory. A charge can be refused ([Class.Take], [Class.Borrow]), wait ([Queue.Wait]),
// or be made regardless ([Class.Add]). It is safe for concurrent use.
type Class struct {
	pool          *Pool
	name          string
	ceiling, sure int64
	held          atomic.Int64
	freed         sched.Broadcast

	// measure is set for a holder that does not charge, and resize for a cache, whose bound only the pool's task uses.
	measure func() int64
	resize  func(int64)
	bound   int64

	mu      sync.Mutex
	tenants Holdings
}

// Ceiling returns the most that the class is ever granted. A limit on one request should rest on it, since it never changes.
func (c *Class) Ceiling() int64 { return c.ceiling }

// Held returns what the class is charged for.
func (c *Class) Held() int64 { return c.held.Load() }

// Limit returns the most that the class may hold now, which is less than its ceiling while the pool is short.
func (c *Class) Limit() int64 {
	free := c.pool.size - c.pool.needed.Load()
	if c.resize != nil {
		free -= c.pool.cached.Load()
	}
	return c.clamp(c.Held() + free)
}

// Spare returns what the class may take beside what it holds. It is negative if the class is over its limit.
func (c *Class) Spare() int64 { return c.Limit() - c.Held() }

func (c *Class) clamp(bytes int64) int64 { return min(max(bytes, c.sure), c.ceiling) }

// Add charges the class for no tenant and whatever its limit. Negative bytes are given back.
func (c *Class) Add(bytes int64) {
	c.count(bytes)
	c.announce(bytes)
}

func (c *Class) count(bytes int64) {
	c.held.Add(bytes)
	if c.resize != nil {
		c.pool.cached.Add(bytes)
	} else {
		c.pool.needed.Add(bytes)
	}
}

func (c *Class) announce(added int64) {
	if p := c.pool; added < 0 {
		c.freed.Notify()
	} else if p.needed.Load()+p.cached.Load() > p.size/2 {
		p.filling.Notify()
	}
}

// Borrow is Add, unless that would leave the class less than spare.
func (c *Class) Borrow(bytes, spare int64) bool { return c.addWithin(bytes, c.Limit()-spare) }

func (c *Class) addWithin(bytes, limit int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fits := c.Held()+bytes <= limit
	if fits {
		c.Add(bytes)
	}
	return fits
}

// Take charges a tenant for more, on behalf of a request that has been charged held so far. It reports false, and charges
// nothing, unless the class [Class.Admits] that.
func (c *Class) Take(tenant string, held, more int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fits := c.Admits(&c.tenants, tenant, held, more)
	if fits {
		c.tenants.Add(tenant, more)
		c.Add(more)
	}
	return fits
}

// Give returns bytes that were taken for a tenant.
func (c *Class) Give(tenant string, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tenants.Add(tenant, -bytes)
	c.Add(-bytes)
}

// Admits reports whether a request could grow by more if the class had these holdings, which include the request's own.
//
// A tenant with several requests may hold as much as it leaves free: half of the limit if it is alone, and a third
// beside another like it. So no number of them can shut out the rest. A short pool lets fewer requests run at once,
// but does not stop one that runs alone, nor a tenant's only request while that is small.
func (c *Class) Admits(h *Holdings, tenant string, held, more int64) bool {
	limit, own := c.Limit(), h.byTenant[tenant]
	if own > held {
		return own+more <= limit-h.total-more
	}
	if h.total <= held || held+more <= c.ceiling/smallShare {
		limit = c.ceiling
	}
	return h.total+more <= limit
}

// Holdings is some memory, by tenant. The zero value is empty.
type Holdings struct {
	total    int64
	byTenant map[string]int64 // adds up to total; no entry is 0
}

// Add changes what a tenant holds.
func (h *Holdings) Add(tenant string, bytes int64) {
	if h.byTenant == nil {
		h.byTenant = map[string]int64{}
	}
	h.total += bytes
	h.byTenant[tenant] += bytes
	if h.byTenant[tenant] == 0 {
		delete(h.byTenant, tenant)
	}
}

// Order says how the charges of a [Queue] take their turns. With the zero value each waits for those before it.
type Order struct {
	// SmallBytes or less pass the charges that wait. Larger ones leave KeptBytes free for them.
	SmallBytes, KeptBytes int64
	// BesideBytes is the most that others may hold when a charge is granted that is too large for the limit.
	BesideBytes int64
}

// Queue is a class whose charges wait for room.
type Queue struct {
	*Class
	rt    sched.Runtime
	order Order
	// first lets one large charge at a time wait, so that the largest is not passed over for ever.
	first *sched.Semaphore
}

// Queue returns a queue for the class's memory.
func (c *Class) Queue(rt sched.Runtime, order Order) *Queue {
	return &Queue{c, rt, order, sched.NewSemaphore(rt, 1)}
}

// Wait charges for bytes once there is room, however many they are. The caller must Release them.
func (q *Queue) Wait(ctx context.Context, bytes int64) error {
	var kept int64
	if bytes > q.order.SmallBytes {
		if err := q.first.Acquire(ctx); err != nil {
			return err
		}
		defer q.first.Release()
		kept = q.order.KeptBytes
	}
	return q.freed.Until(ctx, q.rt, func() bool { return q.addWithin(bytes, max(q.Limit()-kept, bytes+q.order.BesideBytes)) })
}

// Release gives back what was waited for or borrowed.
func (q *Queue) Release(bytes int64) { q.Add(-bytes) }
