package ruler

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Groups miss their slots together, and each makes up its own. A rule that reads another group's recordings waits for those first.

// source is a recording rule of another group.
type source struct {
	ID
	rule int
}

// standing is how far a recording rule has come. It is zero if no node runs the rule.
type standing struct {
	// owedFrom is the time of the first rows that it has yet to record. worked is when its last evaluation began, unless that failed.
	owedFrom, worked int64
	// held says that it has yet to record its last slot, since its group waits for senders.
	held bool
}

// untold is the owedFrom of a rule on a node of 0.7.0.
const untold = math.MaxInt64

// noteOwed leaves each rule's for reports.
func (g *group) noteOwed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.rules {
		r.owedFrom, r.held = g.rowTime(g.done+g.interval()), false
	}
	resuming := slices.ContainsFunc(g.rules, func(r *rule) bool { return errors.Is(r.err, errBacklog) || errors.Is(r.err, errResuming) })
	for _, d := range g.debts {
		for i := range d.before {
			r := g.rules[i]
			r.owedFrom, r.held = min(r.owedFrom, g.rowTime(d.slot)), resuming && d.slot == g.done && isWait(r.err)
		}
	}
}

// standingsOf asks the evaluators of a tenant's groups, at most once a second.
func (r *Ruler) standingsOf(ctx context.Context, tenant string, groups []outline) (map[source]standing, error) {
	d, _ := r.directoryOf(tenant)
	if err := d.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer d.reading.Release()
	if d.standings != nil && r.rt.Uptime()-d.heard < time.Second {
		return d.standings, nil
	}
	heads, standings := make([]head, len(groups)), map[source]standing{}
	for i, o := range groups {
		heads[i] = o.head
	}
	for id, state := range r.askEvaluators(ctx, tenant, heads) {
		for i, rule := range state.Rules {
			s := standing{owedFrom: rule.OwedFrom, held: rule.Held}
			if rule.OwedFrom == 0 && state.Evaluated != 0 && !state.Waits {
				s.owedFrom = untold
			}
			if rule.Error == "" {
				s.worked = rule.Evaluated
			}
			standings[source{id, i}] = s
		}
	}
	if ctx.Err() == nil {
		d.standings, d.heard = standings, r.rt.Uptime()
	}
	return standings, ctx.Err()
}

// sourcesOf returns the rules of other groups whose recordings a rule names.
func (m *payment) sourcesOf(ctx context.Context, i int) ([]source, error) {
	sources, known := m.sources[i]
	named := slices.DeleteFunc(slices.Clone(m.rules[i].selectors), func(s selector) bool { return !s.hasName() })
	if known || len(named) == 0 {
		return sources, nil
	}
	if err := m.list(ctx); err != nil {
		return nil, err
	}
	m.match(ctx, func(match matching) {
		for _, o := range m.others {
			for j, written := range o.outputs {
				// Namesakes that may read their own series would all wait for each other.
				if o.ID == m.ID || written.metrics[0] != written.name || (written.name == m.rules[i].name && slices.Contains(m.rules[i].readsAhead, i) && written.overlaps(m.rules[i].output)) {
					continue
				}
				if _, reads := match.reach(named, written); reads {
					sources = append(sources, source{o.ID, j})
				}
			}
		}
	})
	m.sources[i] = sources
	return sources, nil
}

// askSources returns a rule's, once their standings are known.
func (m *payment) askSources(ctx context.Context, i int) ([]source, error) {
	sources, err := m.sourcesOf(ctx, i)
	if err == nil && len(sources) > 0 && m.standings == nil {
		m.standings, err = m.r.standingsOf(ctx, m.Tenant, m.others)
	}
	return sources, err
}

// awaitSources returns a refusal while another group has yet to record what a rule reads at a slot.
func (m *payment) awaitSources(ctx context.Context, i int, slot int64) error {
	sources, err := m.askSources(ctx, i)
	if err != nil {
		return refused(err)
	}
	for _, s := range sources {
		// Groups that are due together run side by side, so neither waits for the other's rows of that very time.
		k, _ := slices.BinarySearchFunc(m.others, s.ID, outline.compare)
		if m.standings[s].owedFrom < min(m.rowTime(slot), slot-m.others[k].offset) {
			return &RefusedError{Err: fmt.Errorf("it reads what %v has yet to record", s.ID), waits: true}
		}
	}
	return nil
}

var errSourceLimited = &RefusedError{Err: errors.New("it reads what a limit has kept another group from recording"), Limit: true, waits: true}

// outrunsSources reports whether a recording rule would resume before those that it reads, just after a limit has refused the writes of both.
func (g *group) outrunsSources(ctx context.Context, i int, slot int64) bool {
	if r := g.rules[i]; r.recording == nil || slot-r.limited > 2*min(g.interval(), maxCatchUp.Milliseconds()) {
		return false
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, firstWithin)
	defer cancel()
	return isWait(g.newPayment(0).awaitSources(ctx, i, slot))
}
