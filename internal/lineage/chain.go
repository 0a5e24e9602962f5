package lineage

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/extent"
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

// Explain returns the part's family: the chain that made it, and the later claims
// that carried any of its rows onward.
func (c *Catalog) Explain(id PartID) (ancestors, descendants []Claim) {
	o, ok := c.parts[id]
	if !ok {
		return nil, nil
	}
	heirs := map[PartID]bool{id: true}
	for _, e := range c.entries[o.entry+1:] {
		if !slices.ContainsFunc(e.claim.Inputs, func(in PartID) bool { return heirs[in] }) {
			continue
		}
		descendants = append(descendants, e.claim)
		for _, out := range e.claim.Outputs {
			heirs[out.Part] = c.parts[out.Part].extent.Overlaps(o.extent)
		}
	}
	return c.Chain(id), descendants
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

// CheckChain fails unless chain, taken alone, gives the part exactly the extent e.
// To check many parts against one chain, Replay it once and call Check.
func CheckChain(chain []Claim, part PartID, e extent.Extent) error {
	c, err := Replay(chain)
	if err != nil {
		return err
	}
	return c.Check(part, e)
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
