package limits

import (
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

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
