package engine

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/prometheus/prometheus/util/stats"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
)

// A query must let others compute, and end once its time is up. It pauses for that wherever the engine looks at its context,
// which is between steps or series, after each operator, and within the functions that can be slow at a single step.

// pause lets others compute, and returns why the attempt has ended, if it has. Only the caller's own task may call it.
func (c *Call) pause() error {
	if c.turn.Yield(c.attempt); c.attempt.Err() != nil {
		return context.Cause(c.attempt)
	}
	return nil
}

// pauseOrPanic is pause within the engine, whose functions fail by panicking.
func (c *Call) pauseOrPanic() {
	if err := c.pause(); err != nil {
		panic(err)
	}
}

// The engine hides its caller's context behind one of its own. But it has the process's tracer, which nothing else uses, make that of each operator.
func init() { otel.SetTracerProvider(pausingProvider{}) }

type (
	pausingProvider struct{ noop.TracerProvider }
	pausingTracer   struct{ noop.Tracer }

	// callKey has the *Call in the context that the engine is given.
	callKey struct{}

	pausingContext struct {
		context.Context
		call *Call
	}
	pausingSpan struct {
		noop.Span
		call *Call
	}
)

func (pausingProvider) Tracer(string, ...trace.TracerOption) trace.Tracer { return pausingTracer{} }

func (t pausingTracer) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	c, ours := ctx.Value(callKey{}).(*Call)
	if !ours || !strings.HasPrefix(name, stats.InnerEvalTime.SpanOperation()+" eval ") {
		return t.Tracer.Start(ctx, name, options...)
	}
	return pausingContext{withoutPauses(ctx), c}, pausingSpan{call: c}
}

func (ctx pausingContext) Err() error {
	ctx.call.turn.Yield(ctx.call.attempt)
	return ctx.Context.Err()
}

func (s pausingSpan) End(...trace.SpanEndOption) { s.call.pauseOrPanic() }

// withoutPauses returns a context of the engine's that other tasks may use.
func withoutPauses(ctx context.Context) context.Context {
	if pausing, ok := ctx.(pausingContext); ok {
		return pausing.Context
	}
	return ctx
}

// longWindow is the number of points from which a function of a range pauses at each step.
const longWindow = 64

// callers has the *Call of each function that is being evaluated. The engine tells a function only
// its arguments, so the key is where their list begins.
var callers sync.Map

// enrol lets a statement's functions find the call, until done is called.
func (c *Call) enrol(stmt *parser.EvalStmt) (done func()) {
	var keys []*parser.Expr
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if function, ok := node.(*parser.Call); ok && len(function.Args) > 0 {
			keys = append(keys, &function.Args[0])
			callers.Store(&function.Args[0], c)
		}
		return nil
	})
	return func() {
		for _, key := range keys {
			callers.Delete(key)
		}
	}
}

// callerOf returns the call whose function has some arguments, or nil if a replica evaluates that.
func callerOf(args parser.Expressions) *Call {
	found, _ := callers.Load(&args[0])
	c, _ := found.(*Call)
	return c
}

// yielding wraps a function of a range. One series costs its steps times the rows in a window.
func yielding(function promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(window) == 1 && len(window[0].Floats)+len(window[0].Histograms) >= longWindow {
			if c := callerOf(args); c != nil {
				c.pauseOrPanic()
			}
		}
		return function(vectors, window, args, helper)
	}
}

// yieldingSort wraps a function that sorts by labels. One comparison can take milliseconds, so it is given two series at a time.
func yieldingSort(function promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		c := callerOf(args)
		slices.SortFunc(vectors[0], func(a, b promql.Sample) int {
			if c != nil {
				c.pauseOrPanic()
			}
			if sorted, _ := function([]promql.Vector{{b, a}}, window, args, helper); labels.Equal(sorted[0].Metric, b.Metric) {
				return 1
			}
			return -1
		})
		return vectors[0], nil
	}
}

// Yielder returns a function with which one task of the call lets other tenants go first, while it has no turn.
func (c *Call) Yielder() func() { return c.shares.Yielder(c.tenant) }
