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
	active []*pieceSpan
	chosen []*pieceSpan
	// grid is made when two spans first compete. taken is a dense set of its atoms, and is empty between uses.
	grid  grid
	taken []uint64
}

// pieceSpan is one span of the extent of live[piece].
type pieceSpan struct {
	extent.Span
	piece int
	// density is the part's bytes per unit of key space, as if spread evenly.
	density float64

	// The rest is about the wanted writes that it has. It holds for the span of the want that pricedFor counts up to.
	pricedFor   int
	ids         extent.IDs
	size, price float64
	// set is ids as atoms, if that has been needed, and gain has for each word those that no cheaper span has.
	set  []word
	gain []uint64
}

func (c *coverer) cover(want extent.Extent, live []Piece) ([]Pick, extent.Extent) {
	pending := c.sortedSpans(want, live)
	if len(pending) == 0 {
		return nil, want
	}
	picks := make([]Pick, len(live))
	c.active, c.grid = c.active[:0], nil
	for n, wanted := range want.Spans() {
		for keys := wanted.Keys; ; keys = (extent.Range{First: keys.Last.Next(), Last: wanted.Keys.Last}) {
			keys, pending = c.advance(keys, pending)
			c.rank(wanted.IDs, n+1)
			if len(c.chosen) > 1 {
				c.dropRedundant(want)
			}
			for _, s := range c.chosen {
				picks[s.piece].add(live[s.piece].Part, keys)
			}
			if keys.Last == wanted.Keys.Last {
				break
			}
		}
	}
	var have []extent.Extent
	for i := range picks {
		if picks[i].Keys != nil {
			have = append(have, live[i].Extent)
		}
	}
	return slices.DeleteFunc(picks, func(p Pick) bool { return p.Keys == nil }), want.Subtract(extent.UnionAll(have...))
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
			c.spans = append(c.spans, pieceSpan{Span: s, piece: i, density: float64(p.Bytes) / width})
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

// rank leaves in c.chosen the active spans that have any wanted writes, the cheapest first.
func (c *coverer) rank(wanted extent.IDs, wantedSpan int) {
	repriced := false
	for _, s := range c.active {
		if s.pricedFor != wantedSpan {
			s.pricedFor, s.ids, s.set, repriced = wantedSpan, s.IDs.Intersect(wanted), nil, true
			s.size = float64(s.ids.Count())
			s.price = s.density / max(s.size, 1)
		}
	}
	if repriced { // it is nearly in order from the last stretch, which a stable sort is quick to mend
		slices.SortStableFunc(c.active, func(a, b *pieceSpan) int {
			if a.price != b.price {
				return cmp.Compare(a.price, b.price)
			}
			return cmp.Or(cmp.Compare(b.size, a.size), a.Keys.First.Compare(b.Keys.First), cmp.Compare(a.piece, b.piece))
		})
	}
	c.chosen = c.chosen[:0]
	for _, s := range c.active {
		if s.size > 0 {
			c.chosen = append(c.chosen, s)
		}
	}
}

// dropRedundant leaves in c.chosen only spans that each supply a write that no other does.
func (c *coverer) dropRedundant(want extent.Extent) {
	if c.grid == nil {
		c.grid = gridOf(want.Spans(), c.spans)
		c.taken = make([]uint64, c.grid.words())
	}
	// Cheapest first, each span gains what is still missing.
	for _, s := range c.chosen {
		if s.set == nil {
			s.set = c.grid.set(s.ids)
			s.gain = make([]uint64, len(s.set))
		}
		for i, w := range s.set {
			s.gain[i] = w.bits &^ c.taken[w.at]
			c.taken[w.at] |= w.bits
		}
	}
	clear(c.taken)
	// Dearest first, a span is dropped if dearer ones bring its gain anyway.
	for i, s := range slices.Backward(c.chosen) {
		var needed uint64
		for k, w := range s.set {
			needed |= s.gain[k] &^ c.taken[w.at]
		}
		if needed == 0 {
			c.chosen[i] = nil
			continue
		}
		for _, w := range s.set {
			c.taken[w.at] |= w.bits
		}
	}
	clear(c.taken)
	c.chosen = slices.DeleteFunc(c.chosen, func(s *pieceSpan) bool { return s == nil })
}

// add extends the pick by keys, which lie after those it has.
func (p *Pick) add(part PartID, keys extent.Range) {
	if n := len(p.Keys); n > 0 && p.Keys[n-1].Last.Next() == keys.First {
		p.Keys[n-1].Last = keys.Last
		return
	}
	p.Part, p.Keys = part, append(p.Keys, keys)
}
