package engine

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// A query can make labels of any length, and then repeat them. Each way of making one has its bound here, or in info.go.

const (
	// floatTextBytes is the longest float with no exponent, and quantileTextBytes the longest with one.
	floatTextBytes, quantileTextBytes = 327, 24
	// histogramTextGrowth bounds the text of a histogram, as a multiple of its memory.
	histogramTextGrowth = 10
	// copiedPerStep is how many bytes of labels are searched or copied in the time of one step of a match.
	copiedPerStep = 16
)

// absentOf returns the result of absent or absent_over_time, which has the labels that its selector fixes.
func absentOf(call *parser.Call, at steps) footprint {
	f, arg := footprint{series: 1, points: at.count, made: map[string]float64{}}, call.Args[0]
	if window, ok := arg.(*parser.MatrixSelector); ok {
		arg = window.VectorSelector
	}
	if selector, ok := arg.(*parser.VectorSelector); ok {
		for _, m := range selector.LabelMatchers {
			if m.Type == labels.MatchEqual {
				f.made[m.Name] = max(f.made[m.Name], float64(len(m.Value)))
			}
		}
	}
	return f
}

// ofRelabelling is for label_replace and label_join. It also notes their work.
func (e *estimator) ofRelabelling(in footprint, call *parser.Call, at steps) footprint {
	f, matching := in.relabelled(call), footprint{}
	work := (float64(len(call.Args))*(in.allLabelBytes()+in.series*copiedPerStep) + f.allLabelBytes()) / copiedPerStep
	if nameOf(call) == "label_replace" {
		if re := e.patterns[literal(call.Args[4])]; re != nil {
			work += float64(re.Steps(0))*(in.totalLength(literal(call.Args[3]))+in.series) + in.series*float64(len(literal(call.Args[2])))
			matching.held = float64(re.MatchBytes())
		}
	}
	e.relabellings[call] = max(e.relabellings[call], work)
	if nameOf(call) != call.Func.Name {
		matching.held += in.series*heldSeriesBytes + in.allLabelBytes() // it remembers the series that it has seen
		return f.roomy(at, in, matching)
	}
	added := f.series*heldSeriesBytes + f.allLabelBytes() // the points stay where they are
	f.held, f.peak = f.held+added, max(f.peak, f.held+added+matching.held)
	return f
}

// relabelling returns the work of all the label_replace and label_join that have been estimated, in steps of a match.
func (e *estimator) relabelling() (work float64) {
	for _, each := range e.relabellings {
		work += each
	}
	return work
}

// withQuantiles returns f with a series for each quantile of a histogram_quantiles. One that varies makes new series at each step.
func (f footprint) withQuantiles(call *parser.Call) footprint {
	all := f.floats().making(literal(call.Args[1]), quantileTextBytes)
	all.series, all.points, all.multiplied, all.overlapping = 0, 0, true, true
	all.taken = takenLabels{}
	for _, quantile := range call.Args[2:] {
		series := f.series
		if _, fixed := constant(quantile); !fixed {
			series = max(series, f.points)
		}
		all.series, all.points = all.series+series, all.points+f.points
	}
	return all
}

// valueTextBytes bounds the label that count_values makes of one of f's values.
func (f footprint) valueTextBytes() float64 { return floatTextBytes + histogramTextGrowth*f.largest }

// allLabelBytes returns the memory of the labels of all the series.
func (f footprint) allLabelBytes() float64 {
	bytes := f.series*f.labels - f.taken.excess(f.series)
	for name, length := range f.made {
		if length > 0 {
			bytes += 2 * (f.series*float64(len(name)) + min(f.series*length, f.totalLength(name))) // once more while it is built
		}
	}
	return bytes
}

// longest returns the length of a label's longest value.
func (f footprint) longest(name string) float64 {
	length := f.made[name]
	for _, source := range slices.Concat(f.sources, f.informants) {
		length = max(length, source.lengthsOf(name).longest)
	}
	return length
}

// totalLength bounds the length of a label's values in all the series together.
func (f footprint) totalLength(name string) float64 {
	total, known := f.taken.totals[name]
	if _, made := f.made[name]; !made && !f.multiplied {
		for _, source := range f.sources {
			total += source.lengthsOf(name).total
		}
	} else if !known {
		total = math.Inf(1)
	}
	return min(total, f.series*f.longest(name))
}

// valueLengths are those of one label in some series.
type valueLengths struct{ longest, total float64 }

func (s *selected) lengthsOf(name string) valueLengths {
	lengths, known := s.lengths[name]
	if known {
		return lengths
	}
	for i := range s.series {
		length := float64(len(s.series[i].labels.Get(name)))
		lengths = valueLengths{max(lengths.longest, length), lengths.total + length}
	}
	if s.lengths == nil {
		s.lengths = map[string]valueLengths{}
	}
	s.lengths[name] = lengths
	return lengths
}

// making returns f with a label that may be new.
func (f footprint) making(name string, length float64) footprint {
	f.made, f.taken.totals = with(f.made, name, max(f.made[name], length)), with(f.taken.totals, name, math.Inf(1))
	return f
}

// with returns a copy of a map with one value set.
func with(old map[string]float64, name string, value float64) map[string]float64 {
	all := map[string]float64{}
	maps.Copy(all, old)
	all[name] = value
	return all
}

func (f footprint) relabelled(call *parser.Call) footprint {
	text := func(i int) string { return literal(call.Args[i]) }
	name, length := text(1), 0.0
	total := f.totalLength(name) // a series may keep the value that it has
	add := func(fixed, source string, copies int) {
		length += float64(len(fixed)) + float64(copies)*f.longest(source)
		total += f.series*float64(len(fixed)) + float64(copies)*f.totalLength(source)
	}
	if nameOf(call) == "label_replace" {
		add(text(2), text(3), strings.Count(text(2), "$"))
	} else {
		for i := 3; i < len(call.Args); i++ {
			add(text(2), text(i), 1)
		}
	}
	f = f.making(name, length)
	f.taken.totals[name] = total
	return f
}

// literal returns the text of an expression that is a string.
func literal(expr parser.Expr) (text string) {
	if s, ok := expr.(*parser.StringLiteral); ok {
		return s.Val
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.StringLiteral); ok {
			text = s.Val
		}
		return nil
	})
	return text
}
