package history

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// A run that is overloaded on purpose has clients that send a costly query as its largest tenant, again and again.

const (
	floodSteps, floodStep = 100_000, 20 * time.Millisecond
	// floodPause follows a refusal. Such a client does not heed Retry-After.
	floodPause = 50 * time.Millisecond
)

// Flood is one such query, which counts floodSteps. Values are those of its answer.
type Flood struct {
	Values []float64 `json:"values,omitempty"`
}

// flood is one such client, until running ends.
func (s *session) flood(ctx, running context.Context) {
	tenant := s.workload.tenants[0]
	for running.Err() == nil {
		// No cache has the answer.
		query := fmt.Sprintf("count_over_time(sin(vector(time() + %d))[%dms:%v])", time.Now().UnixNano(), floodSteps*floodStep.Milliseconds(), floodStep)
		e := Event{Flood: &Flood{}}
		body := s.call(ctx, &e, request{method: http.MethodGet, path: "/api/v1/query?query=" + url.QueryEscape(query), tenant: tenant, token: s.Tenants[tenant].Read}).body
		var answer Read
		_ = answer.parseEnvelope(body, e.succeeded()) // it then has no value
		for _, series := range answer.Series {
			e.Flood.Values = append(e.Flood.Values, series.Values...)
		}
		if s.record.add(e); !e.succeeded() {
			sleep(running, floodPause)
		}
	}
}

func (c *checker) flooded(e Event) {
	if c.statusCode(e); e.succeeded() && !slices.Equal(e.Flood.Values, []float64{floodSteps}) {
		c.violate(e, NeverShort, "a count of %d steps came to %v", floodSteps, e.Flood.Values)
	}
	c.report.Flood.count(e.succeeded())
}

// shed says that a run which is overloaded on purpose had a request refused as docs/fairness.md says.
// Both refusals have a Retry-After, and only a query gets a 429.
func (c *checker) shed(e Event) bool {
	isQuery := e.Read != nil || e.Flood != nil || e.Edit != nil && (e.Edit.Deed == ExportAll || e.Edit.Deed == CountAll)
	return c.run.Overloaded && e.RetryAfter && (e.Code == http.StatusServiceUnavailable || e.Code == http.StatusTooManyRequests && isQuery)
}
