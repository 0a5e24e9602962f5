package ruler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// pass is the evaluation of a group's rules for one slot, in order. Their rows are saved together, and sooner only for a rule that reads them.
type pass struct {
	*group
	slot int64
	// reading is the context of its queries. It is nil until the first, and again once it has saved rows.
	reading context.Context //nolint:containedctx // it lasts no longer than the pass
	results []result
	// unsaved has the rows of the rules in waiting.
	unsaved promql.Vector
	waiting []int
}

// result is what a pass has made of one rule.
type result struct {
	outcome
	// series are those of its rows, once saved says that they are stored.
	series seriesSet
	saved  bool
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*RefusedError](err)
	return refused
}

func answer(samples promql.Vector) rules.QueryFunc {
	return func(context.Context, string, time.Time) (promql.Vector, error) { return samples, nil }
}

func (g *group) newPass(slot int64) *pass {
	return &pass{group: g, slot: slot, results: make([]result, len(g.rules))}
}

// evaluate evaluates every rule for the slot that is due.
func (g *group) evaluate(ctx context.Context, slot int64) {
	p, began, uptime := g.newPass(slot), g.r.wallTime(), g.r.rt.Uptime()
	for _, set := range g.ended {
		p.unsaved = set.mark(p.unsaved, nil, g.rowTime(slot))
	}
	g.ended = nil
	for i, r := range g.rules {
		p.evaluate(ctx, i, r.series)
	}
	if ctx.Err() != nil {
		return // the next evaluator goes on from the rows
	}
	g.notify(g.r.wallTime())
	p.save(ctx)
	g.owe(slot, func(i int) bool { return isRefusal(p.results[i].err) })
	g.locked(func() {
		g.began, g.took = began, g.r.rt.Uptime()-uptime
		for i, r := range g.rules {
			if r.outcome = p.results[i].outcome; p.results[i].saved {
				r.series = p.results[i].series
			}
		}
	})
	for _, result := range p.results {
		g.r.metrics.count(result.err)
	}
	g.r.metrics.iterations.Inc()
	g.r.metrics.delay.Observe(began.Add(g.took).Sub(time.UnixMilli(slot)).Seconds())
}

// evaluate evaluates one rule, given the series that it recorded before.
func (p *pass) evaluate(ctx context.Context, i int, before seriesSet) {
	r, result, uptime := p.rules[i], &p.results[i], p.r.rt.Uptime()
	result.began = p.r.wallTime()
	defer func() { result.took = p.r.rt.Uptime() - uptime }()
	if slices.ContainsFunc(r.reads, func(j int) bool { return slices.Contains(p.waiting, j) }) {
		p.save(ctx)
	}
	for _, j := range r.reads {
		if isRefusal(p.results[j].err) { // its answer would be short
			result.err = &RefusedError{fmt.Errorf("it reads the rule %.100q, which could not be evaluated", p.rules[j].name())}
			return
		}
		if p.lacks(r, j, p.slot) {
			result.err = &RefusedError{fmt.Errorf("it reads the rule %.100q, whose missed recordings have yet to be made up", p.rules[j].name())}
			return
		}
	}
	at := time.UnixMilli(p.rowTime(p.slot))
	if p.reading == nil {
		p.reading = query.AsOfNow(ctx)
	}
	samples, warnings, err := p.r.Query(p.reading, p.Tenant, r.expr, at)
	switch result.warnings = warnings; {
	case err != nil:
	case p.r.View.Tenant(p.Tenant).Deletion != nil: // its rows are hidden, and the group is about to stop
		err = &RefusedError{ErrTenantDeleted}
	case r.recording != nil:
		samples, err = r.recording.Eval(ctx, 0, at, answer(samples), nil, p.stored.Limit)
	default:
		samples, err = p.evaluateAlerts(ctx, r, samples)
	}
	if err == nil {
		result.series = seriesOf(samples, before)
		if r.recording != nil {
			err = p.r.memory.change(p.Tenant, &r.heldBytes, result.series.bytes())
		}
	}
	if result.err = err; err != nil {
		return
	}
	if samples = before.mark(samples, result.series, at.UnixMilli()); len(samples) == 0 {
		result.saved = true
		return
	}
	p.unsaved, p.waiting = append(p.unsaved, samples...), append(p.waiting, i)
}

func (p *pass) save(ctx context.Context) {
	if len(p.unsaved) == 0 {
		return
	}
	err := p.r.Record(ctx, p.Tenant, p.unsaved)
	for _, i := range p.waiting {
		p.results[i].err, p.results[i].saved = err, !isRefusal(err)
	}
	p.unsaved, p.waiting, p.reading = nil, nil, nil
}
