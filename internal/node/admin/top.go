package admin

import (
	"context"
	"math"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// Traffic may be polled: each node repeats its count for twenty times as long as that took.
func (a *Admin) Traffic(ctx context.Context) (adminapi.Traffic, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return adminapi.Traffic{}, err
	}
	totals, uncounted := a.Usage.Recent(ctx)
	traffic := adminapi.Traffic{Top: []adminapi.Tenant{}, Uncounted: phrase.Shortened(uncounted)}
	var all, leaders []adminapi.Tenant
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
	for _, m := range adminapi.Measures {
		leaders = append(leaders, m.Leaders(all)...)
	}
	traffic.Top = append(traffic.Top, slices.Compact(adminapi.Measures["series"].Rank(leaders))...)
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
	for _, m := range adminapi.Measures {
		if m.Metric == "" {
			continue
		}
		gauges := factory.NewGaugeVec(prometheus.GaugeOpts{Name: m.Metric, Help: m.Help + " The tenant [others] is the sum of all but the largest."}, []string{"tenant"})
		others := m.Of(&traffic.Total)
		for _, t := range m.Leaders(traffic.Top) {
			gauges.WithLabelValues(t.Name).Set(m.Of(t.Usage))
			others -= m.Of(t.Usage)
		}
		gauges.WithLabelValues("[others]").Set(max(0, math.Round(others*1e3)/1e3))
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}
