package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// Recordings that were missed are made up between the evaluations that are due, oldest first. Alerts are never evaluated for the past.

const (
	// firstWithin is the longest that an evaluation is put off for them.
	firstWithin = 5 * time.Second
	// maxRefusals is how many refused slots end the making up until the next evaluation.
	maxRefusals = 4
)

var errUnrepeatable = errors.New("what the rule would have recorded cannot be known")

// makeUpFirst pays debts before a slot is evaluated, if one of its rules would have to wait for them.
func (g *group) makeUpFirst(ctx context.Context, slot int64) {
	if slices.ContainsFunc(g.rules, func(r *rule) bool {
		return slices.ContainsFunc(r.reads, func(j int) bool { return g.lacks(j, slot, r.reach[j], true) || (r.done != slot && g.owes(j, slot)) })
	}) {
		g.makeUp(ctx, min(g.stored.Every()/2, firstWithin))
	}
}

// untilPayable returns how long it is until a debt that has waited for senders may be paid, or else longest.
func (g *group) untilPayable(longest time.Duration) time.Duration {
	now := g.r.wallTime().UnixMilli()
	if g.haste.read && len(g.debts) > 0 {
		longest = min(longest, probeEvery)
	}
	for _, k := range []int{0, len(g.debts) - 1}[:min(len(g.debts), 2)] {
		for i := range g.debts[k].before {
			if from := g.fillsFrom(g.rules[i], g.debts[k].slot, now); from > now {
				longest = min(longest, time.Duration(from-now)*time.Millisecond)
			} else if now-g.rules[i].backlog.looked < 2*probeEvery.Milliseconds() {
				longest = min(longest, max(probeEvery, min(g.stored.Every()/6, lagSlack)))
			}
		}
	}
	return longest
}

// mayPay reports whether a rule owes a debt, has waited for senders, is not refused at present too, and is quick enough for the spell.
func (m *payment) mayPay(d *debt, i int) bool {
	r := m.rules[i]
	refusal := refusalOf(r.err)
	return d.owes(i) && (refusal == nil || refusal.waits) && m.now >= m.fillsFrom(r, d.slot, m.now) && r.took < m.within
}

// payment is one spell of making up.
type payment struct {
	*group
	now    int64
	within time.Duration
	// The rest is read when it is first needed. others are the tenant's groups.
	others    []outline
	sources   map[int][]source
	standings map[source]standing
}

func (g *group) newPayment(within time.Duration) *payment {
	return &payment{group: g, within: within, now: g.r.wallTime().UnixMilli(), sources: map[int][]source{}}
}

// spellFor returns how long making up may take, given the time until the next slot. A rule that does not fit in that makes the slot late, but not so late that it is lost.
func (g *group) spellFor(free time.Duration) time.Duration {
	spell, longest := free, free+g.stored.Every()*9/10
	for i, r := range g.rules {
		needs := r.took * 5 / 4
		if free > 0 && needs > spell && r.took < longest && r.err == nil && slices.ContainsFunc(g.debts, func(d *debt) bool { return d.owes(i) }) {
			spell = min(needs, longest)
		}
	}
	return spell
}

// makeUp pays debts for at most some time.
func (g *group) makeUp(ctx context.Context, within time.Duration) {
	if len(g.debts) == 0 || within <= 0 {
		return
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, within)
	defer cancel()
	defer g.dropSettled()
	// A hole may refuse just a few slots, so the next spell begins after those.
	m, after, refusals := g.newPayment(within), g.refusedSlot, 0
	g.refusedSlot = 0
	for k, d := range g.debts {
		payable := false
		for i := range d.before {
			payable = payable || (d.slot > after && m.mayPay(d, i))
		}
		if payable {
			place, err := g.r.makingUp.Take(ctx, g.Tenant)
			if err != nil {
				return
			}
			if m.pay(ctx, k) {
				refusals++
			}
			if place.Leave(); refusals == maxRefusals {
				g.refusedSlot = d.slot
			}
			if refusals == maxRefusals || ctx.Err() != nil || !g.leased() {
				return
			}
		}
		g.passOver(k)
	}
}

// pay evaluates the rules of the k-th debt, takes those out of it that need not be tried again, and reports whether any was refused.
func (m *payment) pay(ctx context.Context, k int) (refused bool) {
	d := m.debts[k]
	p := m.newPass(d.slot)
	for i := range m.rules {
		if m.mayPay(d, i) {
			p.results[i].err = m.fill(ctx, p, k, i)
		} else if d.owes(i) {
			p.results[i].err = errResuming
		}
	}
	p.save()
	for i, r := range m.rules {
		result := &p.results[i]
		if refusal := refusalOf(result.err); refusal != nil || !d.owes(i) {
			refused = refused || (refusal != nil && !refusal.waits)
			continue
		}
		current, before := result.series, d.before[i]
		if delete(d.before, i); !result.saved {
			if slices.Contains(d.partly, i) {
				continue
			}
			current, d.lost = before, append(d.lost, i)
		}
		if next := m.following(k, i); next != nil {
			next.before[i] = current
		} else if d.slot >= max(m.done, r.done) {
			r.series = current
		}
	}
	return refused
}

// fill prepares the rows that a rule owes in the k-th debt.
func (m *payment) fill(ctx context.Context, p *pass, k, i int) error {
	r, d, at := m.rules[i], m.debts[k], m.rowTime(p.slot)
	values, err := m.valuesOf(ctx, p, d, i)
	if err != nil {
		return err
	}
	before, series := d.before[i], seriesOf(values, d.before[i])
	stored, err := m.storedAt(ctx, p, r, at)
	if err == nil && len(stored.valued)+len(stored.marked) > 0 {
		err = m.list(ctx)
	}
	if err != nil {
		return cmp.Or(p.interrupted(ctx), err)
	}
	// A write that failed, or whose node did, may be stored wholly or in part. If it was another answer, that one stands.
	own, differs := stored.compare(series, before, m.rivalsOf(r, m.others, true), at)
	if differs {
		values, series = nil, own
	} else {
		made := newPledge(r, p.slot, values, series.without(before))
		contrary, err := m.pledge(made)
		if err != nil {
			return err
		}
		p.results[i].pledge, p.results[i].pledged = &made, true
		if values = slices.DeleteFunc(values, func(s promql.Sample) bool { return own.has(s.Metric) }); len(contrary) > 0 {
			if len(own) == 0 || len(values) > 0 {
				d.lost = append(d.lost, i)
			}
			values, series = nil, before.with(own)
			for _, added := range contrary[0].Added {
				series.add(rows.DecodeLabels(added))
			}
		}
	}
	rows := before.without(series, stored.marked).mark(values, at)

	// The next slot that has been recorded knew nothing of the series that begin here. They end there, whatever becomes of the slots between.
	last, unknown := k, series
	if m.following(k, i) != nil {
		unknown = series.without(before)
	}
	for len(unknown) > 0 && m.following(last, i) != nil {
		last++
	}
	if next := m.debts[last].slot + m.interval(); len(unknown) > 0 && next <= max(m.done, r.done) {
		later, err := m.storedAt(ctx, p, r, m.rowTime(next))
		if err != nil {
			return err
		}
		rows = unknown.without(later.valued, later.marked).mark(rows, m.rowTime(next))
	}
	p.results[i].rows, p.results[i].series = rows, series
	p.waiting = append(p.waiting, i)
	return nil
}

// valuesOf returns what a rule would have recorded at a debt's slot.
func (m *payment) valuesOf(ctx context.Context, p *pass, d *debt, i int) (promql.Vector, error) {
	err := m.awaitSources(ctx, i, p.slot)
	if err == nil && m.awaitsBacklog(ctx, m.rules[i], p.slot) {
		err = errBacklog
	}
	if isWait(err) && m.holdsUp(i) {
		err = errUnrepeatable
	}
	if err != nil {
		return nil, cmp.Or(p.interrupted(ctx), err)
	}
	samples, err := p.ask(ctx, i)
	if err != nil {
		return nil, err
	}
	values, err := p.record(ctx, m.rules[i], samples)
	if err != nil {
		return nil, err
	}
	series := seriesOf(values, d.before[i])
	switch {
	case series.bytes() > m.r.memory.most:
		return nil, errNoMemory
	case !m.repeatable(ctx, p, d, i, series):
		return nil, cmp.Or(p.interrupted(ctx), errUnrepeatable)
	}
	return values, nil
}

// holdsUp reports whether a recording rule has waited for maxBlocked to look back on another's missed slots, or on what is made from them.
func (m *payment) holdsUp(i int) bool {
	readers := []int{i}
	for j, r := range m.rules {
		if !slices.ContainsFunc(r.reads, func(read int) bool { return slices.Contains(readers, read) }) {
			continue
		}
		if readers = append(readers, j); r.recording != nil && r.blocked != 0 && m.done-r.blocked >= maxBlocked.Milliseconds() {
			return true
		}
	}
	return false
}

// repeatable reports whether a rule's answer for a missed slot fits the rows around it. It does not if the rule reads its own series
// or a later rule's, since the rows after the gap were built on those before it. Nor if it reads what stays missing, as alerts do.
func (m *payment) repeatable(ctx context.Context, p *pass, d *debt, i int, answered seriesSet) bool {
	r := m.rules[i]
	suspects := slices.DeleteFunc(slices.Concat(r.reads, r.readsAhead), func(j int) bool {
		return j < i && m.rules[j].recording != nil && p.results[j].err == nil && !slices.Contains(d.lost, j)
	})
	reads := r.readsAlerts
	if len(suspects) > 0 && !reads {
		m.match(ctx, func(match matching) {
			reads = slices.ContainsFunc(suspects, func(j int) bool {
				return match.selects(r, m.rules[j].series, d.before[j]) || (j == i && match.selects(r, answered))
			})
		})
	}
	return !reads
}

func (m *payment) list(ctx context.Context) (err error) {
	if m.others == nil {
		m.others, err = m.r.outlinesOf(ctx, m.Tenant)
	}
	return refused(err)
}

// storedRows are the series that have a value at one time, and those that have only a marker.
type storedRows struct{ valued, marked seriesSet }

// compare returns the series with values that are a rule's own, given those of its answer and
// those that it had before, and whether its own rows are from another answer.
func (s storedRows) compare(answered, before seriesSet, others rivals, at int64) (own seriesSet, differs bool) {
	own = seriesSet{}
	for key, set := range s.valued {
		if answered.has(set) || before.has(set) || !others.mayWrite(set, at) {
			own[key], differs = set, differs || !answered.has(set)
		}
	}
	for _, set := range s.marked {
		differs = differs || (answered.has(set) && !others.mayWrite(set, at))
	}
	return own, differs
}

// storedAt reads the rows of one time that may be a recording rule's.
func (m *payment) storedAt(ctx context.Context, p *pass, r *rule, at int64) (storedRows, error) {
	stored, err := m.storedIn(p.reads(ctx), r, at, at)
	return stored, cmp.Or(p.interrupted(ctx), err)
}

// storedIn goes by each series' first row between two times.
func (g *group) storedIn(ctx context.Context, r *rule, from, to int64) (storedRows, error) {
	stored := storedRows{seriesSet{}, seriesSet{}}
	req := query.Request{Tenant: g.Tenant, MinTime: from, MaxTime: to}
	labels.NewBuilder(r.labels).Set(rows.MetricName, r.name).Labels().Range(func(l labels.Label) {
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	err := g.whileVisible(func() error {
		gaps, err := g.r.Reader.Stream(ctx, req, func(s query.Series) error {
			switch s.OnePerTime(); {
			case len(s.Values) == 0 || !r.has(rows.DecodeLabels(s.Labels)):
			case s.Values[0] == value.StaleNaN:
				stored.marked.add(rows.DecodeLabels(s.Labels))
			default:
				stored.valued.add(rows.DecodeLabels(s.Labels))
			}
			return nil
		})
		var doubts Doubts
		doubts.add("recorded rows", gaps)
		return refused(cmp.Or(err, doubts.Refusal))
	})
	return stored, err
}
