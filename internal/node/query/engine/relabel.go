package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

// The engine runs label_replace and label_join over all series in one loop, which nothing can stop. So where those loops may take
// long, the query calls functions in their place that pause as they go. These copy every point, which the engine's own need not.

// pacedPrefix begins the names of those functions. No query can name them, since the parser does not know them.
const pacedPrefix = "paced_"

// unpacedSteps bounds the work that is left to the engine's loops. That is a fifth of a second for usual expressions, and under two at worst.
const unpacedSteps = 8 * pattern.QuickSteps

// nameOf returns the name of a function as the query has it.
func nameOf(call *parser.Call) string { return strings.TrimPrefix(call.Func.Name, pacedPrefix) }

// admitReplace compiles the expression of a label_replace. It leaves one that is malformed for the engine to report.
func (c *Call) admitReplace(call *parser.Call) error {
	expr := literal(call.Args[4])
	switch re, err := pattern.Compile(pattern.Whole(expr)); {
	case errors.Is(err, pattern.ErrGroups), errors.Is(err, pattern.ErrRepeats):
		return err
	case err == nil:
		c.patterns[expr] = re
	}
	return nil
}

// isSoundRelabelling reports whether a call is a label_replace or a label_join that the engine would not refuse.
func (c *Call) isSoundRelabelling(call *parser.Call) bool {
	isBadName := func(arg parser.Expr) bool { return !model.UTF8Validation.IsValidLabelName(literal(arg)) }
	switch call.Func.Name {
	case "label_replace":
		return !isBadName(call.Args[1]) && c.patterns[literal(call.Args[4])] != nil
	case "label_join":
		return !isBadName(call.Args[1]) && !slices.ContainsFunc(call.Args[3:], isBadName)
	}
	return false
}

func (e *evaluation) findRelabellings() (calls []*parser.Call) {
	parser.Inspect(e.stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && e.isSoundRelabelling(call) {
			calls = append(calls, call)
		}
		return nil
	})
	return calls
}

// paceRelabelling puts the paced functions into a statement whose selectors have been read, if it needs them.
func (e *evaluation) paceRelabelling(g grid) {
	if calls := e.findRelabellings(); len(calls) > 0 {
		estimate := newEstimator(e.Call, e.stmt.LookbackDelta)
		if estimate.of(e.stmt.Expr, g.steps(g.count)); estimate.relabelling() > unpacedSteps {
			paceAll(calls)
		}
	}
}

func paceAll(calls []*parser.Call) {
	for _, call := range calls {
		paced := *call.Func
		paced.Name, call.Func = pacedPrefix+paced.Name, &paced
	}
}

// relabelled has the new labels of the series that one paced function has seen, for its later steps.
type relabelled struct {
	by   *promql.EvalNodeHelper
	sets map[string]labels.Labels
}

// relabelling returns a function that gives each series the label that its second argument names, if newValue has one for it.
func relabelling(newValue func(c *Call, args parser.Expressions, set labels.Labels) (string, bool)) promql.FunctionCall {
	return func(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		c := callerOf(args)
		if c.relabelled.by != helper {
			c.relabelled = relabelled{helper, map[string]labels.Labels{}}
		}
		var key []byte
		for _, sample := range vectors[0] {
			key = sample.Metric.Bytes(key)
			set, known := c.relabelled.sets[string(key)]
			if !known {
				c.pauseOrPanic()
				set = sample.Metric
				if value, ok := newValue(c, args, set); ok {
					set = labels.NewBuilder(set).Set(literal(args[1]), value).Labels()
				}
				c.relabelled.sets[string(key)] = set
			}
			sample.Metric = set
			helper.Out = append(helper.Out, sample)
		}
		return helper.Out, nil
	}
}

func replacedValue(c *Call, args parser.Expressions, set labels.Labels) (string, bool) {
	re, source := c.patterns[literal(args[4])], set.Get(literal(args[3]))
	places, err := re.Find(source, func(int) error { return c.pause() })
	if err != nil {
		panic(err)
	} else if places == nil {
		return "", false
	}
	return string(re.Expand(nil, literal(args[2]), source, places)), true
}

func joinedValue(_ *Call, args parser.Expressions, set labels.Labels) (string, bool) {
	values := make([]string, len(args)-3)
	for i := range values {
		values[i] = set.Get(literal(args[3+i]))
	}
	return strings.Join(values, literal(args[2])), true
}
