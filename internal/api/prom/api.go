// Package prom serves the reading half of the Prometheus HTTP API, and the
// export of raw rows. PromQL runs on the upstream engine, over package query.
package prom

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// MaxRequestBytes bounds a request's form, and so the text of a query.
const MaxRequestBytes = 256 << 10

// catching runs the tasks of calls, so that a bug fails only its own.
var catching = sched.Catching(sched.Real)

// Config is what an API is made of. Only Reader is required.
type Config struct {
	Reader *query.Reader
	// Limits returns a tenant's current limits.
	Limits func(tenant string) Limits
	// MemoryBytes bounds the rows that all running queries hold. Past it, the
	// younger ones queue. Zero means DefaultMemoryBytes.
	MemoryBytes int64
	// Shares divides the node's processors among tenants. By default, queries have all of them to themselves.
	Shares *pace.Shares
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
	places  *pace.Places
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
	if cfg.Shares == nil {
		cfg.Shares = pace.NewShares(sched.Real, runtime.GOMAXPROCS(0))
	}
	a := &API{cfg: cfg, mux: http.NewServeMux(), usage: newUsage(cmp.Or(cfg.MemoryBytes, DefaultMemoryBytes), cfg.Metrics)}
	a.places = newPlaces(cfg.Shares)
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
		var err error
		defer func() { a.observer.observe(path, r, began, err) }()
		if err = a.answer(w, r, serve); err != nil {
			respondError(w, err)
		}
	}
	a.mux.HandleFunc("GET /api/v1/"+path, handler)
	a.mux.HandleFunc("POST /api/v1/"+path, handler)
}

func (a *API) answer(w http.ResponseWriter, r *http.Request, serve func(*call) error) error {
	text, err := a.usage.admitText(tenant.From(r.Context()), r)
	defer text.leave()
	if err != nil {
		return err
	}
	c, err := a.callFor(w, r)
	if err != nil {
		return err
	}
	defer c.finish()
	compressed(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		c.w = w
		err = c.run(serve)
	}))(c.client, c.r)
	if c.isCutOff() || err != nil && c.sending {
		panic(http.ErrAbortHandler) // so that the client cannot take what it has for all
	}
	return err
}

// finish gives back all that the call holds.
func (c *call) finish() {
	c.turn.End()
	c.place.Leave()
	c.release()
}

// run makes attempts at the call until one neither gives way nor could fit in another way. After an error, nothing has been sent.
func (c *call) run(serve func(*call) error) error {
	for {
		switch err := sched.Catch(catching, func() error { return serve(c) }); {
		case err != nil && c.hasGivenWay():
			c.findings = findings{}
			c.place.Leave()
			c.requeue()
		case errors.Is(err, errTooLarge) && len(c.bulky) > 0:
			// Replicas evaluate all steps at once. The rows may take less, and the engine can take those in stretches.
			c.unpushed, c.findings = append(c.unpushed, c.bulky...), findings{}
			c.dropAll()
		default:
			return err
		}
	}
}

// call is one request, or one query from within the node. Its selections share one budget and one list of gaps.
type call struct {
	// Only a request has these three. w compresses what it passes on to client.
	w      http.ResponseWriter
	client client
	r      *http.Request
	// origin is the context of whoever asks, and texts all its PromQL.
	origin  context.Context
	texts   []string
	reader  *query.Reader
	tenant  string
	partial bool
	parser  parser.Parser
	// replicaLabel tells the twins of a pair of agents apart. If it is empty, they are not joined.
	replicaLabel string
	*budget
	// place is one of places, and turn one of shares. They belong to the request's own task, as does sending.
	shares *pace.Shares
	places *pace.Places
	place  pace.Place
	turn   pace.Turn
	// unpushed has the selectors of the operands that the replicas are not to evaluate.
	unpushed []posrange.PositionRange
	// sending says that a large answer is on its way.
	sending bool
	// mu guards the findings' notes, gaps and conflicts.
	mu sync.Mutex
	findings
}

// findings belong to one attempt at a call.
type findings struct {
	// terms is the size of the call's PromQL, which it is charged for. filters is part of that.
	terms   int
	filters filters
	// bulky has the selectors of the operands for which the replicas gave a large result.
	bulky []posrange.PositionRange
	// windows has those of the selectors that need only some rows, by their first matchers.
	windows map[*labels.Matcher]*scan.Windows
	// uses says how each selector is looked at, by its first matcher.
	uses map[*labels.Matcher]use
	// lastJoined is the latest twins that a function has looked at. No others keep decoded rows.
	lastJoined *pairs.Joined
	// apart has the first matchers of the selectors whose twins are not joined.
	apart []*labels.Matcher
	// selected has the series of each selector, by its first matcher. Some stand for pushed-down results.
	selected map[*labels.Matcher]*selected
	// unselected counts the selectors that the engine has yet to name. When it has named all and they are read, allRead is called.
	unselected int
	allRead    func(error)

	// notes has the warnings and infos of work that was done in the engine's place.
	notes           annotations.Annotations
	gaps            query.Gaps
	conflicts       rows.Conflicts
	warnings, infos []string
}

// newCall returns a call that asks for nothing but the tenant's defaults. The caller must finish it.
func (a *API) newCall(ctx context.Context, tenant string) *call {
	limits := a.cfg.Limits(tenant)
	c := &call{
		origin: query.AsOneRead(ctx), reader: a.cfg.Reader, tenant: tenant, parser: a.options.Parser,
		budget: a.usage.newBudget(tenant, limits), shares: a.cfg.Shares, places: a.places, turn: a.cfg.Shares.Turn(tenant),
	}
	if !limits.SeparateReplicas {
		c.replicaLabel = cmp.Or(limits.ReplicaLabel, pairs.DefaultLabel)
	}
	return c
}

// callFor returns the call that a request makes.
func (a *API) callFor(w http.ResponseWriter, r *http.Request) (c *call, err error) {
	if err := parseForm(w, r); err != nil {
		return nil, err
	}
	c = a.newCall(r.Context(), tenant.From(r.Context()))
	c.r, c.client, c.texts = r.WithContext(c.origin), client{w, c}, selectorTexts(r.Form)
	if c.partial, err = param(r, "partial_response", false, strconv.ParseBool); err != nil {
		return nil, err
	}
	c.replicaLabel, err = parseReplicaLabel(r, c.limits)
	return c, err
}

// begin starts an attempt at a call that has selectors. The first admits the call, and starts its clock.
func (c *call) begin() (context.Context, error) {
	if !c.admitted {
		timeout, err := c.timeout()
		if err != nil {
			return nil, err
		}
		if err := c.admit(); err != nil {
			return nil, err
		}
		c.life, c.stop = context.WithTimeoutCause(c.origin, timeout, timeoutError(timeout))
		if err := c.awaitPlace(); err != nil {
			return nil, err
		}
	}
	ctx := c.beginAttempt()
	return ctx, c.chargeText(ctx)
}

// timeout returns how long the call may take. A request may lower the tenant's limit.
func (c *call) timeout() (time.Duration, error) {
	if c.r == nil {
		return c.limits.Timeout, nil
	}
	asked, err := param(c.r, "timeout", c.limits.Timeout, parseDuration)
	return min(asked, c.limits.Timeout), err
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
