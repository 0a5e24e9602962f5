package pushdown

import (
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A summary has what a function needs of one series' rows in a chunk of time, so that those of consecutive
// chunks give the engine's result bit for bit. It is a few aggregates, each in a group of its own, whose
// labels are the series' after one byte with its number. The Count of the first is that of the rows.
//
//	rate, increase, delta   the first and the last row, with the time as Carry; then the value before each reset
//	sum, avg                the sum, with its Carry; the sum of magnitudes
//	the others              the function's own result

const (
	// A window of minSummarized milliseconds or more is cut into at most maxChunks.
	minSummarized, maxChunks = 36 * 60 * 60 * 1000, 64
	// maxSummary bounds the aggregates of a summary.
	maxSummary = 16
)

var summarized = []string{"rate", "increase", "delta", "sum_over_time", "avg_over_time", "count_over_time", "min_over_time", "max_over_time", "last_over_time"}

// Summaries returns plans for the summaries of a long window, in order: of its beginning, its whole chunks and its end.
// It returns none if the plan is not for one such window.
func (p *Plan) Summaries() (parts []*Plan) {
	if p.Summary || p.Steps > 1 || p.Window < minSummarized || !slices.Contains(summarized, p.Func) {
		return nil
	}
	chunk := int64(extent.SlotMillis)
	for p.Window/chunk > maxChunks {
		chunk *= 2
	}
	add := func(from, width, count int64) {
		if width > 0 {
			parts = append(parts, &Plan{
				Start: from + width - 1, Step: width, Window: width, Steps: int(count), Offset: p.Offset,
				Func: p.Func, ReplicaLabel: p.ReplicaLabel, KeepName: true, Summary: true, Sliced: true,
			})
		}
	}
	floor := func(t int64) int64 { return t - (t%chunk+chunk)%chunk }
	minT, maxT := p.Times()
	first, end := floor(minT+chunk-1), floor(maxT+1)
	add(minT, first-minT, 1)
	add(first, chunk, (end-first)/chunk)
	add(end, maxT+1-end, 1)
	return parts
}

// summarize adds a summary of each window to the table, from a step on.
func (e *Evaluator) summarize(w window, values []float64, from int) error {
	var groups [][]Aggregate
	summary := make([]Aggregate, 0, maxSummary)
	for i := range e.aggregates {
		if w.advance(); w.low == w.high {
			continue
		}
		summary, ok := e.plan.appendSummary(summary, w.times[w.low:w.high], values[w.low:w.high])
		if !ok {
			return ErrDeclined
		}
		for k, aggregate := range summary {
			if k == len(groups) {
				groups = append(groups, make([]Aggregate, len(e.aggregates)))
			}
			groups[k][i], groups[k][i].Count = aggregate, uint32(w.high-w.low)
		}
	}
	for k, aggregates := range groups {
		e.table.merge(append([]byte{byte(k)}, e.labels...), from, aggregates)
	}
	return nil
}

func (p *Plan) appendSummary(summary []Aggregate, times []int64, values []float64) (_ []Aggregate, ok bool) {
	switch last := len(values) - 1; p.Func {
	case "rate", "increase", "delta":
		summary = append(summary, Aggregate{Value: values[0], Carry: float64(times[0])}, Aggregate{Value: values[last], Carry: float64(times[last])})
		if p.Func != "delta" {
			for _, reset := range appendResets(nil, values) {
				summary = append(summary, Aggregate{Value: values[reset]})
			}
		}
		return summary, len(summary) <= maxSummary
	case "sum_over_time", "avg_over_time":
		var total compensated
		for _, v := range values {
			total = total.plus(v)
		}
		// The engine divides the two parts of its sum one by one, so its mean depends on more than their total.
		magnitude, whole := measure(values)
		return append(summary, Aggregate{Value: total.sum, Carry: total.carry}, Aggregate{Value: magnitude}),
			magnitude < hugeValue && (whole && magnitude < exactWhole/maxChunks/2 || p.Func == "sum_over_time")
	case "min_over_time", "max_over_time":
		return append(summary, Aggregate{Value: extreme(values, p.Func == "min_over_time")}), true
	default:
		return append(summary, Aggregate{Value: values[last]}), true
	}
}

// AddSummaries evaluates the table's plan, given the tables of its Summaries. It returns the number
// of series, or ErrDeclined if only the rows can give the engine's result.
func (acc *Accumulator) AddSummaries(tables []*Accumulator) (series int64, err error) {
	all := map[string]*folded{}
	var summary []Aggregate
	for _, table := range tables {
		acc.NoteConflicts(table.conflicts)
		acc.Count(table.counts)
		for key, first := range table.groups {
			if key[0] != 0 {
				continue
			}
			labels, groups := key[1:], []*lockedGroup{}
			for g := first; g != nil; g = table.groups[string(rune(len(groups)))+labels] {
				groups = append(groups, g)
			}
			if all[labels] == nil {
				all[labels] = new(folded)
			}
			for f, i := all[labels], 0; i < len(first.Aggregates); i++ {
				summary = summary[:0]
				for _, g := range groups {
					if at := first.From + i - g.From; 0 <= at && at < len(g.Aggregates) && g.Aggregates[at].Count > 0 {
						summary = append(summary, g.Aggregates[at])
					}
				}
				f.add(acc.plan.Func, summary)
			}
		}
	}
	e := acc.NewEvaluator(nil)
	defer e.Flush()
	for _, labels := range slices.Sorted(maps.Keys(all)) {
		result, exact := all[labels].result(acc.plan)
		if e.labels, err = acc.plan.appendGroup(e.labels[:0], labels); err != nil || !exact {
			return 0, ErrDeclined
		}
		e.aggregates = append(e.aggregates[:0], result)
		if err := e.collect(0); err != nil {
			return 0, err
		}
	}
	return int64(len(all)), nil
}

// folded is one series' summaries so far.
type folded struct {
	rows        int
	first, last Aggregate
	// values are those before each reset, or else each chunk's result.
	values    []float64
	total     compensated
	magnitude float64
}

func (f *folded) add(function string, summary []Aggregate) {
	if len(summary) == 0 {
		return
	}
	switch function {
	case "rate", "increase", "delta":
		if f.rows == 0 {
			f.first = summary[0]
		} else if function != "delta" && summary[0].Value < f.last.Value {
			f.values = append(f.values, f.last.Value)
		}
		f.last = summary[1]
		for _, reset := range summary[2:] {
			f.values = append(f.values, reset.Value)
		}
	case "sum_over_time", "avg_over_time":
		f.total = f.total.plus(summary[0].Value)
		f.total.carry, f.magnitude = f.total.carry+summary[0].Carry, f.magnitude+summary[1].Value
	default:
		f.values = append(f.values, summary[0].Value)
	}
	f.rows += int(summary[0].Count)
}

func (f *folded) result(p *Plan) (_ Aggregate, exact bool) {
	one := func(v float64) Aggregate { return Aggregate{Value: v, Count: 1} }
	switch n := float64(f.rows); p.Func {
	case "rate", "increase", "delta":
		if f.rows < 2 {
			return Aggregate{}, true
		}
		change, first, last := f.last.Value-f.first.Value, int64(f.first.Carry), int64(f.last.Carry)
		for _, reset := range f.values {
			change += reset
		}
		fit := shape{first - (p.Start - p.Window), last - first, p.Start - last, f.rows - 1}.stretch(p.per())
		if p.Func == "delta" {
			return one(change * fit.factor), true
		}
		return one(change * fit.counterFactor(f.first.Value, change, p.per())), true
	case "sum_over_time":
		return one(f.total.sum + f.total.carry), f.total.isSettled(n+maxChunks, f.magnitude)
	case "avg_over_time":
		return one(f.total.sum / n), f.magnitude < exactWhole
	case "count_over_time":
		return one(n), true
	case "last_over_time":
		return one(f.values[len(f.values)-1]), true
	default:
		return one(extreme(f.values, p.Func == "min_over_time")), true
	}
}
