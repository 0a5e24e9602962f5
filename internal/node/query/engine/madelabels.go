package engine

import (
	"maps"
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
	work := (float64(len(call.Args))*(in.labelBytes()+copiedPerStep) + f.labelBytes()) / copiedPerStep
	if nameOf(call) == "label_replace" {
		if re := e.patterns[literal(call.Args[4])]; re != nil {
			work += float64(re.Steps(0))*(in.longest(literal(call.Args[3]))+1) + float64(len(literal(call.Args[2])))
			matching.held = float64(re.MatchBytes())
		}
	}
	e.relabellings[call] = max(e.relabellings[call], in.series*work)
	if nameOf(call) != call.Func.Name {
		matching.held += in.series * (heldSeriesBytes + in.labelBytes()) // it remembers the series that it has seen
		return f.roomy(at, in, matching)
	}
	added := f.series * (heldSeriesBytes + f.labelBytes()) // the points stay where they are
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

// labelBytes returns the memory of the labels of one series.
func (f footprint) labelBytes() float64 {
	bytes := f.labels
	for name, length := range f.made {
		if length > 0 {
			bytes += 2 * (float64(len(name)) + length) // once more while it is built
		}
	}
	return bytes
}

// longest returns the length of a label's longest value.
func (f footprint) longest(name string) float64 {
	length := f.made[name]
	for _, source := range slices.Concat(f.sources, f.informants) {
		length = max(length, float64(source.longest(name)))
	}
	return length
}

func (s *selected) longest(name string) int {
	length, known := s.longestValues[name]
	if known {
		return length
	}
	for i := range s.series {
		length = max(length, len(s.series[i].labels.Get(name)))
	}
	if s.longestValues == nil {
		s.longestValues = map[string]int{}
	}
	s.longestValues[name] = length
	return length
}

// making returns f with a label that may be new.
func (f footprint) making(name string, length float64) footprint {
	made := map[string]float64{}
	maps.Copy(made, f.made)
	made[name], f.made = max(made[name], length), made
	return f
}

func (f footprint) relabelled(call *parser.Call) footprint {
	text := func(i int) string { return literal(call.Args[i]) }
	if nameOf(call) == "label_replace" {
		return f.making(text(1), float64(len(text(2)))+float64(strings.Count(text(2), "$"))*f.longest(text(3)))
	}
	var length float64
	for i := 3; i < len(call.Args); i++ {
		length += f.longest(text(i)) + float64(len(text(2)))
	}
	return f.making(text(1), length)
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
