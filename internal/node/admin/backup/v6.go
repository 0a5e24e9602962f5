package backup

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// dropAnnexesAtV6 leaves out the cuts of annexes before any can have rows. A control of 0.6 forgets their purges, which would pass for a rollback.
func (s *Server) dropAnnexesAtV6(lists ...*[]place.Cut) {
	if s.peers.View.ClusterVersion() >= compat.V7 {
		return
	}
	for _, cuts := range lists {
		*cuts = slices.DeleteFunc(*cuts, func(c place.Cut) bool { return rows.IsAnnex(c.Tenant) })
	}
}

// refuseGroupsAtV6 keeps annexes out of a cluster that may go back to 0.6, which would not purge them with their tenants.
func (r *restoration) refuseGroupsAtV6() error {
	if !r.report.RuleGroups && !r.report.Limits {
		return nil
	}
	return r.target.Version.Require(compat.V7, "a restore of rule groups or limits, which --to leaves out,")
}
