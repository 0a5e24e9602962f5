package prom

import (
	"errors"
	"fmt"
	"time"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// MaxSteps bounds the steps of a range query, as in Prometheus.
const MaxSteps = 11_000

func (a *API) instantQuery(c *call) error {
	if c.r.Form.Get("time") != "" {
		at, err := requiredParam(c.r, "time", parseEvalTime)
		if err != nil {
			return err
		}
		return a.answerQuery(c, engine.Query{Start: at})
	}
	now, doubt := a.engine.Now(c.r.Context())
	if doubt != nil {
		return unavailable(fmt.Errorf("%w; try again, or give the query a time", doubt))
	}
	return a.answerQuery(c, engine.Query{Start: now})
}

func (a *API) rangeQuery(c *call) error {
	start, errStart := requiredParam(c.r, "start", parseEvalTime)
	end, errEnd := requiredParam(c.r, "end", parseEvalTime)
	step, errStep := requiredParam(c.r, "step", parseDuration)
	switch err := errors.Join(errStart, errEnd, errStep); {
	case err != nil:
		return err
	case end.Before(start):
		return errBackwards
	case step < time.Millisecond:
		return badParam("step", errors.New("the step must be at least 1ms"))
	case (end.UnixMilli()-start.UnixMilli())/step.Milliseconds() > MaxSteps:
		return badRequest(fmt.Errorf("the query exceeds the limit of %d points per series: use a longer step", MaxSteps))
	}
	return a.answerQuery(c, engine.Query{Start: start, End: end, Step: step})
}

// answerQuery evaluates a request's query at the given times.
func (a *API) answerQuery(c *call, q engine.Query) error {
	if err := c.CheckPairs(); err != nil {
		return badRequest(err)
	}
	lookback, errLookback := param(c.r, "lookback_delta", 0, parseDuration)
	limit, errLimit := param(c.r, "limit", 0, parseLimit)
	if err := errors.Join(errLookback, errLimit); err != nil {
		return err
	}
	q.Text, q.Lookback = c.r.Form.Get("query"), lookback
	return c.Evaluate(q, func(result parser.Value) error {
		bytes := engine.ResultBytes(result)
		switch value := result.(type) {
		case promql.Matrix:
			result = truncate(c, value, limit)
		case promql.Vector:
			result = truncate(c, value, limit)
		}
		return c.respondWith(bytes, func(out *jsoniter.Stream) { c.writeResult(out, result) })
	})
}

func (a *API) formatQuery(c *call) error {
	text := c.r.Form.Get("query")
	if err := engine.CheckOperators(text, engine.MaxFormatOperators); err != nil {
		return err
	}
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	if err := c.InTurn(ctx, func() error {
		expr, err := a.engine.Parser().ParseExpr(text)
		if err != nil {
			return badParam("query", err)
		}
		text = expr.Pretty(0)
		return nil
	}); err != nil {
		return err
	}
	return c.respond(text)
}
