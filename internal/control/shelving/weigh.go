package shelving

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// file gives each shelf its share of a node's report. One from before a split is divided equally.
func (p *planner) file(n *node) {
	if n.Report == nil || n.Forgotten {
		return
	}
	for _, h := range n.Report.Holdings {
		from, _ := slices.BinarySearchFunc(p.shelves, h.Keys.First, func(s *shelf, k extent.Key) int { return s.Keys.Last.Compare(k) })
		to := from
		for to < len(p.shelves) && p.shelves[to].Keys.Overlaps(h.Keys) {
			to++
		}
		for _, s := range p.shelves[from:to] {
			last := len(s.holdings) - 1
			if last < 0 || s.holdings[last].node != n {
				s.holdings, last = append(s.holdings, holding{node: n}), last+1
			}
			own, pieces := &s.holdings[last], int64(to-from)
			own.closed, own.open = own.closed+h.Closed/pieces, own.open+h.Open/pieces
			own.lagging, own.waiting = own.lagging || h.Lagging, own.waiting || h.Waiting
			if s.Keys == h.Keys {
				own.cuts = h.Cuts
			} else if n.Well() {
				s.unweighed = true
			}
		}
	}
}

// weigh estimates a shelf's bytes. A copy that has just arrived, or is not yet merged, may be far
// larger or smaller than the others. So it goes by the middle one of the three largest that the holders
// have. Rows that await hand-over lie, three times, on the members of however many shards the shelf spans.
func (s *shelf) weigh() {
	var largest [quorum.Replicas]int64
	var open, allOpen, awaited int64
	filled := len(s.Former) > 0 && s.isFilled()
	for _, h := range s.holdings {
		open, allOpen = max(open, h.open), allOpen+h.open
		if !s.Involves(h.node.ID) {
			awaited += h.closed
		} else if h.closed > largest[0] && (!filled || s.Keeps(h.node.ID)) {
			largest[0] = h.closed
			slices.Sort(largest[:])
		}
	}
	// The middle one will not do if it is itself being filled.
	if s.closed = largest[1]; 2*largest[1] < largest[2] {
		s.closed = largest[2]
	}
	s.awaited = awaited / quorum.Replicas
	s.closed = max(s.closed, s.awaited)
	s.bytes = s.closed + max(open, allOpen/quorum.Replicas)
}

// isFilled reports whether each keeper has rows of the shelf, and lacks none. A former keeper's copy then only
// waits for theirs to be read back. That can take hours, in which it must not make the shelf seem larger.
func (s *shelf) isFilled() bool {
	return !slices.ContainsFunc(s.keepers[:], func(n *node) bool {
		h := s.holdingOf(n)
		return h.lagging || h.waiting || h.closed == 0
	})
}

func (s *shelf) holdingOf(n *node) holding {
	for _, h := range s.holdings {
		if h.node == n {
			return h
		}
	}
	return holding{}
}

// missing returns the bytes that a keeper has yet to copy, if they are more than late rows or the day that
// has just closed. Keepers merge on their own, so fewer bytes alone do not show that one lacks anything.
func (s *shelf) missing(n *node) int64 {
	const slightShare = 4
	h := s.holdingOf(n)
	// A former keeper leaves once the keepers have its rows, so one that is still there is a sign, unless it is parked.
	moving := s.leaving && !s.parked && !h.waiting
	mayLack := h.lagging || moving || n.Report == nil || n.Report.Seen < s.Version
	if missing := s.closed - h.closed; mayLack && (n.Live || n.Wiped) && missing > s.closed/slightShare {
		return missing
	}
	return 0
}

// awaitsReport reports whether no keeper has told a shelf's size.
// To move it now might fill a disk that has no room for it.
func (s *shelf) awaitsReport() bool {
	return !slices.ContainsFunc(s.keepers[:], func(n *node) bool { return n != nil && n.Report != nil })
}
