package ruler

import (
	"context"
	"slices"
	"time"
)

// Recordings that were missed are made up between the evaluations that are due, oldest first. Alerts are never evaluated for the past.

const (
	// makeUpSpan and maxDebts bound what a group makes up, by age and by the number of slots.
	makeUpSpan, maxDebts = time.Hour, 720
	// firstWithin is the longest that an evaluation is put off for them.
	firstWithin = 5 * time.Second
	// maxRefusals is how many refused slots end the making up until the next evaluation.
	maxRefusals = 4
)

// debt is a slot that some recording rules have missed.
type debt struct {
	slot int64
	// before has, for each of those rules, series that it recorded before the slot.
	before map[int]seriesSet
	// guessed says that the slot only has no rows, and that no other has any either.
	guessed bool
}

// owe notes a slot as missed by some of the recording rules.
func (g *group) owe(slot int64, missed func(rule int) bool) {
	var before map[int]seriesSet
	for i, r := range g.rules {
		if r.recording != nil && missed(i) {
			if before == nil {
				before = map[int]seriesSet{}
			}
			before[i] = r.series
		}
	}
	if before != nil {
		g.debts = append(g.debts, debt{slot: slot, before: before})
		g.r.metrics.owed.Inc()
	}
	oldest := g.oldestOwed(slot)
	g.dropDebts(func(d debt) bool {
		if d.slot < oldest && !d.guessed {
			g.r.metrics.givenUp.Inc()
		}
		return d.slot < oldest
	})
}

// oldestOwed returns the first slot that is still made up when another is due.
func (g *group) oldestOwed(due int64) int64 {
	return due - g.interval()*min(max(makeUpSpan.Milliseconds()/g.interval(), 2), maxDebts)
}

func (g *group) dropDebts(drop func(debt) bool) {
	had := len(g.debts)
	if g.debts = slices.DeleteFunc(g.debts, drop); len(g.debts) != had {
		g.r.metrics.owed.Sub(float64(had - len(g.debts)))
	}
}

func (g *group) forgetDebts() { g.dropDebts(func(debt) bool { return true }) }

func everyRule(int) bool { return true }

// skipTo notes that the slots up to one have not been evaluated when they were due.
func (g *group) skipTo(last int64) {
	if last > g.done {
		g.r.metrics.skipped.Add(float64((last - g.done) / g.interval()))
	}
	for slot := max(g.done+g.interval(), g.oldestOwed(last)); slot <= last; slot += g.interval() {
		g.owe(slot, everyRule)
	}
}

// oweGaps replaces the debts with the slots between two times that have no rows. In other slots, a rule owes
// one in which its metric has no row and has not been marked stale, which an empty answer would have done.
func (g *group) oweGaps(recorded *trace, after, last int64) {
	g.forgetDebts()
	running := make([]bool, len(g.rules))
	for slot := max(g.slotAt(after)+g.interval(), g.oldestOwed(last)); slot <= last; slot += g.interval() {
		g.owe(slot, func(i int) bool {
			valued, hasRow := recorded.valued[g.rules[i].name()][slot]
			if hasRow {
				running[i] = valued
			}
			return !recorded.slots[slot] || (!hasRow && running[i])
		})
	}
	for i := range g.debts {
		g.debts[i].guessed = len(recorded.slots) == 0
	}
}

// lacks reports whether a rule would, at a slot, look back to one that another rule still owes.
func (g *group) lacks(r *rule, other int, slot int64) bool {
	reach, looksBack := r.reach[other]
	return looksBack && slices.ContainsFunc(g.debts, func(d debt) bool {
		_, owes := d.before[other]
		return owes && d.slot < slot && slot-d.slot < reach+g.interval()
	})
}

// makeUpFirst pays debts before a slot is evaluated, if one of its rules would have to wait for them.
func (g *group) makeUpFirst(ctx context.Context, slot int64) {
	if slices.ContainsFunc(g.rules, func(r *rule) bool {
		return slices.ContainsFunc(r.reads, func(other int) bool { return g.lacks(r, other, slot) })
	}) {
		g.payDebts(ctx, min(g.stored.Every()/2, firstWithin))
	}
}

// makeUp pays debts for at most some time, unless the rules that owe them fail at present too.
func (g *group) makeUp(ctx context.Context, within time.Duration) {
	if len(g.debts) == 0 || within <= 0 || g.began.IsZero() {
		return
	}
	// Rules that record nothing now, and seem never to have, are taken to have missed nothing.
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.recording != nil && (len(r.series) > 0 || r.err != nil) }) {
		g.dropDebts(func(d debt) bool { return d.guessed })
	}
	g.payDebts(ctx, within)
}

func (g *group) payDebts(ctx context.Context, within time.Duration) {
	ctx, cancel := g.r.rt.WithTimeout(ctx, within)
	defer cancel()
	for left, refusals := len(g.debts), 0; left > 0 && refusals < maxRefusals && len(g.changed) == 0; left-- {
		place, err := g.r.makingUp.Take(ctx, g.Tenant)
		if err != nil {
			return
		}
		d := g.debts[0]
		g.debts = g.debts[1:]
		refused := g.pay(ctx, d)
		if place.Leave(); refused {
			refusals++
		}
		if len(d.before) > 0 {
			g.debts = append(g.debts, d) // behind the others, since a hole may refuse just this one
		} else {
			g.r.metrics.owed.Dec()
		}
	}
}

// pay evaluates a debt's rules, takes those out of it that need not be tried again, and reports whether any was refused.
func (g *group) pay(ctx context.Context, d debt) (refused bool) {
	p, next := g.newPass(d.slot), map[int]seriesSet{}
	if len(g.debts) > 0 && g.debts[0].slot == d.slot+g.interval() {
		next = g.debts[0].before
	}
	for i, r := range g.rules {
		before, owes := d.before[i]
		switch {
		case !owes:
		case isRefusal(r.err):
			p.results[i].err = r.err
		default:
			p.evaluate(ctx, i, before)
			refused = refused || isRefusal(p.results[i].err)
			if _, owesNext := next[i]; !owesNext && d.slot < g.done && p.results[i].err == nil { // the next slot knew nothing of these series
				p.unsaved = p.results[i].series.mark(p.unsaved, r.series, g.rowTime(d.slot+g.interval()))
			}
		}
	}
	p.save(ctx)
	for i, result := range p.results {
		if _, owes := d.before[i]; !owes || isRefusal(result.err) || (result.err != nil && ctx.Err() != nil) {
			continue
		}
		if _, owesNext := next[i]; owesNext && result.saved {
			next[i] = result.series
		} else if d.slot == g.done && result.saved {
			g.locked(func() { g.rules[i].series = result.series })
		}
		if delete(d.before, i); len(d.before) == 0 {
			g.r.metrics.madeUp.Inc()
		}
	}
	return refused
}
