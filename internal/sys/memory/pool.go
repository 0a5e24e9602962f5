package memory

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// sureShare of a class's ceiling, by its denominator, is the class's own however full the pool is.
	sureShare = 4
	// A pool measures its holders every idleCount, and as often as every busyCount while it is over half full and charges arrive.
	idleCount, busyCount = time.Second, 50 * time.Millisecond
	// unbounded is the size of a pool that was given none.
	unbounded = math.MaxInt64 / 2
)

// Pool is the memory of a node. Everything that holds much is a class in it, and has a ceiling.
// The ceilings add up to more than the pool, so that one kind of work can use what the others leave idle.
// When the pool runs short, the caches shrink first. Then requests wait or are refused. Each keeps a
// quarter of its ceiling, so no kind of work can stop another.
//
// A nil *Pool has no bound, and its classes only their ceilings.
type Pool struct {
	rt   sched.Runtime
	size int64
	// needed is what all classes but the caches hold, and cached what those do.
	needed, cached atomic.Int64
	filling        sched.Signal

	mu      sync.Mutex
	classes []*Class
}

// NewPool returns a pool of so many bytes, or with no bound if that is 0.
func NewPool(rt sched.Runtime, bytes int64) *Pool {
	return &Pool{rt: rt, size: cmp.Or(bytes, unbounded), filling: sched.NewSignal()}
}

// Class adds a class for work in progress, which gets less while the pool is short.
func (p *Pool) Class(name string, ceiling int64) *Class {
	return p.add(&Class{name: name, ceiling: ceiling, sure: ceiling / sureShare})
}

// Firm adds a class that may reach its ceiling however full the pool is. It is for what cannot be tried again later.
func (p *Pool) Firm(name string, ceiling int64) *Class {
	return p.add(&Class{name: name, ceiling: ceiling, sure: ceiling})
}

// Count adds a holder that keeps to its ceiling by itself. The pool asks for its bytes, under no lock.
func (p *Pool) Count(name string, ceiling int64, bytes func() int64) {
	p.add(&Class{name: name, ceiling: ceiling, sure: ceiling, measure: bytes})
}

// Cache adds a holder that can drop what it has, and begins with its ceiling as its bound.
// The pool asks for its bytes, and calls resize when that bound changes, under no lock.
func (p *Pool) Cache(name string, ceiling int64, bytes func() int64, resize func(bound int64)) {
	p.add(&Class{name: name, ceiling: ceiling, sure: ceiling / sureShare, measure: bytes, resize: resize, bound: ceiling})
}

func (p *Pool) add(c *Class) *Class {
	if p == nil {
		p = NewPool(nil, 0)
	}
	c.pool = p
	p.mu.Lock()
	defer p.mu.Unlock()
	p.classes = append(p.classes, c)
	return c
}

func (p *Pool) all() []*Class {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clip(p.classes)
}

// Run measures the holders and resizes the caches, until ctx ends. A pool with no bound has nothing to do.
func (p *Pool) Run(ctx context.Context) {
	for p.size != unbounded && sched.Sleep(ctx, p.rt, busyCount) {
		p.balance()
		p.rt.Wait(ctx, p.filling, idleCount)
	}
}

// balance gives the caches what the other classes leave, in proportion to what they hold.
func (p *Pool) balance() {
	classes := p.all()
	for _, c := range classes {
		if c.measure != nil {
			c.count(c.measure() - c.Held())
		}
	}
	cached := p.cached.Load()
	free := p.size - p.needed.Load() - cached
	for _, c := range classes {
		if c.resize == nil {
			c.freed.Notify() // another class may have made room
			continue
		}
		change := free
		if free < 0 {
			change = int64(float64(free) * float64(c.Held()) / float64(max(cached, 1)))
		}
		if bound := c.clamp(c.Held() + change); bound != c.bound {
			c.bound = bound
			c.resize(bound)
		}
	}
}

var (
	heldDesc  = prometheus.NewDesc("stemma_memory_held_bytes", "Memory that each class of the node's pool holds.", []string{"class"}, nil)
	limitDesc = prometheus.NewDesc("stemma_memory_limit_bytes", "The most that each class may hold now. It falls while the pool is short.", []string{"class"}, nil)
	sizeDesc  = prometheus.NewDesc("stemma_memory_pool_bytes", "The size of the node's pool of memory.", nil, nil)
)

// Describe implements [prometheus.Collector].
func (p *Pool) Describe(out chan<- *prometheus.Desc) {
	out <- heldDesc
	out <- limitDesc
	out <- sizeDesc
}

// Collect implements [prometheus.Collector]. Classes of one name are added up.
func (p *Pool) Collect(out chan<- prometheus.Metric) {
	held, limit := map[string]int64{}, map[string]int64{}
	for _, c := range p.all() {
		held[c.name] += c.Held()
		limit[c.name] += c.Limit()
	}
	for name := range held {
		out <- prometheus.MustNewConstMetric(heldDesc, prometheus.GaugeValue, float64(held[name]), name)
		out <- prometheus.MustNewConstMetric(limitDesc, prometheus.GaugeValue, float64(limit[name]), name)
	}
	out <- prometheus.MustNewConstMetric(sizeDesc, prometheus.GaugeValue, float64(p.size))
}
