package ruler

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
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

// A template gets its own copy of an answer at each call of query, with a map for each sample's labels.
const copiedSampleBytes, copiedLabelBytes = 384, 80

// expandCharged expands a template, and charges the tenant meanwhile for the answers that it may keep.
func (e *expansion) expandCharged(ctx context.Context, t *rulefile.Template, s promql.Sample) (text string, cost int, _ error) {
	var held int64
	defer e.r.memory.release(e.Tenant, &held)
	query := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		samples, err := e.query(ctx, text, at)
		bytes := held
		for _, s := range samples {
			bytes += int64(copiedSampleBytes+copiedLabelBytes*s.Metric.Len()) + int64(s.Metric.ByteSize())
		}
		if short := e.r.memory.change(e.Tenant, &held, bytes); short != nil {
			e.err = short
			return nil, short
		}
		return samples, err
	}
	return t.Expand(ctx, rulefile.Scope{Sample: s, At: e.at, Query: query, ExternalURL: e.r.ExternalURL})
}
