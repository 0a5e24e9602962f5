package limits

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	reloadInterval = 2 * time.Second
	sweepInterval  = time.Minute
)

// Registry is the current limits and usage of every tenant. It is safe for
// concurrent use. A nil *Registry sets no limits.
type Registry struct {
	path   string
	log    *slog.Logger
	config atomic.Pointer[config]
	broken prometheus.Gauge

	reloadMu sync.Mutex
	loaded   []byte // the text of config

	mu    sync.Mutex
	usage map[string]*usage // only tenants with a limit that needs it
}

// usage is what a tenant has used of its write limits.
type usage struct {
	lastUsed time.Time // guarded by Registry.mu
	rate     bucket
	series   activeSeries
}

// Load reads a limits file. It returns nil if path is empty.
func Load(path string, log *slog.Logger, metrics prometheus.Registerer) (*Registry, error) {
	if path == "" {
		return nil, nil
	}
	r := &Registry{path: path, log: log, usage: map[string]*usage{}}
	r.broken = promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
		Name: "stemma_limits_file_broken",
		Help: "1 while the limits file cannot be loaded, and the last good one stays in force.",
	})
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
		r.broken.Set(1)
		return fmt.Errorf("limits file %s: %w", r.path, err)
	}
	r.broken.Set(0)
	return nil
}

// Run follows changes to the file and forgets idle series, until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	if r == nil {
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
			if err := r.Reload(); err == nil {
				reported = ""
			} else if err.Error() != reported {
				reported = err.Error()
				r.log.Error("keeping the previous limits", "error", err)
			}
		}
	}
}

// Of returns a tenant's limits.
func (r *Registry) Of(tenant string) Limits {
	if r == nil {
		return Limits{}
	}
	return r.config.Load().of(tenant)
}

// Quota returns a tenant's limits and usage, for one request made at now.
func (r *Registry) Quota(tenant string, now time.Time) Quota {
	q := Quota{Limits: r.Of(tenant), now: now}
	if q.RowsPerSecond == 0 && q.ActiveSeries == 0 {
		return q
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if q.usage = r.usage[tenant]; q.usage == nil {
		q.usage = new(usage)
		r.usage[tenant] = q.usage
	}
	q.usage.lastUsed = now
	return q
}

// sweep forgets the series, and the tenants, that are no longer active.
func (r *Registry) sweep(now time.Time) {
	var active []*usage
	r.mu.Lock()
	for tenant, u := range r.usage {
		if now.Sub(u.lastUsed) > ActiveFor {
			delete(r.usage, tenant)
		} else {
			active = append(active, u)
		}
	}
	r.mu.Unlock()
	for _, u := range active {
		u.series.forgetBefore(now.Add(-ActiveFor))
	}
}
