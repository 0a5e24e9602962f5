package api

import (
	"net/http"
	"sync"

	"github.com/dustin/go-humanize"
)

// memoryBudget bounds the memory of the writes in progress. Nothing waits for
// it: a request that does not fit is refused, and its client keeps the rows.
//
// A tenant with several requests may hold as much as it leaves free: half of the budget if it is alone, and a third
// beside another like it. So no number of them can shut out the rest.
type memoryBudget struct {
	limit int64
	// overloaded speaks for the memory of the whole process.
	overloaded func() error

	mu       sync.Mutex
	used     int64
	byTenant map[string]int64 // adds up to used; no entry is 0
}

func newMemoryBudget(limit int64, overloaded func() error) *memoryBudget {
	return &memoryBudget{limit: limit, overloaded: overloaded, byTenant: map[string]int64{}}
}

func (b *memoryBudget) inUse() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// lease is one request's share of the budget.
type lease struct {
	budget *memoryBudget
	tenant string
	bytes  int64
}

// grow adds to the lease, or returns a *statusError and adds nothing.
func (l *lease) grow(bytes int64) error {
	b := l.budget
	share := b.limit / 2
	if l.bytes+bytes > share {
		return fail(http.StatusRequestEntityTooLarge,
			"the request needs more memory than the limit of %s, half of --write-memory-bytes: send smaller requests", humanize.IBytes(uint64(share)))
	}
	if err := b.overloaded(); err != nil {
		return unavailable("%v", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	free, own := b.limit-b.used-bytes, b.byTenant[l.tenant]
	if free < 0 || (own > l.bytes && own+bytes > free) {
		return unavailable("overloaded: the writes in progress are at the limit set by --write-memory-bytes")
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
	b := l.budget
	l.bytes += bytes
	b.used += bytes
	if b.byTenant[l.tenant] += bytes; b.byTenant[l.tenant] == 0 {
		delete(b.byTenant, l.tenant)
	}
}
