package engine

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/pace"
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

// newPlaces returns the places of running queries. Those of a heavy tenant are just enough to keep its share of
// the processors busy. Its other queries wait where they hold nothing, on this node or on any replica.
func newPlaces(shares *pace.Shares, memoryBytes int64) *pace.Places {
	few := 2 * shares.Room()
	all := max(int(memoryBytes/unchargedBytes), 4*lightQueries)
	return shares.NewAssured(all, assuredQueries, pace.Most{pace.Alone: math.MaxInt, pace.Light: max(lightQueries, few), pace.Heavy: few})
}

// awaitPlace waits until the call may run. Its life has begun.
func (c *Call) awaitPlace() (err error) {
	if c.place, err = c.places.TakeWithin(c.life, c.tenant, maxPlaceWait); err != nil {
		return context.Cause(c.life)
	}
	if !c.place.Held() {
		return tooManyWaiting(c.tenant)
	}
	return nil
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
