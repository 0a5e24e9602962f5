package loadgen

import (
	"context"
	"errors"
	"time"
)

// errNeverSent is the failure of a request that was still waiting for a sender when the load ended.
var errNeverSent = errors.New("the tenant's senders were busy until the load ended")

// senders limits each tenant's requests in flight.
type senders struct {
	busy    map[string]chan struct{} // by tenant, with room for one value for each sender
	record  *Record
	largest string
}

func (d *Driver) newSenders(record *Record) senders {
	groups := map[string]int{}
	for _, g := range d.Workload.groups[d.first:d.end] {
		groups[g.Tenant]++
	}
	s := senders{busy: map[string]chan struct{}{}, record: record, largest: d.Workload.Tenant(0)}
	for tenant, n := range groups {
		s.busy[tenant] = make(chan struct{}, max(n, d.TenantSenders))
	}
	return s
}

// run calls send once one of a tenant's senders is free.
func (s senders) run(ctx context.Context, tenant string, due time.Time, send func() error) error {
	busy := s.busy[tenant]
	select {
	case busy <- struct{}{}:
	default:
		select {
		case busy <- struct{}{}:
		case <-ctx.Done():
			if waited := time.Since(due); waited > 0 {
				s.record.Add(Request{Due: due, Took: waited, Late: waited, Largest: tenant == s.largest, Err: errNeverSent})
			}
			return nil
		}
	}
	defer func() { <-busy }()
	return send()
}
