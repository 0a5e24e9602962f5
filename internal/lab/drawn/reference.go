package drawn

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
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
	// runs are by their service, which is their group's name.
	runs map[string]*run
}

func (g *Groups) newReference() *Reference { return &Reference{Groups: g, runs: map[string]*run{}} }

func (r *Reference) add(run *run) {
	r.runs[run.group.Name()], r.Notices = run, append(r.Notices, run.notices...)
}

// RunPrometheus evaluates the groups up to a time, at the instants at which a cluster does.
func (g *Groups) RunPrometheus(t *testing.T, to time.Time) *Reference {
	r := g.newReference()
	for _, name := range slices.Sorted(maps.Keys(g.texts)) {
		r.add(g.run(t, name, nil, to))
	}
	return r
}

// run is the manager's evaluation of one group, and its storage.
type run struct {
	storage.AppenderV2
	inputs Inputs
	group  *rules.Group
	// script is nil if every evaluation is made.
	script *script
	// series are by their labels. owed has the markers of evaluations whose rows were not saved, which go with the rule's next rows.
	series map[string]*promql.Series
	owed   map[string]labels.Labels
	// slot is the present one, and missed has those at which the script has kept some rule from saving rows.
	slot    time.Time
	missed  []time.Time
	notices []Notice
	// asked is the rule that is being evaluated.
	asked int
}

type appendable struct{ *run }

func (a appendable) AppenderV2(context.Context) storage.AppenderV2 { return a.run }

func (g *Groups) run(t *testing.T, name string, s *script, to time.Time) *run {
	r := &run{inputs: g.Inputs, script: s, series: map[string]*promql.Series{}, owed: map[string]labels.Labels{}}
	manager := rules.NewManager(&rules.ManagerOptions{
		AppendableV2: appendable{r}, ExternalURL: new(url.URL), ResendDelay: time.Minute, QueryFunc: r.ask, GroupLoader: textLoader(drawnHeader + g.texts[name]),
		NotifyFunc: func(_ context.Context, expr string, alerts ...*rules.Alert) {
			for _, a := range alerts {
				r.notices = append(r.notices, Notice{a, expr})
			}
		},
	})
	groups, errs := manager.LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, "")
	require.Empty(t, errs)
	r.group = groups[rules.GroupKey("", name)]
	for _, rule := range r.group.AlertingRules() {
		rule.SetRestored(true)
	}
	interval := r.group.Interval()
	first := g.Begin.Truncate(interval).Add(time.Duration(g.place.phaseOf(name, interval)) * time.Millisecond)
	for r.slot = first.UTC(); r.slot.Before(to); r.slot = r.slot.Add(interval) {
		r.group.Eval(context.Background(), r.slot)
	}
	return r
}

// textLoader gives the manager a rule file's text.
type textLoader string

func (l textLoader) Load(_ string, ignoreUnknownFields bool, names model.ValidationScheme) (*rulefmt.RuleGroups, []error) {
	return rulefmt.Parse([]byte(l), ignoreUnknownFields, names, rulefile.Parser, slog.New(slog.DiscardHandler))
}

func (textLoader) Parse(text string) (parser.Expr, error) { return rulefile.Parser.ParseExpr(text) }

var errNotRun = errors.New("the cluster has not made this evaluation")

// ask answers the manager. A rule whose query fails keeps its state, as if the manager had been paused.
func (r *run) ask(_ context.Context, text string, at time.Time) (promql.Vector, error) {
	samples, err := r.query(text, at)
	i := slices.IndexFunc(r.group.Rules(), func(rule rules.Rule) bool { return rule.Query().String() == text })
	if i < 0 { // it is a template's
		return samples, err
	}
	if r.asked = i; r.script.saves(r.group.Rules()[i], at.UnixMilli()) {
		return samples, err
	}
	hasRows := len(samples) > 0 || slices.ContainsFunc(r.all(), func(s promql.Series) bool {
		return owns(r.group.Rules()[i], s.Metric) && !value.IsStaleNaN(s.Floats[len(s.Floats)-1].F)
	})
	if hasRows && !slices.ContainsFunc(r.missed, r.slot.Equal) {
		r.missed = append(r.missed, r.slot)
	}
	if r.script.unsaved[turn{i, at.UnixMilli()}] {
		return samples, err
	}
	return nil, errNotRun
}

func (r *run) ruleOf(series labels.Labels) int {
	return slices.IndexFunc(r.group.Rules(), func(rule rules.Rule) bool { return owns(rule, series) })
}

func (r *run) query(text string, at time.Time) (promql.Vector, error) {
	return Evaluate(text, at, func(from, to int64, matchers []*labels.Matcher) []promql.Series {
		found := r.inputs.In(max(from, to-longestRange.Milliseconds()), to, matchers)
		for _, s := range r.all() {
			if !MatchesAll(s.Metric, matchers) {
				continue
			}
			if r.script != nil && len(r.script.late) > 0 {
				s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool {
					return p.T < at.UnixMilli() && at.UnixMilli() <= r.script.late[turn{r.ruleOf(s.Metric), p.T}]
				})
			}
			found = append(found, s)
		}
		return found
	})
}

func (r *run) Append(_ storage.SeriesRef, set labels.Labels, _, at int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AppendV2Options) (storage.SeriesRef, error) {
	key := set.String()
	if r.script != nil && r.script.unsaved[turn{r.ruleOf(set), at}] {
		r.owed[key] = set
		return 0, nil
	}
	delete(r.owed, key)
	s := cmp.Or(r.series[key], &promql.Series{Metric: set})
	r.series[key], s.Floats = s, append(s.Floats, promql.FPoint{T: at, F: v})
	return 0, nil
}

func (r *run) Commit() (err error) {
	at := r.slot.Add(-r.group.QueryOffset()).UnixMilli()
	for _, set := range r.owed {
		if rule := r.group.Rules()[r.ruleOf(set)]; r.ruleOf(set) == r.asked && r.script.saves(rule, at) {
			_, err = r.Append(0, set, 0, at, math.Float64frombits(value.StaleNaN), nil, nil, storage.AppendV2Options{})
		}
	}
	return err
}

func (r *run) all() (all []promql.Series) {
	for _, s := range r.series {
		all = append(all, *s)
	}
	return all
}
