// Package prom serves the reading half of the Prometheus HTTP API, and the
// export of raw rows. PromQL runs on the upstream engine, over package query.
package prom

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// MaxRequestBytes bounds a request's form, and so the text of a query.
const MaxRequestBytes = 256 << 10

// Config is what an API is made of. Only Reader is required.
type Config struct {
	Reader *query.Reader
	// Limits returns a tenant's current limits.
	Limits func(tenant string) Limits
	// MemoryBytes bounds the rows that all running queries hold. Past it, the
	// younger ones queue. Zero means DefaultMemoryBytes.
	MemoryBytes int64
	// Now is the time of a query that names none. With an error it is in doubt, and such a query gets a 503.
	Now func() (time.Time, error)
	// Version is Stemma's own.
	Version string
	// Log gets the queries that take SlowAfter or longer. Zero means DefaultSlowAfter.
	Log       *slog.Logger
	SlowAfter time.Duration
	Metrics   prometheus.Registerer
}

// API is an http.Handler for the paths under /api/v1/ that read. It takes the
// tenant from the request's context.
type API struct {
	cfg     Config
	mux     *http.ServeMux
	usage   *usage
	options promql.EngineOpts
	engines sync.Map // by sample limit, which is fixed when an engine is made

	conflicts prometheus.Counter
	observer  *observer
}

// New returns an API.
func New(cfg Config) *API {
	if cfg.Limits == nil {
		cfg.Limits = func(string) Limits { return Limits{} }
	}
	if cfg.Now == nil {
		cfg.Now = func() (time.Time, error) { return time.Now(), nil }
	}
	a := &API{cfg: cfg, mux: http.NewServeMux(), usage: newUsage(cmp.Or(cfg.MemoryBytes, DefaultMemoryBytes), cfg.Metrics)}
	a.conflicts, a.observer = newConflictCounter(cfg.Metrics), newObserver(cfg)
	a.options = promql.EngineOpts{
		Timeout:                  maxTimeout,
		NoStepSubqueryIntervalFn: func(int64) int64 { return defaultSubqueryStep.Milliseconds() },
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
		Parser:                   parser.NewParser(parser.Options{}),
	}
	for path, serve := range map[string]func(*call) error{
		"query":               a.instantQuery,
		"query_range":         a.rangeQuery,
		"series":              a.series,
		"labels":              a.labelNames,
		"label/{name}/values": a.labelValues,
		"export":              a.export,
		"format_query":        a.formatQuery,
		"status/buildinfo":    a.buildInfo,
	} {
		a.handle(path, serve)
	}
	for path, data := range emptyAnswers {
		a.handle(path, func(c *call) error { return c.respond(data) })
	}
	a.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		respondError(w, &apiError{http.StatusNotFound, "not_found", fmt.Errorf("%s %s is not served", r.Method, r.URL.Path)})
	})
	return a
}

// ServeHTTP implements http.Handler.
func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) { a.mux.ServeHTTP(w, r) }

func (a *API) handle(path string, serve func(*call) error) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		c, err := a.newCall(w, r)
		defer func() { a.observer.observe(path, r, began, err) }()
		if err == nil {
			defer c.release()
			for err = serve(c); err != nil && c.requeue(); err = serve(c) {
				c.findings = findings{}
			}
		}
		if err != nil {
			respondError(w, err)
		}
	}
	a.mux.HandleFunc("GET /api/v1/"+path, handler)
	a.mux.HandleFunc("POST /api/v1/"+path, handler)
}

// call is one request. Its selections share one budget and one list of gaps.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	reader  *query.Reader
	tenant  string
	partial bool
	filters filters
	*budget
	// mu guards the findings' gaps and conflicts.
	mu sync.Mutex
	findings
}

// findings belong to one attempt at a call.
type findings struct {
	// windows has those of the selectors that need only some rows, by their first matchers.
	windows map[*labels.Matcher]*scan.Windows
	// computed has the series of the selectors that stand for pushed-down results.
	computed map[*labels.Matcher][]series

	gaps            query.Gaps
	conflicts       rows.Conflicts
	warnings, infos []string
}

func (a *API) newCall(w http.ResponseWriter, r *http.Request) (*call, error) {
	if err := parseForm(w, r); err != nil {
		return nil, err
	}
	filters, err := a.parseFilters(r)
	if err != nil {
		return nil, err
	}
	partial, err := param(r, "partial_response", false, strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	name := tenant.From(r.Context())
	return &call{
		w: w, r: r, reader: a.cfg.Reader, tenant: name, partial: partial, filters: filters,
		budget: a.usage.newBudget(name, a.cfg.Limits(name)),
	}, nil
}

// begin starts an attempt at a call that reads rows. The first admits the call, and starts its clock.
func (c *call) begin() (context.Context, error) {
	if !c.admitted {
		timeout, err := param(c.r, "timeout", c.limits.Timeout, parseDuration)
		if err != nil {
			return nil, err
		}
		if err := c.admit(); err != nil {
			return nil, err
		}
		timeout = min(timeout, c.limits.Timeout)
		c.life, c.stop = context.WithTimeoutCause(c.r.Context(), timeout, timeoutError(timeout))
	}
	ctx := c.beginAttempt()
	return ctx, context.Cause(ctx)
}

// request returns a selection of the call's tenant, on its budget.
func (c *call) request(minT, maxT int64) query.Request {
	return query.Request{Tenant: c.tenant, MinTime: minT, MaxTime: maxT, Partial: c.partial, Charge: c.charge}
}

func (c *call) noteGaps(gaps query.Gaps) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gaps.Merge(gaps)
}
