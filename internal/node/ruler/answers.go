package ruler

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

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
