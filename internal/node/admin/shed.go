package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// mostShedTenants is how many tenants status names as being shed.
const mostShedTenants = 3

// shedRequests says whose requests are being refused for overload, and where.
func (c censusView) shedRequests() (lines []string) {
	sums, nodes := map[string]pace.Shed{}, map[string][]quorum.NodeID{}
	for _, w := range c.Nodes {
		if w.Err != nil {
			continue
		}
		for _, s := range w.Report.Shed {
			sum := sums[s.Tenant]
			sums[s.Tenant] = pace.Shed{Tenant: s.Tenant, Writes: sum.Writes + s.Writes, Queries: sum.Queries + s.Queries}
			nodes[s.Tenant] = append(nodes[s.Tenant], w.ID)
		}
	}
	all := slices.SortedFunc(maps.Values(sums), pace.MostShedFirst)
	for _, s := range all[:min(len(all), mostShedTenants)] {
		lines = append(lines, fmt.Sprintf("tenant %q is being shed for overload on %s: so far %d of its writes and %d of its queries were refused",
			s.Tenant, phrase.Inline(nodes[s.Tenant], phrase.MaxInline), s.Writes, s.Queries))
	}
	return lines
}
