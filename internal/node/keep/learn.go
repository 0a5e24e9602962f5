package keep

import (
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// boundsMethod asks a keeper when the rows of some writes lie.
var boundsMethod = rpc.NewMethod[extent.ByDay, []store.Cell]("keep.bounds").UntilSilentFor(askTimeout)

// learn adds to what this node knows, as a member, whatever two keepers hold (rule H4). Without
// that, history would be invisible once the members had all lost their disks. One keeper is too
// few: it may have the only copy of a write that was never saved, whose loss would then be a hole.
func (k *Keeper) learn(ctx context.Context, shelves []heard) error {
	pastDays, self, seats := k.View.PastDays(), k.View.Self(), k.seatedKeys()
	news := map[quorum.NodeID][]extent.ByDay{}
	for _, h := range shelves {
		sched.Yield(k.rt)
		if !seats.Overlaps(h.Keys) {
			continue
		}
		known := k.Store.Known(h.Keys, k.View.PurgeLine(), pastDays.Open-1)
		// This node's own copy is left out: what it holds it knows.
		kept := h.kept(self, nil)
		for i, node := range h.Keepers {
			if fresh := kept[i].Subtract(known).Intersect(extent.UnionByDay(kept[i+1:]...)).ClipTo(seats); len(fresh) > 0 {
				news[node], known = append(news[node], fresh), extent.UnionByDay(known, fresh)
			}
		}
	}
	nodes := slices.Sorted(maps.Keys(news))
	bounded := make([][]store.Cell, len(nodes))
	_ = sched.Each(k.rt, len(nodes), maxCalls, func(i int) error {
		bounded[i] = k.askBounds(ctx, nodes[i], extent.UnionByDay(news[nodes[i]]...))
		return nil
	})
	cells := slices.Concat(bounded...)
	if len(cells) == 0 {
		return nil
	}
	return k.Store.Inherit(ctx, cells)
}

// askBounds returns writes with the time bounds that a keeper gives them. History must not
// stay invisible for want of those, so writes for which it gives none get their whole day.
func (k *Keeper) askBounds(ctx context.Context, node quorum.NodeID, writes extent.ByDay) (cells []store.Cell) {
	if reply, err := boundsMethod.Call(ctx, k.Endpoint, k.View.Addr(node), &writes); err == nil {
		cells = *reply
	}
	var rest []store.Cell
	for _, d := range writes {
		if e := d.Extent.Subtract(store.CellOn(cells, d.Day).Known.Extent); !e.IsEmpty() {
			rest = append(rest, store.Cell{Day: d.Day, Known: extent.AllDay(e)})
		}
	}
	return append(cells, rest...)
}

func (k *Keeper) serveBounds(_ context.Context, writes *extent.ByDay) (*[]store.Cell, error) {
	return new(k.Store.Bounds(*writes)), nil
}
