package engine

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// lightQueries is how many queries a light tenant may run at once beside others. They mostly wait for peers or storage.
	lightQueries = 32
	// unchargedBytes is what a running query may take without being charged: its stacks, and the compiled terms that are free.
	unchargedBytes = 512 << 10
	// assuredQueries is how many a tenant may run while the node has as many as that allows.
	assuredQueries = 4
	// maxPlaceWait is how long a query waits for its tenant's earlier ones.
	maxPlaceWait = 10 * time.Second
)

// newPlaces returns the places of running queries. A heavy tenant's own are just enough to keep its share of
// the processors busy. Its other queries wait where they hold nothing, on this node or on any replica.
func newPlaces(shares *pace.Shares, memoryBytes int64) *pace.Places {
	few := 2 * shares.Room()
	all := max(int(memoryBytes/unchargedBytes), 4*lightQueries)
	return shares.NewAssured(all, assuredQueries, pace.Most{pace.Alone: math.MaxInt, pace.Light: max(lightQueries, few), pace.Heavy: few})
}

// awaitPlace waits until the call may run. Its life has begun.
// A rule's query is not shed, and waits for as long as it may run.
func (c *Call) awaitPlace() (err error) {
	limit, shed := maxPlaceWait, c.engine.shed
	if c.ofRule {
		limit = sched.Forever
	} else if c.places.Sheds(c.tenant) {
		shed.overload.Inc()
		c.shares.NoteShed(pace.Shed{Tenant: c.tenant, Queries: 1})
		return &Error{http.StatusTooManyRequests, "unavailable",
			fmt.Errorf("this node is overloaded, and tenant %q is asking for more than its share of it", c.tenant)}
	}
	c.place, err = c.places.TakeWithin(c.life, c.tenant, limit)
	switch {
	case err != nil:
		return context.Cause(c.life)
	case !c.place.Held():
		shed.line.Inc()
		c.shares.NoteShed(pace.Shed{Tenant: c.tenant, Queries: 1})
		return tooManyWaiting(c.tenant)
	case hangup.Check(c.life) != nil: // on a busy node, the server may notice only after the query has run
		shed.gone.Inc()
		return context.Canceled
	}
	return nil
}

// shedCounters count the queries that were not run, by the reason.
type shedCounters struct{ overload, line, gone prometheus.Counter }

func newShedCounters(metrics prometheus.Registerer) shedCounters {
	all := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "stemma_query_shed_total",
		Help: "Queries that were not run: a heavy tenant's on an overloaded node, those whose tenant's line was too long, and those whose client had gone.",
	}, []string{"reason"})
	return shedCounters{all.WithLabelValues("overload"), all.WithLabelValues("long_line"), all.WithLabelValues("client_gone")}
}

// mostPresent returns how many queries a node lets run or wait. One that waits holds its connection's buffers and stacks.
func mostPresent(memoryBytes int64) int {
	const waitingBytes, least = 48 << 10, 1280
	return max(int(memoryBytes/waitingBytes), least)
}

func tooManyWaiting(tenant string) error {
	return &Error{http.StatusTooManyRequests, "unavailable",
		fmt.Errorf("tenant %q is asking for more than its share of this node: too many of its queries are waiting", tenant)}
}
