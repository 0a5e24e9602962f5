package pushdown

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// functions take one range vector, and over floats give a float and no annotation.
var functions = []string{
	"avg_over_time", "changes", "count_over_time", "delta", "deriv", "idelta", "increase", "irate", "last_over_time",
	"max_over_time", "min_over_time", "present_over_time", "rate", "resets", "stddev_over_time", "stdvar_over_time", "sum_over_time",
}

// ownGroups is how many groups an Evaluator keeps to itself until Flush, so that
// tasks do not queue for the lock of a query's only group.
const ownGroups = 4

// Evaluator adds series to an Accumulator. Each task needs its own.
type Evaluator struct {
	// plan has the steps of the table's plan from first on.
	plan  *Plan
	first int
	table *Accumulator
	own   []Group

	// Scratch space for one series.
	labels     []byte
	aggregates []Aggregate
	points     []promql.FPoint
	resets     []int
}

// NewEvaluator returns an Evaluator. Its work is in the table only after Flush.
func (acc *Accumulator) NewEvaluator() *Evaluator { return &Evaluator{plan: acc.plan, table: acc} }

// NewEvaluatorOf is NewEvaluator for the steps from one up to, but not including, another.
func (acc *Accumulator) NewEvaluatorOf(from, to int) *Evaluator {
	return &Evaluator{plan: acc.plan.Slice(from, to), first: from, table: acc}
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
	if !plain(s) {
		e.table.NoteConflicts(rows.FindConflicts(labels, s))
		if s.OnePerTime(); e.plan.Func != "" {
			dropStale(s)
		}
	}
	if s.Len() == 0 {
		return nil
	}
	from, to := e.plan.StepsBefore(s.Times[0]), e.plan.StepsBefore(s.Times[s.Len()-1]+e.plan.Window)
	e.aggregates = slices.Grow(e.aggregates[:0], to-from)[:to-from]
	clear(e.aggregates)
	switch w := (window{times: s.Times, plan: e.plan, end: e.plan.at(from - 1)}); e.plan.Func {
	case "":
		e.latest(w, s.Values)
	case "rate", "increase", "delta":
		e.extrapolate(w, s.Values)
	default:
		e.callUpstream(w, s.Values)
	}
	if slices.ContainsFunc(e.aggregates, func(c Aggregate) bool { return c.Count > 0 }) {
		e.collect(e.first + from)
	}
	return nil
}

func (e *Evaluator) collect(from int) {
	i := slices.IndexFunc(e.own, func(g Group) bool { return g.Labels == string(e.labels) })
	if i < 0 && len(e.own) < ownGroups && e.plan.Op != None {
		i, e.own = len(e.own), append(e.own, Group{Labels: string(e.labels)})
	}
	if i < 0 {
		e.table.merge(e.labels, from, e.aggregates)
		return
	}
	e.own[i].merge(e.plan.Op, from, e.aggregates)
}

// Flush moves what the evaluator has kept to itself into the table.
func (e *Evaluator) Flush() {
	for i := range e.own {
		e.table.Merge(&e.own[i])
	}
	e.own = nil
}

// plain reports whether samples have one value per time, and no stale marker.
func plain(s *rows.Samples) bool {
	for i := 1; i < len(s.Times); i++ {
		if s.Times[i] == s.Times[i-1] {
			return false
		}
	}
	return !slices.Contains(s.Values, value.StaleNaN)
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

// window slides over a series. It holds the samples from low up to high, which
// are those after end less the plan's Window, and not after end.
type window struct {
	times     []int64
	plan      *Plan
	end       int64
	low, high int
}

func (w *window) advance() {
	w.end += w.plan.Step
	for w.high < len(w.times) && w.times[w.high] <= w.end {
		w.high++
	}
	for w.low < w.high && w.times[w.low] <= w.end-w.plan.Window {
		w.low++
	}
}

func (e *Evaluator) latest(w window, values []uint64) {
	for i := range e.aggregates {
		if w.advance(); w.low < w.high && values[w.high-1] != value.StaleNaN {
			e.aggregates[i] = Aggregate{Value: math.Float64frombits(values[w.high-1]), Count: 1}
		}
	}
}

// callUpstream gives each window to the engine's own implementation of the function.
func (e *Evaluator) callUpstream(w window, values []uint64) {
	e.points = e.points[:0]
	for i, t := range w.times {
		e.points = append(e.points, promql.FPoint{T: t, F: math.Float64frombits(values[i])})
	}
	call, input, helper := promql.FunctionCalls[e.plan.Func], make(promql.Matrix, 1), &promql.EvalNodeHelper{}
	args := parser.Expressions{&parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: time.Duration(e.plan.Window) * time.Millisecond}}
	for i := range e.aggregates {
		if w.advance(); w.low == w.high {
			continue
		}
		input[0].Floats, helper.Ts = e.points[w.low:w.high], w.end
		out, _ := call(nil, input, args, helper)
		if len(out) > 0 {
			e.aggregates[i] = Aggregate{Value: out[0].F, Count: 1}
		}
		helper.Out = out[:0]
	}
}
