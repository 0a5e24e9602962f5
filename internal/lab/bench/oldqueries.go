package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// timeOldQueries times sum(rate(x)) over all of a history's whole days, its last seven and one hour in its middle,
// for the largest tenant, a middling one and the smallest. No late rows may arrive meanwhile.
func timeOldQueries(ctx context.Context, r *Report, h *loadgen.History, each time.Duration) error {
	if h.Past == nil {
		return errors.New("old queries need at least two days")
	}
	const week, rateSteps = 7 * 24 * time.Hour, 4
	w := h.Past.Workload
	cfg := w.Config()
	lookBack := rateSteps * cfg.Interval
	first, last := w.StepStart(0), w.StepStart(cfg.Steps)-1
	middle := w.StepStart(cfg.Steps/2 + h.Config().DaySteps/4)
	spans := []struct {
		name       string
		start, end int64
		step       time.Duration
	}{
		{"all_days", first, last, lookBack},
		{"7_days", max(first, last-week.Milliseconds()), last, cfg.Interval},
		{"old_hour", middle, min(last, middle+time.Hour.Milliseconds()), time.Minute},
	}
	tenants := []struct {
		name string
		rank int
	}{{"small", cfg.Tenants - 1}, {"middling", min(cfg.Tenants/20+1, cfg.Tenants-1)}, {"largest", 0}}

	for _, tenant := range tenants {
		series := w.FirstOfTenant(tenant.rank)
		expr := fmt.Sprintf("sum(rate(%s[%dms]))", loadgen.Metric(series), lookBack.Milliseconds())
		for _, span := range spans {
			want, err := h.Past.Evaluate(ctx, series, expr, span.start, span.end, span.step)
			if err != nil {
				return err
			}
			p := probe{
				name: tenant.name + "_" + span.name, call: "query_range", series: series,
				form: rangeForm(expr, span.start, span.end, span.step),
				check: func(_ context.Context, _ *loadgen.Driver, reply []byte) error {
					got, err := loadgen.ParseResult(reply)
					if err != nil {
						return err
					}
					return loadgen.SameResult(want, got)
				},
			}
			if err := p.timeFor(ctx, r, h.Past, each); err != nil {
				return err
			}
		}
	}
	return nil
}
