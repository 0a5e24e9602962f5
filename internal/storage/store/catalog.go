package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// catalog is a day's claims. They stay encoded until repair or an operator
// needs them, or they must be folded, so a start pays nothing for history.
type catalog struct {
	// mu guards decoded. It is taken before Store.mu, and no commit needs it.
	mu      sync.Mutex
	decoded *lineage.Catalog // nil until first needed

	// Store.mu guards the rest.
	encoded []*index.Claims // recorded after those in decoded
	// length is the number of claims, counting any encoded twice as two.
	length int
	// floor is the length that the last fold could not go below, if that was over
	// the limit. Only the removal of a part can lower it.
	floor int
}

func (c *catalog) add(claims *index.Claims) {
	c.encoded, c.length = append(c.encoded, claims), c.length+claims.Count
}

// foldsAbove returns the length past which a fold is due. A fold leaves room for a quarter more,
// so that its cost is spread over many claims.
func (c *catalog) foldsAbove(limit int) int { return max(limit, c.floor+c.floor/4) }

// withClaims shows use a day's catalog, and the listed parts at some moment. Each of those has a chain.
func (s *Store) withClaims(number extent.Day, use func(*lineage.Catalog, []*Part)) {
	days := s.shown(number, number)
	if len(days) == 0 {
		use(lineage.NewCatalog(), nil)
		return
	}
	c := &days[0].catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	parts := s.decodeClaims(days[0])
	use(c.decoded, parts)
}

// decodeClaims brings the decoded catalog up to date with the parts that it returns. The caller holds the catalog's lock.
func (s *Store) decodeClaims(d *day) (parts []*Part) {
	c, limit := &d.catalog, s.cfg.CatalogClaims
	s.mu.Lock()
	encoded, most := c.encoded, c.foldsAbove(limit)
	parts, lost, counted := d.parts, slices.Clone(d.lost), c.length
	c.encoded = nil
	s.mu.Unlock()

	complete := c.decoded != nil
	if complete && len(encoded) == 0 && counted <= most {
		return parts
	} else if !complete {
		c.decoded = lineage.NewCatalog()
	}
	for _, some := range encoded {
		claims, err := some.Decode()
		complete = complete && err == nil
		for _, claim := range claims {
			// This fails if a fold took an input while the claim was on its way to the disk.
			complete = c.decoded.Record(claim) == nil && complete
		}
	}
	if !complete {
		s.rootOrphans(c.decoded, parts)
	}
	folds := c.decoded.Len() > most
	if folds {
		c.decoded.Fold(namedParts(parts, lost), limit-limit/4)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.length += c.decoded.Len() - counted; folds && c.decoded.Len() > limit {
		c.floor = c.decoded.Len()
	}
	return parts
}

// foldLong folds the catalogs that are due, of the days from from to to.
func (s *Store) foldLong(from, to extent.Day) {
	var long []extent.Day
	s.locked(func() {
		for _, d := range s.daysIn(from, to) {
			if d.catalog.length > d.catalog.foldsAbove(s.cfg.CatalogClaims) {
				long = append(long, d.number)
			}
		}
	})
	for _, day := range long {
		s.withClaims(day, func(*lineage.Catalog, []*Part) {})
	}
}

// encodeClaims returns all of a day's claims for a checkpoint, and lets the decoded ones go. The caller holds s.editing.
func (s *Store) encodeClaims(d *day) *index.Claims {
	c := &d.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	var encoded []*index.Claims
	if s.locked(func() { encoded = c.encoded }); c.decoded == nil && len(encoded) <= 1 {
		return cmp.Or(encoded...)
	}
	s.decodeClaims(d)
	claims := index.EncodeClaims(c.decoded.Claims()...)
	s.locked(func() {
		if c.decoded, c.length, c.floor = nil, 0, 0; claims != nil {
			c.add(claims)
		}
	})
	return claims
}

// rootOrphans gives each live part that lacks a chain a claim straight from its roots.
func (s *Store) rootOrphans(c *lineage.Catalog, parts []*Part) {
	for _, p := range parts {
		if _, ok := c.Extent(p.ID); !ok && !p.Extent.IsEmpty() {
			_ = c.Record(s.rootClaim(lineage.Fold, p.ID, p.Extent)) // valid, and has no input to miss
		}
	}
}

// namedParts returns the parts whose claims a fold must keep.
func namedParts(parts []*Part, lost []index.Lost) []lineage.PartID {
	keep := idsOf(parts)
	for _, l := range lost {
		keep = append(keep, l.ID)
	}
	return keep
}

func idsOf(parts []*Part) []lineage.PartID {
	ids := make([]lineage.PartID, len(parts))
	for i, p := range parts {
		ids[i] = p.ID
	}
	return ids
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
func (s *Store) Claims(day extent.Day) (claims []lineage.Claim) {
	s.withClaims(day, func(c *lineage.Catalog, _ []*Part) { claims = c.Claims() })
	return claims
}
