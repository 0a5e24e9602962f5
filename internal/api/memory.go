package api

import (
	"net/http"
	"sync"

	"github.com/dustin/go-humanize"
)

// memoryBudget bounds the memory of the writes in progress. A request that does not
// fit is refused, and its client keeps the rows. Only an import waits, with as little as it can hold.
//
// A tenant with several requests may hold as much as it leaves free: half of the budget if it is alone, and a third
// beside another like it. So no number of them can shut out the rest.
type memoryBudget struct {
	limit int64
	// overloaded speaks for the memory of the whole process.
	overloaded func() error

	mu sync.Mutex
	// held is all leases, and parked the share of it that waiting imports keep.
	held, parked holdings
}

// holdings is some memory, by tenant.
type holdings struct {
	total    int64
	byTenant map[string]int64 // adds up to total; no entry is 0
}

func (h *holdings) add(tenant string, bytes int64) {
	h.total += bytes
	if h.byTenant[tenant] += bytes; h.byTenant[tenant] == 0 {
		delete(h.byTenant, tenant)
	}
}

// fits reports whether a lease may grow beside the holdings, which include it.
func (h *holdings) fits(l *lease, bytes int64) bool {
	free, own := l.budget.limit-h.total-bytes, h.byTenant[l.tenant]
	return free >= 0 && (own <= l.bytes || own+bytes <= free)
}

func newMemoryBudget(limit int64, overloaded func() error) *memoryBudget {
	return &memoryBudget{limit: limit, overloaded: overloaded, held: holdings{byTenant: map[string]int64{}}, parked: holdings{byTenant: map[string]int64{}}}
}

// shortage refuses memory that may be free later, or that a request could have if it held less. wanted is what the lease would have had.
type shortage struct {
	*statusError
	lease  *lease
	wanted int64
}

func (s *shortage) Unwrap() error { return s.statusError }

// share is the most that one lease may have.
func (b *memoryBudget) share() int64 { return b.limit / 2 }

func (b *memoryBudget) inUse() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held.total
}

// lease is one request's share of the budget.
type lease struct {
	budget *memoryBudget
	tenant string
	bytes  int64
}

// grow adds to the lease, or returns a *shortage and adds nothing.
func (l *lease) grow(bytes int64) error {
	b := l.budget
	if l.bytes+bytes > b.share() {
		refusal := fail(http.StatusRequestEntityTooLarge,
			"the request needs more memory than the limit of %s, half of --write-memory-bytes: send smaller requests", humanize.IBytes(uint64(b.share())))
		return &shortage{refusal, l, l.bytes + bytes}
	}
	if err := b.overloaded(); err != nil {
		return &shortage{unavailable("%v", err), l, l.bytes + bytes}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.held.fits(l, bytes) {
		return &shortage{unavailable("overloaded: the writes in progress are at the limit set by --write-memory-bytes"), l, l.bytes + bytes}
	}
	l.add(bytes)
	return nil
}

// shrink gives back part of the lease.
func (l *lease) shrink(bytes int64) {
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	l.add(-bytes)
}

// release gives back all of it.
func (l *lease) release() { l.shrink(l.bytes) }

func (l *lease) add(bytes int64) {
	l.bytes += bytes
	l.budget.held.add(l.tenant, bytes)
}

// park notes that a request keeps some bytes while it waits out a shortage, until leave is called.
// It reports whether the wait can end without another that waits giving up its memory.
func (s *shortage) park(kept int64) (leave func(), hopeful bool) {
	b, tenant := s.lease.budget, s.lease.tenant
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parked.add(tenant, kept)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.parked.add(tenant, -kept)
	}, s.wanted <= b.share() && b.parked.fits(s.lease, s.wanted-s.lease.bytes)
}
