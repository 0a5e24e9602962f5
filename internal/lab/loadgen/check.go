package loadgen

import (
	"fmt"
	"iter"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// WrongAnswerError is an answer, given as whole, that contradicts the ledger.
type WrongAnswerError struct {
	Tenant, Selector string
	Fault            string
}

func (e *WrongAnswerError) Error() string {
	return fmt.Sprintf("wrong answer to %s for %s: %s", e.Selector, e.Tenant, e.Fault)
}

// selection is a set of one tenant's rows, and the selector that matches their series.
type selection struct {
	tenant     string
	matchers   []string
	first, end int    // the series from first to end-1,
	metric     string // of this metric, unless it is empty,
	from, to   int    // at the steps from from to to-1
}

// selectTenant selects all series of the tenant that owns a series.
func (w *Workload) selectTenant(series, from, to int) selection {
	g := w.groups[w.GroupOf(series)]
	return selection{tenant: g.Tenant, first: g.tenantFirst, end: g.tenantEnd, from: from, to: to}
}

// narrow adds a matcher that matches only the series from first to end-1.
func (s selection) narrow(matcher string, first, end int) selection {
	s.matchers = append(slices.Clip(s.matchers), matcher)
	s.first, s.end = max(s.first, first), min(s.end, end)
	return s
}

func (s selection) inMetric(name string) selection {
	s.metric = name
	return s.narrow(fmt.Sprintf("__name__=%q", name), s.first, s.end)
}

func (s selection) inPod(pod int) selection {
	return s.narrow(fmt.Sprintf("instance=%q", Instance(pod)), pod*PodSeries, (pod+1)*PodSeries)
}

func (s selection) inJobs(first, end int) selection {
	var names []string
	for job := first; job < end; job++ {
		names = append(names, Job(job*JobPods))
	}
	op := "="
	if len(names) > 1 {
		op = "=~"
	}
	return s.narrow(fmt.Sprintf("job%s%q", op, strings.Join(names, "|")), first*jobSeries, end*jobSeries)
}

// only selects one series number. Under churn that is a series for each life of its pod.
func (s selection) only(series int) selection {
	s = s.inPod(series / PodSeries)
	slots()[series%PodSeries].own.Range(func(l labels.Label) {
		s = s.narrow(fmt.Sprintf("%s=%q", l.Name, l.Value), series, series+1)
	})
	return s
}

func (s selection) selector() string {
	if len(s.matchers) == 0 {
		return `{__name__!=""}`
	}
	return "{" + strings.Join(s.matchers, ",") + "}"
}

// expected is a series that an answer may hold.
type expected struct {
	series int
	life   life
	steps  span    // of the selection, during that life
	seen   big.Int // bit i is set once the answer has held step steps.from+i
}

// members yields the selection's series, each with the labels of its pod.
func (w *Workload) members(s selection) iter.Seq2[*expected, podLabels] {
	return func(yield func(*expected, podLabels) bool) {
		for pod := s.first / PodSeries; pod*PodSeries < s.end; pod++ {
			for from := s.from; from < s.to; {
				l := w.lifeAt(pod, from)
				shared := w.podLabels(pod, l)
				for series := max(s.first, pod*PodSeries); series < min(s.end, (pod+1)*PodSeries); series++ {
					if s.metric != "" && s.metric != Metric(series) {
						continue
					}
					if !yield(&expected{series: series, life: l, steps: span{from, min(s.to, l.end)}}, shared) {
						return
					}
				}
				from = l.end
			}
		}
	}
}

// check judges one answer. The answer must hold, once each, the rows saved before
// the check was made, unless they expire before it ends. It may also hold those sent before the check ends.
type check struct {
	d *Driver
	selection
	series     map[string]*expected // by labels
	firstGroup int
	before     []entry // from firstGroup on
	rows       int64
}

func (d *Driver) newCheck(s selection) *check {
	c := &check{d: d, selection: s, series: map[string]*expected{}, firstGroup: d.Workload.GroupOf(s.first)}
	for e, shared := range d.Workload.members(s) {
		c.series[string(d.Workload.seriesLabels(shared, e.series).Bytes(nil))] = e
	}
	c.before = c.ledger()
	return c
}

func (c *check) ledger() []entry {
	return c.d.Ledger.view(c.firstGroup, c.d.Workload.GroupOf(c.end-1))
}

func (c *check) wrong(format string, args ...any) error {
	return &WrongAnswerError{Tenant: c.tenant, Selector: c.selector(), Fault: fmt.Sprintf(format, args...)}
}

// add judges some of the answer's rows.
func (c *check) add(got *Series) error {
	w := c.d.Workload
	ls := labels.FromMap(got.Labels)
	e := c.series[string(ls.Bytes(nil))]
	if e == nil {
		return c.wrong("%s was not asked for, or never sent", ls)
	}
	sig := w.signal(e.series, e.life)
	start, interval := w.Time(e.series, e.steps.from), w.cfg.Interval.Milliseconds()
	for i, t := range got.Times {
		n := int((t - start) / interval)
		step := e.steps.from + n
		if t < start || (t-start)%interval != 0 || step >= e.steps.to {
			return c.wrong("%s has a row at %d that was not asked for, or never sent", ls, t)
		}
		if e.seen.Bit(n) == 1 {
			return c.wrong("%s has its row at %d twice", ls, t)
		}
		e.seen.SetBit(&e.seen, n, 1)
		if v, want := got.Values[i], sig.at(step); !c.same(v, want) {
			return c.wrong("%s is %v at %d, but %v was sent", ls, v, t, want)
		}
	}
	c.rows += int64(len(got.Times))
	return nil
}

func (c *check) same(got, want float64) bool {
	if c.d.Tolerance == 0 {
		return math.Float64bits(got) == math.Float64bits(want)
	}
	return math.Abs(got-want) <= c.d.Tolerance*math.Abs(want)
}

// bounds returns the steps that the answer must and may hold of a series.
func (c *check) bounds(e *expected, after []entry) (must, may steps) {
	group := c.d.Workload.GroupOf(e.series)
	if group < c.d.first || group >= c.d.end {
		return nil, steps{e.steps}
	}
	return c.before[group-c.firstGroup].saved, after[group-c.firstGroup].sent
}

// finish judges the answer once all its rows are added.
func (c *check) finish() error {
	w, after, kept := c.d.Workload, c.ledger(), c.d.Ledger.Kept()
	for _, e := range c.series {
		must, may := c.bounds(e, after)
		for step := e.steps.from; step < e.steps.to; step++ {
			switch seen := e.seen.Bit(step-e.steps.from) == 1; {
			case !seen && step >= kept && must.count(step, step+1) == 1:
				return c.wrong("%s lacks its saved row at %d", w.Labels(e.series, step), w.Time(e.series, step))
			case seen && may.count(step, step+1) == 0:
				return c.wrong("%s has a row at %d that was never sent", w.Labels(e.series, step), w.Time(e.series, step))
			}
		}
	}
	return nil
}

// finishCount judges an answer that is only the number of rows.
func (c *check) finishCount(got float64) error {
	after, kept := c.ledger(), c.d.Ledger.Kept()
	var least, most int
	for _, e := range c.series {
		must, may := c.bounds(e, after)
		least += must.count(min(max(e.steps.from, kept), e.steps.to), e.steps.to)
		most += may.count(e.steps.from, e.steps.to)
	}
	if got < float64(least) || got > float64(most) {
		return c.wrong("it counts %v rows, but %d were saved and %d sent", got, least, most)
	}
	return nil
}
