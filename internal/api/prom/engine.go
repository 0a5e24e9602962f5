package prom

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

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

// Evaluate runs a tenant's query as the HTTP handlers do, under the same limits and in the same fair share, and never in part, so an unfinished
// restore refuses it. It passes use the result, with the warnings of any accepted loss. A matrix is valid, and the result charged for, only until use returns.
func (a *API) Evaluate(ctx context.Context, tenant string, q Query, use func(result parser.Value, warnings []string)) error {
	began, c := time.Now(), a.newCall(ctx, tenant)
	defer c.finish()
	c.texts = []string{q.Text}
	err := c.run(func(c *call) error {
		return a.evaluate(c, q, func(result parser.Value) error {
			if slices.ContainsFunc(c.gaps.List, func(gap query.Gap) bool { return gap.Pending }) {
				return &query.GapError{Gaps: c.gaps}
			}
			use(result, slices.Concat(c.gaps.Strings(), c.warnings))
			return nil
		})
	})
	a.observer.logIfSlow(tenant, "rule", time.Since(began), err, url.Values{"query": c.texts})
	return err
}

// Instant is Evaluate for a query at one time whose result is a vector or a scalar.
func (a *API) Instant(ctx context.Context, tenant, text string, at time.Time) (samples promql.Vector, warnings []string, err error) {
	var wrongType error
	err = a.Evaluate(ctx, tenant, Query{Text: text, Start: at}, func(result parser.Value, notes []string) {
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

// MayPass reports whether a query failed for want of rows, room or time, and so may work later.
func MayPass(err error) bool {
	return slices.Contains([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, statusClientClosed}, classify(err).status)
}

// CheckQuery refuses PromQL that is over the limits on its text. It takes little time, whatever the text.
func CheckQuery(text string) error {
	if err := checkOperators(text, MaxOperators); err != nil {
		return errors.Unwrap(errors.Unwrap(err)) // it is no parameter
	}
	return checkRepeats(repeatedTerms([]string{text}))
}

// evaluate makes one attempt at a query. Its notes are the call's by the time that use gets the result.
func (a *API) evaluate(c *call, asked Query, use func(parser.Value) error) error {
	if err := checkOperators(asked.Text, MaxOperators); err != nil {
		return err
	}
	ctx, err := c.begin()
	if err != nil {
		return err
	}
	if c.turn.Begin(ctx) != nil {
		return context.Cause(ctx)
	}
	q, err := a.prepare(ctx, c, asked)
	if c.turn.End(); err != nil {
		return badParam("query", err)
	}
	defer q.Close()
	if err := c.admitSubqueries(q.Statement().(*parser.EvalStmt)); err != nil {
		return err
	}
	result := c.exec(ctx, q)
	if result.Err != nil {
		return c.failure(ctx, result.Err)
	}
	c.warnings, c.infos = result.Warnings.AsStrings(asked.Text, maxNotes, maxNotes)
	a.reportConflicts(c)
	c.forgetRows(q.Statement().(*parser.EvalStmt))
	return use(result.Value)
}

func (a *API) prepare(ctx context.Context, c *call, q Query) (promql.Query, error) {
	engine, opts := a.engine(c.limits.MaxSamples), promql.NewPrometheusQueryOpts(false, q.Lookback, nil)
	if q.Step == 0 {
		return engine.NewInstantQuery(ctx, c, opts, q.Text, q.Start)
	}
	return engine.NewRangeQuery(ctx, c, opts, q.Text, q.Start, q.End, q.Step)
}

// engine returns an engine that holds at most maxSamples in one query.
func (a *API) engine(maxSamples int64) *promql.Engine {
	engine, ok := a.engines.Load(maxSamples)
	if !ok {
		options := a.options
		options.MaxSamples = int(maxSamples)
		engine, _ = a.engines.LoadOrStore(maxSamples, promql.NewEngine(options))
	}
	return engine.(*promql.Engine)
}
