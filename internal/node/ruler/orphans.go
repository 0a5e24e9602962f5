package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// After late rows, no repeated query may show whose a recorded series is. It has ended, whoever's
// it was, once every rule that may have written its last row has answered again and left it with no other.

// orphansEvery is how often a group looks whether that is so.
const orphansEvery = 3 * time.Second

// orphans are the series of that kind whose last rows are of one time.
type orphans struct {
	rule   *rule
	series seriesSet
	last   int64
	// writers are the rules that they may be from, and next is the time by which all of those have had another slot.
	writers rivals
	next    int64
	// found and looked are uptimes.
	found, looked time.Duration
}

// noteOrphans adds those of a recording rule, which is the i-th of its group, or with -1 no longer runs.
func (o *ownRows) noteOrphans(i int) {
	if o.rule.recording == nil || !o.listed {
		return
	}
	byTime := map[int64]*orphans{}
	outside := slices.DeleteFunc(slices.Clone(o.rivals), func(r rival) bool { return r.schedule == always })
	for _, e := range o.doubted {
		if e.irregular || e.continued || !outside.mayWrite(e.Metric, e.T) {
			continue
		}
		if byTime[e.T] == nil {
			byTime[e.T] = &orphans{rule: o.rule, series: seriesSet{}, last: e.T, next: e.T + o.interval(), found: o.r.rt.Uptime()}
		}
		byTime[e.T].series.add(e.Metric)
	}
	for _, at := range slices.Sorted(maps.Keys(byTime)) {
		set := byTime[at]
		for _, r := range outside {
			if r.dates(at) {
				set.writers, set.next = append(set.writers, r), max(set.next, at+r.interval)
			}
		}
		if i >= 0 {
			set.writers = append(set.writers, rival{o.rule.output, o.schedule(), source{o.ID, i}})
		}
		o.orphans = append(o.orphans, set)
	}
}

// endOrphans marks those that are known to have ended. It forgets the rest once they have expired by themselves.
func (g *group) endOrphans(ctx context.Context, within time.Duration) {
	if len(g.orphans) == 0 {
		return
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, within)
	defer cancel()
	g.orphans = slices.DeleteFunc(g.orphans, func(o *orphans) bool {
		uptime := g.r.rt.Uptime()
		if uptime-o.looked < orphansEvery {
			return false
		}
		o.looked = uptime
		return g.settle(ctx, o) || uptime-o.found > 2*lookback
	})
}

// settle reports whether nothing is left to do for some orphans. Most are another group's, and soon have its next row.
func (g *group) settle(ctx context.Context, o *orphans) bool {
	dropContinued := func() error {
		later, err := g.continuedIn(query.AsOfNow(ctx), o.rule, o.last+1, g.r.wallTime().UnixMilli())
		o.series = o.series.without(later)
		return err
	}
	if g.r.wallTime().UnixMilli() < o.next || dropContinued() != nil || len(o.series) == 0 {
		return len(o.series) == 0
	}
	others, err := g.r.outlinesOf(ctx, g.Tenant)
	if err != nil {
		return false
	}
	standings, err := g.r.standingsOf(ctx, g.Tenant, others)
	if err != nil || slices.ContainsFunc(o.writers, func(r rival) bool {
		return standings[r.source].next <= o.last+r.interval || standings[r.source].worked < o.last+r.interval+r.offset
	}) {
		return false
	}
	return dropContinued() == nil && (len(o.series) == 0 || !isRefusal(g.whileVisible(func() error {
		return g.r.RecordState(ctx, g.Tenant, o.series.mark(nil, o.next))
	})))
}

// continuedIn returns the series that may be a recording rule's, and have a value or a marker between two times.
func (g *group) continuedIn(ctx context.Context, r *rule, from, to int64) (seriesSet, error) {
	found, req := seriesSet{}, query.Request{Tenant: g.Tenant, MinTime: from, MaxTime: to}
	labels.NewBuilder(r.labels).Set(rows.MetricName, r.name).Labels().Range(func(l labels.Label) {
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	err := g.whileUndeleted(func() []string { return r.metrics }, func() error {
		gaps, err := g.r.Reader.Stream(ctx, req, func(s query.Series) error {
			if len(s.Times) > 0 {
				found.add(rows.DecodeLabels(s.Labels))
			}
			return nil
		})
		var doubts groups.Doubts
		doubts.Add("recorded rows", gaps)
		return refused(cmp.Or(err, doubts.Refusal))
	})
	return found, err
}
