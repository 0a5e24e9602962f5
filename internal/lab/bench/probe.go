package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// probe is a read that is timed, and whose answer is checked.
type probe struct {
	name   string
	call   string // under /api/v1/
	form   url.Values
	series int // one of the tenant that asks
	check  func(ctx context.Context, d *loadgen.Driver, reply []byte) error
	// afterFirst, if set, is called once the first run has been timed.
	afterFirst func()
}

func (p probe) ask(ctx context.Context, d *loadgen.Driver) ([]byte, error) {
	return d.Client.Get(ctx, d.Client.Reads.Next(), d.Workload.Tenant(p.series), p.call, p.form)
}

// time records the first run, and the median of those after it. It checks the first answer and the last.
func (p probe) time(ctx context.Context, r *Report, d *loadgen.Driver) error {
	return p.timeFor(ctx, r, d, 3*time.Second)
}

// timeFor is time with a limit, which yields to a least number of runs.
func (p probe) timeFor(ctx context.Context, r *Report, d *loadgen.Driver, enough time.Duration) error {
	const minRuns, maxRuns = 6, 200
	var took []time.Duration
	var replies [2][]byte
	for began := time.Now(); len(took) < minRuns || len(took) < maxRuns && time.Since(began) < enough; {
		start := time.Now()
		reply, err := p.ask(ctx, d)
		if err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
		replies[min(len(took), 1)] = reply
		if took = append(took, time.Since(start)); len(took) == 1 && p.afterFirst != nil {
			p.afterFirst()
		}
	}
	r.add(p.name+"_first_ms", loadgen.Quantile(took[:1], 0))
	r.add(p.name+"_ms", loadgen.Quantile(took[1:], 0.5))
	for _, reply := range replies {
		if err := p.check(ctx, d, reply); err != nil {
			return fmt.Errorf("wrong answer to %s: %w", p.name, err)
		}
	}
	return nil
}

// rangeProbe evaluates an expression over the last span of a workload's steps.
func rangeProbe(name, expr string, w *loadgen.Workload, steps int, span, step time.Duration) probe {
	end := w.StepStart(steps)
	start := end - span.Milliseconds()
	var want []loadgen.Series
	return probe{
		name: name,
		call: "query_range",
		form: rangeForm(expr, start, end, step),
		check: func(ctx context.Context, d *loadgen.Driver, reply []byte) error {
			got, err := loadgen.ParseResult(reply)
			if err == nil && want == nil {
				want, err = w.Evaluate(ctx, steps, expr, start, end, step)
			}
			switch {
			case err != nil:
				return err
			case d.Tolerance == 0:
				return loadgen.SameResult(want, got)
			case len(got) != len(want): // a store that rounds has its own idea of rate, too
				return fmt.Errorf("%d series, not %d", len(got), len(want))
			}
			return nil
		},
	}
}

func rangeForm(expr string, start, end int64, step time.Duration) url.Values {
	return url.Values{
		"query": {expr}, "start": {loadgen.Seconds(start)}, "end": {loadgen.Seconds(end)}, "step": {loadgen.Seconds(step.Milliseconds())},
		"nocache": {"1"}, // or only the first of a benchmark's repeats would read rows
	}
}

func oneSeries(w *loadgen.Workload) string {
	ls := w.Labels(0, 0)
	return fmt.Sprintf(`%s{pod=%q,handler=%q,code=%q}`, loadgen.WideMetric, ls.Get("pod"), ls.Get("handler"), ls.Get("code"))
}

// hourProbes read an hour of one series, of 969, and of a sixth of all: 51,000 in the reference workload.
func hourProbes(w *loadgen.Workload, steps int) []probe {
	hour := func(name, expr string) probe { return rangeProbe(name, expr, w, steps, time.Hour, 15*time.Second) }
	return []probe{
		hour("one_series", oneSeries(w)),
		hour("job_rate", fmt.Sprintf(`sum by(pod)(rate(%s{job=%q}[5m]))`, loadgen.WideMetric, loadgen.Job(0))),
		hour("wide_rate", fmt.Sprintf(`sum by(pod)(rate(%s[5m]))`, loadgen.WideMetric)),
	}
}

// historyProbes read all that a workload has, an hour to a point.
func historyProbes(w *loadgen.Workload, steps int) []probe {
	all := func(name, expr string) probe {
		return rangeProbe(name, expr, w, steps, time.Duration(steps)*w.Config().Interval-time.Hour, time.Hour)
	}
	return []probe{
		all("one_series", oneSeries(w)),
		all("wide_rate", fmt.Sprintf(`sum by(pod)(rate(%s[1h]))`, loadgen.WideMetric)),
	}
}

// lookupProbes list labels, values and series, as a dashboard's menus do.
func lookupProbes(w *loadgen.Workload, steps int) []probe {
	names, pods := map[string]bool{}, map[string]bool{}
	var byRegexp, inPod int
	pod := w.Labels(0, 0).Get("pod")
	for series := range w.Config().Series {
		ls := w.Labels(series, 0)
		for name := range ls.Map() {
			names[name] = true
		}
		pods[ls.Get("pod")] = true
		if ls.Get("pod") == pod {
			inPod++
		}
		if strings.HasSuffix(ls.Get("instance"), ".7:8080") && strings.Contains(ls.Get("handler"), "order") {
			byRegexp++
		}
	}
	list := func(name, call, match string, want int) probe { return listProbe(name, call, match, w, steps, want) }
	return []probe{
		list("label_names", "labels", "", len(names)),
		list("label_values", "label/pod/values", "", len(pods)),
		list("series_by_label", "series", fmt.Sprintf(`{pod=%q}`, pod), inPod),
		list("series_by_regexp", "series", `{instance=~".*\\.7:8080",handler=~".*order.*"}`, byRegexp),
	}
}

// listProbe asks for labels, values or series over all of a workload's steps, and checks how many there are.
func listProbe(name, call, match string, w *loadgen.Workload, steps, want int) probe {
	form := url.Values{"start": {loadgen.Seconds(w.StepStart(0))}, "end": {loadgen.Seconds(w.StepStart(steps))}}
	if match != "" {
		form.Set("match[]", match)
	}
	return probe{name: name, call: call, form: form, check: func(_ context.Context, _ *loadgen.Driver, reply []byte) error {
		var got struct{ Data []json.RawMessage }
		err := json.Unmarshal(reply, &got)
		if err == nil && len(got.Data) != want {
			err = fmt.Errorf("%d entries, not %d", len(got.Data), want)
		}
		return err
	}}
}
