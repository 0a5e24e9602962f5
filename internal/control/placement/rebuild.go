package placement

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// One node copies the whole of a seat. In a large fleet, a large tenant's seat is as much as a receiver's whole
// share of a rebuild, and would set its time. So such seats are cut, and the pieces go to several receivers.

// seatShare is the most of a receiver's share that should be seats. One at a third of the usual speed is then not late.
const seatShare = 1.0 / 3

// leastSeatBytes is copied sooner than a seat is moved.
const leastSeatBytes = 256 << 10

// receiverShare returns the bytes that each node of a zone copies when one of them is lost.
func (f Fleet) receiverShare() int64 {
	return f.NodeBytes * quorum.Replicas / int64(f.countBut(quorum.MemberOnly))
}

// Missing returns about how many bytes the member in a seat has yet to copy.
func (s Shard) Missing(seat int) int64 { return max(s.Bytes-s.Held[seat], 0) }

// spreadSeats keeps each receiver of a rebuild from having more than its share of seats to fill.
func (p *planner) spreadSeats(f Fleet) {
	limit, toCopy := max(int64(seatShare*float64(f.receiverShare())), leastSeatBytes), f.Restoring(p.steps)
	for _, s := range p.shards {
		for seat, n := range s.members {
			missing := s.Missing(seat)
			if toCopy[n.ID] <= limit || 2*missing < s.Bytes || !p.isRebuilt(s, seat) || !p.mayLeave(s, seat) {
				continue
			}
			if missing > limit && p.cut(s, evenCuts(s.Quantiles, int(missing/limit)+1), "the seat is large to rebuild") {
				continue
			}
			var to *node
			for _, o := range p.nodes {
				fits := o.Well() && !o.Refilling && toCopy[o.ID]+missing < toCopy[n.ID] && o.takes(s, s.Bytes) && p.isAsApart(s, seat, o)
				if fits && (to == nil || cmp.Or(cmp.Compare(toCopy[o.ID], toCopy[to.ID]), cmp.Compare(o.load[bySteady], to.load[bySteady])) < 0) {
					to = o
				}
			}
			if to != nil && missing > 0 {
				toCopy[n.ID], toCopy[to.ID] = toCopy[n.ID]-missing, toCopy[to.ID]+missing
				p.begin(s, seat, to, "", "the member has too much to rebuild")
			}
		}
	}
}

// isRebuilt reports whether a seat is being filled, and no former holder has the copy that it replaces.
// One that has been moved on has such a holder, and so stays where it is.
func (p *planner) isRebuilt(s *shard, seat int) bool {
	return s.Lagging[seat] && s.Members[seat].For == "" &&
		!slices.ContainsFunc(s.Former, func(id quorum.NodeID) bool { return p.byID[id].Works() && !p.byID[id].Refilling })
}

// evenCuts returns rising keys that divide a shard into up to so many even pieces.
func evenCuts(quantiles []extent.Key, pieces int) (keys []extent.Key) {
	pieces = min(pieces, maxPieces, len(quantiles))
	for i := 1; i < pieces; i++ {
		keys = append(keys, quantiles[len(quantiles)*i/pieces])
	}
	return slices.Compact(keys)
}
