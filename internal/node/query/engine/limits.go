package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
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
	// MaxSamples bounds what one query holds, and MaxSeries what it reads. Past them it gets a 422.
	MaxSamples, MaxSeries int64
	// MaxConcurrent bounds the queries that run at once. Further ones get a 429.
	MaxConcurrent int
	// Timeout bounds one query. Past it, the query gets a 503.
	Timeout time.Duration
	// ReplicaLabel names the agent of a pair. With SeparateReplicas, a query joins twins only if it asks to.
	ReplicaLabel     string
	SeparateReplicas bool
}

// usage is what the running queries take of the node.
type usage struct {
	// rows has what queries hold, and maxBytes is its ceiling. texts has the text of long requests.
	rows, texts    *memory.Class
	maxBytes       int64
	queued, cutOff prometheus.Counter
	// freed is notified when a heavy query gives back its memory.
	freed sched.Broadcast

	mu      sync.Mutex
	running map[string]int // by tenant; never zero
	// present is their sum, which includes those that wait.
	present int
	// arrivals counts the queries so far. heavy has those that are not small, oldest first.
	arrivals int
	heavy    []*budget
}

func newUsage(pool *memory.Pool, maxBytes int64, metrics prometheus.Registerer) *usage {
	u := &usage{maxBytes: maxBytes, running: map[string]int{}}
	u.rows, u.texts = pool.Class("queries", maxBytes), pool.Class("query_texts", max(maxBytes, leastTextBytes))
	u.queued = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_query_queued_total", Help: "Times that a query gave its memory to others, and waited to start again.",
	})
	u.cutOff = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_query_cut_off_total", Help: "Answers and exports that were broken off, because a tenant with less needed their memory.",
	})
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_query_memory_bytes", Help: "Memory of the rows and answers that queries and exports hold."},
		func() float64 { return float64(u.rows.Held()) })
	return u
}

// budget is one query's share of the usage. Its fields are guarded by usage.mu.
type budget struct {
	usage    *usage
	owner    string
	limits   Limits
	admitted bool
	spent    query.Cost
	// samplesRead counts those of replicas too. It needs no lock.
	samplesRead atomic.Int64
	reserved    int64 // points
	arrival     int
	state       attemptState
	// needs is the memory that it held when it last gave way.
	needs int64
	// impatient says that it has waited long enough for answers that are on their way.
	impatient bool
	// cut breaks off its answer. It is set once that is on its way, when the query can no longer start again.
	cut func()
	// life lasts as long as the query may, and attempt until it gives way.
	life, attempt context.Context
	stop          context.CancelFunc
	end           context.CancelCauseFunc
}

func (u *usage) newBudget(tenant string, limits Limits) *budget {
	limits.MaxSamples = cmp.Or(limits.MaxSamples, DefaultMaxSamples)
	limits.Timeout = min(cmp.Or(limits.Timeout, DefaultTimeout), maxTimeout)
	b := &budget{usage: u, owner: tenant, limits: limits, life: context.Background(), stop: func() {}}
	b.beginAttempt()
	return b
}

func (b *budget) admit() error {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	if limit := b.limits.MaxConcurrent; limit > 0 && b.usage.running[b.owner] >= limit {
		return &Error{http.StatusTooManyRequests, "unavailable", fmt.Errorf("tenant %q is at its limit of %d queries at once on this node", b.owner, limit)}
	}
	if b.usage.present >= mostPresent(b.usage.maxBytes) && b.usage.running[b.owner] >= assuredQueries {
		return tooManyWaiting(b.owner)
	}
	b.usage.present++
	b.usage.running[b.owner]++
	b.usage.arrivals++
	b.admitted, b.arrival = true, b.usage.arrivals
	return nil
}

// add changes what the query holds, and returns the total.
func (b *budget) add(cost query.Cost) query.Cost {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.spent.Add(cost)
	b.usage.rows.Add(cost.Bytes)
	return b.spent
}

// charge adds a cost, and returns why the query may not go on, if so. It may wait for memory.
func (b *budget) charge(cost query.Cost) error {
	b.samplesRead.Add(max(cost.Samples, 0))
	switch spent := b.add(cost); {
	case max(spent.Samples, spent.Points) > b.limits.MaxSamples:
		return tooLarge(fmt.Sprintf("%d samples", b.limits.MaxSamples))
	case b.limits.MaxSeries > 0 && spent.Series > b.limits.MaxSeries:
		return tooLarge(fmt.Sprintf("%d series", b.limits.MaxSeries))
	case spent.Bytes > b.usage.maxBytes:
		return tooLarge(humanize.IBytes(uint64(b.usage.maxBytes)) + " in memory")
	case cost.Bytes > 0 && spent.Bytes > b.usage.maxBytes/smallShare:
		return b.makeRoom()
	}
	return nil
}

// reserve charges for points that the engine may compute. It never holds more than the limit on samples.
func (b *budget) reserve(points int64) error {
	b.usage.mu.Lock()
	points = min(points, b.limits.MaxSamples-b.reserved)
	b.reserved += points
	b.usage.mu.Unlock()
	return b.charge(query.Cost{Bytes: points * pointBytes})
}

func (b *budget) release() {
	b.stop()
	defer b.usage.freed.Notify()
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.usage.rows.Add(-b.spent.Bytes)
	b.usage.heavy = slices.DeleteFunc(b.usage.heavy, func(o *budget) bool { return o == b })
	if !b.admitted {
		return
	}
	b.usage.present--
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
	s.add(query.Cost{Samples: -s.taken.Samples, Series: -s.taken.Series, Points: -s.taken.Points, Bytes: -s.taken.Bytes})
}

// refundPoints gives back the count of points, but not their memory.
func (s *share) refundPoints() { _ = s.charge(query.Cost{Points: -s.taken.Points}) }

var errTooLarge = errors.New("the query exceeds the limit")

func tooLarge(limit string) error {
	return &Error{http.StatusUnprocessableEntity, "execution",
		fmt.Errorf("%w of %s; narrow its selectors or its time range", errTooLarge, limit)}
}

// held returns the memory that the query is charged for.
func (b *budget) held() int64 { return b.add(query.Cost{}).Bytes }

// Held returns the memory that the call is charged for beside its PromQL.
func (c *Call) Held() int64 { return c.held() - c.compiledBytes() }

// Spare returns the memory that no query holds.
func (e *Engine) Spare() int64 { return e.usage.rows.Spare() }

// Hold sets the memory that the query is charged for beside its PromQL, whatever its limits. It may wait for it.
func (c *Call) Hold(bytes int64) error {
	b := c.budget
	bytes += c.compiledBytes()
	more := bytes - b.held()
	if b.add(query.Cost{Bytes: more}); more < 0 {
		b.usage.freed.Notify()
	}
	if bytes <= b.usage.maxBytes/smallShare {
		return nil
	}
	return b.makeRoom()
}
