package sim

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// History returns the newest shelves that any serving node has, and the first day that none has closed.
func (c *Cluster) History() quorum.History {
	history := quorum.NoHistory
	for _, h := range c.Hosts {
		if h.Serving() {
			own := h.Node.View.History()
			history = quorum.History{Open: max(history.Open, own.Open), Shelves: history.Shelves.Adopt(own.Shelves...)}
		}
	}
	return history
}

// Keepers returns the hosts that keep the closed days of a key.
func (c *Cluster) Keepers(key extent.Key) (keepers []*Host) {
	for _, id := range c.History().Shelves.At(key).Owners() {
		keepers = append(keepers, c.Host(id))
	}
	return keepers
}

// shelfHolders returns the hosts that a row's shelf names, if its day is closed.
func (c *Cluster) shelfHolders(history quorum.History, r *Row) hostSet {
	if !history.Closed(r.day()) {
		return 0
	}
	shelf := history.Shelves.At(r.series.Key)
	return setOf(slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return !shelf.Involves(h.ID) }))
}

// misplaced says how the closed days differ from being on their three keepers and nowhere else, or returns "".
func (c *Cluster) misplaced() string {
	history := c.History()
	for _, shelf := range history.Shelves {
		if len(shelf.Former) > 0 || shelf.Unsure || len(shelf.Owners()) < quorum.Replicas {
			return fmt.Sprintf("%v is not settled: %+v", shelf, *shelf)
		}
		held := func(h *Host) extent.ByDay {
			return h.Node.Store.Held(shelf.Keys, max(c.horizon(), h.Node.View.PurgeLine()), history.Open-1)
		}
		var all extent.ByDay
		for _, h := range c.Hosts {
			if all = extent.UnionByDay(all, held(h)); !shelf.Keeps(h.ID) && len(held(h)) > 0 {
				return fmt.Sprintf("%s still has rows of %v", h, shelf)
			}
		}
		for _, h := range c.Hosts {
			if lacks := all.Subtract(held(h)); shelf.Keeps(h.ID) && len(lacks) > 0 {
				return fmt.Sprintf("%s keeps %v, and lacks %v", h, shelf, lacks)
			}
		}
	}
	return ""
}
