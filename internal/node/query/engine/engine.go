// Package engine evaluates PromQL for the HTTP API and for the ruler. It runs the upstream engine over package query, has the
// replicas evaluate what they can, and keeps each call within its tenant's limits and the node's memory.
package engine

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// catching runs the tasks of calls, so that a bug fails only its own.
var catching = sched.Catching(sched.Real)

// Config is what an Engine is made of. Only Reader is required.
type Config struct {
	Reader *query.Reader
	// Limits returns a tenant's current limits.
	Limits func(tenant string) Limits
	// MemoryBytes bounds the rows that all running queries hold. Past it, the
	// younger ones queue. Zero means DefaultMemoryBytes.
	MemoryBytes int64
	// Memory is the pool that they are taken from.
	Memory *memory.Pool
	// Shares divides the node's processors among tenants. By default, queries have all of them to themselves.
	Shares *pace.Shares
	// Now is the time of a query that names none. With an error it is in doubt, and such a query is refused.
	Now func() (time.Time, error)
	// Experimental allows the functions that Prometheus has behind promql-experimental-functions.
	Experimental bool
	// Log gets the queries that take SlowAfter or longer. Zero means DefaultSlowAfter.
	Log       *slog.Logger
	SlowAfter time.Duration
	Metrics   prometheus.Registerer
}

// Engine runs the queries of one node.
type Engine struct {
	cfg     Config
	usage   *usage
	places  *pace.Places
	options promql.EngineOpts
	engines sync.Map // by sample limit, which is fixed when an upstream engine is made

	conflicts prometheus.Counter
	shed      shedCounters
	slowLines *rate.Limiter
}

// Parser reads PromQL that has nothing experimental.
var Parser = parser.NewParser(parser.Options{})

// New returns an Engine.
func New(cfg Config) *Engine {
	if cfg.Limits == nil {
		cfg.Limits = func(string) Limits { return Limits{} }
	}
	if cfg.Now == nil {
		cfg.Now = func() (time.Time, error) { return time.Now(), nil }
	}
	if cfg.Shares == nil {
		cfg.Shares = pace.NewShares(sched.Real, sched.Processors())
	}
	cfg.Log, cfg.SlowAfter = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), cmp.Or(cfg.SlowAfter, DefaultSlowAfter)
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, DefaultMemoryBytes)
	return &Engine{
		cfg: cfg, usage: newUsage(cfg.Memory, cfg.MemoryBytes, cfg.Metrics), places: newPlaces(cfg.Shares, cfg.MemoryBytes),
		conflicts: newConflictCounter(cfg.Metrics), shed: newShedCounters(cfg.Metrics),
		slowLines: rate.NewLimiter(slowLinesPerSecond, slowLinesPerSecond),
		options: promql.EngineOpts{
			Logger:                   slog.New(sched.NotingMistakes(slog.DiscardHandler)),
			Timeout:                  maxTimeout,
			NoStepSubqueryIntervalFn: func(int64) int64 { return defaultSubqueryStep.Milliseconds() },
			EnableAtModifier:         true,
			EnableNegativeOffset:     true,
			Parser:                   parser.NewParser(parser.Options{EnableExperimentalFunctions: cfg.Experimental}),
		},
	}
}

// Parser returns the one for the engine's queries.
func (e *Engine) Parser() parser.Parser { return e.options.Parser }

// Now returns the time of a query that names none, or why it is in doubt.
func (e *Engine) Now(ctx context.Context) (time.Time, error) {
	if now, err := e.cfg.Now(); err == nil {
		return now, nil
	}
	e.cfg.Reader.AwaitStart(ctx)
	return e.cfg.Now()
}

const (
	// DefaultSlowAfter is the default of Config.SlowAfter.
	DefaultSlowAfter = 5 * time.Second
	// slowLinesPerSecond keeps an overload, in which every query is slow, from filling the log.
	slowLinesPerSecond = 10
	// maxLoggedRunes is how much of a slow query's text is logged.
	maxLoggedRunes = 2000
)

// LogIfSlow logs a call that took long.
func (e *Engine) LogIfSlow(tenant, call string, took time.Duration, err error, params map[string][]string) {
	if took < e.cfg.SlowAfter || !e.slowLines.Allow() {
		return
	}
	fields := []any{"tenant", tenant, "call", call, "took", took.Round(time.Millisecond), "status", StatusOf(err)}
	for _, name := range []string{"query", "match[]", "time", "start", "end", "step"} {
		if values := params[name]; len(values) > 0 {
			fields = append(fields, name, fmt.Sprintf("%.*s", maxLoggedRunes, strings.Join(values, " ")))
		}
	}
	e.cfg.Log.Warn("slow query", fields...)
}
