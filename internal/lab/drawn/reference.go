package drawn

import (
	"cmp"
	"context"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Notice is an alert as a rule has sent it.
type Notice struct {
	*rules.Alert
	Expr string
}

// Reference is what Prometheus's rule manager has recorded and sent.
type Reference struct {
	*Groups
	Notices []Notice
	store
	// groups are by their service, which is their name.
	groups map[string]*rules.Group
}

type store struct {
	storage.AppenderV2
	// series are by their service, and then by their labels.
	series map[string]map[string]*promql.Series
}

type appendable struct{ *store }

func (a appendable) AppenderV2(context.Context) storage.AppenderV2 { return a.store }

func (r *store) Commit() error { return nil }

func (r *store) Append(_ storage.SeriesRef, set labels.Labels, _, at int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AppendV2Options) (storage.SeriesRef, error) {
	service, key := set.Get("service"), set.String()
	if r.series[service] == nil {
		r.series[service] = map[string]*promql.Series{}
	}
	s := cmp.Or(r.series[service][key], &promql.Series{Metric: set})
	r.series[service][key], s.Floats = s, append(s.Floats, promql.FPoint{T: at, F: v})
	return 0, nil
}

// RunPrometheus evaluates the groups up to a time, at the instants at which a cluster does.
func (g *Groups) RunPrometheus(t *testing.T, to time.Time) *Reference {
	r := &Reference{Groups: g, store: store{series: map[string]map[string]*promql.Series{}}, groups: map[string]*rules.Group{}}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(g.File), 0o600))
	var service string
	manager := rules.NewManager(&rules.ManagerOptions{
		AppendableV2: appendable{&r.store}, ExternalURL: new(url.URL), ResendDelay: time.Minute,
		QueryFunc: func(_ context.Context, text string, at time.Time) (promql.Vector, error) {
			return r.query(service, text, at)
		},
		NotifyFunc: func(_ context.Context, expr string, alerts ...*rules.Alert) {
			for _, a := range alerts {
				r.Notices = append(r.Notices, Notice{a, expr})
			}
		},
	})
	groups, errs := manager.LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, path)
	require.Empty(t, errs)
	for _, group := range groups {
		for _, rule := range group.AlertingRules() {
			rule.SetRestored(true)
		}
		service, r.groups[group.Name()] = group.Name(), group
		first := g.Begin.Truncate(group.Interval()).Add(time.Duration(g.place.phaseOf(service, group.Interval())) * time.Millisecond)
		for at := first; at.Before(to); at = at.Add(group.Interval()) {
			group.Eval(context.Background(), at.UTC())
		}
	}
	return r
}

func (r *Reference) query(service, text string, at time.Time) (promql.Vector, error) {
	return Evaluate(text, at, func(from, to int64, matchers []*labels.Matcher) []promql.Series {
		found := r.Inputs.In(max(from, to-longestRange.Milliseconds()), to, matchers)
		for _, s := range r.series[service] {
			if MatchesAll(s.Metric, matchers) {
				found = append(found, *s)
			}
		}
		return found
	})
}

// recorded returns the series whose metrics match a regular expression.
func (r *Reference) recorded(metrics string) (all []promql.Series) {
	named := labels.MustNewMatcher(labels.MatchRegexp, rows.MetricName, metrics)
	for _, of := range r.series {
		for _, s := range of {
			if named.Matches(s.Metric.Get(rows.MetricName)) {
				all = append(all, *s)
			}
		}
	}
	return all
}
