package lineage

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/extent"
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

// share is what one piece holds of a want.
type share struct {
	piece  *Piece
	wanted extent.Extent // never empty
}

// Cover chooses parts that hold as much of want as live does, and returns the
// rest, which none of them holds. Where parts overlap it prefers those with the
// fewest bytes for each wanted write. No pick is redundant: at each of its keys it
// supplies a write that no other pick does. Picks come in the order of live.
func Cover(want extent.Extent, live []Piece) (picks []Pick, rest extent.Extent) {
	shares := make([]share, 0, len(live))
	for i := range live {
		shares = appendShare(shares, want, &live[i])
	}
	return cover(want, shares)
}

func appendShare(shares []share, want extent.Extent, p *Piece) []share {
	if wanted := p.Extent.Intersect(want); !wanted.IsEmpty() {
		return append(shares, share{p, wanted})
	}
	return shares
}

func cover(want extent.Extent, shares []share) (picks []Pick, rest extent.Extent) {
	if len(shares) == 0 {
		return nil, want
	}
	picks = make([]Pick, len(shares))
	// One replica's parts seldom overlap, and then there is nothing to choose.
	if held, ok := disjointUnion(shares); ok {
		for i, s := range shares {
			picks[i] = Pick{s.piece.Part, s.wanted.Keys()}
		}
		return picks, want.Subtract(held)
	}

	// Cheapest first, each takes what is still wanted.
	order := cheapestFirst(shares)
	gains := make([]extent.Extent, len(shares))
	rest = want
	for _, i := range order {
		gains[i] = shares[i].wanted.Intersect(rest)
		rest = rest.Subtract(gains[i])
	}
	// Dearest first, each gives up the keys where dearer picks bring its gain anyway.
	var brought extent.Extent
	for _, i := range slices.Backward(order) {
		picks[i] = Pick{shares[i].piece.Part, gains[i].Subtract(brought).Keys()}
		brought = brought.Union(shares[i].wanted.ClipTo(picks[i].Keys))
	}
	return slices.DeleteFunc(picks, func(p Pick) bool { return len(p.Keys) == 0 }), rest
}

// disjointUnion returns the union of the shares, unless two of them overlap.
func disjointUnion(shares []share) (extent.Extent, bool) {
	if len(shares) == 1 {
		return shares[0].wanted, true
	}
	left, ok := disjointUnion(shares[:len(shares)/2])
	if !ok {
		return extent.Extent{}, false
	}
	right, ok := disjointUnion(shares[len(shares)/2:])
	if !ok || left.Overlaps(right) {
		return extent.Extent{}, false
	}
	return left.Union(right), true
}

// cheapestFirst orders the shares by the bytes read for each wanted write, taking
// a part's bytes to be spread evenly over its keys. Larger shares win ties.
func cheapestFirst(shares []share) []int {
	type price struct{ cost, size float64 }
	prices := make([]price, len(shares))
	order := make([]int, len(shares))
	for i, s := range shares {
		var size float64
		for _, span := range s.wanted.Spans() {
			size += span.Keys.Fraction() * float64(span.IDs.Count())
		}
		bytes := float64(s.piece.Bytes) * s.wanted.Keys().Fraction() / s.piece.Extent.Keys().Fraction()
		prices[i], order[i] = price{bytes / size, size}, i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(prices[a].cost, prices[b].cost), cmp.Compare(prices[b].size, prices[a].size))
	})
	return order
}
