package shelving

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// A node has shelvesPerReceiver for each node that would share its rebuild, within these bounds.
	// Fewer leave some receivers with twice the work of others. More make small parts, and many records.
	shelvesPerReceiver, minShelves, maxShelves = 4, 32, 250
	// overMean is the limit on a shelf's size, as a multiple of the mean that is aimed for.
	overMean = 1.4
	// maxPieces bounds one split, since a node's cuts come from a sample.
	maxPieces = 64
	// Small neighbours are joined while a node has spareShelves more than is aimed for.
	// A join may copy rows, and many of the shelves that a cluster starts with stay small.
	spareShelves = 48
	// A shelf under 1/remnantShare of the limit is nearly empty.
	remnantShare = 16
)

func (p *planner) shelvesPerNode() int {
	return min(max(shelvesPerReceiver*p.zoneSize(), minShelves), maxShelves)
}

// limit returns the size above which a shelf is split, or zero if none is. It is
// rounded to a few bits, since every node weighs its parts again when it changes.
func (p *planner) limit() int64 {
	const keptBits = 5
	if p.serving <= quorum.Replicas || !p.Weighed {
		return 0
	}
	limit := int64(overMean * float64(p.NodeBytes) / float64(p.shelvesPerNode()))
	dropped := max(bits.Len64(uint64(limit))-keptBits, 0)
	return max(limit>>dropped<<dropped, p.policy.ShelfBytes)
}

// Spot is some bytes at a key.
type Spot struct {
	Key   extent.Key
	Bytes int64
}

// CutsFor returns the first keys of all but the first of even pieces under a limit, for bytes that lie
// at some spots, which it sorts. A cut goes between tenants, or else metrics, if one is near enough:
// a query then reads fewer shelves.
func CutsFor(spots []Spot, limit int64) (cuts []extent.Key) {
	slices.SortFunc(spots, func(a, b Spot) int { return a.Key.Compare(b.Key) })
	before := make([]int64, len(spots)+1)
	for i, s := range spots {
		before[i+1] = before[i] + s.Bytes
	}
	total := before[len(spots)]
	pieces := min(max(int64(overMean*float64(total)/float64(limit)+0.5), 2), maxPieces)
	size, last := total/pieces, 0
	for piece := int64(1); piece < pieces; piece++ {
		const nearShare = 8
		goal := total * piece / pieces
		nearest, _ := slices.BinarySearch(before, goal-size/nearShare)
		best, bestEdge, bestOff := 0, extent.Key{}, int64(0)
		// Past the spots that are near enough, it takes the first that can be cut at.
		for i := max(nearest, last+1); i < len(spots) && (best == 0 || before[i] <= goal+size/nearShare); i++ {
			edge, off := edgeBetween(spots[i-1].Key, spots[i].Key), max(before[i]-goal, goal-before[i])
			if spots[i-1].Key != spots[i].Key && (best == 0 || cmp.Or(coarseness(edge)-coarseness(bestEdge), cmp.Compare(bestOff, off)) > 0) {
				best, bestEdge, bestOff = i, edge, off
			}
		}
		if best > 0 {
			cuts, last = append(cuts, bestEdge), best
		}
	}
	return cuts
}

// edgeBetween returns the first key of high's tenant or metric if low has another, and otherwise high.
func edgeBetween(low, high extent.Key) extent.Key {
	for _, edge := range []extent.Key{placement.TenantStart(high), {Hi: high.Hi}} {
		if low.Less(edge) {
			return edge
		}
	}
	return high
}

// coarseness is 2 for an edge between tenants, 1 between metrics, and 0 within one.
func coarseness(edge extent.Key) int {
	switch {
	case edge == placement.TenantStart(edge):
		return 2
	case edge.Lo == 0:
		return 1
	}
	return 0
}

// split cuts the shelves that are over the limit. That copies nothing: the pieces have the same record (rule H6).
func (p *planner) split(shards quorum.Table) {
	var made int
	for _, s := range p.shelves {
		// The size of one that is being copied is less sure, and a new version interrupts the copy.
		limit := p.Limit
		if s.filling || s.leaving {
			limit *= 2
		}
		if s.bytes <= limit || s.planned || made >= maxSteps {
			continue
		}
		var pieces quorum.Shelves
		rest := s.Clone()
		for _, at := range p.cutsOf(s, shards) {
			if rest.Keys.First.Less(at) && rest.Keys.Contains(at) {
				piece := rest.Clone()
				piece.Keys.Last, rest.Keys.First = at.Prev(), at
				pieces = append(pieces, piece)
			}
		}
		if len(pieces) > 0 {
			p.add("the shelf is large", []*shelf{s}, append(pieces, rest)...)
			made += len(pieces)
		}
	}
}

// cutsOf returns the cuts of the node that has most of a shelf. If none has much of
// it, it lies on the members of many shards, and is cut where those are.
func (p *planner) cutsOf(s *shelf, shards quorum.Table) (cuts []extent.Key) {
	var most holding
	for _, h := range s.holdings {
		if len(h.cuts) > 0 && h.closed+h.open > most.closed+most.open {
			most = h
		}
	}
	widespread := !slices.ContainsFunc(s.holdings, func(h holding) bool { return 2*(h.closed+h.open) >= s.bytes })
	if s.unweighed || !widespread {
		return most.cuts
	}
	for _, r := range shards.Overlapping(s.Keys) {
		cuts = append(cuts, r.Keys.First)
	}
	return cuts
}

// join makes one shelf of two small neighbours, so that shelves do not multiply as tenants come and go.
// The result is too small to be split again soon. It has the keepers of the larger.
func (p *planner) join() {
	surplus := len(p.shelves) - (p.shelvesPerNode()+spareShelves)*p.serving/quorum.Replicas
	for i := 1; i < len(p.shelves) && !p.full(); i++ {
		low, high := p.shelves[i-1], p.shelves[i]
		if surplus <= 0 && !p.outlived(low, high) {
			continue
		}
		if low.bytes+high.bytes > p.Limit/2 || !low.calm() || !high.calm() || low.Unsure != high.Unsure {
			continue
		}
		large, small := low, high
		if high.bytes > low.bytes {
			large, small = high, low
		}
		if !p.allWelcome(large.keepers, small) {
			continue
		}
		joined := large.Clone()
		joined.Keys = extent.Range{First: low.Keys.First, Last: high.Keys.Last}
		for _, id := range small.Holders() {
			if !joined.Involves(id) {
				joined.Former = append(joined.Former, id)
			}
		}
		for _, n := range large.keepers {
			n.incoming += small.closed - small.holdingOf(n).closed
		}
		p.add("the shelves are small", []*shelf{low, high}, joined)
		surplus--
	}
}

// outlived reports whether the edge between two neighbours was cut through a tenant whose rows
// have since expired on one side. Joining there copies next to nothing, so it needs no surplus.
func (p *planner) outlived(low, high *shelf) bool {
	edge := high.Keys.First
	return edge != placement.TenantStart(edge) && min(low.bytes, high.bytes) < p.Limit/remnantShare
}
