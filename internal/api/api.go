// Package api is a node's HTTP front. It decides who a request is from and
// what it may reach, serves the write endpoints, health and metrics itself,
// and passes queries and operator calls on to their handlers.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/inflight"
	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// DefaultWriteMemoryBytes is the default of Config.WriteMemoryBytes.
const DefaultWriteMemoryBytes = 1 << 30

// Writer saves rows.
type Writer interface {
	// Write returns nil once every row is saved. After an error some may be,
	// and the whole batch can be sent again. It keeps no column of batch.
	Write(ctx context.Context, batch *rows.Batch) error
}

// Config is what the front needs. Only Writer and Table are required.
type Config struct {
	Writer Writer
	Table  *rows.SeriesTable
	// Horizon returns the oldest day that takes rows.
	Horizon func() extent.Day
	// HeardHorizon, if set, is that day according to the newest word of any peer.
	HeardHorizon func() extent.Day
	// Tenant returns the policy that may narrow that for a tenant.
	Tenant func(name string) *tenant.Policy
	// RenewPolicy, if set, returns once that policy is new enough to judge a batch by.
	RenewPolicy func(context.Context, *rows.Batch) error
	// RenewDeletion, if set, returns once it is new enough to refuse all of a tenant's rows by.
	RenewDeletion func(ctx context.Context, name string) error
	// Now returns the time that rows may be at most ten minutes ahead of. With an error that is
	// in doubt, and a later row gets a 503, since a client that gets a 400 drops its rows.
	Now func() (time.Time, error)
	// AwaitStart holds a write for a moment, if the node has just started and the three above have no answers yet.
	AwaitStart func(context.Context)
	// Serving returns why a load balancer should avoid the node, and Ready why a rollout should wait for it, or nil.
	// ReadyButForS3 leaves out an S3 that is away.
	Serving, Ready, ReadyButForS3 func() error
	// Overloaded returns why the node has no memory for more rows, or nil.
	Overloaded func() error
	// Admitter, if set, gives each write its turn before it is parsed.
	Admitter Admitter
	// Shares, if set, has the processors on which imports are parsed.
	Shares *pace.Shares
	// Cluster returns the cluster's identity.
	Cluster func() quorum.ClusterID
	// Tenure returns the ID of the tenure of control that the node follows.
	Tenure func() uint64
	// Memos, if set, takes the metadata and exemplars of writes.
	Memos *memo.Service
	// Queries lists and kills those that are running.
	Queries *inflight.Service
	// Audit, if set, takes an entry for each change, and ListAudit lists the cluster's.
	Audit     *audit.Log
	ListAudit func(context.Context, audit.Filter) (audit.Listing, error)
	// NoteWrite, if set, is told how each write ended: the status of its failure or 0, and how many rows it had rejected.
	NoteWrite func(tenant string, status, rejectedRows int)
	// NoteSaved, if set, is told of rows as they are saved, before their client is.
	NoteSaved func(tenant string, rows int)
	// Healthy returns why the node must be restarted, or nil.
	Healthy func() error

	// Reads gets every other path under /api/v1/, with the tenant in the context.
	Reads http.Handler
	// Rules gets the paths of rule groups and their state, likewise.
	Rules http.Handler
	// Deletes gets delete_series and clean_tombstones, likewise.
	Deletes http.Handler
	// Admin gets every path under /admin/, and the root.
	Admin http.Handler

	// Auth checks tokens. With nil, every request may do everything.
	Auth   *creds.Credentials
	Limits *limits.Registry
	// WriteMemoryBytes is the most that the writes in progress take from Memory.
	WriteMemoryBytes int64
	Memory           *memory.Pool

	Log *slog.Logger
	// Metrics takes the front's own metrics, and is served at /metrics.
	Metrics *prometheus.Registry
}

type server struct {
	Config
	memory  *memoryBudget
	lanes   lanes
	parsers *pace.Places
	metrics *metrics
	steps   recentSteps
}

// New returns the handler of a node's HTTP port.
func New(cfg Config) http.Handler {
	cfg = cfg.withDefaults()
	s := &server{Config: cfg, memory: newMemoryBudget("writes", cfg), lanes: newLanes(), parsers: newParsers(cfg.Shares)}
	s.metrics, s.steps.last = newMetrics(cfg.Metrics, s.memory), map[stepKind]time.Time{}

	// A web page must not be able to make an operator's browser change anything.
	origins := http.NewCrossOriginProtection()
	origins.SetDenyHandler(denying(fail(http.StatusForbidden, "a browser sent this request for a page of another origin")))
	sameOrigin := origins.Handler
	mux := newRouter()
	route := mux.route
	write := func(p protocol) http.Handler { return sameOrigin(s.allow(creds.Write, confining{s.writeHandler(p)})) }

	// After each path come the ones that Mimir's and Prometheus's clients use.
	mux.routeWrites(write(protocol{"remote_write", s.remoteWrite, replyText}), "/api/v1/write", mimirPath, "/prometheus/api/v1/write")
	mux.routeWrites(write(protocol{"otlp", s.otlp, replyOTLP}), "/otlp/v1/metrics", "/api/v1/otlp/v1/metrics")
	route(denying(fail(http.StatusNotFound, "Stemma takes only metrics")), "/otlp/v1/traces", "/otlp/v1/logs")
	mux.routeWrites(write(protocol{"import", s.importLines, replyText}), "/api/v1/import", "/prometheus/api/v1/import")
	mux.routeWrites(write(protocol{"import", s.importNative, replyText}), "/api/v1/import/native", "/prometheus/api/v1/import/native")
	route(s.allow(creds.Read, http.HandlerFunc(s.limitsStatus)), "GET /api/v1/status/limits")
	route(s.allow(creds.Read, confining{http.HandlerFunc(s.retentionStatus)}), "GET /api/v1/status/retention")
	s.routeQueries(mux, sameOrigin)
	route(s.allow(creds.Admin, http.HandlerFunc(s.listAudit)), "GET "+adminapi.Prefix+adminapi.AuditPath)
	route(s.allow(creds.Read, confining{cfg.Reads}), "/api/v1/")
	route(s.allow(creds.Read, confining{http.StripPrefix("/prometheus", cfg.Reads)}), "/prometheus/api/v1/")
	for _, path := range []string{"/api/v1/rules", "/api/v1/alerts", "/prometheus/api/v1/rules", "/prometheus/api/v1/alerts"} {
		route(s.allow(creds.Read, confining{cfg.Rules}), path)
	}
	route(sameOrigin(s.allow(creds.Delete, cfg.Deletes)), "/api/v1/admin/tsdb/delete_series", "/api/v1/admin/tsdb/clean_tombstones",
		"/prometheus/api/v1/admin/tsdb/delete_series", "/prometheus/api/v1/admin/tsdb/clean_tombstones")
	route(s.allow(creds.Read, cfg.Rules), "GET /prometheus/config/v1/")
	route(sameOrigin(s.allow(creds.Rules, cfg.Rules)), "/prometheus/config/v1/")
	route(sameOrigin(s.allow(creds.Admin, cfg.Admin)), "/admin/", "/{$}")
	// The steps that move rows are not an admin's. A restore asks as a backup does, and gives as a salvage does.
	route(sameOrigin(s.allow(creds.Backup, cfg.Admin)), "/admin/v1/backup/read")
	route(sameOrigin(s.allow(creds.Backup, cfg.Admin, creds.Restore)), "/admin/v1/backup/outline", "/admin/v1/backup/survey")
	route(sameOrigin(s.allow(creds.Restore, cfg.Admin)), "/admin/v1/backup/")
	route(sameOrigin(s.allow(creds.Restore, cfg.Admin, creds.Salvage)), "/admin/v1/salvage/compare", "/admin/v1/salvage/give")
	route(sameOrigin(s.allow(creds.Salvage, cfg.Admin)), "/admin/v1/salvage/")
	route(s.allow(creds.Admin, http.HandlerFunc(pprof.Index)), "GET /debug/pprof/")
	route(s.allow(creds.Admin, http.HandlerFunc(pprof.Profile)), "GET /debug/pprof/profile")
	route(s.allow(creds.Admin, http.HandlerFunc(pprof.Trace)), "GET /debug/pprof/trace")
	route(s.allow(anyAccess, promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{})), "GET /metrics")
	route(s.allow(seesTenants, cfg.Admin), "GET /metrics/tenants")
	route(Probe("healthy", cfg.Healthy), "GET /-/healthy", "GET /health")
	route(Probe("serving", cfg.Serving), "GET /-/serving")
	route(http.HandlerFunc(s.ready), "GET /-/ready", "GET /ready")
	return mux
}

func (cfg Config) withDefaults() Config {
	if cfg.Horizon == nil {
		cfg.Horizon = func() extent.Day { return 0 }
	}
	if cfg.Tenant == nil {
		cfg.Tenant = tenant.Policies{}.Of
	}
	if cfg.Now == nil {
		cfg.Now = func() (time.Time, error) { return time.Now(), nil }
	}
	if cfg.AwaitStart == nil {
		cfg.AwaitStart = func(context.Context) {}
	}
	if cfg.Tenure == nil {
		cfg.Tenure = func() uint64 { return 0 }
	}
	if cfg.Cluster == nil {
		cfg.Cluster = func() quorum.ClusterID { return 0 }
	}
	if cfg.Serving == nil {
		cfg.Serving = func() error { return nil }
	}
	if cfg.Ready == nil {
		cfg.Ready = func() error { return nil }
	}
	if cfg.ReadyButForS3 == nil {
		cfg.ReadyButForS3 = cfg.Ready
	}
	if cfg.Overloaded == nil {
		cfg.Overloaded = func() error { return nil }
	}
	if cfg.Healthy == nil {
		cfg.Healthy = func() error { return nil }
	}
	if cfg.Reads == nil {
		cfg.Reads = http.NotFoundHandler()
	}
	if cfg.Rules == nil {
		cfg.Rules = http.NotFoundHandler()
	}
	if cfg.Deletes == nil {
		cfg.Deletes = http.NotFoundHandler()
	}
	if cfg.Admin == nil {
		cfg.Admin = http.NotFoundHandler()
	}
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.WriteMemoryBytes = cmp.Or(cfg.WriteMemoryBytes, DefaultWriteMemoryBytes)
	return cfg
}

// Probe answers whether the process is in some state, such as "ready". check returns why it is not.
func Probe(state string, check func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, fmt.Sprintf("Stemma is not %s: %v", state, err), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(w, "Stemma is %s.\n", state)
	})
}

func (s *server) ready(w http.ResponseWriter, r *http.Request) {
	check := s.Ready
	if r.URL.Query().Get("exclude") == "s3" {
		check = s.ReadyButForS3
	}
	Probe("ready", check).ServeHTTP(w, r)
}

// limitsStatus shows a tenant its limits, and the metrics that fill them.
func (s *server) limitsStatus(w http.ResponseWriter, r *http.Request) {
	ctx, name := r.Context(), tenant.From(r.Context())
	s.Limits.Confirm(ctx)                    // a failure is among the warnings
	warnings := s.Limits.Warnings(ctx, name) // which also brings news of a deletion
	q := s.Limits.Quota(name, time.Now())
	active, top := q.Active(ctx)
	if s.Tenant(name).SureFrom() == math.MaxInt64 {
		active, top = nil, nil
	}
	reply := map[string]any{
		"status": "success",
		"data": map[string]any{
			"limits":        q.Limits,
			"active_series": active,
			"top_metrics":   append([]quota.MetricCount{}, top...),
		},
	}
	if len(warnings) > 0 {
		reply["isPartial"], reply["warnings"] = true, warnings
	}
	writeJSON(w, http.StatusOK, reply)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}
