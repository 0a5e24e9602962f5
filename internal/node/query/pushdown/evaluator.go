package pushdown

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// functions take one range vector and at most one number, and over floats give a float and no annotation.
var functions = []string{
	"avg_over_time", "changes", "count_over_time", "delta", "deriv", "idelta", "increase", "irate", "last_over_time",
	"max_over_time", "min_over_time", "predict_linear", "present_over_time", "quantile_over_time", "rate", "resets",
	"stddev_over_time", "stdvar_over_time", "sum_over_time",
}

// ownGroups is how many groups an Evaluator keeps to itself until Flush, so that
// tasks do not queue for the lock of a query's only group.
const ownGroups = 4

// pausePoints is how many points of windows take about a millisecond. One series can have billions.
const pausePoints = 1 << 17

// sortPasses is about how often a sort looks at each point.
const sortPasses = 16

// Evaluator adds series to an Accumulator. Each task needs its own.
type Evaluator struct {
	// plan has the steps of the table's plan from first on.
	plan  *Plan
	first int
	table *Accumulator
	own   []Group
	// pause is called after each pausePoints of visited, and its error ends the evaluation.
	pause   func(points int64) error
	visited int
	counts  Counts

	// Scratch space for one series.
	labels     []byte
	aggregates []Aggregate
	points     []promql.FPoint
	spans      []span
	marks      []int
	floats     []float64
	axis       axis
}

// NewEvaluator returns an Evaluator. Its work is in the table only after Flush. During long work it calls pause
// with the points that it has since looked at. An error from that ends the work.
func (acc *Accumulator) NewEvaluator(pause func(points int64) error) *Evaluator {
	return &Evaluator{plan: acc.plan, table: acc, pause: pause}
}

// NewEvaluatorOf is NewEvaluator for a slice of the table's plan.
func (acc *Accumulator) NewEvaluatorOf(slice *Plan, pause func(points int64) error) *Evaluator {
	return &Evaluator{plan: slice, first: acc.plan.StepsBefore(slice.Start), table: acc, pause: pause}
}

// Add evaluates a series, given all its rows within the plan's times, normalized. It changes them.
func (e *Evaluator) Add(labels string, s *rows.Samples) (err error) {
	if slices.ContainsFunc(s.Extras, rows.IsHistogram) {
		return ErrDeclined
	}
	if pairs.Has(labels, e.plan.ReplicaLabel) {
		return ErrPaired
	}
	if e.labels, err = e.plan.appendGroup(e.labels[:0], labels); err != nil {
		return err
	}
	if n := s.Len(); e.plan.Func != "" && n > 1 && s.Values[n-1] == value.StaleNaN { // most series that have ended have only this one
		s.Times, s.Values, s.Extras = s.Times[:n-1], s.Values[:n-1], nil
	}
	counter := e.plan.Func == "rate" || e.plan.Func == "increase" || e.plan.Func == "resets"
	if e.marks = e.marks[:0]; counter && !e.markResets(s) || !counter && !plain(s) {
		e.table.NoteConflicts(rows.FindConflicts(labels, s))
		if s.OnePerTime(); e.plan.Func != "" {
			dropStale(s)
		}
		if counter && s.Len() > 0 {
			e.marks = appendResets(e.marks[:0], asFloats(s.Values))
		}
	}
	if s.Len() == 0 {
		return nil
	}
	from := e.begin(s.Times[0], s.Times[s.Len()-1])
	switch w := (window{times: s.Times, plan: e.plan, counts: &e.counts, end: e.plan.at(from - 1)}); {
	case e.plan.Func == "":
		e.latest(w, s.Values)
	case e.plan.Summary:
		return e.summarize(w, asFloats(s.Values), e.first+from)
	default:
		err = e.apply(w, asFloats(s.Values))
	}
	return cmp.Or(err, e.collect(e.first+from))
}

// AddTwins is Add for twins of floats.
func (e *Evaluator) AddTwins(twins pairs.Twins) (err error) {
	if len(twins.Members) == 1 {
		return e.Add(twins.Labels, twins.Members[0].Samples)
	}
	e.table.NoteConflicts(twins.Settle())
	joined, err := twins.Join()
	if err != nil {
		return err
	}
	if e.labels, err = e.plan.appendGroup(e.labels[:0], twins.Labels); err != nil {
		return err
	}
	for _, twin := range twins.Members {
		e.counts.Add(Counts{Read: int64(twin.Len()), Used: int64(twin.Len())})
	}
	first, last := twins.Times()
	from := e.begin(first, last)
	switch e.plan.Func {
	case "rate", "increase":
		err = e.extrapolateTwins(joined, from)
	case "":
		for i := range e.aggregates {
			end := e.plan.at(from + i)
			if row, ok := joined.Latest(end-e.plan.Window, end); ok {
				e.aggregates[i] = Aggregate{Value: math.Float64frombits(row.Value), Count: 1}
			}
		}
	default:
		err = e.callUpstream(e.plan.at(from), func(end int64) []promql.FPoint { return joined.Points(e.plan.Func, end-e.plan.Window, end).Floats })
	}
	if joined.Unseen {
		e.table.Unseen.Store(true)
	}
	return cmp.Or(err, e.collect(e.first+from))
}

// begin makes room for the steps that see any of a series' times, and returns the first.
func (e *Evaluator) begin(minT, maxT int64) (from int) {
	from, to := e.plan.StepsBefore(minT), e.plan.StepsBefore(maxT+e.plan.Window)
	e.aggregates = slices.Grow(e.aggregates[:0], to-from)[:to-from]
	clear(e.aggregates)
	return from
}

// hugeValue is the least of which a sum could overflow.
const hugeValue = math.MaxFloat64 / math.MaxUint32

func (e *Evaluator) collect(from int) error {
	if !slices.ContainsFunc(e.aggregates, func(c Aggregate) bool { return c.Count > 0 }) {
		return nil
	}
	// Whether a sum overflows on the way depends on its order, and only the engine's is fixed.
	huge := func(c Aggregate) bool { return math.Abs(c.Value) >= hugeValue && !math.IsInf(c.Value, 0) }
	if (e.plan.Op == Sum || e.plan.Op == Avg) && slices.ContainsFunc(e.aggregates, huge) {
		return ErrDeclined
	}
	i := slices.IndexFunc(e.own, func(g Group) bool { return g.Labels == string(e.labels) })
	if i < 0 && len(e.own) < ownGroups && e.plan.Op != None {
		i, e.own = len(e.own), append(e.own, Group{Labels: string(e.labels)})
	}
	if i < 0 {
		e.table.merge(e.labels, from, e.aggregates)
	} else {
		e.own[i].merge(e.plan.Op, from, e.aggregates)
	}
	return nil
}

// Flush moves what the evaluator has kept to itself into the table.
func (e *Evaluator) Flush() {
	for i := range e.own {
		e.table.Merge(&e.own[i])
	}
	e.table.Count(e.counts)
	e.own, e.counts = nil, Counts{}
}

// plain reports whether samples have one value per time, and no stale marker.
func plain(s *rows.Samples) bool {
	previous, values := int64(math.MinInt64), s.Values[:len(s.Times)]
	for i, t := range s.Times {
		if t == previous || values[i] == value.StaleNaN {
			return false
		}
		previous = t
	}
	return true
}

// markResets is plain and appendResets in one pass.
func (e *Evaluator) markResets(s *rows.Samples) (isPlain bool) {
	const sign, infinity, group = 1 << 63, 0x7ff << 52, 4
	for i := 0; i < s.Len(); i += group {
		if i+group < s.Len() {
			// The bits of positive floats are in their order, so a fall, like a repeated time, sets a sign bit here.
			v, t := (*[group + 1]uint64)(s.Values[i:]), (*[group + 1]int64)(s.Times[i:])
			signs := v[0] | (v[1] - v[0]) | v[1] | (v[2] - v[1]) | v[2] | (v[3] - v[2]) | v[3] | (v[4] - v[3]) |
				uint64((t[1]-t[0]-1)|(t[2]-t[1]-1)|(t[3]-t[2]-1)|(t[4]-t[3]-1))
			if signs < sign && v[4] <= infinity {
				continue
			}
		}
		for j, values := i, asFloats(s.Values); j < min(i+group, s.Len()); j++ {
			more := j+1 < s.Len()
			if s.Values[j] == value.StaleNaN || more && s.Times[j+1] == s.Times[j] {
				return false
			}
			if more && values[j+1] < values[j] {
				e.marks = append(e.marks, j)
			}
		}
	}
	return true
}

func dropStale(s *rows.Samples) {
	kept := 0
	for i, v := range s.Values {
		if v != value.StaleNaN {
			s.Times[kept], s.Values[kept] = s.Times[i], v
			kept++
		}
	}
	s.Times, s.Values, s.Extras = s.Times[:kept], s.Values[:kept], nil
}

func (e *Evaluator) latest(w window, values []uint64) {
	for i := range e.aggregates {
		if w.advance(); w.low < w.high && values[w.high-1] != value.StaleNaN {
			e.aggregates[i] = Aggregate{Value: math.Float64frombits(values[w.high-1]), Count: 1}
			e.counts.Add(Counts{Read: 1, Used: 1})
		}
	}
}

// pointsOf returns samples as the engine has them. The result is valid until the next call.
func (e *Evaluator) pointsOf(times []int64, values []float64) []promql.FPoint {
	e.points = slices.Grow(e.points[:0], len(times))
	for i, t := range times {
		e.points = append(e.points, promql.FPoint{T: t, F: values[i]})
	}
	return e.points
}

func (e *Evaluator) callOnRows(w window, values []float64) error {
	points := e.pointsOf(w.times, values)
	return e.callUpstream(w.end+e.plan.Step, func(int64) []promql.FPoint {
		w.advance()
		return points[w.low:w.high]
	})
}

// callUpstream gives each window, from the one with this end on, to the engine's own implementation of the function.
func (e *Evaluator) callUpstream(end int64, window func(end int64) []promql.FPoint) error {
	call, input, helper := promql.FunctionCalls[e.plan.Func], make(promql.Matrix, 1), &promql.EvalNodeHelper{}
	selector := &parser.VectorSelector{Offset: time.Duration(e.plan.Offset) * time.Millisecond}
	args := parser.Expressions{&parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(e.plan.Window) * time.Millisecond}}
	args = append(args, args[0]) // the range may be either argument
	param := []promql.Vector{{{F: e.plan.Param}}}
	passes := 1
	if e.plan.Func == "quantile_over_time" {
		passes = sortPasses
	}
	for i := range e.aggregates {
		until := end + int64(i)*e.plan.Step
		if helper.Ts, input[0].Floats = until+e.plan.Offset, window(until); len(input[0].Floats) == 0 {
			continue
		}
		out, _ := call(param, input, args, helper)
		if len(out) > 0 {
			e.aggregates[i] = Aggregate{Value: out[0].F, Count: 1}
		}
		helper.Out = out[:0]
		if err := e.visit(passes * len(input[0].Floats)); err != nil {
			return err
		}
	}
	return nil
}

// visit counts the points of a window, and pauses if it is time.
func (e *Evaluator) visit(points int) error {
	if e.visited += points; e.visited < pausePoints {
		return nil
	}
	points, e.visited = e.visited, 0
	return e.pause(int64(points))
}
