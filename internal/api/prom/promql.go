package prom

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// MaxSteps bounds the steps of a range query, as in Prometheus.
const MaxSteps = 11_000

func (a *API) instantQuery(c *call) error {
	now, doubt := a.cfg.Now()
	if doubt != nil && c.r.Form.Get("time") == "" {
		c.reader.AwaitStart(c.r.Context())
		now, doubt = a.cfg.Now()
	}
	if doubt != nil && c.r.Form.Get("time") == "" {
		return &apiError{http.StatusServiceUnavailable, "unavailable", fmt.Errorf("%w; try again, or give the query a time", doubt)}
	}
	at, err := param(c.r, "time", now, parseEvalTime)
	if err != nil {
		return err
	}
	return a.answerQuery(c, Query{Start: at})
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
	return a.answerQuery(c, Query{Start: start, End: end, Step: step})
}

// answerQuery evaluates a request's query at the given times.
func (a *API) answerQuery(c *call, q Query) error {
	lookback, errLookback := param(c.r, "lookback_delta", 0, parseDuration)
	limit, errLimit := param(c.r, "limit", 0, parseLimit)
	if err := errors.Join(errLookback, errLimit); err != nil {
		return err
	}
	q.Text, q.Lookback = c.r.Form.Get("query"), lookback
	return a.evaluate(c, q, func(result parser.Value) error {
		bytes := resultBytes(result)
		switch value := result.(type) {
		case promql.Matrix:
			result = truncate(c, value, limit)
		case promql.Vector:
			result = truncate(c, value, limit)
		}
		return c.respondWith(bytes, func(out *jsoniter.Stream) { c.writeResult(out, result) })
	})
}

// forgetRows lets go of what a statement has read, so that only its result waits for the client.
func (c *call) forgetRows(stmt *parser.EvalStmt) {
	c.selected, c.allRead, c.lastJoined = nil, nil, nil
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			selector.Series, selector.UnexpandedSeriesSet = nil, nil
		}
		return nil
	})
}

// resultBytes returns the memory that a result takes, having trimmed its histograms.
func resultBytes(value parser.Value) (bytes int64) {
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

func (a *API) formatQuery(c *call) error {
	text := c.r.Form.Get("query")
	if err := checkOperators(text, maxFormatOperators); err != nil {
		return err
	}
	ctx, err := c.begin()
	if err != nil {
		return err
	}
	if err := c.inTurn(ctx, func() error {
		expr, err := a.options.Parser.ParseExpr(text)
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
