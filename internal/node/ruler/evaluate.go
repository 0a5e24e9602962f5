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
)

// saveEvery is how often a slow evaluation saves its rows and sends its alerts, between two rules.
const saveEvery = time.Second

// maxBlocked is how long alerts wait for missed recordings. They then go by the gap, as in Prometheus, and at once if it is from a slow group.
const maxBlocked = 5 * time.Minute

// slowSpell is how long recordings wait for the slots that a group misses by becoming slow.
const slowSpell = time.Minute

var errInterrupted = &RefusedError{Err: errors.New("the group has changed, or has passed to another node"), waits: true}

var errFailedElsewhere = errors.New("the rule's last evaluation failed, before its group passed to this node")

// pass is the evaluation of a group's rules for one slot, in order. Their rows are saved together, and sooner for a rule that reads them.
type pass struct {
	*group
	slot int64
	// resumes says that it is the slot's second, for alerts whose wait is over.
	resumes bool
	// reading is the context of its queries. It is nil until the first, and again once it has saved rows.
	reading context.Context //nolint:containedctx // it lasts no longer than the pass
	results []result
	// waiting has the rules whose rows have yet to be saved, and whose alerts to be sent.
	waiting []int
	// unnoted has the rules whose alerts have moved on since their last note.
	unnoted []*rule
}

// result is what a pass has made of one rule.
type result struct {
	outcome
	// answered says that its query worked, and lacked that it looks back on missed recordings.
	answered, lacked bool
	// inherited says that the group's last evaluator has come to it.
	inherited bool
	// rows are its values and markers. series are those that are current, once saved says that the rows are stored.
	rows   promql.Vector
	series seriesSet
	saved  bool
	// pledge is a recording's, if it needs one, and pledged says that it is made.
	pledge  *pledge
	pledged bool
	// unconfirmed says that a recording's write has failed, and may be stored all the same.
	unconfirmed bool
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
	g.evaluated, g.hasState = slot, true
	g.ran.Store(true)
	saved := uptime
	for i, r := range g.rules {
		if r.done == slot { // by the group's last evaluator
			p.results[i] = result{outcome: outcome{began: began}, series: r.series, saved: true, inherited: true}
			if r.failedThen {
				p.results[i].err = errFailedElsewhere
			} else if r.untold {
				p.results[i].began = time.Time{} // so its health is unknown
			}
			g.notify(r, false)
			continue
		}
		if g.r.rt.Uptime()+r.took-saved >= saveEvery {
			p.save()
			saved = g.r.rt.Uptime()
		}
		p.evaluate(ctx, i)
	}
	p.save()
	p.markRemoved()
	for i := range g.rules {
		p.conclude(i)
	}
	g.dropOldDebts(slot)
	if slices.ContainsFunc(p.results, func(r result) bool { return errors.Is(r.err, errInterrupted) }) {
		g.r.metrics.skipped.Inc()
		return
	}
	wasQuick := g.quick != 0 && g.quick >= g.finished
	g.finished = slot
	g.locked(func() { g.began, g.took = began, g.r.rt.Uptime()-uptime })
	inTime := g.leavesTime(g.took)
	whole := !slices.ContainsFunc(p.results, func(r result) bool { return r.inherited || (isRefusal(r.err) && !isWait(r.err)) })
	inOutage := slices.ContainsFunc(p.results, func(r result) bool { return isOutage(r.err) })
	if (inTime && whole) || (wasQuick && inOutage) {
		g.quick = slot
	}
	if g.overruns++; inTime || inOutage {
		g.overruns = 0
	}
	g.r.metrics.iterations.Inc()
	g.r.metrics.delay.Observe(began.Add(g.took).Sub(time.UnixMilli(slot)).Seconds())
}

// leavesTime reports whether evaluations of some length leave time for making up.
func (g *group) leavesTime(took time.Duration) bool { return took < g.stored.Every()*9/10 }

// conclude gives a rule its result.
func (p *pass) conclude(i int) {
	r, result := p.rules[i], &p.results[i]
	switch {
	case result.saved:
		r.series = result.series
	case r.recording != nil && isRefusal(result.err):
		p.owe(p.slot, i, r.series)
	case len(result.rows) > 0: // they may be stored, and then need their markers
		r.series = r.series.with(result.series)
	}
	if !errors.Is(result.err, errInterrupted) {
		r.outage.note(p.slot, p.r.wallTime().UnixMilli(), result)
		if !result.lacked {
			r.blocked = 0
		}
		r.lastRefusal = cmp.Or(refusalOf(result.err), r.lastRefusal)
		if refusal := refusalOf(result.err); refusal != nil && refusal.Limit && !refusal.waits && result.answered {
			r.limited = p.slot
		}
		p.r.metrics.count(result.err)
		p.locked(func() { r.outcome = result.outcome })
	}
}

func (p *pass) evaluate(ctx context.Context, i int) {
	r, result, uptime := p.rules[i], &p.results[i], p.r.rt.Uptime()
	result.began = p.r.wallTime()
	defer func() { result.took = p.r.rt.Uptime() - uptime }()
	samples, err := p.ask(ctx, i)
	now := p.r.wallTime().UnixMilli()
	if result.answered = err == nil; result.answered {
		r.outage.end(p.slot, now, p.interval())
	}
	switch {
	case err != nil:
	case !p.resumes && p.waits(r, p.slot, now):
		err = errResuming
	case p.holdsBack(ctx, i, p.slot):
		err = errBacklog
	case p.outrunsSources(ctx, i, p.slot):
		err = errSourceLimited
	case r.recording != nil:
		samples, err = p.record(ctx, r, samples)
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
	if r.recording != nil && (len(result.rows) > 0 || p.slot <= p.inherited) {
		result.pledge = new(newPledge(r, p.slot, samples, result.series.without(r.series)))
	}
}

// interrupted returns an error once the pass must stop.
func (p *pass) interrupted(ctx context.Context) error {
	if ctx.Err() != nil || !p.leased() {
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
		err = cmp.Or(err, p.awaits(i, j, r.reach[j]))
	}
	if err != nil {
		return nil, err
	}
	samples, warnings, err := p.query(p.reads(ctx), r.expr, time.UnixMilli(p.rowTime(p.slot)))
	p.results[i].warnings = warnings
	return samples, cmp.Or(p.interrupted(ctx), err)
}

func (p *pass) reads(ctx context.Context) context.Context {
	if p.reading == nil {
		p.reading = query.AsOfNow(ctx)
	}
	return p.reading
}

// awaits returns why one rule's answer would be short that reads another's series, back by some milliseconds.
func (p *pass) awaits(i, j int, reach int64) error {
	wait := func(cause *RefusedError, why string) error {
		return &RefusedError{Err: fmt.Errorf("it reads the rule %.100q, %s", p.rules[j].name, why), Limit: cause != nil && cause.Limit, waits: true}
	}
	if cause := refusalOf(p.results[j].err); cause != nil || (p.results[j].inherited && p.owes(j, p.slot)) {
		return wait(cause, "which could not be evaluated")
	}
	// The gaps of a group that stays slow would never be filled, and Prometheus has them too.
	slowFor := func(d time.Duration) bool {
		return p.overruns > 1 && p.slot == p.evaluated && p.slot-p.quick > d.Milliseconds()
	}
	if slowFor(maxBlocked) {
		return nil
	}
	r := p.rules[i]
	if p.lacks(j, p.slot, reach, r.recording != nil && !slowFor(slowSpell)) {
		p.results[i].lacked, r.blocked = true, cmp.Or(r.blocked, p.slot)
		took := min(p.rules[j].took, p.results[j].took)
		neverPays := 2*took >= p.stored.Every() && !p.leavesTime(max(took, p.took))
		if r.alerting != nil && (neverPays || p.slot-r.blocked >= maxBlocked.Milliseconds()) {
			return nil
		}
		return wait(p.rules[j].lastRefusal, "whose missed recordings have yet to be made up")
	}
	return nil
}

func (p *pass) record(ctx context.Context, r *rule, samples promql.Vector) (promql.Vector, error) {
	return p.relabel(ctx, r, samples, p.rowTime(p.slot), p.stored.Limit)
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
