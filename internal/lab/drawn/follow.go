package drawn

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
)

// Outcome is what a cluster has made of the groups, through faults.
type Outcome struct {
	// Rows are all that its rules have recorded, with their markers. They are complete before Until.
	Rows   []promql.Series
	Until  time.Time
	Sent   []Sent
	Faults rulegaps.Faults
}

// turn is a rule's evaluation, by the rule's place in its group and the time of its rows.
type turn struct {
	rule int
	at   int64
}

// script says which of a group's evaluations Prometheus makes. Rows show that, but for two things that a fault hides.
type script struct {
	stored []promql.Series
	until  int64
	// unsaved has the evaluations of alerting rules that ran, and whose rows were not saved.
	unsaved map[turn]bool
	// late has the writes that were under way when their node stopped, and the time of the last rows that were made before each arrived.
	late map[turn]int64
}

func (s *script) clone() script {
	return script{s.stored, s.until, maps.Clone(s.unsaved), maps.Clone(s.late)}
}

// owns reports whether a series of a group is one of its rule's.
func owns(rule rules.Rule, series labels.Labels) bool {
	if _, alerting := rule.(*rules.AlertingRule); alerting {
		return series.Get(labels.AlertName) == rule.Name()
	}
	return series.Get("__name__") == rule.Name() && series.Get("way") == rule.Labels().Get("way")
}

// saves reports whether the cluster has rows of a rule at a time.
func (s *script) saves(rule rules.Rule, at int64) bool {
	return s == nil || at >= s.until || slices.ContainsFunc(s.stored, func(series promql.Series) bool {
		_, found := slices.BinarySearchFunc(series.Floats, at, func(p promql.FPoint, at int64) int { return int(p.T - at) })
		return found && owns(rule, series.Metric)
	})
}

// Follow is RunPrometheus for the evaluations that a cluster has made. It fails unless the two then have the same rows, and Prometheus
// has sent each alert that the cluster has. It also returns how many slots of groups were missed, each of which a fault must touch.
func (g *Groups) Follow(t *testing.T, ours Outcome, to time.Time) (_ *Reference, missed int, _ error) {
	r := g.newReference()
	for _, name := range slices.Sorted(maps.Keys(g.texts)) {
		f := follower{g, t, name, ours, to}
		f.Rows = slices.DeleteFunc(slices.Clone(ours.Rows), func(s promql.Series) bool { return s.Metric.Get("service") != name })
		f.Sent = slices.DeleteFunc(slices.Clone(ours.Sent), func(a Sent) bool { return a.Labels.Get("service") != name })
		best, err := f.follow()
		if err != nil {
			return nil, 0, err
		}
		for _, slot := range best.missed {
			if missed++; !ours.Faults.Touch(slot, best.group.Interval()) {
				return nil, 0, fmt.Errorf("in %s, %w", name, ours.Faults.Unexcused(slot))
			}
		}
		r.add(best)
	}
	return r, missed, nil
}

// follower has the outcome of one group.
type follower struct {
	groups *Groups
	t      *testing.T
	name   string
	Outcome
	to time.Time
}

// follow runs the group. At each difference, it looks among the evaluations in a fault for one that explains it.
func (f follower) follow() (*run, error) {
	s := script{f.Rows, f.Until.UnixMilli(), map[turn]bool{}, map[turn]int64{}}
	best := f.groups.run(f.t, f.name, &s, f.to)
	first := f.firstDifference(best)
explaining:
	for first.err != nil {
		for _, other := range f.explanations(s, best.group, first.at) {
			attempt := f.groups.run(f.t, f.name, &other, f.to)
			if next := f.firstDifference(attempt); next.at > first.at || (next.at == first.at && next.count < first.count) {
				s, best, first = other, attempt, next
				continue explaining
			}
		}
		break
	}
	return best, first.err
}

// explanations returns the scripts that differ from one in a single evaluation, or in a rule's
// unsaved evaluations in a row. Those are during a fault, and at most a minute before a time.
func (f follower) explanations(s script, group *rules.Group, differs int64) (all []script) {
	step := group.Interval().Milliseconds()
	mayDiffer := func(at int64) bool {
		return at > differs-time.Minute.Milliseconds() && f.Faults.Touch(time.UnixMilli(at).Add(group.QueryOffset()), group.Interval())
	}
	for at := differs; at > differs-time.Minute.Milliseconds(); at -= step {
		for i, rule := range group.Rules() {
			if mayDiffer(at) && s.saves(rule, at) && at < differs {
				other := s.clone()
				other.late[turn{i, at}] = differs
				all = append(all, other)
			}
			_, alerting := rule.(*rules.AlertingRule)
			for other, from := s, at; alerting && mayDiffer(from) && !s.saves(rule, from); from -= step {
				other = other.clone()
				other.unsaved[turn{i, from}] = true
				all = append(all, other)
			}
		}
	}
	return all
}

// difference is the first time of rows at which the cluster differs from a run, with the number of differences then, and one of them.
type difference struct {
	at    int64
	count int
	err   error
}

func (d *difference) add(at int64, err error) {
	if at < d.at {
		*d = difference{at: at, err: err}
	}
	if at == d.at {
		d.count++
	}
}

func (f follower) firstDifference(r *run) difference {
	first := difference{at: math.MaxInt64}
	theirs, ours := pointsOf(r.all(), f.Until), pointsOf(f.Rows, f.Until)
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(theirs)), slices.Sorted(maps.Keys(ours))) {
		a, b := theirs[key], ours[key]
		for len(a) > 0 && len(b) > 0 && a[0].String() == b[0].String() {
			a, b = a[1:], b[1:]
		}
		for _, rest := range [][]promql.FPoint{a, b} {
			if len(rest) > 0 {
				first.add(rest[0].T, fmt.Errorf("%s differs from %d on:\nin Prometheus:  %v\nin the cluster: %v", key, rest[0].T, a, b))
			}
		}
	}
	for _, a := range f.Sent {
		at := max(a.FiredAt.UnixMilli(), a.ResolvedAt.UnixMilli()) - r.group.QueryOffset().Milliseconds()
		if at < f.Until.UnixMilli() && !slices.ContainsFunc(r.notices, func(n Notice) bool {
			return labels.Equal(n.Labels, a.Labels) && n.FiredAt.Equal(a.FiredAt) && n.ResolvedAt.Equal(a.ResolvedAt)
		}) {
			first.add(at, fmt.Errorf("an alert has other times than in Prometheus: %+v", a))
		}
	}
	return first
}
