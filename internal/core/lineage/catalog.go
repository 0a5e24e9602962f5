package lineage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Why a claim or a chain is refused. A refused claim changes nothing.
var (
	ErrInvalid     = errors.New("invalid claim")
	ErrUnknownPart = errors.New("part is not in the catalog")
	ErrMismatch    = errors.New("claims and extent disagree")
)

// Catalog holds one day's claims, and outlives their parts. Only Record and Fold
// change it; they must not run at the same time as any other method.
type Catalog struct {
	// entries are in the order recorded, so each comes after those that made its
	// inputs. Every input is in parts: no link ever dangles.
	entries []entry
	parts   map[PartID]origin
}

type entry struct {
	claim   Claim
	parents []int // for each input, the index of the entry that made it
}

// origin says which entry made a part, and the extent that follows from it.
type origin struct {
	entry  int
	extent extent.Extent
}

// NewCatalog returns an empty catalog.
func NewCatalog() *Catalog { return &Catalog{parts: map[PartID]origin{}} }

// Len returns the number of claims.
func (c *Catalog) Len() int { return len(c.entries) }

// Extent returns the part's extent, and whether the catalog knows the part.
func (c *Catalog) Extent(id PartID) (extent.Extent, bool) {
	o, ok := c.parts[id]
	return o.extent, ok
}

// Origin returns the claim that made the part, and whether the catalog knows the part.
func (c *Catalog) Origin(id PartID) (Claim, bool) {
	o, ok := c.parts[id]
	if !ok {
		return Claim{}, false
	}
	return c.entries[o.entry].claim, true
}

// Derive returns the extents that the claim gives its outputs, in their order.
// It fails if Record would, and changes nothing.
func (c *Catalog) Derive(claim Claim) ([]extent.Extent, error) {
	if err := claim.validate(); err != nil {
		return nil, err
	}
	extents := make([]extent.Extent, len(claim.Outputs))
	pool, err := c.pool(claim)
	for i, out := range claim.Outputs {
		known, ok := c.parts[out.Part]
		switch {
		case err != nil && !ok:
			return nil, err
		case err != nil: // its inputs were folded away here
			extents[i] = known.extent
		default:
			extents[i] = pool.ClipTo(out.Keys)
			if ok && !extents[i].Equal(known.extent) {
				return nil, mismatch(out.Part, extents[i], known.extent)
			}
		}
	}
	return extents, nil
}

// pool returns everything that goes into the claim.
func (c *Catalog) pool(claim Claim) (extent.Extent, error) {
	sources := append(make([]extent.Extent, 0, 1+len(claim.Inputs)), claim.Roots)
	for _, id := range claim.Inputs {
		o, ok := c.parts[id]
		if !ok {
			return extent.Extent{}, fmt.Errorf("input %v of a %v: %w", id, claim.Kind, ErrUnknownPart)
		}
		sources = append(sources, o.extent)
	}
	return extent.UnionAll(sources...), nil
}

// Record adds a claim whose inputs the catalog knows. Outputs that it already
// knows keep the claim that they have, so a claim may be recorded twice, and a
// folded and an unfolded claim for one part may arrive in either order.
func (c *Catalog) Record(claim Claim) error {
	if len(claim.Outputs) > 0 {
		if recorded, ok := c.Origin(claim.Outputs[0].Part); ok && recorded.sameLinks(claim) {
			return nil
		}
	}
	extents, err := c.Derive(claim)
	if err != nil {
		return err
	}
	var fresh []Output
	for i, out := range claim.Outputs {
		if !c.knows(out) {
			fresh = append(fresh, out)
			c.parts[out.Part] = origin{len(c.entries), extents[i]}
		}
	}
	if claim.Outputs = fresh; len(fresh) > 0 {
		c.link(claim)
	}
	return nil
}

func (c *Catalog) knows(out Output) bool {
	_, ok := c.parts[out.Part]
	return ok
}

// link appends a claim whose inputs and outputs are in c.parts.
func (c *Catalog) link(claim Claim) {
	parents := make([]int, len(claim.Inputs))
	for i, id := range claim.Inputs {
		parents[i] = c.parts[id].entry
	}
	c.entries = append(c.entries, entry{claim, parents})
}

// Claims returns every claim, each after those that made its inputs. Recording
// them in that order builds an equal catalog.
func (c *Catalog) Claims() []Claim {
	claims := make([]Claim, len(c.entries))
	for i := range c.entries {
		claims[i] = c.entries[i].claim
	}
	return claims
}

// Recompute derives every extent afresh from the claims, and fails if one differs
// from the extent that has been in use.
func (c *Catalog) Recompute() error {
	fresh := NewCatalog()
	for _, e := range c.entries {
		if err := fresh.Record(e.claim); err != nil {
			return err
		}
		for _, out := range e.claim.Outputs {
			if derived, used := fresh.parts[out.Part].extent, c.parts[out.Part].extent; !derived.Equal(used) {
				return mismatch(out.Part, derived, used)
			}
		}
	}
	return nil
}

// Lacks returns the claims of chain that make a part that c does not know.
func (c *Catalog) Lacks(chain []Claim) []Claim {
	var lacking []Claim
	for _, claim := range chain {
		if slices.ContainsFunc(claim.Outputs, func(out Output) bool { return !c.knows(out) }) {
			lacking = append(lacking, claim)
		}
	}
	return lacking
}

func mismatch(id PartID, derived, stated extent.Extent) error {
	return fmt.Errorf("part %v: %w: claims give %v, not %v", id, ErrMismatch, derived, stated)
}
