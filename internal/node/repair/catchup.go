package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A member that is not proven, or is joining, catches up: it inherits what its
// peers know, and so becomes proven (rules 3 and 6). The rows follow later, but
// for those of the writes that a peer is still sending.

// undecidedPatience is how long a catch-up waits for the rows of those writes.
const undecidedPatience = time.Second

// catchUps returns the answers that this node may inherit now.
func (r *Repairer) catchUps(holdings []*holding) []*holding {
	r.mu.Lock()
	releasing := r.releasing
	r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(holdings), func(h *holding) bool {
		if h == nil || h.purpose != catchUp {
			return true
		}
		// A release that is under way would take what a joiner inherits out of known again.
		return h.record.Joining(r.view.Self()) && (releasing || !h.proven)
	})
}

// legacy returns the cells to inherit from a catch-up. They leave out what the peer has abandoned (rule 12).
func (h *holding) legacy() []store.Cell {
	if h.purpose != catchUp {
		panic("repair: inheriting an answer that has no time bounds and no abandoned writes")
	}
	cells := slices.Clone(h.differing)
	for i, c := range cells {
		cells[i].Known.Extent = c.Known.Extent.Subtract(h.abandoned.On(c.Day))
	}
	return cells
}

// fetchUndecided copies the rows of the writes that a peer is still sending, before they are inherited.
// Such a write may exist only on the peer's disk. If that disk were lost, a write inherited without
// its rows would be a hole, since nothing would be left to show that it was never saved.
func (r *Repairer) fetchUndecided(ctx context.Context, catchUps []*holding) error {
	var wants []fetch.Want
	for _, h := range catchUps {
		for _, c := range h.legacy() {
			undecided := c.Known.Extent.Intersect(c.Held).Intersect(extent.Of(extent.All, h.undecided))
			if !undecided.IsEmpty() {
				wants = append(wants, fetch.Want{Day: c.Day, Extent: undecided, Within: h.record.Keys, Holders: []quorum.NodeID{h.node}})
			}
		}
	}
	if len(wants) == 0 {
		return nil
	}
	ctx, cancel := r.rt.WithTimeout(ctx, undecidedPatience)
	defer cancel()
	return r.cfg.Fetcher.CopyLogged(ctx, wants)
}

// stillUnheld returns what this node does not hold of e, which is not empty.
func (r *Repairer) stillUnheld(day extent.Day, e extent.Extent) extent.Extent {
	return e.Subtract(store.CellOn(r.store.Cells(e.Hull(), day, day), day).Held)
}

// inherit merges the known of some catch-ups into this node's.
func (r *Repairer) inherit(ctx context.Context, catchUps []*holding) error {
	var cells []store.Cell
	for _, h := range catchUps {
		cells = append(cells, h.legacy()...)
	}
	if len(cells) > 0 {
		if err := r.store.Inherit(ctx, cells); err != nil {
			return fmt.Errorf("merge the peer's known: %w", err)
		}
	}
	for _, h := range catchUps {
		r.view.Merged(h.record, h.node, h.proven)
	}
	return nil
}
