package memo

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A node gathers for sendAfter, and at most outboxBytes, of which a tenant may use as much as it leaves free.
	sendAfter   = 500 * time.Millisecond
	outboxBytes = 8 << 20
	// repeatEvery is how often a node passes on the same metadata, which remote write 2.0 sends with every series.
	repeatEvery = time.Minute
)

// outbox has what waits to be passed on.
type outbox struct {
	filled sched.Signal
	// recent has the hashes of some metadata that was passed on lately.
	recent [1 << 14]atomic.Uint64

	mu       sync.Mutex
	batches  map[string]*Batch
	byTenant map[string]int
	bytes    int
}

func (s *Service) recentSlot(tenant string, m Metadata) (slot *atomic.Uint64, hash uint64) {
	hash = uint64(s.cfg.Runtime.Uptime() / repeatEvery)
	for _, text := range [...]string{tenant, m.Metric, m.Type, m.Help, m.Unit} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return &s.outbox.recent[hash%uint64(len(s.outbox.recent))], hash
}

// Wants reports whether Add has any use for some metadata. It keeps none of its strings.
func (s *Service) Wants(tenant string, m Metadata) bool {
	slot, hash := s.recentSlot(tenant, m)
	return slot.Load() != hash
}

// Add queues as much of a batch as there is room for, and returns how many exemplars that was. It does not wait.
func (s *Service) Add(tenant string, b Batch) (exemplars int) {
	if len(b.Metadata)+len(b.Exemplars) == 0 {
		return 0
	}
	for _, m := range b.Metadata {
		slot, hash := s.recentSlot(tenant, m)
		slot.Store(hash)
	}
	o, undone := &s.outbox, s.cfg.View.Tenant(tenant).Undone
	defer o.filled.Notify()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.batches == nil {
		o.batches, o.byTenant, o.bytes = map[string]*Batch{}, map[string]int{}, 0
	}
	queued := o.batches[tenant]
	if queued == nil || queued.precedes(undone) {
		queued = &Batch{Undone: &undone}
		o.batches[tenant] = queued
	}
	own := o.byTenant[tenant]
	fits := func(bytes int) bool {
		if own+bytes > outboxBytes-o.bytes {
			s.dropped.Inc()
			return false
		}
		own, o.bytes = own+bytes, o.bytes+bytes
		return true
	}
	for _, m := range b.Metadata {
		if fits(m.Bytes()) {
			queued.Metadata = append(queued.Metadata, m)
		}
	}
	for _, e := range b.Exemplars {
		if fits(e.Bytes()) {
			queued.Exemplars, exemplars = append(queued.Exemplars, e), exemplars+1
		}
	}
	o.byTenant[tenant] = own
	return exemplars
}

func (o *outbox) take() (batches map[string]*Batch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	batches, o.batches = o.batches, nil
	return batches
}

// send makes one call to each holder in a round, and repeats none that fails. One that is still busy with an earlier round misses this one.
func (s *Service) send(ctx context.Context) {
	const callsAtOnce = 2
	rt, calls, running := s.cfg.Runtime, sched.NewGroup(s.cfg.Runtime), map[quorum.NodeID]*atomic.Int32{}
	for rt.Wait(ctx, s.outbox.filled, sched.Forever) && sched.Sleep(ctx, rt, sendAfter) {
		shares := map[quorum.NodeID]map[string]*Batch{}
		for tenant, b := range s.outbox.take() {
			for _, n := range s.cfg.Holders(tenant) {
				if shares[n] == nil {
					shares[n] = map[string]*Batch{}
				}
				shares[n][tenant] = b
			}
		}
		for _, n := range slices.Sorted(maps.Keys(shares)) {
			if running[n] == nil {
				running[n] = new(atomic.Int32)
			}
			if busy := running[n]; busy.Load() < callsAtOnce {
				busy.Add(1)
				calls.Go(func() {
					defer busy.Add(-1)
					_, _ = ask.One(ctx, s.cfg.Peers, keepMethod, n, new(shares[n]), callTimeout) // the other holders have it
				})
			}
		}
	}
	calls.Wait()
}
