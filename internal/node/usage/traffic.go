package usage

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// A meter keeps the last minute in slices, each with at most maxMetered tenants. Any more are counted under no name.
	sliceLength, meterSlices = 10 * time.Second, 7
	maxMetered               = 16384
)

var trafficMethod = rpc.NewMethod[struct{}, map[string]Traffic]("usage.traffic")

// Traffic counts the requests of about the last minute, on the nodes that received them.
type Traffic struct {
	Writes  int64 `json:"writes" cbor:"1,keyasint,omitempty"`
	Queries int64 `json:"queries" cbor:"2,keyasint,omitempty"`
	// RejectedRows were refused for good, as by the limit on active series.
	RejectedRows int64 `json:"rejected_rows" cbor:"3,keyasint,omitempty"`
	// Refused counts the requests that got a 4xx as a whole, and Failed those that got a 5xx.
	Refused int64 `json:"refused" cbor:"4,keyasint,omitempty"`
	Failed  int64 `json:"failed" cbor:"5,keyasint,omitempty"`
}

// Plus adds two counts.
func (t Traffic) Plus(o Traffic) Traffic {
	return Traffic{t.Writes + o.Writes, t.Queries + o.Queries, t.RejectedRows + o.RejectedRows, t.Refused + o.Refused, t.Failed + o.Failed}
}

// meter is the traffic of one node.
type meter struct {
	mu     sync.Mutex
	slices [meterSlices]struct {
		number  int64
		tenants map[string]*Traffic
	}
}

// NoteWrite counts a write request. Its status is that of its failure, or 0.
func (c *Counter) NoteWrite(tenant string, status, rejectedRows int) {
	c.note(tenant, status, Traffic{Writes: 1, RejectedRows: int64(rejectedRows)})
}

// NoteQuery counts a request that reads.
func (c *Counter) NoteQuery(name string, status int) {
	if strings.Contains(name, tenant.Separator) {
		name = ""
	}
	c.note(name, status, Traffic{Queries: 1})
}

func (c *Counter) note(tenant string, status int, t Traffic) {
	switch status / 100 {
	case 4:
		t.Refused = 1
	case 5:
		t.Failed = 1
	}
	now := int64(c.peers.Runtime.Uptime() / sliceLength)
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	slice := &c.meter.slices[now%meterSlices]
	if slice.number != now || slice.tenants == nil {
		slice.number, slice.tenants = now, map[string]*Traffic{"": {}}
	}
	sum := slice.tenants[tenant]
	if sum == nil {
		if sum = slice.tenants[""]; len(slice.tenants) < maxMetered {
			sum = new(Traffic)
			slice.tenants[strings.Clone(tenant)] = sum
		}
	}
	*sum = sum.Plus(t)
}

func (c *Counter) serveTraffic(context.Context, *struct{}) (*map[string]Traffic, error) {
	now, all := int64(c.peers.Runtime.Uptime()/sliceLength), map[string]Traffic{}
	for i := range meterSlices {
		c.meter.mu.Lock() // for a slice at a time, since every request takes it
		if slice := &c.meter.slices[i]; now-slice.number < meterSlices {
			for tenant, t := range slice.tenants {
				all[tenant] = all[tenant].Plus(*t)
			}
		}
		c.meter.mu.Unlock()
	}
	return &all, nil
}

// addTraffic adds that of some nodes, and returns a line for each that did not give it.
func (c *Counter) addTraffic(ctx context.Context, totals Totals, nodes []quorum.NodeID) (missing []string) {
	replies, errs := ask.All(ctx, c.peers, trafficMethod, nodes, &struct{}{}, pingTimeout)
	for i, err := range errs {
		if err != nil {
			missing = append(missing, fmt.Sprintf("the requests to %s: %v", nodes[i], err))
			continue
		}
		for tenant, t := range *replies[i] {
			if t != (Traffic{}) {
				totals.add(tenant, Usage{LastMinute: t})
			}
		}
	}
	return missing
}
