package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// question is one of Ask's queries: for the rows of a selection, or for their number.
type question struct {
	selection
	count bool
}

// Ask makes rate queries a second until ctx ends, and checks each answer. A
// refusal or a failure is recorded in Queries. A wrong answer ends the call
// with a *WrongAnswerError.
//
// Most queries are like an alert's: one series, a pod's series of one metric, or
// a count over a job, for the last 20 steps. One in ten looks at older steps.
func (d *Driver) Ask(ctx context.Context, rate float64) error {
	workers := max(64, int(rate/4)) // enough to keep the rate while answers take a quarter of a second
	rng := rand.New(rand.NewPCG(d.Workload.hash(saltQuery, d.first, d.Ledger.End()), 0))
	questions := func(yield func(question, int) bool) {
		for yield(d.question(rng), 1) {
		}
	}
	if d.TenantSenders > 0 {
		own := d.newSenders(&d.Queries)
		return pace(ctx, questions, d.scaled(rate), 0, func(j job[question]) error {
			return own.run(ctx, j.item.tenant, j.due, func() error { return d.ask(ctx, j) })
		})
	}
	return pace(ctx, questions, d.scaled(rate), workers, func(j job[question]) error { return d.ask(ctx, j) })
}

func (d *Driver) question(rng *rand.Rand) question {
	const windowSteps = 20
	first, end := d.owned()
	series := first + rng.IntN(end-first)
	group := d.Workload.GroupOf(series)
	to := d.Ledger.view(group, group)[0].sent.end() + 1
	if last := d.Workload.cfg.Steps; last > 0 {
		to = min(to, last)
	}
	steps := windowSteps
	if rng.IntN(10) == 0 {
		kept := min(d.Ledger.Kept(), to-1)
		to = kept + 1 + rng.IntN(to-kept)
		if d.LongSteps > 0 {
			steps = 1 + rng.IntN(d.LongSteps)
		}
	}
	s := d.Workload.selectTenant(series, max(0, to-steps), to)
	switch n := rng.IntN(10); {
	case n < 7:
		return question{selection: s.only(series)}
	case n < 9:
		return question{selection: s.inMetric(Metric(series)).inPod(series / PodSeries)}
	default:
		job := series / jobSeries
		return question{selection: s.inMetric(Metric(series)).inJobs(job, job+1), count: true}
	}
}

func (d *Driver) ask(ctx context.Context, j job[question]) error {
	q, w := j.item, d.Workload
	expr := fmt.Sprintf("%s[%dms]", q.selector(), w.StepStart(q.to)-w.StepStart(q.from))
	if q.count {
		expr = "sum(count_over_time(" + expr + "))"
	}
	c := d.newCheck(q.selection)
	req := j.wait(d.Strict)
	req.Largest = q.tenant == w.Tenant(0)
	c.before = c.ledger() // as late as possible, to demand the most
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.Timeout)
	defer cancel()
	var result []Series
	d.Client.Reads.tryFrom(d.Client.Reads.Next(), &req, func(base string) (err error) {
		result, err = d.Client.Query(ctx, base, q.tenant, expr, w.StepStart(q.to)-1)
		return err
	})
	req.Took = time.Since(req.Due)
	req.First = req.Took - req.Late
	d.Queries.Add(req)
	if req.Err != nil {
		return nil
	}
	if q.count {
		var total float64
		for _, s := range result {
			for _, v := range s.Values {
				total += v
			}
		}
		return c.finishCount(total)
	}
	for i := range result {
		if err := c.add(&result[i]); err != nil {
			return err
		}
	}
	return c.finish()
}

// IsWrong reports whether err is a wrong answer, as opposed to none.
func IsWrong(err error) bool {
	_, wrong := errors.AsType[*WrongAnswerError](err)
	return wrong
}
