package ruler

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// A recording, and an alert's rows in ALERTS, have a gap where the rule has waited. Its readers must not take that for an absence. One that
// stands after it in its group waits with it. For any other reader it is a source: after an outage, the reader resumes once its sources have rows again.

// maxSourcesLate is how long readers wait once no group that they depend on waits for senders. It ends the wait of rules that read each other.
const maxSourcesLate = 5 * time.Minute

var (
	errSourceHeld = &RefusedError{Err: errors.New("after an outage, the rule waits for a recording that it reads to resume"), waits: true, holds: true}
	errSourceGap  = &RefusedError{Err: errors.New("an outage has left a gap at that time in a recording that the rule reads"), waits: true, holds: true, lasts: true}
)

// source is a rule, by its place in its group.
type source struct {
	groups.ID
	rule int
}

// standing is how far a rule has come, in Unix milliseconds. It is zero if no node runs the rule.
type standing struct {
	// next is the time of the first rows that it may yet record. worked is when its last evaluation began, unless that failed.
	next, worked int64
	// held says that it has not recorded since an outage. resumed is the time of its first rows after the last, or 0.
	held    bool
	resumed int64
	// waitEnd is when the wait for senders ends that holds it.
	waitEnd int64
}

// standingsOf asks the evaluators of a tenant's groups, at most once a second.
func (r *Ruler) standingsOf(ctx context.Context, tenant string, outlines []outline) (map[source]standing, error) {
	d, _ := r.directoryOf(tenant)
	if err := d.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer d.reading.Release()
	if d.standings != nil && r.rt.Uptime()-d.heard < time.Second {
		return d.standings, nil
	}
	heads, standings := make([]groups.Head, len(outlines)), map[source]standing{}
	for i, o := range outlines {
		heads[i] = o.Head
	}
	for id, state := range r.askEvaluators(ctx, tenant, heads) {
		for i, rule := range state.Rules {
			s := standing{next: rule.OwedFrom, held: rule.Held, resumed: rule.Resumed}
			if rule.Error == "" {
				s.worked = rule.Evaluated
			}
			if rule.Held {
				s.waitEnd = state.WaitEnd
			}
			standings[source{id, i}] = s
		}
	}
	if ctx.Err() == nil {
		d.standings, d.heard = standings, r.rt.Uptime()
	}
	return standings, ctx.Err()
}

// waitEnd returns the end of the last wait for senders of the group, or of one that it depends on.
func (g *group) waitEnd() int64 { return max(g.wait.Over(), g.sourcesWait) }

// awaitsSources returns a refusal if a rule would read the gap that an outage has left in one of its sources.
func (p *pass) awaitsSources(ctx context.Context, i int, now int64) (gap error) {
	r := p.rules[i]
	if r.sourcesResumed == p.wait.OutageEnded() || now < p.resumesAt(r) || now > p.waitEnd()+maxSourcesLate.Milliseconds() {
		return nil
	}
	if slices.ContainsFunc(r.laterSources, func(j int) bool { return p.rules[j].held }) {
		gap = errSourceHeld
	}
	sources, err := p.sourcesOf(ctx, i)
	if err == nil && len(sources) > 0 && p.standings == nil {
		p.standings, err = p.r.standingsOf(ctx, p.Tenant, p.others)
	}
	for _, source := range sources {
		s := p.standings[source]
		if p.sourcesWait = max(p.sourcesWait, s.waitEnd); s.resumed > p.rowTime(p.slot) {
			gap = errSourceGap
		} else if gap == nil && (s.held || s.next == 0) {
			gap = errSourceHeld
		}
	}
	if err == nil && gap == nil {
		r.sourcesResumed = p.wait.OutageEnded()
	}
	return gap
}

// sourcesOf returns the rules of other groups whose series a rule names.
func (p *pass) sourcesOf(ctx context.Context, i int) (sources []source, err error) {
	r, named := p.rules[i], p.rules[i].named()
	if len(named) == 0 {
		return nil, nil
	}
	if p.others == nil {
		if p.others, err = p.r.outlinesOf(ctx, p.Tenant); err != nil {
			return nil, err
		}
	}
	p.match(ctx, func(match matching) {
		for _, o := range p.others {
			for j, written := range o.outputs {
				// Namesakes that may read their own series would all wait for each other.
				if o.ID == p.ID || (written.name == r.name && slices.Contains(r.readsAhead, i) && written.overlaps(r.output)) {
					continue
				}
				if match.reads(named, written) {
					sources = append(sources, source{o.ID, j})
				}
			}
		}
	})
	return sources, nil
}
