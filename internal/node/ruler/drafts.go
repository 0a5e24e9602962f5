package ruler

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// A saved row is final, so a recording waits minutes for a series that is silent. An alert must not. It reads drafts of
// such recordings instead: what their rules give on the rows so far. Only that alert's queries see them.

// maxDrafts bounds the queries for the drafts of one evaluation of a group.
const maxDrafts = 512

var errNoDrafts = errors.New("the rule cannot go by drafts")

// drafter makes the drafts of one pass.
type drafter struct {
	*pass
	// groups has its own, and those whose rules it has compiled.
	groups map[ID]*payment
	// values has each draft once, and heldBytes is their memory. None is made after the uptime until.
	values    map[draftID]promql.Vector
	heldBytes int64
	until     time.Duration
}

type draftID struct {
	source
	at int64
}

// draftRun is the rows that a recording rule has yet to save, as far as an alert needs them. All are times of rows.
type draftRun struct {
	source
	owedFrom, first, last int64
}

// draftPlan has the runs that one alert needs, each after those that it reads.
type draftPlan struct {
	runs     []*draftRun
	bySource map[source]*draftRun
	// silent says that any waits for a silent series.
	silent bool
	visits int
}

// askOnDrafts answers an alerting rule's query, if the recordings that it waits for only wait for silent series.
// The context that it returns has the drafts too.
func (p *pass) askOnDrafts(ctx context.Context, i int) (context.Context, promql.Vector, error) {
	r := p.rules[i]
	if slices.ContainsFunc(r.reads, func(j int) bool { return p.rules[j].alerting != nil && isRefusal(p.results[j].err) }) {
		return nil, nil, errNoDrafts
	}
	if p.drafter == nil {
		p.drafter = &drafter{
			pass: p, groups: map[ID]*payment{p.ID: p.newPayment(0)}, values: map[draftID]promql.Vector{},
			until: p.r.rt.Uptime() + max(p.stored.Every(), firstWithin),
		}
	}
	plan := &draftPlan{bySource: map[source]*draftRun{}}
	unsaved, err := p.drafter.draftFor(ctx, plan, i)
	if err != nil {
		return nil, nil, err
	}
	samples, warnings, err := p.query(query.WithUnsaved(query.AsOfNow(ctx), unsaved), r.expr, time.UnixMilli(p.rowTime(p.slot)))
	p.results[i].warnings, p.results[i].drafted = warnings, plan.bySource
	return query.WithUnsaved(ctx, unsaved), samples, cmp.Or(p.interrupted(ctx), err)
}

func (p *pass) dropDrafts() {
	if p.drafter != nil {
		p.r.memory.release(p.Tenant, &p.drafter.heldBytes)
	}
}

func (d *drafter) draftFor(ctx context.Context, plan *draftPlan, i int) (query.Unsaved, error) {
	ctx, cancel := d.r.rt.WithTimeout(ctx, max(d.until-d.r.rt.Uptime(), 0))
	defer cancel()
	if err := d.plan(ctx, plan, source{d.ID, i}, d.rowTime(d.slot)); err != nil || !plan.silent {
		return nil, cmp.Or(err, errNoDrafts)
	}
	needed := len(d.values)
	for _, run := range plan.runs {
		for at := run.first; at <= run.last; at += d.groups[run.ID].interval() {
			if _, made := d.values[draftID{run.source, at}]; !made {
				needed++
			}
		}
	}
	if needed > maxDrafts {
		return nil, errNoDrafts
	}
	unsaved := query.Unsaved{}
	ctx = query.WithUnsaved(query.AsOfNow(ctx), unsaved)
	for _, run := range plan.runs {
		samples, err := d.rowsOf(ctx, run)
		if err != nil {
			return nil, err
		}
		addTo(unsaved, samples)
	}
	return unsaved, nil
}

// plan adds the runs that a rule reads, when it is evaluated for the times from one on.
func (d *drafter) plan(ctx context.Context, plan *draftPlan, reader source, from int64) error {
	own, m := d.groups[d.ID], d.groups[reader.ID]
	sources, err := m.askSources(ctx, reader.rule)
	if plan.visits++; err != nil || plan.visits > maxDrafts {
		return cmp.Or(err, errNoDrafts)
	}
	r, sources := m.rules[reader.rule], slices.Clone(sources)
	for _, j := range r.reads {
		if m.rules[j].recording != nil {
			sources = append(sources, source{reader.ID, j})
		}
	}
	for _, s := range sources {
		standing := own.standings[s]
		if s.ID == d.ID {
			standing = d.standingOf(s.rule)
		}
		if standing.owedFrom == 0 || standing.senders == awaited {
			return errNoDrafts
		}
		if standing.owedFrom > d.rowTime(d.slot) {
			continue
		}
		g, err := d.groupOf(ctx, s, m.others)
		if err != nil {
			return err
		}
		var reach int64
		d.match(ctx, func(match matching) { reach, _ = match.reach(r.selectors, g.rules[s.rule].output) })
		current := func(at int64) int64 { return g.rowTime(g.slotAt(min(at+g.schedule().offset, d.slot))) }
		run := &draftRun{s, standing.owedFrom, current(max(from-reach, standing.owedFrom)), current(d.rowTime(d.slot))}
		known := plan.bySource[s]
		if run.last < run.owedFrom || (known != nil && known.first <= run.first) {
			continue
		}
		plan.bySource[s], plan.silent = cmp.Or(known, run), plan.silent || standing.senders == mute
		plan.bySource[s].first = run.first
		if err := d.plan(ctx, plan, s, run.first); err != nil {
			return err
		}
		if known == nil {
			plan.runs = append(plan.runs, run)
		}
	}
	return nil
}

// standingOf returns that of one of the group's own rules, as the pass has left it.
func (p *pass) standingOf(i int) standing {
	s := standing{owedFrom: math.MaxInt64}
	if k := slices.IndexFunc(p.debts, func(d *debt) bool { return d.owes(i) }); k >= 0 {
		s = standing{owedFrom: p.rowTime(p.debts[k].slot), senders: p.sendersOf(p.rules[i], p.r.wallTime().UnixMilli())}
	} else if isRefusal(p.results[i].err) {
		s = standing{owedFrom: p.rowTime(p.slot), senders: awaited}
	}
	return s
}

// groupOf returns the group of a source, with no state unless it is the pass's own.
func (d *drafter) groupOf(ctx context.Context, s source, others []outline) (*group, error) {
	if d.groups[s.ID] == nil {
		k, _ := slices.BinarySearchFunc(others, s.ID, outline.compare)
		found, err := d.r.readGroups(ctx, []head{others[k].head}, new(Doubts))
		if len(found) == 0 {
			return nil, cmp.Or(err, errGone)
		}
		g := &group{ID: s.ID, r: d.r, key: others[k].key, stored: found[0]}
		if err := d.charge(compiledBytes(g.stored.Group)); err != nil {
			return nil, err
		}
		if g.rules, err = compile(g.stored.Group); err != nil {
			return nil, err
		}
		g.match(ctx, func(m matching) { m.link(g.rules) })
		d.groups[s.ID] = g.newPayment(0)
		d.groups[s.ID].others = others
	}
	return d.groups[s.ID].group, ctx.Err()
}

func (d *drafter) charge(bytes int64) error {
	return d.r.memory.change(d.Tenant, &d.heldBytes, d.heldBytes+bytes)
}

// rowsOf returns a run's values and markers. The rule's answer for its last saved slot tells which series those may end.
func (d *drafter) rowsOf(ctx context.Context, run *draftRun) (all promql.Vector, _ error) {
	step := d.groups[run.ID].interval()
	before, err := d.valuesOf(ctx, draftID{run.source, run.owedFrom - step})
	for at := run.first; at <= run.last && err == nil; at += step {
		var values promql.Vector
		values, err = d.valuesOf(ctx, draftID{run.source, at})
		all, before = seriesOf(before, nil).without(seriesOf(values, nil)).mark(append(all, values...), at), values
	}
	return all, err
}

func (d *drafter) valuesOf(ctx context.Context, id draftID) (promql.Vector, error) {
	if values, made := d.values[id]; made {
		return values, nil
	}
	g := d.groups[id.ID]
	values, _, err := g.query(ctx, g.rules[id.rule].expr, time.UnixMilli(id.at))
	if err == nil {
		values, err = g.relabel(ctx, g.rules[id.rule], values, id.at, g.stored.Limit)
	}
	bytes := seriesOf(values, nil).bytes()
	for _, s := range values {
		if s.H != nil {
			bytes += 2 * int64(s.H.Size())
		}
	}
	if err = cmp.Or(err, d.charge(bytes)); err == nil {
		d.values[id] = values
	}
	return values, err
}

func addTo(unsaved query.Unsaved, samples promql.Vector) {
	for _, s := range samples {
		series := rows.EncodeLabels(s.Metric)
		if unsaved[series] == nil {
			unsaved[series] = new(rows.Samples)
		}
		if extra := (rows.Extra{FloatHistogram: s.H}); s.H != nil {
			unsaved[series].Append(s.T, extra.Value(), rows.EncodeExtra(extra))
		} else {
			unsaved[series].Append(s.T, math.Float64bits(s.F), "")
		}
	}
	for _, series := range unsaved {
		series.Normalize()
	}
}
