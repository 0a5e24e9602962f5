package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// Expression is a range query that its caller evaluates, and whose answer is cached like a plan's result.
type Expression struct {
	// Name has all that decides a step's result, but for the tenant, the step's time and the rows.
	Name      string
	Selectors [][]*labels.Matcher
	// Windows has only the steps, and the times at which any selector looks for each. It names no function.
	Windows pushdown.Plan
	// Evaluate adds some steps to the table, and must read within ctx. It fails with pushdown.ErrDeclined if a table cannot hold their result.
	Evaluate func(ctx context.Context, first, steps int, table *pushdown.Accumulator) (Gaps, error)
}

// Recall returns an expression's answer, having had only those steps evaluated that the cache lacks.
// It fails with pushdown.ErrDeclined if the cache is of no use.
func (r *Reader) Recall(ctx context.Context, req Request, e *Expression) (*pushdown.Accumulator, Gaps, error) {
	req.skip = extent.Ranges{extent.All}
	for _, matchers := range e.Selectors {
		req.skip = req.skip.Subtract(Request{Tenant: req.Tenant, Matchers: matchers}.keys())
	}
	ru := r.newRollup(req, &e.Windows)
	ru.expression = e.Name
	gaps, err := ru.cached(ctx, func(ctx context.Context, runs []leg) (gaps Gaps, _ error) {
		if !ru.caches {
			return gaps, pushdown.ErrDeclined
		}
		for _, run := range runs {
			more, err := e.Evaluate(ctx, run.first, run.plan.Steps, ru.table)
			if gaps.Merge(more); err != nil {
				return gaps, err
			}
		}
		return gaps, nil
	})
	return ru.table, gaps, err
}
