package ruler

import (
	"cmp"
	"errors"
	"sync"
)

var errNoMemory = errors.New("the tenant's rules, alerts and recorded series are over its share of the node's memory for them")

// memory is what groups keep between evaluations. A tenant may hold as much as it leaves free.
type memory struct {
	most int64

	mu    sync.Mutex
	free  int64
	bytes map[string]int64 // by tenant; never zero
}

func newMemory(bytes int64) *memory {
	bytes = cmp.Or(bytes, DefaultMemoryBytes)
	return &memory{most: bytes / 2, free: bytes, bytes: map[string]int64{}}
}

// change sets one of a tenant's charges, or fails and leaves it.
func (m *memory) change(tenant string, held *int64, to int64) error {
	more := to - *held
	if more == 0 {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if more > 0 && m.bytes[tenant]+more > m.free-more {
		return errNoMemory
	}
	*held, m.free = to, m.free-more
	if m.bytes[tenant] += more; m.bytes[tenant] == 0 {
		delete(m.bytes, tenant)
	}
	return nil
}

func (m *memory) release(tenant string, held *int64) { _ = m.change(tenant, held, 0) }

func (m *memory) used() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return float64(2*m.most - m.free)
}
