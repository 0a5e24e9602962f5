package placement

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A whole zone shares the rebuilding of a lost disk's closed days. Its open days are a
// fiftieth of its bytes, but on one disk they would take three times as long as all the rest.

// largeFleet is the size from which a wiped node gives up every seat that has rows.
const largeFleet = 150

// Surplus returns the shards whose seats a wiped node should give to others, so that it has no
// more to copy than they will. It keeps the largest, which would take as long anywhere. In a large
// fleet it keeps none: a share is then so little that its own start would be most of the wait.
func (f Fleet) Surplus(id quorum.NodeID) (surplus []*quorum.Record) {
	var seats []Shard
	var bytes int64
	for _, s := range f.Shards {
		if m := s.Member(id); m != nil && m.For == "" && s.Move == nil && s.Bytes > 0 {
			seats, bytes = append(seats, s), bytes+s.Bytes
		}
	}
	slices.SortStableFunc(seats, func(a, b Shard) int { return cmp.Compare(b.Bytes, a.Bytes) })
	share, members := f.receiverShare(), f.countBut(quorum.KeeperOnly)
	if slices.ContainsFunc(f.Nodes, func(n Node) bool { return n.ID == id && n.Role == quorum.MemberOnly }) {
		share = bytes * quorum.Replicas / int64(members) // its seats are all that it has lost
	}
	room := max(share, leastSeatBytes)
	for i, s := range seats {
		if members >= largeFleet || (i > 0 && s.Bytes > room) {
			surplus = append(surplus, s.Record)
		} else {
			room -= s.Bytes
		}
	}
	return surplus
}

// dealOut moves a wiped node's surplus seats, each to the node that has the least to copy, of those that are as far from the other members.
func (p *planner) dealOut(f Fleet, wiped *node) {
	for _, record := range f.Surplus(wiped.ID) {
		s := wiped.seats[slices.IndexFunc(wiped.seats, func(s *shard) bool { return s.Record == record })]
		seat := slices.Index(s.members[:], wiped)
		if !p.mayLeave(s, seat) {
			continue
		}
		var to *node
		for _, n := range p.nodes {
			fits := !p.isAiling(n) && !n.Refilling && n.takes(s, s.Bytes) && n.incoming < wiped.seatBytes() && p.isAsApart(s, seat, n)
			if fits && (to == nil || cmp.Or(cmp.Compare(n.incoming, to.incoming), cmp.Compare(n.load[bySteady], to.load[bySteady])) < 0) {
				to = n
			}
		}
		if to != nil {
			p.begin(s, seat, to, "", "the member has lost its disk")
		}
	}
}

// seatBytes returns the size of the seats that the node has, and is not leaving.
func (n *node) seatBytes() (bytes int64) {
	for _, s := range n.seats {
		if !s.planned && s.Move == nil {
			bytes += s.Bytes
		}
	}
	return bytes
}

// Copying returns the nodes that are filling seats, or will be after some steps, and at most how many bytes each has to copy.
func (f Fleet) Copying(steps []Step) map[quorum.NodeID]int64 {
	moves := make(map[*quorum.Record]*quorum.Move, len(steps))
	for _, step := range steps {
		if step.Move.Joining != "" {
			moves[step.Shard] = &step.Move
		}
	}
	wiped, refilling := map[quorum.NodeID]bool{}, map[quorum.NodeID]bool{}
	for _, n := range f.Nodes {
		wiped[n.ID], refilling[n.ID] = n.Wiped, n.Refilling && n.Live
	}
	copying := map[quorum.NodeID]int64{}
	for _, s := range f.Shards {
		move := cmp.Or(moves[s.Record], s.Move)
		if move != nil && move.For == "" {
			copying[move.Joining] += s.Bytes
		}
		for seat, m := range s.Members {
			// One that has only just been seated has yet to say that it lags.
			seated := m.Since > 0 && (s.Lagging[seat] || (!s.Proven[seat] && s.Age < RecentSpan))
			if (seated || wiped[m.Node] || refilling[m.Node] && s.Lagging[seat]) && m.For == "" && (move == nil || move.Leaving != m.Node) {
				copying[m.Node] += s.Missing(seat)
			}
		}
	}
	return copying
}

// Restoring is Copying without the seats that a rebuild pauses. Those move by choice, so that their rows have three copies meanwhile.
func (f Fleet) Restoring(steps []Step) map[quorum.NodeID]int64 {
	holds := map[quorum.NodeID]bool{}
	for _, n := range f.Nodes {
		holds[n.ID] = n.Works() && !n.Wiped && !n.Refilling
	}
	f.Shards = slices.DeleteFunc(slices.Clone(f.Shards), func(s Shard) bool {
		return (len(s.Former) > 0 || s.Move != nil) &&
			!slices.ContainsFunc(s.Members[:], func(m quorum.Member) bool { return !holds[m.Node] }) &&
			!slices.ContainsFunc(s.Former, func(id quorum.NodeID) bool { return !holds[id] })
	})
	return f.Copying(steps)
}

// DrainingBytes returns the size of the seats that draining nodes still have.
func (f Fleet) DrainingBytes() (bytes int64) {
	for _, n := range f.Nodes {
		if !n.AsMember().Draining || n.Drained {
			continue
		}
		for _, s := range f.Shards {
			if m := s.Member(n.ID); m != nil && m.For == "" {
				bytes += s.Bytes
			}
		}
	}
	return bytes
}
