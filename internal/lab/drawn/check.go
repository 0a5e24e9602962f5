package drawn

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
)

// Same returns the first difference between Prometheus's descriptions and a cluster's.
func Same(theirs, ours map[string]string) error {
	if len(theirs) == 0 {
		return errors.New("there is nothing to compare")
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(theirs)), slices.Sorted(maps.Keys(ours))) {
		if theirs[key] != ours[key] {
			return fmt.Errorf("%s differs:\nin Prometheus:  %s\nin the cluster: %s", key, theirs[key], ours[key])
		}
	}
	return nil
}

// pointsOf returns each series' rows before a time. A marker that follows no value means nothing.
func pointsOf(all []promql.Series, until time.Time) map[string][]promql.FPoint {
	points := map[string][]promql.FPoint{}
	for _, s := range all {
		for i, p := range s.Floats {
			if idle := value.IsStaleNaN(p.F) && (i == 0 || value.IsStaleNaN(s.Floats[i-1].F)); !idle && p.T < until.UnixMilli() {
				points[s.Metric.String()] = append(points[s.Metric.String()], p)
			}
		}
	}
	return points
}

// CheckRows compares all rows before a time.
func (r *Reference) CheckRows(ours []promql.Series, until time.Time) error {
	describe := func(all []promql.Series) map[string]string {
		texts := map[string]string{}
		for series, points := range pointsOf(all, until) {
			texts[series] = fmt.Sprint(points)
		}
		return texts
	}
	var theirs []promql.Series
	for _, run := range r.runs {
		theirs = append(theirs, run.all()...)
	}
	return Same(describe(theirs), describe(ours))
}

// Sent is what Alertmanager is told of an alert. ResolvedAt is zero while it fires.
type Sent struct {
	Labels, Annotations labels.Labels
	FiredAt, ResolvedAt time.Time
}

func (r *Reference) ruleOf(alert labels.Labels) (*rules.Group, *rules.AlertingRule) {
	g := r.runs[alert.Get("service")].group
	all := g.AlertingRules()
	return g, all[slices.IndexFunc(all, func(rule *rules.AlertingRule) bool { return rule.Name() == alert.Get(labels.AlertName) })]
}

// Cause returns the value that its rule's query gives an alert at a slot, if it gives any.
func (r *Reference) Cause(alert labels.Labels, slot time.Time) (_ float64, holds bool) {
	g, rule := r.ruleOf(alert)
	samples, _ := r.runs[g.Name()].query(rule.Query().String(), slot.Add(-g.QueryOffset())) // the manager has run it before
	for _, s := range samples {
		if s.Metric.Get("pod") == alert.Get("pod") {
			return s.F, true
		}
	}
	return 0, false
}

// CheckAlerts checks all that was sent up to a time, in order. Missed slots may move an alert's start and end, but both need their cause.
func (r *Reference) CheckAlerts(all []Sent, until time.Time) error {
	if len(all) == 0 {
		return errors.New("no alert was sent")
	}
	starts := map[string]time.Time{}
	for _, a := range all {
		key := a.Labels.String()
		if fault := r.faultOf(a, cmp.Or(starts[key], a.FiredAt), until); fault != "" {
			return fmt.Errorf("an alert %s: %+v, which had fired at %v", fault, a, starts[key])
		}
		starts[key] = a.FiredAt
	}
	return nil
}

func (r *Reference) faultOf(a Sent, lastStart, until time.Time) string {
	g, rule := r.ruleOf(a.Labels)
	ever := func(from, to time.Time, test func(float64, bool) bool) bool {
		for ; !from.After(to); from = from.Add(g.Interval()) {
			if test(r.Cause(a.Labels, from)) {
				return true
			}
		}
		return false
	}
	lapses := func(_ float64, holds bool) bool { return !holds }
	mayEnd := func(fired, by time.Time) bool { return ever(fired, by.Add(-rule.KeepFiringFor()), lapses) }
	fitsText := func(v float64, holds bool) bool {
		return holds && a.Annotations.Get("summary") == fmt.Sprint(strings.ToUpper(g.Name()), " is at ", v)
	}
	switch {
	case ever(a.FiredAt, a.FiredAt, lapses):
		return "has fired falsely"
	case !a.ResolvedAt.IsZero() && (!ever(a.ResolvedAt, a.ResolvedAt, lapses) || !mayEnd(a.FiredAt, a.ResolvedAt)):
		return "has resolved falsely"
	case !a.FiredAt.Equal(lastStart) && !mayEnd(lastStart, a.FiredAt) && !mayEnd(a.FiredAt, lastStart): // a paused node's post may come late
		return "has begun again"
	case !rule.Annotations().IsEmpty() && !ever(a.FiredAt, cmp.Or(a.ResolvedAt, until), fitsText):
		return "has a false text"
	}
	return ""
}
