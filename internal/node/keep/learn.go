package keep

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// learn adds to what this node knows, as a member, whatever two keepers hold (rule H4). Without
// that, history would be invisible once the members had all lost their disks. One keeper is too
// few: it may have the only copy of a write that was never saved, whose loss would then be a hole.
func (k *Keeper) learn(ctx context.Context, shelves []heard) error {
	history, self, seats := k.View.History(), k.View.Self(), k.seatedKeys()
	var cells []store.Cell
	for _, h := range shelves {
		sched.Yield(k.rt)
		if !seats.Overlaps(h.Keys) {
			continue
		}
		known := k.Store.Known(h.Keys, k.View.PurgeLine(), history.Open-1)
		// This node's own copy is left out: what it holds it knows.
		kept := h.kept(self, nil)
		for i := range kept {
			for _, d := range kept[i].Subtract(known).Intersect(extent.UnionByDay(kept[i+1:]...)).ClipTo(seats) {
				cells = append(cells, store.Cell{Day: d.Day, Known: extent.AllDay(d.Extent)})
			}
		}
	}
	if len(cells) == 0 {
		return nil
	}
	return k.Store.Inherit(ctx, cells)
}
