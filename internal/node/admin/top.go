package admin

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane-telemetry/stemma/internal/node/admin/usage"
)

const (
	// TenantMetricsPath has the metrics that name tenants.
	TenantMetricsPath = "/metrics/tenants"
	// topTenants is how many tenants lead by each measure, in Traffic and in the metrics.
	topTenants = 20
)

// measure is something by which tenants can be ranked. All but their bytes are cheap enough to be a metric too.
type measure struct {
	of           func(*usage.Usage) float64
	metric, help string
}

var measures = map[string]measure{
	"series": {func(u *usage.Usage) float64 { return float64(u.ActiveSeries) }, "stemma_tenant_active_series", "Series with a row in the last 20 minutes."},
	"rows":   {func(u *usage.Usage) float64 { return u.RowsPerSecond }, "stemma_tenant_rows_per_second", "Saved rows a second, over the last minute."},
	"rejected": {
		func(u *usage.Usage) float64 { return float64(u.LastMinute.RejectedRows) },
		"stemma_tenant_recent_rejected_rows", "Rows that were refused for good in the last minute.",
	},
	"errors": {
		func(u *usage.Usage) float64 { return float64(u.LastMinute.Refused + u.LastMinute.Failed) },
		"stemma_tenant_recent_errors", "Writes and queries that were refused as a whole, or failed, in the last minute.",
	},
	"bytes": {of: func(u *usage.Usage) float64 { return float64(u.StoredBytes) }},
}

// Top returns the tenants in the order of a measure, largest first, or by "name". It keeps n of them, or with 0 all.
func (ts Tenants) Top(by string, n uint) (Tenants, error) {
	m, ok := measures[by]
	if !ok && by != "name" {
		return ts, refuse(http.StatusBadRequest, "tenants are sorted by name or by one of %v", slices.Sorted(maps.Keys(measures)))
	}
	if ok && len(ts.Tenants) > 0 {
		ts.Tenants = m.rank(ts.Tenants)
	}
	if n > 0 {
		ts.Tenants = ts.Tenants[:min(n, uint(len(ts.Tenants)))]
	}
	return ts, nil
}

func (m measure) rank(tenants []Tenant) []Tenant {
	return slices.SortedFunc(slices.Values(tenants), func(a, b Tenant) int {
		return cmp.Or(cmp.Compare(m.of(b.Usage), m.of(a.Usage)), cmp.Compare(a.Name, b.Name))
	})
}

// leaders returns the top tenants, but none at zero.
func (m measure) leaders(tenants []Tenant) []Tenant {
	return slices.DeleteFunc(m.rank(tenants)[:min(len(tenants), topTenants)], func(t Tenant) bool { return m.of(t.Usage) == 0 })
}

// Traffic is what the cluster's clients are doing. It has no stored bytes.
type Traffic struct {
	Total usage.Usage `json:"total"`
	// ActiveTenants counts those with active series.
	ActiveTenants int `json:"active_tenants"`
	// Top has the tenants that lead by any measure, those with the most series first.
	Top       []Tenant `json:"top"`
	Uncounted []string `json:"uncounted"`
}

// Traffic may be polled: each node repeats its count for twenty times as long as that took.
func (a *Admin) Traffic(ctx context.Context) (Traffic, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return Traffic{}, err
	}
	totals, uncounted := a.Usage.Recent(ctx)
	traffic := Traffic{Top: []Tenant{}, Uncounted: shortened(uncounted)}
	var all, leaders []Tenant
	for name, used := range totals {
		if traffic.Total = traffic.Total.Plus(used); name == "" {
			continue
		}
		t := describeTenant(a.cfg.View.Tenant(name))
		t.Usage = &used
		if all = append(all, t); used.ActiveSeries > 0 {
			traffic.ActiveTenants++
		}
	}
	for _, m := range measures {
		leaders = append(leaders, m.leaders(all)...)
	}
	traffic.Top = append(traffic.Top, slices.Compact(measures["series"].rank(leaders))...)
	return traffic, nil
}

// serveTenantMetrics gives the whole cluster's, so one node is scraped for them.
func (a *Admin) serveTenantMetrics(w http.ResponseWriter, r *http.Request) {
	traffic, err := a.Traffic(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{Name: "stemma_tenants_active", Help: "Tenants with active series."}).Set(float64(traffic.ActiveTenants))
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "stemma_tenants_count_partial", Help: "1 if the figures by tenant may lack those of a node or a shard.",
	}).Set(float64(min(1, len(traffic.Uncounted))))
	for _, m := range measures {
		if m.metric == "" {
			continue
		}
		gauges := factory.NewGaugeVec(prometheus.GaugeOpts{Name: m.metric, Help: m.help + " The tenant [others] is the sum of all but the largest."}, []string{"tenant"})
		others := m.of(&traffic.Total)
		for _, t := range m.leaders(traffic.Top) {
			gauges.WithLabelValues(t.Name).Set(m.of(t.Usage))
			others -= m.of(t.Usage)
		}
		gauges.WithLabelValues("[others]").Set(max(0, math.Round(others*1e3)/1e3))
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}
