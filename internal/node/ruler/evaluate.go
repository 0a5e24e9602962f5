package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

// saveEvery is how often a slow evaluation saves its rows and sends its alerts, between two rules.
const saveEvery = time.Second

var errInterrupted = &RefusedError{Err: errors.New("the group has changed, or has passed to another node"), waits: true}

var (
	errFailedElsewhere = &RefusedError{Err: errors.New("the rule's last evaluation failed, before its group passed to this node"), Limit: true, waits: true, lasts: true}
	errUntold          = &RefusedError{Err: errors.New("nothing shows how the rule's last evaluation ended"), waits: true, lasts: true}
)

// pass is the evaluation of a group's rules for one slot, in order. Their rows are saved together, and sooner for a rule that reads them.
type pass struct {
	*group
	slot int64
	// reading is the context of its queries. It is nil until the first, and again once it has saved rows.
	reading context.Context //nolint:containedctx // it lasts no longer than the pass
	results []result
	// waiting has the rules whose rows have yet to be saved, and whose alerts to be sent.
	waiting []int
	// unnoted has the rules whose alerts have moved on since their last note.
	unnoted []*rule
	// others are the tenant's groups, and standings those of their rules. Each is read when it is first needed.
	others    []outline
	standings map[source]standing
}

// result is what a pass has made of one rule.
type result struct {
	outcome
	// evaluated says that the pass has come to it, and answered that its query worked.
	evaluated, answered bool
	// lacks is why it has no answer for the slot, in this pass or an earlier one.
	lacks *RefusedError
	// rows are its values and markers. series are those that are current, once saved says that the rows are stored.
	rows   promql.Vector
	series seriesSet
	saved  bool
	// pledge is a recording's, if it needs one.
	pledge *lease.Pledge
	// unconfirmed says that a recording's write has failed, and may be stored all the same.
	unconfirmed bool
	// cautions are warnings about the recordings that it reads.
	cautions []string
}

func answer(samples promql.Vector) rules.QueryFunc {
	return func(context.Context, string, time.Time) (promql.Vector, error) { return samples, nil }
}

// evaluate evaluates every rule for the slot that is due. If it has done so before, it evaluates those that are to be tried again.
func (g *group) evaluate(ctx context.Context, slot int64) {
	p, began, uptime := &pass{group: g, slot: slot, results: make([]result, len(g.rules))}, g.r.wallTime(), g.r.rt.Uptime()
	again := slot == g.done
	g.done, g.evaluated, g.hasState = slot, slot, true
	g.ran.Store(true)
	saved := uptime
	for i, r := range g.rules {
		switch {
		case again && !p.retries(r, began.UnixMilli()):
			p.results[i].lacks = r.lacks
		case !again && r.done == slot:
			p.inherit(i, began)
		default:
			if g.r.rt.Uptime()+r.took-saved >= saveEvery {
				p.save()
				saved = g.r.rt.Uptime()
			}
			p.evaluate(ctx, i)
		}
	}
	if p.save(); !again {
		p.markRemoved()
	}
	for i := range g.rules {
		if p.results[i].evaluated {
			p.conclude(i, again)
		}
	}
	if slices.ContainsFunc(p.results, func(r result) bool { return errors.Is(r.err, errInterrupted) }) {
		g.r.metrics.skipped.Inc()
		return
	}
	if g.finished == slot {
		return
	}
	g.finished = slot
	g.locked(func() { g.began, g.took = began, g.r.rt.Uptime()-uptime })
	g.r.metrics.iterations.Inc()
	g.r.metrics.delay.Observe(began.Add(g.took).Sub(time.UnixMilli(slot)).Seconds())
}

// retries reports whether a slot's later pass evaluates a rule: at its time, or with a rule that it has waited for.
func (p *pass) retries(r *rule, now int64) bool {
	at := p.retryAt(r)
	return at != 0 && (at <= now || (now >= p.resumesAt(r) && slices.ContainsFunc(r.reads, func(j int) bool { return p.results[j].evaluated })))
}

// inherit takes the result of a rule that the group's last evaluator has come to.
func (p *pass) inherit(i int, began time.Time) {
	r, result := p.rules[i], &p.results[i]
	result.began, result.series, result.evaluated, result.saved = began, r.series, true, true
	if r.failedThen {
		result.err = errFailedElsewhere
	} else if r.untold {
		result.began, result.lacks = time.Time{}, errUntold // so its health is unknown
	}
	p.notify(r, false)
}

func (r *result) lack() *RefusedError { return cmp.Or(refusalOf(r.err), r.lacks) }

// conclude gives a rule its result.
func (p *pass) conclude(i int, again bool) {
	r, result, now := p.rules[i], &p.results[i], p.r.wallTime().UnixMilli()
	switch {
	case result.saved:
		r.series, r.wrote = result.series, p.slot
		r.unconfirmed = r.unconfirmed && p.slot == r.done
	case result.unconfirmed || (r.alerting != nil && len(result.rows) > 0): // they may be stored, and then need their markers
		r.series, r.wrote, r.unconfirmed = r.series.with(result.series), p.slot, true
	}
	r.lacks, r.tried = result.lack(), now
	// Alerts that have moved on must not do so twice.
	r.mayRetry = r.lacks != nil && (!r.lacks.Limit || r.lacks.pending) && !r.lacks.lasts && (r.recording != nil || result.series == nil)
	if errors.Is(result.err, errInterrupted) {
		return
	}
	p.noteShortfall(r, result)
	if r.refusals.note(now, result); !again {
		p.r.metrics.count(result.err)
	}
	held := r.lacks != nil && (r.lacks.holds || r.lacks.lasts || r.refusals.away || now < p.resumesAt(r))
	p.locked(func() {
		if result.saved && !held && (r.held || r.resumed < p.rowTime(p.slotAt(p.wait.OutageEnded()))) {
			r.resumed = p.rowTime(p.slot)
		}
		r.outcome, r.held = result.outcome, held
	})
}

func (p *pass) evaluate(ctx context.Context, i int) {
	r, result, uptime := p.rules[i], &p.results[i], p.r.rt.Uptime()
	result.began, result.evaluated = p.r.wallTime(), true
	defer func() { result.took = p.r.rt.Uptime() - uptime }()
	// Sources are asked first, since one may resume just after the query.
	sourceGap := p.awaitsSources(ctx, i, result.began.UnixMilli())
	samples, err := p.ask(ctx, i)
	if result.answered = err == nil; result.answered {
		p.noteAnswer(r, p.r.wallTime().UnixMilli())
	}
	switch {
	case err != nil:
	case result.began.UnixMilli() < p.resumesAt(r):
		err = errResuming
	case sourceGap != nil:
		err = sourceGap
	case r.recording != nil:
		samples, err = p.relabel(ctx, r, samples, p.rowTime(p.slot), p.stored.Limit)
	default:
		samples, err = p.evaluateAlerts(ctx, i, samples)
	}
	if err == nil {
		result.series = seriesOf(samples, r.series)
		if r.recording != nil {
			err = p.r.memory.change(p.Tenant, &r.heldBytes, result.series.bytes())
		}
	}
	if result.err = err; err != nil {
		return
	}
	result.rows, p.waiting = r.series.without(result.series).mark(samples, p.rowTime(p.slot)), append(p.waiting, i)
	if r.recording != nil && len(result.rows) > 0 {
		result.pledge = new(newPledge(r, p.slot, samples, result.series.without(r.series)))
	}
}

// interrupted returns an error once the pass must stop.
func (p *pass) interrupted(ctx context.Context) error {
	if ctx.Err() != nil || !p.lease.IsHeld() {
		return errInterrupted
	}
	return nil
}

// ask runs a rule's query, once the rules that it reads have their rows.
func (p *pass) ask(ctx context.Context, i int) (promql.Vector, error) {
	r := p.rules[i]
	if slices.ContainsFunc(r.reads, func(j int) bool { return slices.Contains(p.waiting, j) }) {
		p.save()
	}
	err := p.interrupted(ctx)
	for _, j := range r.reads {
		err = cmp.Or(err, p.awaits(j), p.awaitsShort(ctx, i, j))
	}
	if err == nil {
		err = p.awaitsShortfalls(ctx, i)
	}
	if err == nil && len(r.selectors) > 0 {
		if why := p.r.RefusesSenders(ctx, p.Tenant); why != nil {
			err = cmp.Or[error](p.interrupted(ctx), &RefusedError{Err: why, away: true})
		}
	}
	if err != nil {
		return nil, err
	}
	samples, warnings, err := p.query(p.reads(ctx), r.expr, time.UnixMilli(p.rowTime(p.slot)))
	warnings = append(warnings, p.results[i].cautions...)
	p.results[i].warnings = warnings
	return samples, cmp.Or(p.interrupted(ctx), err)
}

func (p *pass) reads(ctx context.Context) context.Context {
	if p.reading == nil {
		p.reading = query.AsOfNow(ctx)
	}
	return p.reading
}

// awaits returns why an answer would be short that reads the series of an earlier rule.
func (p *pass) awaits(j int) error {
	cause := p.results[j].lack()
	if cause == nil {
		return nil
	}
	why := "could not be evaluated"
	if cause.holds {
		why = "waits for senders"
	}
	refusal := &RefusedError{
		Err:   fmt.Errorf("it reads the rule %.100q, which %s", p.rules[j].name, why),
		Limit: cause.Limit, waits: true, holds: cause.holds, lasts: cause.lasts, pending: cause.pending,
	}
	if cause.isShortfall() {
		refusal.via = append(slices.Clip(cause.via), p.rules[j].noteID)
	}
	return refusal
}

// relabel gives an answer a recording rule's name and labels, unless those alone would be too much to remember.
func (g *group) relabel(ctx context.Context, r *rule, samples promql.Vector, at int64, limit int) (promql.Vector, error) {
	added, held := int64(len(samples))*(int64(len(r.name))+int64(r.labels.ByteSize())), int64(0)
	if err := g.r.memory.change(g.Tenant, &held, max(2*added-r.heldBytes, 0)); err != nil {
		return nil, err
	}
	defer g.r.memory.release(g.Tenant, &held)
	return r.recording.Eval(ctx, 0, time.UnixMilli(at), answer(samples), nil, limit)
}
