package ruler

import (
	"context"
	"slices"
	"time"
)

// resumeFrom is the shortest interval of a group whose alerts resume between its slots.
const resumeFrom = 15 * time.Second

// resumeAlerts evaluates the present slot's alerting rules that have waited for senders, and reports whether any had yet to be.
func (g *group) resumeAlerts(ctx context.Context) bool {
	m, p := g.newPayment(0), g.newPass(g.done)
	waited := func(r *rule) bool { return r.alerting != nil && isWait(r.err) && len(r.readsAhead) == 0 }
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return m.now < g.waitOf(r, m.now).holdsUntil()+maxCatchUp.Milliseconds() }) {
		return false
	}
	if g.stored.Every() < resumeFrom || g.finished != p.slot || g.slotAt(m.now) != p.slot || !slices.ContainsFunc(g.rules, waited) {
		return false
	}
	place, err := g.r.evaluating.Take(ctx, g.Tenant)
	if err != nil {
		return false
	}
	defer place.Leave()
	var resumed []int
	p.resumes = true
	for i, r := range g.rules {
		switch {
		case g.owes(i, p.slot):
			p.results[i].err = errResuming
		case waited(r) && m.now >= g.waitOf(r, m.now).end() && m.awaitSources(ctx, i, p.slot) == nil:
			p.evaluate(ctx, i)
			resumed = append(resumed, i)
		case r.alerting != nil:
			p.results[i].err = r.err
		}
	}
	p.save()
	for _, i := range resumed {
		p.conclude(i)
	}
	return true
}
