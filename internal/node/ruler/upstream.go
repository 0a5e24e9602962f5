package ruler

import (
	"context"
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

// owedFrom has, for each recording rule of a tenant's running groups, the time of the first rows that it has yet to record.
type owedFrom map[source]int64

// noteOwed leaves each rule's for reports.
func (g *group) noteOwed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range g.rules {
		r.owedFrom = g.rowTime(g.done + g.interval())
	}
	for _, d := range g.debts {
		for i := range d.before {
			g.rules[i].owedFrom = min(g.rules[i].owedFrom, g.rowTime(d.slot))
		}
	}
}

// owedBy asks the evaluators of a tenant's groups, at most once a second.
func (r *Ruler) owedBy(ctx context.Context, tenant string, groups []outline) (owedFrom, error) {
	d, _ := r.directoryOf(tenant)
	if err := d.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer d.reading.Release()
	if d.owed != nil && r.rt.Uptime()-d.owedAt < time.Second {
		return d.owed, nil
	}
	heads, owed := make([]head, len(groups)), owedFrom{}
	for i, o := range groups {
		heads[i] = o.head
	}
	for id, state := range r.askEvaluators(ctx, tenant, heads) {
		for i, rule := range state.Rules {
			if owed[source{id, i}] = rule.OwedFrom; rule.OwedFrom == 0 && state.Evaluated != 0 { // a node of 0.7.0 does not say
				owed[source{id, i}] = math.MaxInt64
			}
		}
	}
	if ctx.Err() == nil {
		d.owed, d.owedAt = owed, r.rt.Uptime()
	}
	return owed, ctx.Err()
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

// awaitSources returns a refusal while another group has yet to record what a rule reads at a slot.
func (m *payment) awaitSources(ctx context.Context, i int, slot int64) error {
	sources, err := m.sourcesOf(ctx, i)
	if err == nil && len(sources) > 0 && m.owed == nil {
		m.owed, err = m.r.owedBy(ctx, m.Tenant, m.others)
	}
	if err != nil {
		return refused(err)
	}
	for _, s := range sources {
		// Groups that are due together run side by side, so neither waits for the other's rows of that very time.
		k, _ := slices.BinarySearchFunc(m.others, s.ID, outline.compare)
		if m.owed[s] < min(m.rowTime(slot), slot-m.others[k].offset) {
			return &RefusedError{Err: fmt.Errorf("it reads what %v has yet to record", s.ID), waits: true}
		}
	}
	return nil
}
