package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// uninformed says why a member may not know of every write that a holder has, or returns "".
// due is what it has yet to fetch. A doubt cannot be narrowed until all three members know, since a
// query looks only for the writes that two of them do.
func (r *Repairer) uninformed(ctx context.Context, f *finding, due extent.ByDay) string {
	if obstacle := f.obstacle(); obstacle != "" {
		return obstacle
	}
	if len(f.silent) > 0 {
		return fmt.Sprintf("%s may have rows that no member knows of, and does not answer", f.silent[0])
	}
	unknown := slices.ContainsFunc(due, func(w extent.DayExtent) bool {
		held := f.heldElsewhere(w.Day).Once
		return !store.CellOn(f.own.cells, w.Day).Known.Extent.Contains(w.Extent.Intersect(held))
	})
	if unknown {
		return fmt.Sprintf("%s has yet to fetch rows that it did not know of", f.own.node)
	}
	known := func() extent.ByDay { return r.store.Known(f.record.Keys, extent.MinDay, extent.MaxDay) }
	search, err := r.cfg.Keeper.Search(ctx, f.pastDays, f.record, extent.Ranges{f.record.Keys}, known())
	if err != nil {
		return fmt.Sprintf("there may be rows that no member knows of: %v", err)
	}
	for _, d := range search.Found.Since(r.view.PurgeLine()).Before(f.pastDays.Open).Subtract(known()) {
		if !f.undecided.outside(d.Extent).IsEmpty() {
			return fmt.Sprintf("%s has yet to learn of rows of past days", f.own.node)
		}
	}
	return ""
}
