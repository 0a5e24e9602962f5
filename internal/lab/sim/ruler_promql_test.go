package sim_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/drawn"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// queried is a story whose rules are real PromQL. They read what rules have recorded from the cluster, and their other series from the story.
type queried struct {
	*story
	*sim.Rulers
	inputs drawn.Inputs
	// delivered returns the time up to which the inputs' rows have arrived.
	delivered func() time.Time
	// onAnswer and onRecord, if set, may delay or fail a query once it has its answer, and a write before it begins.
	onAnswer func(ctx context.Context, h *sim.Host, text string) error
	onRecord func(ctx context.Context, h *sim.Host, samples promql.Vector) error
	// notices has all that was sent to Alertmanager.
	notices []drawn.Notice
	// faults are the times in which slots may be missed.
	faults rulegaps.Faults
	// outageWait is the tenant's limit.
	outageWait time.Duration
	// lookFails is why looks for late rows fail, if they do.
	lookFails error
	// sendersRefused is why the tenant's writes are refused, if they are.
	sendersRefused error
}

func playQueried(t *testing.T, tell func(*queried), changes ...setting) {
	t.Helper()
	play(t, func(s *story) { tellQueried(s, tell) }, append(changes, patientControl)...)
}

func tellQueried(s *story, tell func(*queried)) {
	q := &queried{story: s, delivered: s.World.Now}
	q.Rulers = s.StartRulers(q.adapt)
	tell(q)
	q.onAnswer = func(context.Context, *sim.Host, string) error { return context.Canceled } // so that the cluster comes to rest
}

func (q *queried) adapt(h *sim.Host, cfg *ruler.Config) {
	cfg.OutageWait = func(string) time.Duration { return q.outageWait }
	cfg.RefusesSenders = func(context.Context, string) error { return q.sendersRefused }
	cfg.Query = func(ctx context.Context, _, text string, at time.Time) (promql.Vector, []string, error) {
		var refusal error
		samples, err := drawn.Evaluate(text, at, func(from, to int64, matchers []*labels.Matcher) []promql.Series {
			series, err := recordedIn(ctx, cfg.Reader, from, to, matchers)
			if err != nil {
				refusal = &ruler.RefusedError{Err: err}
			}
			if cfg.View.Tenant(sim.Ruled).Deletion != nil {
				return nil
			}
			return append(series, q.arrived(from, to, matchers)...)
		})
		if refusal != nil {
			return nil, nil, refusal
		}
		if err == nil && q.onAnswer != nil {
			err = q.onAnswer(ctx, h, text)
		}
		return samples, nil, err
	}
	cfg.Scan = func(ctx context.Context, req query.Request, each func(query.Series) error) error {
		all, err := recordedIn(ctx, cfg.Reader, req.MinTime, req.MaxTime, req.Matchers)
		if err = cmp.Or(err, q.lookFails); err != nil {
			return err
		}
		for _, series := range append(all, q.arrived(req.MinTime, req.MaxTime, req.Matchers)...) {
			s := query.Series{Series: rows.NewSeries(sim.Ruled, rows.EncodeLabels(series.Metric))}
			for _, p := range series.Floats {
				s.Times, s.Values = append(s.Times, p.T), append(s.Values, math.Float64bits(p.F))
			}
			_ = each(s) // a look takes every series
		}
		return nil
	}
	for _, record := range []*func(context.Context, string, promql.Vector) error{&cfg.Record, &cfg.RecordState} {
		save := *record
		*record = func(ctx context.Context, tenant string, samples promql.Vector) error {
			if q.onRecord != nil {
				if err := q.onRecord(ctx, h, samples); err != nil {
					return err
				}
			}
			ctx, cancel := cfg.Runtime.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			return save(ctx, tenant, samples)
		}
	}
	cfg.Notify = func(_, expr string, alerts []*promrules.Alert) {
		for _, a := range alerts {
			q.notices = append(q.notices, drawn.Notice{Alert: a, Expr: expr})
		}
	}
}

// arrived returns the inputs' rows that have been delivered.
func (q *queried) arrived(from, to int64, matchers []*labels.Matcher) []promql.Series {
	return q.inputs.In(from, min(to, q.delivered().UnixMilli()), matchers)
}

func recordedIn(ctx context.Context, reader *query.Reader, from, to int64, matchers []*labels.Matcher) (all []promql.Series, _ error) {
	answer, err := reader.Select(ctx, query.Request{Tenant: sim.Ruled, MinTime: from, MaxTime: to, Matchers: matchers})
	if err != nil {
		return nil, err
	}
	for _, s := range answer.Series {
		s.OnePerTime()
		series := promql.Series{Metric: rows.DecodeLabels(s.Labels)}
		for i, at := range s.Times {
			series.Floats = append(series.Floats, promql.FPoint{T: at, F: math.Float64frombits(s.Values[i])})
		}
		all = append(all, series)
	}
	return all, nil
}

// input adds a series, which is written as in PromQL.
func (q *queried) input(series string, value func(at time.Time) float64) {
	set, err := rulefile.Parser.ParseMetric(series)
	q.NoError(err)
	q.inputs = append(q.inputs, drawn.Input{Labels: set, Value: value})
}

// gauge adds a series, and returns a function that changes its value from then on.
func (q *queried) gauge(series string, first float64) (set func(float64)) {
	values, changes := []float64{first}, []time.Time{}
	q.input(series, func(at time.Time) float64 {
		passed, _ := slices.BinarySearchFunc(changes, at, time.Time.Compare)
		return values[passed]
	})
	return func(v float64) { values, changes = append(values, v), append(changes, q.World.Now()) }
}

// busyPods adds the series load of three pods, of which another is the busiest at every second.
func (q *queried) busyPods() {
	for pod := range int64(3) {
		q.input(fmt.Sprintf(`load{pod="%d"}`, pod), func(at time.Time) float64 { return float64((at.Unix() + pod) % 3) })
	}
}

const queriedNamespace = "promql"

var queriedPlace = drawn.Home{Tenant: sim.Ruled, Namespace: queriedNamespace}

func (q *queried) serving() *sim.Host { return q.Hosts[slices.IndexFunc(q.Hosts, (*sim.Host).Serving)] }

// load loads a rule file, or one group.
func (q *queried) load(format string, args ...any) {
	file, err := rulefile.Parse(fmt.Appendf(nil, format, args...), rulefile.Limits{})
	q.NoError(err)
	q.NoError(q.Do(q.serving(), func(ctx context.Context, own *ruler.Ruler) error {
		return own.Put(ctx, sim.Ruled, queriedNamespace, file.Groups, 1000)
	}))
}

func (q *queried) deleteGroup(name string) {
	q.NoError(q.Do(q.serving(), func(ctx context.Context, own *ruler.Ruler) error {
		return own.Delete(ctx, groups.ID{Tenant: sim.Ruled, Namespace: queriedNamespace, Name: name})
	}))
}

func (q *queried) stateOf(group string) (state ruler.GroupState) {
	q.NoError(q.Do(q.serving(), func(ctx context.Context, own *ruler.Ruler) error {
		groups, _, err := own.Report(ctx, sim.Ruled)
		if i := slices.IndexFunc(groups, func(g ruler.GroupState) bool { return g.Name == group }); i >= 0 {
			state = groups[i]
		}
		return err
	}))
	return state
}

func (q *queried) evaluatorOf(group string) *sim.Host { return q.Host(q.stateOf(group).Node) }

func (q *queried) besides(h *sim.Host) []*sim.Host {
	return slices.DeleteFunc(slices.Clone(q.Hosts), func(other *sim.Host) bool { return other == h })
}

// mayMiss lets slots be missed from now on, for some time.
func (q *queried) mayMiss(length time.Duration) {
	q.faults.Add(q.World.Now(), q.World.Now().Add(length))
}

// kill kills one host, whose groups may miss slots until they are taken over.
func (q *queried) kill(h *sim.Host) {
	q.mayMiss(rulegaps.Takeover)
	h.Kill()
}

// down kills some hosts, and starts them again after a while.
func (q *queried) down(length time.Duration, hosts ...*sim.Host) {
	began := q.World.Now()
	for _, h := range hosts {
		q.kill(h)
	}
	q.Sleep(length)
	for _, h := range hosts {
		h.Start()
	}
	for _, h := range hosts {
		h.AwaitServing()
	}
	if len(hosts) > 1 {
		q.faults.AddOutage(began, q.World.Now())
	}
}

// downInTurn has every group change hands, and back.
func (q *queried) downInTurn() {
	for _, h := range q.Hosts {
		q.down(15*time.Second, h)
		q.Sleep(15 * time.Second)
	}
}

// rowsOf returns the recorded rows of some series, markers included.
func (q *queried) rowsOf(selector string) (all []promql.Series) {
	matchers, err := rulefile.Parser.ParseMetricSelector(selector)
	q.NoError(err)
	q.NoError(q.serving().Do(func(ctx context.Context, n *node.Node) (err error) {
		all, err = recordedIn(ctx, n.Reader, 0, q.World.Now().UnixMilli(), matchers)
		return err
	}))
	return all
}

// valuesOf returns the recorded values of some series, in the order of their times.
func (q *queried) valuesOf(selector string) (values []promql.FPoint) {
	for _, s := range q.rowsOf(selector) {
		values = append(values, slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })...)
	}
	slices.SortStableFunc(values, func(a, b promql.FPoint) int { return int(a.T - b.T) })
	return values
}

// current returns how many of some series a query sees at a time.
func current(all []promql.Series, at int64) (n int) {
	for _, s := range all {
		after, _ := slices.BinarySearchFunc(s.Floats, at+1, func(p promql.FPoint, t int64) int { return int(p.T - t) })
		if after > 0 && !value.IsStaleNaN(s.Floats[after-1].F) {
			n++
		}
	}
	return n
}

// oneAtEverySlot requires that some series together have one value at each slot up to the present, and that no other is current then.
// A slot may lack it only during a fault, and must then be counted. It returns how many do.
func (q *queried) oneAtEverySlot(selector string, interval time.Duration) (missing int) {
	values, all := q.valuesOf(selector), q.rowsOf(selector)
	q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), interval+time.Second, selector)
	for i, v := range values {
		q.Equal(1, current(all, v.T), "current series at row %d of %s", i, selector)
	}
	return q.missingOf(values, interval, 0)
}

// missingOf returns how many slots some values lack. Each must lie in a fault, and be counted.
func (q *queried) missingOf(values []promql.FPoint, interval, offset time.Duration) int {
	var slots []int64
	for _, v := range values {
		slots = append(slots, v.T+offset.Milliseconds())
	}
	missing, err := q.faults.CheckSlots(slots, interval)
	q.NoError(err)
	q.areCounted(missing)
	return missing
}

func (q *queried) areCounted(missing int) {
	q.GreaterOrEqual(q.Counted("iterations_given_up"), float64(missing), "a missing slot is not counted")
}

// isPrometheuss requires that each of a recording's values is the answer of a query over the rows that there are now.
func (q *queried) isPrometheuss(selector, text string) {
	recorded := q.rowsOf(`{__name__=~".+"}`)
	for _, v := range q.valuesOf(selector) {
		samples, err := drawn.Evaluate(text, time.UnixMilli(v.T), func(from, to int64, matchers []*labels.Matcher) []promql.Series {
			return append(q.inputs.In(from, to, matchers), slices.DeleteFunc(slices.Clone(recorded), func(s promql.Series) bool { return !drawn.MatchesAll(s.Metric, matchers) })...)
		})
		q.NoError(err)
		q.Len(samples, 1)
		q.InDelta(samples[0].F, v.F, 0, "%s at %d", selector, v.T)
	}
}

// sentAs returns the labels of the alerts that were sent in some state.
func (q *queried) sentAs(state promrules.AlertState) []string {
	found := map[string]bool{}
	for _, n := range q.notices {
		if n.State == state {
			found[n.Labels.String()] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}
