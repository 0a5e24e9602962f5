package rows

import (
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// A tenant's annex holds the rows that Stemma keeps for it and that never expire: its rule groups. To the store it is another
// tenant, with the same keys and a name that no client can give. All its rows are of extent.LastingDay.

const annexSuffix = "|annex"

// EveryAnnex is the tenant of a selection that reads the annexes of all.
const EveryAnnex = annexSuffix

// ClusterTenant owns the annex with the settings and the records of the whole cluster. No client can give its name.
const ClusterTenant = "."

// ClusterSeries returns a series of that annex.
func ClusterSeries(set labels.Labels) *Series {
	return NewSeries(AnnexOf(ClusterTenant), EncodeLabels(set))
}

// AnnexOf returns the name of a tenant's annex.
func AnnexOf(tenant string) string { return tenant + annexSuffix }

// IsAnnex reports whether a name is that of an annex.
func IsAnnex(name string) bool { return strings.HasSuffix(name, annexSuffix) }

// OwnerOf returns the tenant of an annex. Any other name is its own owner.
func OwnerOf(name string) string { return strings.TrimSuffix(name, annexSuffix) }
