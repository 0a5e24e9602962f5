package store

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// catalog is a day's claims. They stay encoded until repair or an operator
// needs them, or they must be folded, so a start pays nothing for history.
type catalog struct {
	decoded *lineage.Catalog // nil until first needed
	encoded []*index.Claims  // recorded after those in decoded
	// floor is the length that the last fold could not go below, if that was over
	// the limit. Only the removal of a part can lower it.
	floor int
}

// len returns the number of claims, counting any encoded twice as two.
func (c *catalog) len() (n int) {
	if c.decoded != nil {
		n = c.decoded.Len()
	}
	for _, claims := range c.encoded {
		n += claims.Count
	}
	return n
}

// tooLong reports whether a fold is due. A fold leaves room for a quarter more,
// so that its cost is spread over many claims.
func (c *catalog) tooLong(limit int) bool { return c.len() > max(limit, c.floor+c.floor/4) }

// claims returns the day's catalog, in which every live part has a chain.
func (s *Store) claims(d *day) *lineage.Catalog {
	c := &d.catalog
	complete := c.decoded != nil
	if c.decoded == nil {
		c.decoded = lineage.NewCatalog()
	}
	for _, encoded := range c.encoded {
		claims, err := encoded.Decode()
		complete = complete && err == nil
		for _, claim := range claims {
			// This fails if a fold took an input while the claim was on its way to the disk.
			complete = c.decoded.Record(claim) == nil && complete
		}
	}
	c.encoded = nil
	if !complete {
		s.rootOrphans(d)
	}
	if limit := s.cfg.CatalogClaims; c.tooLong(limit) {
		if c.decoded.Fold(d.namedParts(), limit-limit/4); c.decoded.Len() > limit {
			c.floor = c.decoded.Len()
		}
	}
	return c.decoded
}

func (s *Store) foldIfLong(d *day) {
	if d.catalog.tooLong(s.cfg.CatalogClaims) {
		s.claims(d)
	}
}

// rootOrphans gives each live part that lacks a chain a claim straight from its roots.
func (s *Store) rootOrphans(d *day) {
	for _, p := range d.parts {
		if _, ok := d.catalog.decoded.Extent(p.ID); !ok && !p.Extent.IsEmpty() {
			_ = d.catalog.decoded.Record(s.rootClaim(lineage.Fold, p.ID, p.Extent)) // valid, and has no input to miss
		}
	}
}

// namedParts returns the parts whose claims a fold must keep.
func (d *day) namedParts() []lineage.PartID {
	keep := make([]lineage.PartID, 0, len(d.parts)+len(d.lost))
	for _, p := range d.parts {
		keep = append(keep, p.ID)
	}
	for _, l := range d.lost {
		keep = append(keep, l.ID)
	}
	return keep
}

// claim returns a claim made here and now.
func (s *Store) claim(kind lineage.Kind, inputs []lineage.PartID, outputs ...lineage.Output) lineage.Claim {
	return lineage.Claim{Kind: kind, Inputs: inputs, Outputs: outputs, Node: s.cfg.Node, At: s.rt.Now().UnixMilli()}
}

// rootClaim returns the claim that gives a part the extent e with no inputs.
func (s *Store) rootClaim(kind lineage.Kind, id lineage.PartID, e extent.Extent) lineage.Claim {
	claim := s.claim(kind, nil, lineage.Output{Part: id, Keys: e.Keys()})
	claim.Roots = e
	return claim
}

func (s *Store) newID() lineage.PartID { return lineage.PartID(max(s.rt.Uint64(), 1)) }

// Claims returns a day's catalog, each claim after those that made its inputs.
func (s *Store) Claims(day extent.Day) []lineage.Claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claims(s.dayIfAny(day)).Claims()
}
