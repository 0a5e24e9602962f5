package query

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Rollup evaluates a plan, of any number of steps, over the series that a request selects; the plan
// sets the times. The replica that has most of the rows of some keys evaluates them.
// Where none can, the rows are merged here first, as for Select. It may fail with
// rollup.ErrDeclined.
func (r *Reader) Rollup(ctx context.Context, req Request, plan *pushdown.Plan) (*pushdown.Accumulator, Gaps, error) {
	ru := r.newRollup(req, plan)
	gaps, done, err := ru.fromSummaries(ctx)
	if !done {
		gaps, err = ru.cached(ctx, ru.evaluateRuns)
	}
	return ru.table, gaps, err
}

func (r *Reader) newRollup(req Request, plan *pushdown.Plan) *rollup {
	return &rollup{Reader: r, req: req, plan: plan, table: pushdown.NewAccumulator(plan)}
}

// evaluateRuns has the replicas evaluate some runs of steps.
func (ru *rollup) evaluateRuns(ctx context.Context, runs []leg) (Gaps, error) {
	var legs []leg
	for _, run := range runs {
		legs = append(legs, ru.legs(ru.req, run)...)
	}
	if len(legs) == 1 {
		return ru.evaluate(ctx, ru.request(legs[0].plan), legs[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		gaps    = make([]Gaps, len(legs))
		series  seriesTally
		failure sched.FirstError
	)
	_ = sched.Each(ru.rt, len(legs), legWidth, func(i int) (err error) {
		own := ru.request(legs[i].plan)
		own.Charge = series.charging(i, ru.req.charge)
		if gaps[i], err = ru.evaluate(ctx, own, legs[i]); err != nil {
			failure.Set(err)
			cancel()
		}
		return nil
	})
	for _, more := range gaps[1:] {
		gaps[0].Merge(more)
	}
	return gaps[0], failure.Err()
}

// rollup collects the results of a plan's legs.
type rollup struct {
	*Reader
	req   Request
	plan  *pushdown.Plan
	table *pushdown.Accumulator
	// chargedPoints and chargedBytes are the size of the table when it was last charged for.
	chargedPoints, chargedBytes atomic.Int64

	// caches says that the result may be cached.
	caches bool
	// expression is the name of the Expression whose windows the plan has, if any.
	expression string
}

// request returns the selection of the rows of some steps.
func (ru *rollup) request(plan *pushdown.Plan) Request {
	req := ru.req
	req.MinTime, req.MaxTime = plan.Times()
	req.Windows = scan.SparseWindows(plan.Start, plan.Step, plan.Window)
	return req
}

// evaluateSome adds a leg to the table, on all keys but those that it returns.
func (ru *rollup) evaluateSome(ctx context.Context, req Request, l leg) (gaps Gaps, postponed extent.Ranges, err error) {
	var mu sync.Mutex
	sel := req.selection()
	sel.Plan, sel.MayPostpone = l.plan.ForReplicas(), true
	gaps, err = ru.run(ctx, req, sel, shardWidth, func(p *scan.Page) error {
		mu.Lock()
		postponed = postponed.Union(p.Postponed)
		mu.Unlock()
		return ru.addPage(ctx, p, l)
	})
	return gaps, postponed, err
}

func (ru *rollup) addPage(ctx context.Context, p *scan.Page, l leg) error {
	yield := ru.cfg.Shares.Yielder(ru.req.Tenant)
	if p.Rolled != nil {
		for _, g := range p.Rolled.Groups {
			yield()
			g.From += l.first
			ru.table.Merge(g)
		}
		ru.table.NoteConflicts(p.Rolled.Conflicts)
		ru.table.Count(p.Rolled.Samples)
		ru.table.Unseen.CompareAndSwap(false, p.Rolled.Unseen)
	}
	evaluator := ru.table.NewEvaluatorOf(l.plan, func(int64) error { return ctx.Err() })
	for i := range p.Series {
		yield()
		if err := cmp.Or(evaluator.Add(p.Series[i].Labels, &p.Series[i].Samples), ru.chargeGrowth(), ctx.Err()); err != nil {
			return err
		}
	}
	evaluator.Flush()
	return cmp.Or(ru.chargeGrowth(), ctx.Err())
}

func (ru *rollup) chargeGrowth() error {
	points, bytes := ru.table.Size()
	return ru.req.charge(scan.Cost{Points: points - ru.chargedPoints.Swap(points), Bytes: bytes - ru.chargedBytes.Swap(bytes)})
}

// nextRolledPage has one replica roll up the lowest keys of want. It returns no
// page unless a replica read all of want on those keys, its own or borrowed.
func (s *shardRead) nextRolledPage(ctx context.Context) (*scan.Page, error) {
	var tried []quorum.NodeID
	for {
		sources := s.readable(ctx, s.want, tried)
		sources = slices.DeleteFunc(sources, func(src source) bool { return src.lacks > maxBorrowedShare })
		if len(sources) == 0 || sources[0].replaying && len(tried) > 0 { // the others may have all the rows between them
			return nil, nil
		}
		req := s.request(s.sel, s.want)
		// Of open days, the next member is likelier to have everything than a loan is to be cheap.
		if req.MayBorrow = s.want[0].Day < req.Open; req.MayBorrow {
			req.Lenders = s.poll.answers().lenders(s.want, "")
		}
		p, spent, err := s.fetch(ctx, sources, req)
		switch tried = append(tried, spent...); {
		case isFinal(err):
			return nil, err
		case err != nil:
			return nil, ctx.Err()
		case len(s.missing(p)) == 0:
			s.metrics.rolled.Inc()
			return p, nil
		}
	}
}

// RollupTwins is Rollup for twins that no replica has together. It brings all their rows
// here, and holds them while it evaluates. It may fail with pushdown.ErrDeclined.
func (r *Reader) RollupTwins(ctx context.Context, req Request, plan *pushdown.Plan) (*pushdown.Accumulator, Gaps, error) {
	ru := r.newRollup(req, plan)
	gaps, err := ru.cached(ctx, func(ctx context.Context, runs []leg) (gaps Gaps, _ error) {
		for i, run := range runs {
			more, err := ru.evaluateTwins(ctx, run, i == len(runs)-1)
			if gaps.Merge(more); err != nil {
				return gaps, err
			}
		}
		return gaps, nil
	})
	return ru.table, gaps, err
}

// evaluateTwins evaluates a run of steps. All runs read much the same series, so only the last is charged for them in the end.
func (ru *rollup) evaluateTwins(ctx context.Context, run leg, last bool) (Gaps, error) {
	req := ru.request(run.plan)
	read, err := ru.Select(ctx, req)
	if err != nil {
		return read.Gaps, err
	}
	held, sel := (&scan.Page{Series: read.Series}).Cost(), req.selection()
	if last {
		held.Series = 0
	}
	defer func() { _ = req.charge(scan.Cost{Samples: -held.Samples, Series: -held.Series, Bytes: -held.Bytes}) }()
	sel.Plan = run.plan
	return read.Gaps, ru.Scanner.EvaluateTwins(ctx, sel, read.Series, ru.table, ru.chargeGrowth)
}
