package limits

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

const (
	reloadInterval = 2 * time.Second
	sweepInterval  = time.Minute
)

// Registry is the current limits and usage of every tenant. It is safe for
// concurrent use. A nil *Registry sets no limits.
type Registry struct {
	// Cluster is set before the registry is used. Without it, only the limits that a node checks alone hold.
	Cluster Cluster

	path   string
	log    *slog.Logger
	config atomic.Pointer[config]
	merger atomic.Pointer[merger]
	// broken is why the file could not be loaded at the last try.
	broken atomic.Pointer[error]

	reloadMu sync.Mutex
	loaded   []byte // the text of config

	mu    sync.Mutex
	usage map[string]*usage // only tenants with a rate from the file
}

// Cluster has the limits that are set for all nodes, and the counts that they share. *quota.Service implements it.
type Cluster interface {
	Settings() *quota.Settings
	Standing() quota.Standing
	Confirm(context.Context) bool
	Warnings(ctx context.Context, tenant string) []string
	Client() *quota.Client
	LimitsChanged()
}

// usage is what a tenant has used of its rate on this node.
type usage struct {
	lastUsed time.Time // guarded by Registry.mu
	rate     quota.Bucket
}

// Load reads a limits file, unless path is empty.
func Load(path string, log *slog.Logger, metrics prometheus.Registerer) (*Registry, error) {
	r := &Registry{path: path, log: log, usage: map[string]*usage{}}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_limits_file_broken",
		Help: "1 while the limits file cannot be loaded, and the last good one stays in force.",
	}, func() float64 {
		if r.Err() != nil {
			return 1
		}
		return 0
	})
	if path == "" {
		r.config.Store(new(config))
		return r, nil
	}
	if err := r.Reload(); err != nil {
		return nil, err
	}
	return r, nil
}

// Reload reads the file again. After an error the previous limits still hold.
func (r *Registry) Reload() error {
	r.reloadMu.Lock()
	defer r.reloadMu.Unlock()
	text, err := os.ReadFile(r.path)
	if err == nil && (r.loaded == nil || !bytes.Equal(text, r.loaded)) {
		var c *config
		if c, err = parse(text); err == nil {
			r.config.Store(c)
			r.loaded = text
			r.log.Info("loaded limits", "file", r.path, "tenants", len(c.tenants))
		}
	}
	if err != nil {
		err = fmt.Errorf("limits file %s: %w", r.path, err)
	}
	r.broken.Store(&err)
	return err
}

// Err returns why the file is not in force, or nil.
func (r *Registry) Err() error {
	if err := r.broken.Load(); err != nil {
		return *err
	}
	return nil
}

// Run follows changes to the file and forgets idle tenants, until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	if r.path == "" {
		return
	}
	reload, sweep := time.Tick(reloadInterval), time.Tick(sweepInterval)
	var reported string
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-sweep:
			r.sweep(now)
		case <-reload:
			before := r.config.Load()
			if err := r.Reload(); err == nil {
				reported = ""
			} else if err.Error() != reported {
				reported = err.Error()
				r.log.Error("keeping the previous limits", "error", err)
			}
			if r.config.Load() != before && r.Cluster != nil {
				r.Cluster.LimitsChanged()
			}
		}
	}
}

// Of returns a tenant's limits.
func (r *Registry) Of(tenant string) quota.Limits { return r.of(tenant).Limits }

var noLimits, noSettings = new(merged), new(quota.Settings)

func (r *Registry) of(tenant string) *merged {
	if r == nil {
		return noLimits
	}
	file, settings, m := r.config.Load(), noSettings, r.merger.Load()
	if r.Cluster != nil {
		settings = r.Cluster.Settings()
	}
	if m == nil || m.file != file || m.settings != settings {
		m = &merger{file: file, settings: settings}
		r.merger.Store(m)
	}
	return m.of(tenant)
}

// Confirm reports whether the limits that are in force from now on are the cluster's latest.
func (r *Registry) Confirm(ctx context.Context) bool {
	return r == nil || r.Cluster == nil || r.Cluster.Confirm(ctx)
}

// Warnings says why the limits in force may not be what operators last set, or a tenant's count may be short.
func (r *Registry) Warnings(ctx context.Context, tenant string) []string {
	if r == nil || r.Cluster == nil {
		return nil
	}
	return r.Cluster.Warnings(ctx, tenant)
}

// Quota returns a tenant's limits and usage, for one request made at now.
func (r *Registry) Quota(tenant string, now time.Time) Quota {
	q := Quota{tenant: tenant, now: now, registry: r}
	if r != nil && r.Cluster != nil {
		q.counters, q.standing = r.Cluster.Client(), r.Cluster.Standing()
	}
	limits := r.of(tenant)
	if q.Limits = limits.Limits; q.MayBeOld() { // senders drop the rows that these reject
		q.LabelLimits = quota.LabelLimits{}
	}
	if q.RowsPerSecond == 0 || limits.sharedRate {
		return q
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	u := r.usage[tenant]
	if u == nil {
		u = new(usage)
		r.usage[tenant] = u
	}
	u.lastUsed, q.own = now, &u.rate
	return q
}

// sweep forgets the tenants that are no longer active.
func (r *Registry) sweep(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.usage, func(_ string, u *usage) bool { return now.Sub(u.lastUsed) > ActiveFor })
}

// merger lays one version of the cluster's settings over one of the file. It merges a tenant's when they are first needed.
type merger struct {
	file     *config
	settings *quota.Settings
	merged   sync.Map // of *merged, by tenant. All that neither names share that of quota.Defaults.
}

// merged is the limits in force for a tenant.
type merged struct {
	quota.Limits
	// sharedRate says that the rate is from the cluster's settings.
	sharedRate bool
}

// of returns a tenant's limits. Its own go before a default, and those that are set for the cluster before the file's.
func (m *merger) of(tenant string) *merged {
	e, filed := m.file.tenants[tenant]
	own := m.settings.Values[tenant]
	if !filed {
		if e.Limits = m.file.fallback; own == nil {
			tenant = quota.Defaults
		}
	}
	if known, ok := m.merged.Load(tenant); ok {
		return known.(*merged)
	}
	all, set := &merged{Limits: e.Limits}, map[quota.Limit]bool{}
	for _, limit := range quota.Names {
		value := own[limit]
		if value == "" && e.own[limit] == nil {
			value = m.settings.Values[quota.Defaults][limit]
		}
		set[limit] = value != "" && all.Set(limit, string(value)) == nil // it was checked before it was stored
	}
	all.sharedRate = set[quota.RowsPerSecond]
	m.merged.Store(strings.Clone(tenant), all)
	return all
}
