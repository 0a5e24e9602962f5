package prom

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// The limits that hold unless others are configured.
const (
	DefaultMaxSamples  = 50_000_000
	DefaultTimeout     = 2 * time.Minute
	DefaultMemoryBytes = 2 << 30

	// maxTimeout bounds every configured timeout.
	maxTimeout = 24 * time.Hour
)

// Limits bounds one tenant's queries on one node. Zero means the default, or no limit if there is none.
type Limits struct {
	// MaxSamples and MaxSeries bound what one query reads. Past them it gets a 422.
	MaxSamples, MaxSeries int64
	// MaxConcurrent bounds the queries that run at once. Further ones get a 429.
	MaxConcurrent int
	// Timeout bounds one query. Past it, the query gets a 503.
	Timeout time.Duration
}

// usage is what the running queries take of the node.
type usage struct {
	maxBytes int64

	mu      sync.Mutex
	bytes   int64
	running map[string]int // by tenant; never zero
}

func newUsage(maxBytes int64, metrics prometheus.Registerer) *usage {
	u := &usage{maxBytes: maxBytes, running: map[string]int{}}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_memory_bytes", Help: "Memory of the rows that running queries hold."},
		func() float64 {
			u.mu.Lock()
			defer u.mu.Unlock()
			return float64(u.bytes)
		})
	return u
}

// budget is one query's share of the usage. Its fields are guarded by usage.mu.
type budget struct {
	usage    *usage
	owner    string
	limits   Limits
	admitted bool
	spent    query.Cost
	reserved int64 // points
}

func (u *usage) newBudget(tenant string, limits Limits) *budget {
	limits.MaxSamples = cmp.Or(limits.MaxSamples, DefaultMaxSamples)
	limits.Timeout = min(cmp.Or(limits.Timeout, DefaultTimeout), maxTimeout)
	return &budget{usage: u, owner: tenant, limits: limits}
}

func (b *budget) admit() error {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	if limit := b.limits.MaxConcurrent; limit > 0 && b.usage.running[b.owner] >= limit {
		return &apiError{http.StatusTooManyRequests, "unavailable", fmt.Errorf("tenant %q is at its limit of %d queries at once on this node", b.owner, limit)}
	}
	b.usage.running[b.owner]++
	b.admitted = true
	return nil
}

func (b *budget) charge(cost query.Cost) error {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.spent.Add(cost)
	b.usage.bytes += cost.Bytes
	switch {
	case max(b.spent.Samples, b.spent.Points) > b.limits.MaxSamples:
		return tooLarge(fmt.Sprintf("%d samples", b.limits.MaxSamples))
	case b.limits.MaxSeries > 0 && b.spent.Series > b.limits.MaxSeries:
		return tooLarge(fmt.Sprintf("%d series", b.limits.MaxSeries))
	case b.spent.Bytes > b.usage.maxBytes:
		return tooLarge(humanize.IBytes(uint64(b.usage.maxBytes)) + " in memory")
	case b.usage.bytes > b.usage.maxBytes && b.spent.Bytes > b.usage.maxBytes/smallShare:
		return &apiError{http.StatusServiceUnavailable, "unavailable",
			fmt.Errorf("the queries on this node hold their limit of %s; try again", humanize.IBytes(uint64(b.usage.maxBytes)))}
	}
	return nil
}

// reserve charges for points that the engine may compute. It never holds more than the limit on samples.
func (b *budget) reserve(points int64) error {
	const pointBytes = 16
	b.usage.mu.Lock()
	points = min(points, b.limits.MaxSamples-b.reserved)
	b.reserved += points
	b.usage.mu.Unlock()
	return b.charge(query.Cost{Bytes: points * pointBytes})
}

// smallShare is the fraction of the memory limit below which a query runs however
// much the others hold, so that large queries cannot starve alerts.
const smallShare = 4096

func (b *budget) release() {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.usage.bytes -= b.spent.Bytes
	if !b.admitted {
		return
	}
	if b.usage.running[b.owner]--; b.usage.running[b.owner] == 0 {
		delete(b.usage.running, b.owner)
	}
}

// share is a part of a budget that can be given back.
type share struct {
	*budget
	taken query.Cost
}

func (b *budget) newShare() *share { return &share{budget: b} }

func (s *share) charge(cost query.Cost) error {
	s.usage.mu.Lock()
	s.taken.Add(cost)
	s.usage.mu.Unlock()
	return s.budget.charge(cost)
}

func (s *share) refund() {
	_ = s.budget.charge(query.Cost{Samples: -s.taken.Samples, Series: -s.taken.Series, Points: -s.taken.Points, Bytes: -s.taken.Bytes})
}

func tooLarge(limit string) error {
	return &apiError{http.StatusUnprocessableEntity, "execution",
		fmt.Errorf("the query exceeds the limit of %s; narrow its selectors or its time range", limit)}
}
