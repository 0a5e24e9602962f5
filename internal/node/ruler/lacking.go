package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// A rule does not read a recording at a time for which that lacks rows. This file has what a group makes of shortfalls.go.

// isShortfall reports whether a refusal may last while other rules run. An outage and the wait after it hold all of them.
func (e *RefusedError) isShortfall() bool {
	if e == nil || e.waits || e == errHidden || e == errTenantChanged {
		return e != nil && e.via != nil
	}
	gaps, isGap := errors.AsType[*query.GapError](e)
	return e.Limit || (isGap && !lacksNodes(gaps.Gaps))
}

// noteShortfall begins, renews or ends that of a recording rule, by its result.
func (p *pass) noteShortfall(r *rule, result *result) {
	if r.recording == nil {
		return
	}
	at, lack := p.rowTime(p.slot), result.lack()
	next := span{From: at, To: p.slot + p.interval() + shortfallLapse.Milliseconds(), Partial: isShort(result.err)}
	if lack.isShortfall() {
		next.Via = lack.via
	} else if !next.Partial {
		if result.answered && result.saved {
			p.endShortfall(r, at)
		}
		return
	}
	s, old := shortfall{Tenant: p.Tenant, Metric: r.name, Rule: r.noteID, Group: p.key.Lo}, p.r.shortfalls.of(p.Tenant, r)
	known := old != nil && old.isCurrent(p.slot)
	if known {
		s = *old
		s.Shared = maps.Clone(old.Shared)
	}
	for _, set := range []seriesSet{r.series, result.series} {
		for _, series := range set {
			if !known {
				s.Shared, known = series.Map(), true
			}
			maps.DeleteFunc(s.Shared, func(name, value string) bool { return series.Get(name) != value })
		}
	}
	if known { // a rule that has no series, and is not known to have had any, misleads no reader
		s.Spans = s.continuedBy(next)
		p.r.announce(s)
	}
}

// endShortfall ends a rule's at a time, if it has one.
func (g *group) endShortfall(r *rule, at int64) {
	if old := g.r.shortfalls.of(g.Tenant, r); old.lastsPast(at) {
		s := *old
		s.Spans = old.spansBefore(at)
		g.r.announce(s)
	}
}

// endShortfalls ends those of the group's rules, but for some that stay.
func (g *group) endShortfalls(staying []*rule) {
	for _, r := range g.rules {
		if !slices.ContainsFunc(staying, func(other *rule) bool { return other.noteID == r.noteID }) {
			g.endShortfall(r, g.r.wallTime().UnixMilli())
		}
	}
}

// readsShort returns a refusal if a rule cannot do with some of a source's series. An alert that judges each series by itself can, and
// gets a warning. Otherwise all the alerts on a recording would be blind for as long as the tenant is at its limit.
func (p *pass) readsShort(m matching, i int, source output, via []uint64) *RefusedError {
	r, text := p.rules[i], fmt.Sprintf("it reads the rule %.100q, which could not save all its series", source.name)
	if r.recording != nil || slices.ContainsFunc(r.selectors, func(s selector) bool { return s.needsAll && m.mayRead(s, source) }) {
		return &RefusedError{Err: errors.New(text), Limit: true, waits: true, via: via}
	}
	if !slices.Contains(p.results[i].cautions, text) {
		p.results[i].cautions = append(p.results[i].cautions, text)
	}
	return nil
}

// awaitsShort returns a refusal if a rule needs all the series of an earlier one, which has saved only some.
func (p *pass) awaitsShort(ctx context.Context, i, j int) (err error) {
	if source := p.rules[j]; isShort(p.results[j].err) || (!p.results[j].evaluated && isShort(source.err)) {
		p.match(ctx, func(m matching) {
			if refusal := p.readsShort(m, i, source.output, []uint64{source.noteID}); refusal != nil {
				err = refusal
			}
		})
	}
	return err
}

// awaitsShortfalls returns a refusal if a rule names a recording of another group, or a later one of its own, that lacks rows at the slot's time.
func (p *pass) awaitsShortfalls(ctx context.Context, i int) (err error) {
	r, at := p.rules[i], p.rowTime(p.slot)
	named := r.named()
	all := p.r.shortfalls.namedBy(p.Tenant, named)
	if len(all) == 0 {
		return nil
	}
	p.reading = nil // the rows that have ended one may be newer
	p.match(ctx, func(m matching) {
		for _, s := range all {
			k, source := slices.IndexFunc(s.Spans, func(some span) bool { return some.From <= at && at < some.To }), output{s.Metric, []string{s.Metric}, s.Shared}
			if k < 0 || slices.Contains(s.Spans[k].Via, r.noteID) || !m.reads(named, source) ||
				(s.Group == p.key.Lo && !slices.ContainsFunc(r.laterSources, func(j int) bool { return p.rules[j].noteID == s.Rule })) {
				continue
			}
			via := append(slices.Clip(s.Spans[k].Via), s.Rule)
			refusal := &RefusedError{Err: fmt.Errorf("it reads the rule %.100q, which could not be evaluated", s.Metric), Limit: true, waits: true, via: via}
			if s.Spans[k].Partial {
				refusal = p.readsShort(m, i, source, via)
			}
			if refusal != nil {
				refusal.pending, err = s.lastsPast(p.slot), refusal
				return
			}
		}
	})
	return err
}
