package engine

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// mostValues is how many different values are told apart, and anyValues stands for more.
	mostValues = 1 << 16
	anyValues  = 1 << 62
)

// valueWise has the functions whose result at a step is one of their operand's values, or follows from one alone.
var valueWise = []string{
	"abs", "ceil", "floor", "round", "sgn", "clamp", "clamp_min", "clamp_max", "label_join", "label_replace", "sort", "sort_desc",
	"last_over_time", "max_over_time", "min_over_time",
}

// countValues bounds the different values that an expression has at all its steps. count_values makes a series of each.
func (e *estimator) countValues(expr parser.Expr, at steps) float64 {
	switch expr := expr.(type) {
	case *parser.NumberLiteral, *parser.StringLiteral:
		return 1
	case *parser.ParenExpr:
		return e.countValues(expr.Expr, at)
	case *parser.UnaryExpr:
		return e.countValues(expr.Expr, at)
	case *parser.StepInvariantExpr:
		return e.countValues(expr.Expr, at)
	case *parser.SubqueryExpr:
		return e.countValues(expr.Expr, at)
	case *parser.VectorSelector:
		return e.selected[expr.LabelMatchers[0]].countValues()
	case *parser.MatrixSelector:
		if source := e.selected[expr.VectorSelector.(*parser.VectorSelector).LabelMatchers[0]]; !source.paired && !source.computed {
			return source.countValues()
		}
	case *parser.Call:
		if slices.Contains(valueWise, nameOf(expr)) {
			count := 1.0
			for _, arg := range expr.Args {
				count = min(count*e.countValues(arg, at), anyValues)
			}
			return count
		}
	case *parser.AggregateExpr:
		switch expr.Op {
		case parser.MIN, parser.MAX, parser.TOPK, parser.BOTTOMK:
			return e.countValues(expr.Expr, at)
		case parser.COUNT, parser.GROUP, parser.COUNT_VALUES:
			return min(e.of(expr.Expr, at).series, anyValues)
		}
	case *parser.BinaryExpr:
		if expr.ReturnBool {
			return 2
		}
		left, right := e.countValues(expr.LHS, at), e.countValues(expr.RHS, at)
		switch {
		case expr.Op == parser.LOR:
			return left + right
		case expr.Op.IsSetOperator() || expr.Op.IsComparisonOperator() && expr.LHS.Type() == parser.ValueTypeVector:
			return left
		}
		return min(left*right, anyValues)
	}
	return anyValues
}

func (s *selected) countValues() float64 {
	seen := map[uint64]struct{}{}
	for i := range s.series {
		values := s.series[i].samples.Values
		for j, v := range values {
			if j > 0 && v == values[j-1] {
				continue
			}
			if seen[v] = struct{}{}; len(seen) > mostValues || s.series[i].histogramBytes > 0 {
				return anyValues
			}
		}
	}
	return float64(max(len(seen), 1))
}
