package adminapi

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/node/usage"
)

const (
	// TenantMetricsPath has the metrics that name tenants.
	TenantMetricsPath = "/metrics/tenants"
	// topTenants is how many tenants lead by each measure, in Traffic and in the metrics.
	topTenants = 20
)

// measure is something by which tenants can be ranked. All but their bytes are cheap enough to be a metric too.
type measure struct {
	Of           func(*usage.Usage) float64
	Metric, Help string
}

// Measures has them by the names that operators give.
var Measures = map[string]measure{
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
	"bytes": {Of: func(u *usage.Usage) float64 { return float64(u.StoredBytes) }},
}

// Top returns the tenants in the order of a measure, largest first, or by "name". It keeps n of them, or with 0 all.
func (ts Tenants) Top(by string, n uint) (Tenants, error) {
	m, ok := Measures[by]
	if !ok && by != "name" {
		return ts, Refuse(http.StatusBadRequest, "tenants are sorted by name or by one of %v", slices.Sorted(maps.Keys(Measures)))
	}
	if ok && len(ts.Tenants) > 0 {
		ts.Tenants = m.Rank(ts.Tenants)
	}
	if n > 0 {
		ts.Tenants = ts.Tenants[:min(n, uint(len(ts.Tenants)))]
	}
	return ts, nil
}

func (m measure) Rank(tenants []Tenant) []Tenant {
	return slices.SortedFunc(slices.Values(tenants), func(a, b Tenant) int {
		return cmp.Or(cmp.Compare(m.Of(b.Usage), m.Of(a.Usage)), cmp.Compare(a.Name, b.Name))
	})
}

// Leaders returns the top tenants, but none at zero.
func (m measure) Leaders(tenants []Tenant) []Tenant {
	return slices.DeleteFunc(m.Rank(tenants)[:min(len(tenants), topTenants)], func(t Tenant) bool { return m.Of(t.Usage) == 0 })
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

// MarshalJSON leaves out the stored bytes, which would read as 0.
func (t Traffic) MarshalJSON() ([]byte, error) {
	// An outer field hides the inner one of the same key.
	type total struct {
		usage.Usage
		StoredBytes struct{} `json:"stored_bytes,omitzero"`
	}
	type leader struct {
		Tenant
		StoredBytes struct{} `json:"stored_bytes,omitzero"`
	}
	type fields Traffic
	top := make([]leader, len(t.Top))
	for i := range top {
		top[i].Tenant = t.Top[i]
	}
	return json.Marshal(struct {
		fields
		Total total    `json:"total"`
		Top   []leader `json:"top"`
	}{fields(t), total{Usage: t.Total}, top})
}
