package tenant

import (
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// annex returns the policy of the tenant's annex, which follows its deletions and not its retention.
func (r *Policy) annex() *Policy {
	annex := &Policy{Name: rows.AnnexOf(r.Name), Version: r.Version, By: r.By, Floor: r.AnnexFloor, Purged: r.AnnexPurged, Deletion: r.Deletion}
	if r.Unconfirmed != nil {
		annex.AddUnconfirmed(Unconfirmed{Deletion: r.Unconfirmed.Deletion})
	}
	return annex
}

// GiveUpAnnex gives up for good all that the annex can have by now. Its rows are dated by extent.LastingTime, or
// by its floor if that is later, so the floor rises even if the last deletion was within the minute.
func (r *Policy) GiveUpAnnex() { r.AnnexFloor = max(r.AnnexFloor, extent.LastingTime(r.Floor)) + 1 }

// HeldBackByDeletion reports whether the tenant was purged and reopened, and that is what keeps its earlier rows out.
func (r *Policy) HeldBackByDeletion() bool {
	return r.Deletion == nil && r.From() == r.Floor && r.AnnexFloor > extent.LastingTime(r.Floor)
}

// WithAnnexes yields each policy, and after it that of its tenant's annex if that hides anything.
func (rs Policies) WithAnnexes() iter.Seq[*Policy] {
	return func(yield func(*Policy) bool) {
		for _, r := range rs.List {
			if !yield(r) || (r.AnnexFloor != 0 || r.Deletion != nil) && !yield(r.annex()) {
				return
			}
		}
	}
}
