package sim

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// PastDays returns the newest shelves that any serving node has, and the first day that none has closed.
func (c *Cluster) PastDays() quorum.PastDays {
	pastDays := quorum.NoPastDays
	for _, h := range c.Hosts {
		if h.Serving() {
			own := h.Node.View.PastDays()
			pastDays = quorum.PastDays{Open: max(pastDays.Open, own.Open), Shelves: pastDays.Shelves.Adopt(own.Shelves...)}
		}
	}
	return pastDays
}

// Keepers returns the hosts that keep the closed days of a key.
func (c *Cluster) Keepers(key extent.Key) (keepers []*Host) {
	for _, id := range c.PastDays().Shelves.At(key).Owners() {
		keepers = append(keepers, c.Host(id))
	}
	return keepers
}

// shelfHolders returns the hosts that a row's shelf names, if its day is closed.
func (c *Cluster) shelfHolders(pastDays quorum.PastDays, r *Row) hostSet {
	if !pastDays.Closed(r.day()) {
		return 0
	}
	shelf := pastDays.Shelves.At(r.series.Key)
	return setOf(slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return !shelf.Involves(h.ID) }))
}

// misplaced says how the closed days differ from being on their three keepers and nowhere else, or returns "".
func (c *Cluster) misplaced() string {
	pastDays := c.PastDays()
	for _, shelf := range pastDays.Shelves {
		if len(shelf.Former) > 0 || shelf.Unsure || len(shelf.Owners()) < quorum.Replicas {
			return fmt.Sprintf("%v is not settled: %+v", shelf, *shelf)
		}
		held := func(h *Host) extent.ByDay {
			return h.Node.Store.Held(shelf.Keys, max(c.horizon(), h.Node.View.PurgeLine()), pastDays.Open-1)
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
