package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// A group's state is in the rows that it has recorded. They are told from other groups' by their times, which are its slots.

// recallSpan is how far back a node looks for them, unless two intervals are longer.
const recallSpan = time.Hour

func (s schedule) recalledFrom(now int64) int64 {
	return now - max(recallSpan.Milliseconds(), 2*s.interval)
}

// trace is what a group has recorded.
type trace struct {
	schedule
	// live has the series that have not been marked stale, each with its last row.
	live map[string]promql.Sample
	// slots has those with any row.
	slots map[int64]bool
	// valued has, for each metric, the slots at which it has a row, and whether any of those is more than a stale marker.
	valued map[string]map[int64]bool
	bytes  int64
	// Doubts are of the last slots only. A gap before those leaves the present known.
	Doubts
}

// latest returns the last slot with any row, or 0.
func (t *trace) latest() (latest int64) {
	for slot := range t.slots {
		latest = max(latest, slot)
	}
	return latest
}

func oneOf(name string, values []string) *labels.Matcher {
	quoted := make([]string, len(values))
	for i, v := range values {
		quoted[i] = regexp.QuoteMeta(v)
	}
	slices.Sort(quoted)
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(slices.Compact(quoted), "|"))
}

// readTrace reads the rows of the slots from one time to another.
func (g *group) readTrace(ctx context.Context, on schedule, from, to int64, matchers ...*labels.Matcher) (*trace, error) {
	t := &trace{schedule: on, live: map[string]promql.Sample{}, slots: map[int64]bool{}, valued: map[string]map[int64]bool{}}
	offset := on.offset
	req := query.Request{Tenant: g.Tenant, Matchers: matchers, MinTime: from - offset, MaxTime: to - offset, Partial: true}
	gaps, err := g.r.Reader.Stream(ctx, req, func(s query.Series) error {
		s.OnePerTime()
		last, live := t.live[s.Labels]
		metric := rows.LabelValue(s.Labels, rows.MetricName)
		if t.valued[metric] == nil {
			t.valued[strings.Clone(metric)] = map[int64]bool{}
		}
		valued := t.valued[metric]
		for i, at := range s.Times {
			slot, stale := at+offset, s.Values[i] == value.StaleNaN
			if own := on.slotAt(slot) == slot; own || stale {
				live, last.T, last.F = !stale, slot, math.Float64frombits(s.Values[i])
				if own {
					t.slots[slot], valued[slot] = true, valued[slot] || !stale
				}
			}
		}
		if delete(t.live, s.Labels); live {
			last.Metric = rows.DecodeLabels(s.Labels)
			t.live[strings.Clone(s.Labels)], t.bytes = last, t.bytes+2*int64(len(s.Labels))
		}
		if t.bytes > g.r.memory.most {
			return errNoMemory
		}
		return nil
	})
	recent := on.slotAt(to) - 2*on.interval - 2*silenceLimit.Milliseconds() - offset
	gaps.List = slices.DeleteFunc(gaps.List, func(gap query.Gap) bool { return gap.MaxTime < recent && gaps.Omitted == 0 })
	t.add("the rows that hold the group's state", gaps)
	return t, err
}

// readAlerts reads the rows of the group's alerts. Until it has recorded any since a change, the latest are at the slots of a former version.
func (g *group) readAlerts(ctx context.Context, now int64, names []string) (*trace, error) {
	read := func(on schedule) (*trace, error) {
		return g.readTrace(ctx, on, on.recalledFrom(now), now, named(alertsMetric, alertsSinceMetric), oneOf(labels.AlertName, names))
	}
	t, err := read(g.scheduleOf(g.stored))
	if err != nil {
		return nil, err
	}
	var doubts Doubts
	replaced, from := g.stored.version.time(), t.recalledFrom(now)
	for _, v := range g.stored.former {
		if v.deleted() || replaced < from || t.latest() >= replaced {
			break
		}
		found, err := g.r.readGroups(ctx, []head{{ID: g.ID, version: v}}, &doubts)
		if err != nil {
			return nil, err
		}
		if replaced = v.time(); len(found) == 0 || g.scheduleOf(found[0]) == t.schedule {
			continue
		}
		former, err := read(g.scheduleOf(found[0]))
		if err != nil {
			return nil, err
		}
		if doubts.Refusal = cmp.Or(doubts.Refusal, t.Refusal, former.Refusal); former.latest() > t.latest() {
			t = former
		}
	}
	t.Refusal = cmp.Or(t.Refusal, doubts.Refusal)
	return t, nil
}

// of returns, in order, the live series of a metric that have all the plain labels of a rule.
func (t *trace) of(metric string, r *rule) (found []promql.Sample) {
	for sample := range maps.Values(t.live) {
		matches := sample.Metric.Get(rows.MetricName) == metric && (r.alerting == nil || sample.Metric.Get(labels.AlertName) == r.name())
		r.labels.Range(func(l labels.Label) {
			varies := r.alerting != nil && (strings.Contains(l.Value, "{{") || l.Name == labels.AlertName)
			matches = matches && (varies || sample.Metric.Get(l.Name) == l.Value)
		})
		if matches {
			found = append(found, sample)
		}
	}
	slices.SortFunc(found, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	return found
}

// recall takes the group's state from its rows. If those may be short it returns why, and uses them only for want of any other state.
func (g *group) recall(ctx context.Context) error {
	now, doubt := g.r.View.Clock.Now()
	if doubt != nil {
		now = g.r.rt.Now()
	}
	recorded, alerted := g.names()
	to, changed := now.UnixMilli(), min(g.stored.version.time(), now.UnixMilli())
	from := g.scheduleOf(g.stored).recalledFrom(to)
	recordings, alerts := new(trace), new(trace)
	var err error
	if len(alerted) > 0 {
		alerts, err = g.readAlerts(ctx, to, alerted)
	}
	if len(recorded) > 0 && err == nil {
		recordings, err = g.readTrace(ctx, g.scheduleOf(g.stored), max(from, changed-2*g.interval()), to, named(recorded...))
	}
	if err != nil {
		return err
	}
	unsure := cmp.Or(doubt, alerts.Refusal, recordings.Refusal)
	if unsure != nil && g.hasState() {
		return unsure
	}
	for _, r := range g.rules {
		if r.recording != nil {
			r.series = seriesOf(recordings.of(r.name(), r), nil)
		} else {
			g.recallAlerts(ctx, r, alerts)
		}
	}
	// The slot that is due is evaluated at once, unless that has been done.
	due := g.slotAt(to)
	g.done = max(g.slotAt(max(alerts.latest(), recordings.latest(), changed)), due-g.interval())
	g.oweGaps(recordings, max(from, changed), g.done)
	return unsure
}

// names returns those of the group's recording rules, and of its alerting rules.
func (g *group) names() (recorded, alerted []string) {
	for _, r := range g.rules {
		if r.recording != nil {
			recorded = append(recorded, r.name())
		} else {
			alerted = append(alerted, r.name())
		}
	}
	return recorded, alerted
}

func (g *group) hasState() bool {
	return slices.ContainsFunc(g.rules, func(r *rule) bool { return r.answered != 0 })
}

func (g *group) recallAlerts(ctx context.Context, r *rule, t *trace) {
	const stateLabel = "alertstate"
	states, starts := t.of(alertsMetric, r), t.of(alertsSinceMetric, r)
	bare := func(s promql.Sample, drop ...string) labels.Labels {
		return labels.NewBuilder(s.Metric).Del(rows.MetricName).Del(drop...).Labels()
	}
	firing := map[uint64]bool{}
	for _, s := range states {
		if s.Metric.Get(stateLabel) == rules.StateFiring.String() {
			firing[bare(s, stateLabel).Hash()] = true
		}
	}
	// Alerts that the rule has dropped, as over its limit, or whose markers were not saved, are older than its others.
	var answered int64
	for _, s := range starts {
		answered = max(answered, s.T)
	}
	var alerts []*rules.Alert
	e, annotations, values := &expansion{group: g, at: time.UnixMilli(answered)}, map[uint64]labels.Labels{}, map[uint64]float64{}
	if answered != 0 && t.Refusal == nil { // no row has the alerts' values and annotations
		samples, _, err := g.r.Query(ctx, g.Tenant, r.expr, time.UnixMilli(g.rowTime(answered)))
		if err == nil {
			_, err = g.newPass(answered).label(ctx, r.alerting, samples, annotations)
		}
		for i := 0; i < len(samples) && err == nil; i++ {
			values[samples[i].Metric.Hash()] = samples[i].F
		}
	}
	for _, s := range starts {
		if s.T < answered {
			continue
		}
		// The row has the whole seconds of the slot at which the alert began.
		began := int64(s.F) * 1000
		began = max(began, t.slotAt(began+999))
		a := &rules.Alert{State: rules.StatePending, Labels: bare(s), Value: math.NaN(), ActiveAt: time.UnixMilli(began).UTC()}
		if firing[bare(s, stateLabel).Hash()] {
			waited := time.Duration(r.For).Milliseconds()
			a.State, a.FiredAt = rules.StateFiring, time.UnixMilli(min(t.slotAt(began+waited+t.interval-1), s.T)).UTC()
			a.ValidUntil = time.UnixMilli(s.T).Add(validFor * resendDelay)
		}
		if v, found := values[a.Labels.Hash()]; found {
			a.Value, a.Annotations = v, annotations[a.Labels.Hash()]
		} else {
			a.Annotations = e.annotations(ctx, r.alerting, promql.Sample{Metric: a.Labels, F: a.Value})
		}
		alerts = append(alerts, a)
	}
	r.series, r.answered = seriesOf(append(states, starts...), nil), answered
	g.locked(func() { r.alerting.restore(alerts) })
}
