package lineage

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Chain returns the claims that lead from the roots to the parts, each once and
// after those that made its inputs. Parts that c does not know add nothing.
func (c *Catalog) Chain(ids ...PartID) []Claim {
	marked, count := c.makers(ids)
	for i := range slices.Backward(marked) {
		if !marked[i] {
			continue
		}
		for _, parent := range c.entries[i].parents {
			if !marked[parent] {
				marked[parent] = true
				count++
			}
		}
	}
	chain := slices.Grow([]Claim(nil), count)
	for i, ok := range marked {
		if ok {
			chain = append(chain, c.entries[i].claim)
		}
	}
	return chain
}

// makers marks, and counts, the entries that made the parts.
func (c *Catalog) makers(ids []PartID) (marked []bool, count int) {
	marked = make([]bool, len(c.entries))
	for _, id := range ids {
		if o, ok := c.parts[id]; ok && !marked[o.entry] {
			marked[o.entry] = true
			count++
		}
	}
	return marked, count
}

// Narrow returns the claims of a chain that lead to some of its parts. A claim
// with more than width outputs keeps only those that do, which changes no extent.
func Narrow(chain []Claim, width int, ids ...PartID) []Claim {
	needed := make(map[PartID]bool, len(ids))
	for _, id := range ids {
		needed[id] = true
	}
	var narrowed []Claim
	for _, claim := range slices.Backward(chain) {
		var leading []Output
		for _, out := range claim.Outputs {
			if needed[out.Part] {
				leading = append(leading, out)
			}
		}
		if leading == nil {
			continue
		}
		if len(claim.Outputs) > width {
			claim.Outputs = leading
		}
		for _, id := range claim.Inputs {
			needed[id] = true
		}
		narrowed = append(narrowed, claim)
	}
	slices.Reverse(narrowed)
	return narrowed
}

// Replay returns the catalog that the claims build when recorded in order.
func Replay(claims []Claim) (*Catalog, error) {
	c := NewCatalog()
	for _, claim := range claims {
		if err := c.Record(claim); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Check fails unless c gives the part exactly the extent e.
func (c *Catalog) Check(part PartID, e extent.Extent) error {
	derived, ok := c.Extent(part)
	if !ok {
		return fmt.Errorf("part %v: %w", part, ErrUnknownPart)
	}
	if !derived.Equal(e) {
		return mismatch(part, derived, e)
	}
	return nil
}
