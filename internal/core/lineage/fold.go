package lineage

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Fold shrinks the catalog to at most limit claims without changing the extent
// of any part in keep: the live parts, and those that a want, a hole or a
// quarantined file names. Other parts may be forgotten.
//
// It never drops a link. Claims that lead to no kept part go; the newest history
// stays as it is; and where the limit runs out, a claim and all that lies behind
// it become one Fold claim from the roots. The claims that made the kept parts
// always stay, so the catalog cannot shrink below their number.
//
// Catalogs that recorded the same claims in the same order fold alike.
func (c *Catalog) Fold(keep []PartID, limit int) {
	if len(c.entries) <= limit {
		return
	}
	needed := make(map[PartID]bool, len(keep))
	for _, id := range keep {
		needed[id] = true
	}
	marked, count := c.makers(keep)
	var newestFirst []Claim
	for i, e := range slices.Backward(c.entries) {
		if !marked[i] {
			continue
		}
		more := slices.DeleteFunc(slices.Clone(e.parents), func(parent int) bool { return marked[parent] })
		slices.Sort(more)
		more = slices.Compact(more)
		if len(more) > 0 && count+len(more) > limit {
			newestFirst = append(newestFirst, c.folded(e.claim, needed))
			continue
		}
		count += len(more)
		for j, id := range e.claim.Inputs {
			needed[id], marked[e.parents[j]] = true, true
		}
		newestFirst = append(newestFirst, e.claim)
	}

	old := c.parts
	c.entries, c.parts = make([]entry, 0, len(newestFirst)), make(map[PartID]origin, len(needed))
	for _, claim := range slices.Backward(newestFirst) {
		for _, out := range claim.Outputs {
			c.parts[out.Part] = origin{len(c.entries), old[out.Part].extent}
		}
		c.link(claim)
	}
}

// folded returns a claim that gives the needed outputs of claim the same extents
// straight from the roots.
func (c *Catalog) folded(claim Claim, needed map[PartID]bool) Claim {
	fold := Claim{Kind: Fold, Node: claim.Node, At: claim.At}
	var extents []extent.Extent
	for _, out := range claim.Outputs {
		if needed[out.Part] {
			fold.Outputs = append(fold.Outputs, out)
			extents = append(extents, c.parts[out.Part].extent)
		}
	}
	fold.Roots = extent.UnionAll(extents...)
	return fold
}
