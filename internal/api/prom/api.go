// Package prom serves the reading half of the Prometheus HTTP API, and the
// export of raw rows. Package engine runs the queries.
package prom

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/prompb"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/inflight"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// MaxRequestBytes bounds a request's form, and so the text of a query.
const MaxRequestBytes = 256 << 10

// API is an http.Handler for the paths under /api/v1/ that read. It takes the
// tenant from the request's context.
type API struct {
	// FindMemos gives metadata and exemplars, and NoteQuery is told the status and the time of each request. Either may be set before the first.
	FindMemos func(context.Context, memo.Query) (_ memo.Batch, warnings []string, _ error)
	NoteQuery func(tenant string, status int, took time.Duration)
	// Withholds, if set, reports whether a tenant has series dropped, renamed or deleted. It too is set before the first.
	Withholds func(tenant string) bool
	// Queries, if set, lists the running ones with what TokenID says of each. Blocked, if set, refuses some. They too are set before the first.
	Queries *inflight.Service
	TokenID func(*http.Request) string
	Blocked func(tenant, text string) error

	engine   *engine.Engine
	version  string
	mux      *http.ServeMux
	observer *observer
}

// New returns an API. The version is Stemma's own, and metrics may be nil.
func New(queries *engine.Engine, version string, metrics prometheus.Registerer) *API {
	a := &API{engine: queries, version: version, mux: http.NewServeMux(), observer: newObserver(queries, metrics)}
	for path, serve := range a.calls() {
		a.handle(path, serve, http.MethodGet, http.MethodPost)
	}
	for path, data := range emptyAnswers {
		a.handle(path, func(c *call) error { return c.respond(data) }, http.MethodGet)
	}
	a.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		respondError(w, &engine.Error{Status: http.StatusNotFound, Kind: "not_found", Err: fmt.Errorf("%s %s is not served", r.Method, r.URL.Path)})
	})
	return a
}

func (a *API) calls() map[string]func(*call) error {
	return map[string]func(*call) error{
		"query":               a.instantQuery,
		"query_range":         a.rangeQuery,
		"series":              a.series,
		"labels":              a.labelNames,
		"label/{name}/values": a.labelValues,
		"export":              a.export,
		"format_query":        a.formatQuery,
		"status/buildinfo":    a.buildInfo,
		"status/tsdb":         a.tsdbStatus,
		"metadata":            a.metadata,
		"query_exemplars":     a.exemplars,
		"read":                a.remoteRead,

		"cardinality/label_names":  a.labelNamesCardinality,
		"cardinality/label_values": a.labelValuesCardinality,
	}
}

// Paths returns those under /api/v1/ whose answers are not always empty.
func Paths() []string { return slices.Sorted(maps.Keys(new(API).calls())) }

// ServeHTTP implements http.Handler.
func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) { a.mux.ServeHTTP(w, r) }

func (a *API) handle(path string, serve func(*call) error, methods ...string) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		var err error
		defer func() {
			if a.observer.observe(path, r, began, err); a.NoteQuery != nil {
				a.NoteQuery(tenant.From(r.Context()), engine.StatusOf(err), time.Since(began))
			}
		}()
		if err = a.answer(path, w, r, serve); err != nil {
			respondError(w, err)
		}
	}
	for _, method := range methods {
		a.mux.HandleFunc(method+" /api/v1/"+path, handler)
	}
}

func (a *API) answer(path string, w http.ResponseWriter, r *http.Request, serve func(*call) error) error {
	text, err := a.engine.AdmitText(tenant.From(r.Context()), len(r.URL.RawQuery), r.Body)
	defer text.Leave()
	if err != nil {
		return err
	}
	r.Body = text
	ctx, stop := context.WithCancelCause(r.Context())
	defer stop(nil)
	c, err := a.callFor(ctx, w, r)
	if err != nil {
		return err
	}
	defer c.Finish()
	if err := a.checkBlocked(c); err != nil {
		return err
	}
	defer a.enlist(path, c, stop)()
	compressed(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		c.w = w
		err = c.Run(func() error { return serve(c) })
	}))(c.client, c.r)
	if c.sending && (!c.spare() || err != nil) || c.IsCutOff() {
		panic(http.ErrAbortHandler) // so that the client cannot take what it has for all
	}
	if errors.Is(err, context.Canceled) {
		return c.Failure(ctx, err) // such as a kill
	}
	return err
}

// call is one request.
type call struct {
	*engine.Call
	// w compresses what it passes on to client.
	w      http.ResponseWriter
	client client
	r      *http.Request
	// read is the body of a remote read.
	read *prompb.ReadRequest
	// patience is how long the client may take to accept one write.
	patience time.Duration
	// sending says that a large answer is on its way.
	sending bool
	// life ends if it is killed, which breaks such an answer off. spare prevents that, unless it has happened.
	life  context.Context //nolint:containedctx // it is the request's
	spare func() bool
}

// callFor returns the call that a request makes.
func (a *API) callFor(ctx context.Context, w http.ResponseWriter, r *http.Request) (c *call, err error) {
	var read *prompb.ReadRequest
	if r.URL.Path == remoteReadPath {
		if read, err = takeReadRequest(w, r); err != nil {
			return nil, err
		}
	}
	if err := parseForm(w, r); err != nil {
		return nil, err
	}
	c = &call{Call: a.engine.NewCallAcross(ctx, tenant.From(r.Context())), r: r, life: ctx, read: read, patience: stallTimeout}
	c.client = client{w, c}
	c.Texts = slices.Concat(r.Form["query"], listParam(r.Form, "match"), listParam(r.Form, "extra_filters"), r.Form["selector"], patternsOf(read))
	c.ParseFilters = func() (engine.Filters, error) { return parseFilters(r) }
	if c.Timeout, err = param(r, "timeout", c.Timeout, parseDuration); err != nil {
		return nil, err
	}
	if c.NoCache, err = param(r, "nocache", false, strconv.ParseBool); err != nil {
		return nil, err
	}
	if c.Partial, err = param(r, "partial_response", false, strconv.ParseBool); err != nil || r.Form.Get("dedup") == "" {
		return c, err
	}
	join, err := requiredParam(r, "dedup", strconv.ParseBool)
	c.JoinTwins(join)
	return c, err
}

// computing does some work within the tenant's share of the processors.
func (c *call) computing(ctx context.Context, work func() error) error {
	if err := c.Turn().Begin(ctx); err != nil {
		return err
	}
	defer c.Turn().End()
	return work()
}

// prometheusVersion is the release whose engine and API this is. Grafana chooses its calls by it.
const prometheusVersion = "3.16.0"

// emptyAnswers are for the things that dashboards ask about and Stemma does not keep.
var emptyAnswers = map[string]any{
	"alertmanagers":    map[string]any{"activeAlertmanagers": []any{}, "droppedAlertmanagers": []any{}},
	"targets":          map[string]any{"activeTargets": []any{}, "droppedTargets": []any{}},
	"targets/metadata": []any{},
	"status/flags":     map[string]any{},
}

// buildInfo has no "features", from which Grafana would conclude that this is Mimir.
func (a *API) buildInfo(c *call) error {
	return c.respond(map[string]string{
		"application": "Stemma",
		"version":     prometheusVersion,
		"revision":    a.version,
		"branch":      "",
		"buildUser":   "",
		"buildDate":   "",
		"goVersion":   runtime.Version(),
	})
}
