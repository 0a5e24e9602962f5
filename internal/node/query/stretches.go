package query

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// stretchShare is the part of its steps, by its denominator, with which a plan that was too slow is tried again.
const stretchShare = 4

// evaluate adds a leg to the table. The keys for which a replica finds it too slow are evaluated afterwards, a stretch of
// steps at a time, so that other reads have their turn between the stretches.
func (ru *rollup) evaluate(ctx context.Context, req Request, l leg) (gaps Gaps, _ error) {
	// rest is some steps on some keys. No two overlap.
	type rest struct {
		skip     extent.Ranges
		from, to int
	}
	var series seriesTally
	for todo, most := []rest{{req.skip, 0, l.plan.Steps}}, l.plan.Steps; len(todo) > 0; todo = todo[1:] {
		next := todo[0]
		if end := next.from + most; end < next.to {
			todo, next.to = append(todo, rest{next.skip, end, next.to}), end
		}
		own, plan := req, l.plan.Slice(next.from, next.to)
		plan.Sliced = l.plan.Sliced // a replica that may join twins may go on doing so
		own.MinTime, own.MaxTime = plan.Times()
		own.skip, own.Charge = next.skip, series.charging(next.from, req.charge)
		more, postponed, err := ru.evaluateSome(ctx, own, leg{plan, l.first + next.from})
		if gaps.Merge(more); err != nil {
			return gaps, err
		}
		if len(postponed) > 0 {
			if plan.Steps == 1 {
				return gaps, scan.ErrMalformed
			}
			next.skip, most = extent.Ranges{extent.All}.Subtract(postponed), (plan.Steps+stretchShare-1)/stretchShare
			todo = append(todo, next)
		}
	}
	return gaps, nil
}
