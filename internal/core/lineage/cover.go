package lineage

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Piece is a part that can be read.
type Piece struct {
	Part   PartID
	Extent extent.Extent
	Bytes  int64
}

// Pick is a part, and the keys at which to read it.
type Pick struct {
	Part PartID
	Keys extent.Ranges
}

// Cover chooses parts that hold as much of want as live does, and returns the
// rest, which none of them holds. Where parts overlap it prefers those with the
// fewest bytes for each wanted write. No pick is redundant: at each of its keys it
// supplies a write that no other pick does. Picks come in the order of live.
func Cover(want extent.Extent, live []Piece) (picks []Pick, rest extent.Extent) {
	return new(coverer).cover(want, live)
}

// coverer sweeps the key space. Between two neighbouring ends of spans nothing
// changes, so each such stretch is a small problem about ids alone. Its fields
// are scratch space that one cover leaves to the next.
type coverer struct {
	spans  []pieceSpan
	offers []offer
	active []*pieceSpan
}

// pieceSpan is one span of the extent of live[piece].
type pieceSpan struct {
	extent.Span
	piece int
	// density is the part's bytes per unit of key space, as if spread evenly.
	density float64
}

// offer is the wanted writes that one piece has on the current stretch.
type offer struct {
	from *pieceSpan
	ids  extent.IDs
	size float64    // the number of ids
	gain extent.IDs // those that no cheaper offer has
}

func (c *coverer) cover(want extent.Extent, live []Piece) ([]Pick, extent.Extent) {
	pending := c.sortedSpans(want, live)
	if len(pending) == 0 {
		return nil, want
	}
	picks := make([]Pick, len(live))
	var rest []extent.Extent
	c.active = c.active[:0]
	for _, wanted := range want.Spans() {
		for keys := wanted.Keys; ; keys = (extent.Range{First: keys.Last.Next(), Last: wanted.Keys.Last}) {
			keys, pending = c.advance(keys, pending)
			if missing := c.choose(wanted.IDs); !missing.IsEmpty() {
				rest = append(rest, extent.Of(keys, missing))
			}
			for _, o := range c.offers {
				picks[o.from.piece].add(live[o.from.piece].Part, keys)
			}
			if keys.Last == wanted.Keys.Last {
				break
			}
		}
	}
	return slices.DeleteFunc(picks, func(p Pick) bool { return p.Keys == nil }), extent.UnionAll(rest...)
}

// sortedSpans returns the spans of the pieces that overlap want, by first key.
func (c *coverer) sortedSpans(want extent.Extent, live []Piece) []pieceSpan {
	c.spans = c.spans[:0]
	for i, p := range live {
		if !p.Extent.Overlaps(want) {
			continue
		}
		var width float64
		for _, s := range p.Extent.Spans() {
			width += s.Keys.Fraction()
		}
		for _, s := range p.Extent.Spans() {
			c.spans = append(c.spans, pieceSpan{s, i, float64(p.Bytes) / width})
		}
	}
	slices.SortFunc(c.spans, func(a, b pieceSpan) int {
		return cmp.Or(a.Keys.First.Compare(b.Keys.First), cmp.Compare(a.piece, b.piece))
	})
	return c.spans
}

// advance makes the spans at the first of keys the active ones. It returns keys
// cut short where that set next changes, and the spans that start later.
func (c *coverer) advance(keys extent.Range, pending []pieceSpan) (extent.Range, []pieceSpan) {
	for ; len(pending) > 0 && !keys.First.Less(pending[0].Keys.First); pending = pending[1:] {
		c.active = append(c.active, &pending[0])
	}
	if len(pending) > 0 && keys.Contains(pending[0].Keys.First) {
		keys.Last = pending[0].Keys.First.Prev()
	}
	c.active = slices.DeleteFunc(c.active, func(s *pieceSpan) bool { return s.Keys.Last.Less(keys.First) })
	for _, s := range c.active {
		keys, _ = keys.Intersect(s.Keys)
	}
	return keys, pending
}

// choose leaves in c.offers the active spans to read for the wanted writes, and
// returns the writes that none has.
func (c *coverer) choose(wanted extent.IDs) (missing extent.IDs) {
	c.offers = c.offers[:0]
	for _, s := range c.active {
		if ids := s.IDs.Intersect(wanted); !ids.IsEmpty() {
			c.offers = append(c.offers, offer{from: s, ids: ids, size: float64(ids.Count())})
		}
	}
	slices.SortStableFunc(c.offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.from.density/a.size, b.from.density/b.size), cmp.Compare(b.size, a.size))
	})

	// Cheapest first, each offer takes what is still missing.
	missing = wanted
	overlap := false
	for i := range c.offers {
		o := &c.offers[i]
		o.gain = o.ids.Intersect(missing)
		missing = missing.Subtract(o.gain)
		overlap = overlap || !o.gain.Equal(o.ids)
	}
	if !overlap {
		return missing
	}
	// Dearest first, an offer is dropped if dearer ones bring its gain anyway.
	var brought extent.IDs
	for i, o := range slices.Backward(c.offers) {
		if brought.Contains(o.gain) {
			c.offers = slices.Delete(c.offers, i, i+1)
		} else {
			brought = brought.Union(o.ids)
		}
	}
	return missing
}

// add extends the pick by keys, which lie after those it has.
func (p *Pick) add(part PartID, keys extent.Range) {
	if n := len(p.Keys); n > 0 && p.Keys[n-1].Last.Next() == keys.First {
		p.Keys[n-1].Last = keys.Last
		return
	}
	p.Part, p.Keys = part, append(p.Keys, keys)
}
