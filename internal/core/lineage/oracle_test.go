package lineage

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// naive is the oracle and the baseline: a list of claims with nothing computed in
// advance, walked afresh for every question.
type naive []Claim

// origin scans for the claim that made the part.
func (n naive) origin(id PartID) (int, Output) {
	for i := range n {
		for _, out := range n[i].Outputs {
			if out.Part == id {
				return i, out
			}
		}
	}
	panic("dangling link to part " + id.String())
}

// extent follows every path from the part to the roots, narrowing keys on the way.
// It marks the claims that it passes in visited.
func (n naive) extent(id PartID, keys extent.Ranges, visited []bool) extent.Extent {
	i, out := n.origin(id)
	visited[i] = true
	keys = keys.Intersect(out.Keys)
	e := n[i].Roots.ClipTo(keys)
	for _, input := range n[i].Inputs {
		e = e.Union(n.extent(input, keys, visited))
	}
	return e
}

func (n naive) extentOf(id PartID) extent.Extent {
	return n.extent(id, extent.Ranges{extent.All}, make([]bool, len(n)))
}

// chain returns the claims behind the parts.
func (n naive) chain(ids ...PartID) []Claim {
	visited := make([]bool, len(n))
	for _, id := range ids {
		n.extent(id, extent.Ranges{extent.All}, visited)
	}
	var chain []Claim
	for i, ok := range visited {
		if ok {
			chain = append(chain, n[i])
		}
	}
	return chain
}

// rest returns the share of want that no live part holds.
func (n naive) rest(want extent.Extent, live []PartID) extent.Extent {
	for _, id := range live {
		want = want.Subtract(n.extentOf(id))
	}
	return want
}

// descendants returns the live parts that the claims lead to from the part. It
// rescans them for each part on the way, as a catalog without extents must.
func (n naive) descendants(id PartID, live map[PartID]bool) []PartID {
	if live[id] {
		return []PartID{id}
	}
	var found []PartID
	for i := range n {
		if slices.Contains(n[i].Inputs, id) {
			for _, out := range n[i].Outputs {
				found = append(found, n.descendants(out.Part, live)...)
			}
		}
	}
	return found
}
