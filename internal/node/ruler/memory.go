package ruler

import (
	"cmp"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
)

var errNoMemory = errors.New("the tenant's rules, alerts and recorded series are over its share of the node's memory for them")

// holdings is the memory that groups keep between evaluations.
type holdings struct {
	class *memory.Class
	// most is the limit of one tenant.
	most int64
}

func newHoldings(pool *memory.Pool, bytes int64) *holdings {
	bytes = cmp.Or(bytes, DefaultMemoryBytes)
	return &holdings{pool.Firm("rules", bytes), bytes / 2}
}

// change sets one of a tenant's charges, or fails and leaves it.
func (m *holdings) change(tenant string, held *int64, to int64) error {
	switch more := to - *held; {
	case more < 0:
		m.class.Give(tenant, -more)
	case more > 0 && (to > m.most || !m.class.Take(tenant, 0, more)):
		return errNoMemory
	}
	*held = to
	return nil
}

func (m *holdings) release(tenant string, held *int64) { _ = m.change(tenant, held, 0) }

func (m *holdings) used() float64 { return float64(m.class.Held()) }
