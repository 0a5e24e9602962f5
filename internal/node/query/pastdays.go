package query

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Where the rows of closed days are. Shelves only say whom to ask, so a stale
// one costs time and never an answer.

// shelvesOn returns this node's history, with only the shelves that overlap keys.
func (r *Reader) shelvesOn(keys extent.Ranges) quorum.PastDays {
	h := r.cfg.View.PastDays()
	h.Shelves = h.Shelves.Overlapping(keys.Hull())
	return h
}

// stamp sums the versions of shelves, so that two nodes can tell cheaply whether they have the same ones.
func stamp(shelves quorum.Shelves) (sum uint64) {
	const oddMultiplier = 1099511628211
	for _, shelf := range shelves {
		sum = sum*oddMultiplier + uint64(shelf.Version)
	}
	return sum
}

// tellPastDays adds to a reply what the asker may not have heard from control.
func (r *Reader) tellPastDays(req *askRequest, reply *askReply) {
	h := r.shelvesOn(req.Keys)
	reply.Open = h.Open
	if h.Closed(extent.DayOf(req.MinTime)) && stamp(h.Shelves) != req.Shelves {
		reply.Shelves = h.Shelves
	}
}

// history returns the newest of this node's history and the answers', on the keys that are left to read.
// The view alone will not do: it takes no shelves from peers until control has given it some.
func (s *shardRead) history(heard answers) quorum.PastDays {
	h := s.shelvesOn(s.keys)
	for _, a := range heard {
		if a.reply == nil {
			continue
		}
		h.Open = max(h.Open, a.reply.Open)
		if len(a.reply.Shelves) > 0 {
			h.Shelves = h.Shelves.Adopt(a.reply.Shelves...).Overlapping(s.keys.Hull())
		}
	}
	return h
}

// closedShelves returns the shelves on the keys that are left to read, or none if the selection has only open days.
func (s *shardRead) closedShelves(heard answers) quorum.Shelves {
	h := s.history(heard)
	if !h.Closed(extent.DayOf(s.sel.MinTime)) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.Shelves), func(shelf *quorum.Shelf) bool { return !s.keys.Overlaps(shelf.Keys) })
}

// holders returns everyone who may hold the selected rows: members, former holders, keepers and former keepers.
func (s *shardRead) holders(heard answers) []quorum.NodeID {
	nodes := s.rec.Holders()
	for _, shelf := range s.closedShelves(heard) {
		for _, n := range shelf.Holders() {
			if !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// unasked returns the holders that are not in the poll.
func (s *shardRead) unasked(heard answers) []quorum.NodeID {
	return slices.DeleteFunc(s.holders(heard), func(n quorum.NodeID) bool { return heard.of(n) != nil })
}

func keepsAll(node quorum.NodeID, shelves quorum.Shelves) bool {
	return !slices.ContainsFunc(shelves, func(shelf *quorum.Shelf) bool { return !shelf.Keeps(node) })
}
