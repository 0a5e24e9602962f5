package sim_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
)

// Each service has a group with some of these rules, in which SERVICE selects its series. So all groups share their rules' names.
var drawnRules = []string{`
      - record: service:load
        expr: |
          sum by (service) (
            load{SERVICE}   # of all pods
          )
      - record: service:load:peak
        expr: max_over_time(service:load{SERVICE}[20s])
      - alert: Peaked
        expr: >-
          service:load:peak{SERVICE}
            > 14
        labels: *ticket`, `
      - {record: "pod:busiest", expr: 'topk(1, load{SERVICE})', labels: {rank: 1}}`, `
      - {record: service:rate, expr: 'max by (service) (deriv(load{SERVICE}[15s])) > 0', labels: {way: up}}
      - {record: service:rate, expr: 'min by (service) (deriv(load{SERVICE}[15s])) < 0', labels: {way: down}}`, `
      - record: total
        expr: (total{SERVICE} + 1) or max by (service) (load{SERVICE}) * 0 unless on (service) total{SERVICE}`, `
      - alert: High
        expr: load{SERVICE} > 5
        for: WAIT
        keep_firing_for: KEEP
        labels:
          <<: *ticket
          severity: page
          half: '{{ if eq $labels.pod "0" }}first{{ else }}second{{ end }}'
        annotations:
          summary: "{{ $labels.service | toUpper }} is at {{ $value | humanize }}"
          pods: |
            {{ range printf "load{service='%s'}" $labels.service | query | sortByLabel "pod" -}}
              {{ .Labels.pod }}={{ .Value }};
            {{- end }}
      - {record: alerting, expr: 'count by (service) (ALERTS{SERVICE,alertname="High"})'}`,
}

const drawnHeader = `# Anchors may be defined anywhere.
groups:
  - name: anchors
    rules:
      - alert: Never
        expr: vector(0) > 0
        labels: &ticket {severity: ticket, team: ops, paged: no}
`

// drawnIntervals all divide the last.
var drawnIntervals = []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second, 12 * time.Second}

// drawGroups returns a rule file, and adds its inputs, which begin at some time. Half of the groups are due at the same instants.
func (q *queried) drawGroups(random *rand.Rand, n int, begin time.Time) string {
	var file strings.Builder
	file.WriteString(drawnHeader)
	names := inStep(n/2, drawnIntervals[len(drawnIntervals)-1])
	for len(names) < n {
		names = append(names, fmt.Sprint("s", random.Uint32()))
	}
	oneOf := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	for _, name := range names {
		for pod := range 2 {
			seed, lasts := random.Uint64(), 5+random.Int64N(25)
			q.input(fmt.Sprintf(`load{service=%q,pod="%d"}`, name, pod), func(at time.Time) float64 {
				if v := rand.NewPCG(seed, uint64(at.Unix()/lasts)).Uint64() % 12; v < 11 && !at.Before(begin) {
					return float64(v) + float64(pod)/4
				}
				return math.NaN()
			})
		}
		fmt.Fprintf(&file, "  - name: %s\n    interval: %v\n%s    rules:", name, drawnIntervals[random.IntN(len(drawnIntervals))],
			oneOf("", "", "    query_offset: 3s\n", "    labels: {team: payments}\n", "    limit: 2\n"))
		fill := strings.NewReplacer("SERVICE", fmt.Sprintf("service=%q", name), "WAIT", oneOf("0s", "5s", "12s"), "KEEP", oneOf("0s", "0s", "15s"))
		for _, i := range random.Perm(len(drawnRules))[:1+random.IntN(2)] {
			file.WriteString(fill.Replace(drawnRules[i]))
		}
		file.WriteString("\n")
	}
	return file.String()
}

// reference is what Prometheus's rule manager has recorded and sent.
type reference struct {
	storage.AppenderV2
	// series are by their service, and then by their labels.
	series  map[string]map[string]*promql.Series
	notices []notice
	offsets map[string]time.Duration
}

type referenceStore struct{ *reference }

func (s referenceStore) AppenderV2(context.Context) storage.AppenderV2 { return s.reference }

func (r *reference) Commit() error { return nil }

func (r *reference) Append(_ storage.SeriesRef, set labels.Labels, _, at int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AppendV2Options) (storage.SeriesRef, error) {
	service, key := set.Get("service"), set.String()
	if r.series[service] == nil {
		r.series[service] = map[string]*promql.Series{}
	}
	s := cmp.Or(r.series[service][key], &promql.Series{Metric: set})
	r.series[service][key], s.Floats = s, append(s.Floats, promql.FPoint{T: at, F: v})
	return 0, nil
}

// runPrometheus evaluates a drawn file between two times, at the instants at which the cluster does.
func (q *queried) runPrometheus(t *testing.T, file string, from, to time.Time) *reference {
	r, path := &reference{series: map[string]map[string]*promql.Series{}, offsets: map[string]time.Duration{}}, filepath.Join(t.TempDir(), "rules.yml")
	q.NoError(os.WriteFile(path, []byte(file), 0o600))
	var service string
	manager := promrules.NewManager(&promrules.ManagerOptions{
		AppendableV2: referenceStore{r}, ExternalURL: new(url.URL), ResendDelay: time.Minute,
		QueryFunc: func(_ context.Context, text string, at time.Time) (promql.Vector, error) {
			return evaluatePromQL(text, at, func(from, to int64, matchers []*labels.Matcher) []promql.Series {
				found := q.inputsIn(from, to, matchers)
				for _, s := range r.series[service] {
					if matchesAll(s.Metric, matchers) {
						found = append(found, *s)
					}
				}
				return found
			})
		},
		NotifyFunc: func(_ context.Context, expr string, alerts ...*promrules.Alert) {
			for _, a := range alerts {
				r.notices = append(r.notices, notice{a, expr})
			}
		},
	})
	groups, errs := manager.LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, path)
	q.Empty(errs)
	for _, g := range groups {
		for _, rule := range g.AlertingRules() {
			rule.SetRestored(true)
		}
		service, r.offsets[g.Name()] = g.Name(), g.QueryOffset()
		first := from.Truncate(g.Interval()).Add(time.Duration(phaseOf(g.Name(), g.Interval())) * time.Millisecond)
		for at := first; at.Before(to); at = at.Add(g.Interval()) {
			g.Eval(context.Background(), at.UTC())
		}
	}
	return r
}

// changesOf describes the first notice of each firing and each resolution before a time.
func changesOf(notices []notice, until time.Time) map[string]string {
	changes := map[string]string{}
	for _, n := range slices.Backward(notices) {
		if n.FiredAt.Before(until) && n.ResolvedAt.Before(until) {
			changes[fmt.Sprint(n.expr, n.Labels, n.ActiveAt, n.FiredAt, n.ResolvedAt)] = fmt.Sprint(n.Value, n.Annotations)
		}
	}
	return changes
}

// drawn is a story in which the cluster has evaluated drawn groups, and Prometheus too.
type drawn struct {
	*queried
	reference *reference
	// Both are compared up to until.
	until time.Time
}

func playDrawn(t *testing.T, groups int, meanwhile func(*queried, *rand.Rand), check func(drawn)) {
	t.Helper()
	playLong(t, func(s *story) {
		tellQueried(s, func(q *queried) {
			random, begin := rand.New(rand.NewPCG(q.a.Process.Uint64(), 0)), q.World.Now().Add(25*time.Second)
			file := q.drawGroups(random, groups, begin)
			q.load("%s", file)
			q.Sleep(begin.Sub(q.World.Now()))
			meanwhile(q, random)
			check(drawn{q, q.runPrometheus(t, file, begin, q.World.Now()), q.World.Now().Add(-5 * time.Second)})
		})
	}, patientControl)
}

// rows describes those of each series of some metrics, as Prometheus and as the cluster have them. A marker that follows no value means nothing.
func (d drawn) rows(metrics string) (theirs, ours map[string]string) {
	theirs, ours = map[string]string{}, map[string]string{}
	named := labels.MustNewMatcher(labels.MatchRegexp, rows.MetricName, metrics)
	describe := func(into map[string]string, s promql.Series) {
		for i, p := range s.Floats {
			idle := value.IsStaleNaN(p.F) && (i == 0 || value.IsStaleNaN(s.Floats[i-1].F))
			if !idle && p.T < d.until.UnixMilli() && named.Matches(s.Metric.Get(rows.MetricName)) {
				into[s.Metric.String()] += p.String() + "\n"
			}
		}
	}
	for _, of := range d.reference.series {
		for _, s := range of {
			describe(theirs, *s)
		}
	}
	for _, s := range d.rowsOf("{" + named.String() + "}") {
		describe(ours, s)
	}
	return theirs, ours
}

func (d drawn) same(theirs, ours map[string]string) {
	d.NotEmpty(theirs)
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(theirs)), slices.Sorted(maps.Keys(ours))) {
		d.Equal(theirs[key], ours[key], key)
	}
}

func TestDrawnRulesRecordAndSendWhatPrometheusDoes(t *testing.T) {
	playDrawn(t, 200, func(q *queried, _ *rand.Rand) { q.Sleep(time.Minute) }, func(d drawn) {
		d.same(d.rows(".+"))
		d.same(changesOf(d.reference.notices, d.until), changesOf(d.notices, d.until))
	})
}

// disturb has one thing go wrong for a while.
func (q *queried) disturb(random *rand.Rand, kind int) {
	h, length := q.Hosts[random.IntN(len(q.Hosts))], time.Duration(3000+random.IntN(22_000))*time.Millisecond
	switch kind {
	case 0:
		q.down(length, h)
	case 1:
		q.down(length, q.Hosts[random.IntN(2):]...)
	case 2:
		h.Process.Pause()
		defer h.Process.Resume()
		q.Sleep(length)
	case 3, 4:
		q.cut(h, q.besides(h)[kind-3:]...)
		q.Sleep(length)
		q.heal()
	case 5:
		q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			if samples[0].Metric.Has(labels.AlertName) || random.IntN(2) == 0 {
				return nil
			}
			return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
		}
		q.down(length, h)
		q.onRecord = nil
	}
}

func TestDrawnRulesStayRightThroughFaults(t *testing.T) {
	playDrawn(t, 40, func(q *queried, random *rand.Rand) {
		for _, kind := range random.Perm(6) {
			q.Sleep(time.Duration(random.IntN(25_000)) * time.Millisecond)
			q.disturb(random, kind)
		}
		q.Sleep(2 * time.Minute)
	}, func(d drawn) {
		d.same(d.rows(".+:.+"))
		for _, total := range d.rowsOf("total") {
			d.True(slices.IsSortedFunc(total.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.F, b.F) }), "%v", total)
		}
		d.checkHighAlerts()
	})
}

// checkHighAlerts requires that each alert is sent by its own rule with a true text, and ends or begins again only after its load was low.
func (d drawn) checkHighAlerts() {
	starts := map[string]time.Time{}
	for _, n := range d.notices {
		service := n.Labels.Get("service")
		if d.Contains(n.expr, fmt.Sprintf("%q", service)); n.Labels.Get(labels.AlertName) != "High" {
			continue
		}
		load := d.inputs[slices.IndexFunc(d.inputs, func(in ruleInput) bool {
			return in.labels.Get("service") == service && in.labels.Get("pod") == n.Labels.Get("pod")
		})]
		high := func(at time.Time) bool {
			return load.value(at.Add(-d.reference.offsets[service]).Truncate(time.Second)) > 5
		}
		d.Equal(fmt.Sprint(strings.ToUpper(service), " is at ", n.Value), n.Annotations.Get("summary"))
		d.True(n.Value > 5 && high(n.ActiveAt), "%+v has fired", n.Alert)
		d.False(n.State == promrules.StateInactive && high(n.ResolvedAt), "%+v has resolved", n.Alert)
		at := cmp.Or(starts[n.Labels.String()], n.ActiveAt)
		if starts[n.Labels.String()] = n.ActiveAt; at.Equal(n.ActiveAt) {
			continue
		}
		for at.Before(n.ActiveAt) && high(at) {
			at = at.Add(time.Second)
		}
		d.True(at.Before(n.ActiveAt), "%+v has begun again", n.Alert)
	}
	d.NotEmpty(starts)
}
