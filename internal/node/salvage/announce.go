package salvage

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// shardsAtOnce is how many shards' members are told side by side.
const shardsAtOnce = 16

// Announce returns once two proven members of each shard know the writes, which their owners must hold.
// From then on, as for a saved write, no query skips them.
func (r *Receiver) Announce(ctx context.Context, inv *Inventory) (*Empty, error) {
	if err := r.view.Unready(); err != nil || inv.Known.IsEmpty() {
		return &Empty{}, err
	}
	records := r.view.Shards(inv.Known.Hull())
	var failure sched.FirstError
	return &Empty{}, failure.Each(r.peers.Runtime, len(records), shardsAtOnce, func(i int) error {
		rec := records[i]
		writes := inv.Known.Clip(rec.Keys)
		if writes.IsEmpty() {
			return nil
		}
		return r.tellMembers(ctx, &inheritance{Record: rec, Cells: []store.Cell{{Day: inv.Day, Known: extent.Known{Extent: writes}}}, Unbounded: true})
	})
}

// tellMembers returns once two proven members have a record, and know the writes that come with it.
func (r *Receiver) tellMembers(ctx context.Context, req *inheritance) error {
	_, err := askOwners(ctx, r, long(r, inherit), share{keys: req.Record.Keys, owners: req.Record.Voters()}, req, ownersNeeded(true))
	if err == nil {
		return nil
	}
	if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
		r.view.Adopt(stale.Records...)
	}
	r.view.Refresh()
	return fmt.Errorf("tell the members: %w", err)
}

// unknown returns the share of the cells that this node does not know, bounded by their days.
// Bounding the rest too would blur the finer bounds that it has.
func (r *Receiver) unknown(cells []store.Cell) (fresh []store.Cell) {
	for _, c := range cells {
		writes := c.Known.Extent
		for _, own := range r.store.Cells(extent.All, c.Day, c.Day) {
			writes = writes.Subtract(own.Known.Extent)
		}
		fresh = append(fresh, store.Cell{Day: c.Day, Known: extent.AllDay(writes)})
	}
	return fresh
}
