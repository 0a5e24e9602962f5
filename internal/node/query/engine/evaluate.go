package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// maxNotes is how many of the engine's warnings, and of its infos, an answer lists.
const maxNotes = 10

// Query is PromQL, and the times at which to evaluate it.
type Query struct {
	Text string
	// Without a Step, it is an instant query at Start.
	Start, End time.Time
	Step       time.Duration
	// Lookback is the default if it is zero.
	Lookback time.Duration
}

// Evaluate runs a rule's query under its tenant's limits and in its fair share, and never in part, so an unfinished
// restore refuses it. It passes use the result, with the warnings of any accepted loss. A matrix is valid, and the result charged for, only until use returns.
func (e *Engine) Evaluate(ctx context.Context, tenant string, q Query, use func(result parser.Value, warnings []string)) error {
	began, c := time.Now(), e.NewCall(ctx, tenant)
	defer c.Finish()
	c.Texts, c.ofRule = []string{q.Text}, true
	err := c.Run(func() error {
		return c.Evaluate(q, func(result parser.Value) error {
			if slices.ContainsFunc(c.gaps.List, func(gap query.Gap) bool { return gap.Pending }) {
				return &query.GapError{Gaps: c.gaps}
			}
			use(result, slices.Concat(c.gaps.Strings(), c.warnings))
			return nil
		})
	})
	e.LogIfSlow(tenant, "rule", time.Since(began), err, map[string][]string{"query": c.Texts})
	return err
}

// Instant is Evaluate for a query at one time whose result is a vector or a scalar.
func (e *Engine) Instant(ctx context.Context, tenant, text string, at time.Time) (samples promql.Vector, warnings []string, err error) {
	var wrongType error
	err = e.Evaluate(ctx, tenant, Query{Text: text, Start: at}, func(result parser.Value, notes []string) {
		switch warnings = notes; result := result.(type) {
		case promql.Vector:
			samples = result
		case promql.Scalar:
			samples = promql.Vector{{T: result.T, F: result.V}}
		default:
			wrongType = errors.New("the query gives neither an instant vector nor a scalar")
		}
	})
	return samples, warnings, errors.Join(err, wrongType)
}

// CheckQuery refuses PromQL that is over the limits on its text. It takes little time, whatever the text.
func CheckQuery(text string) error {
	if err := CheckOperators(text, MaxOperators); err != nil {
		return errors.Unwrap(errors.Unwrap(err)) // it is no parameter
	}
	_, err := pattern.Check(text)
	return err
}

// Evaluate makes one attempt at a query. Its notes are the call's by the time that use gets the result.
func (c *Call) Evaluate(asked Query, use func(parser.Value) error) error {
	if err := CheckOperators(asked.Text, MaxOperators); err != nil {
		return err
	}
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	began := time.Now()
	if c.turn.Begin(ctx) != nil {
		return context.Cause(ctx)
	}
	q, err := c.prepare(ctx, asked)
	if err == nil {
		err = c.admitFunctions(q.Statement().(*parser.EvalStmt))
	}
	if c.turn.End(); err != nil {
		return badQuery(err)
	}
	defer q.Close()
	if err := c.admitSubqueries(q.Statement().(*parser.EvalStmt)); err != nil {
		return err
	}
	c.pieceRows = pieceRows
	result := c.execCached(ctx, q)
	c.noteStats(q, time.Since(began))
	if result.Err != nil {
		return c.Failure(ctx, result.Err)
	}
	c.warnings, c.infos = result.Warnings.AsStrings(asked.Text, maxNotes, maxNotes)
	c.reportConflicts()
	c.forgetRows(q.Statement().(*parser.EvalStmt))
	return use(result.Value)
}

func (c *Call) prepare(ctx context.Context, q Query) (promql.Query, error) {
	engine, opts := c.engine.upstream(c.limits.MaxSamples), promql.NewPrometheusQueryOpts(false, q.Lookback, nil)
	if q.Step == 0 {
		return engine.NewInstantQuery(ctx, c, opts, q.Text, q.Start)
	}
	return engine.NewRangeQuery(ctx, c, opts, q.Text, q.Start, q.End, q.Step)
}

// admitFunctions checks the regular expressions that the engine would run itself.
func (c *Call) admitFunctions(stmt *parser.EvalStmt) (err error) {
	c.patterns = map[string]*pattern.Regexp{}
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_replace" {
			err = c.admitReplace(call)
		} else if isInfo(node) {
			err = admitInfo(call)
		}
		return err
	})
	return err
}

// upstream returns an upstream engine that holds at most maxSamples in one query.
func (e *Engine) upstream(maxSamples int64) *promql.Engine {
	engine, ok := e.engines.Load(maxSamples)
	if !ok {
		options := e.options
		options.MaxSamples = int(maxSamples)
		engine, _ = e.engines.LoadOrStore(maxSamples, promql.NewEngine(options))
	}
	return engine.(*promql.Engine)
}

// forgetRows lets go of what a statement has read, so that only its result waits for the client.
func (c *Call) forgetRows(stmt *parser.EvalStmt) {
	c.selected, c.allRead, c.lastJoined = nil, nil, nil
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			selector.Series, selector.UnexpandedSeriesSet = nil, nil
		}
		return nil
	})
}

// ResultBytes returns the memory that a result takes, having trimmed its histograms.
func ResultBytes(value parser.Value) (bytes int64) {
	const seriesBytes = 64
	switch value := value.(type) {
	case promql.Matrix:
		for _, s := range value {
			bytes += seriesBytes + int64(s.Metric.ByteSize()) + pointBytes*int64(cap(s.Floats))
			for _, p := range s.Histograms {
				bytes += pointBytes + trimmedBytes(p.H)
			}
		}
	case promql.Vector:
		for _, s := range value {
			if bytes += seriesBytes + int64(s.Metric.ByteSize()); s.H != nil {
				bytes += trimmedBytes(s.H)
			}
		}
	}
	return bytes
}
