package adminapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/inflight"
)

// The lists of queries have VictoriaMetrics' form, with some more fields.

// ActiveQueries lists those that are running, the oldest first.
type ActiveQueries struct {
	Status string        `json:"status"`
	Data   []ActiveQuery `json:"data"`
	Lacks
}

// ActiveQuery is one that is running.
type ActiveQuery struct {
	inflight.Active
	Duration string `json:"duration"`
}

// Lacks says what a list may be missing.
type Lacks struct {
	IsPartial bool     `json:"isPartial,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
}

// TopQueries ranks those that have lately ended.
type TopQueries struct {
	TopN        string     `json:"topN"`
	MaxLifetime string     `json:"maxLifetime"`
	Remembered  int        `json:"search.queryStats.lastQueriesCount"`
	MinDuration string     `json:"search.queryStats.minQueryDuration"`
	ByCount     []TopQuery `json:"topByCount"`
	ByMean      []TopQuery `json:"topByAvgDuration"`
	ByTotal     []TopQuery `json:"topBySumDuration"`
	Lacks
}

// TopQuery sums the runs of one text. Its token and dashboard are those of the slowest.
type TopQuery struct {
	inflight.Query
	Span    int64   `json:"timeRangeSeconds"`
	Count   int     `json:"count"`
	Mean    float64 `json:"avgDurationSeconds"`
	Total   float64 `json:"sumDurationSeconds"`
	Samples int64   `json:"samples"`
}

// Killed names a query that has been ended.
type Killed struct {
	ID string `json:"id"`
}

// ActiveQueries returns those of one tenant, or of all if it is empty.
func (c *Client) ActiveQueries(ctx context.Context, tenant string) (ActiveQueries, error) {
	return call[ActiveQueries](ctx, c, http.MethodGet, "queries/active", url.Values{"tenant": {tenant}})
}

// TopQueries returns the first n of those that have ended within some time.
func (c *Client) TopQueries(ctx context.Context, tenant string, n int, within time.Duration) (TopQueries, error) {
	return call[TopQueries](ctx, c, http.MethodGet, "queries/top", url.Values{
		"tenant": {tenant}, "topN": {strconv.Itoa(n)}, "maxLifetime": {fmt.Sprint(within.Milliseconds(), "ms")},
	})
}

// KillQuery ends a running query.
func (c *Client) KillQuery(ctx context.Context, id string) (Killed, error) {
	return call[Killed](ctx, c, http.MethodPost, "queries/kill", url.Values{"id": {id}})
}

// Print writes a table.
func (a ActiveQueries) Print(w io.Writer) {
	table := newTable(w, "ID", "TENANT", "RUNNING", "SAMPLES", "TOKEN", "DASHBOARD", "CALL", "QUERY")
	for _, q := range a.Data {
		table.row(q.ID, q.Tenant, q.Duration, q.Samples, q.Token, q.Dashboard, q.Call, q.Text)
	}
	table.flush()
	a.print(w)
}

// Print writes a table of those that took the most time in all.
func (t TopQueries) Print(w io.Writer) {
	table := newTable(w, "TENANT", "TOTAL", "RUNS", "MEAN", "SAMPLES", "TOKEN", "DASHBOARD", "CALL", "QUERY")
	for _, q := range t.ByTotal {
		table.row(q.Tenant, fmt.Sprintf("%.3fs", q.Total), q.Count, fmt.Sprintf("%.3fs", q.Mean), q.Samples, q.Token, q.Dashboard, q.Call, q.Text)
	}
	table.flush()
	t.print(w)
}

func (l Lacks) print(w io.Writer) {
	for _, line := range l.Warnings {
		fmt.Fprintln(w, "warning:", line)
	}
}

// Print confirms the kill.
func (k Killed) Print(w io.Writer) { fmt.Fprintf(w, "Query %s is killed.\n", Printable(k.ID)) }
