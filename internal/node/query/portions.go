package query

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// portionWidth is how many portions of one shard a selection reads at once.
const portionWidth = 16

// portion is the keys of a shard whose closed days are to be read from one keeper.
type portion struct {
	keys extent.Ranges
	lead quorum.NodeID
}

// portions deals the shard's keys to keepers, shelf by shelf. The shelves of one keeper share a portion,
// unless pages must come in order and another's lie between. It returns none if the members will do.
func (s *shardRead) portions() (portions []portion) {
	heard := s.poll.answers()
	shelves := s.closedShelves(heard)
	membersWillDo := func() bool {
		return slices.ContainsFunc(heard, func(a answer) bool { return a.reply != nil && a.reply.isCurrent(s.want) })
	}
	if len(shelves) == 0 || len(s.keys.Subtract(shelves.Keys())) > 0 || membersWillDo() {
		return nil
	}
	for _, shelf := range shelves {
		joinable := portions
		if s.width == 1 {
			joinable = portions[max(len(portions)-1, 0):]
		}
		find := func(n quorum.NodeID) int {
			return slices.IndexFunc(joinable, func(p portion) bool { return p.lead == n })
		}
		keys := s.keys.Intersect(extent.Ranges{shelf.Keys})
		lead := s.chooseKeeper(shelf, func(n quorum.NodeID) bool { return find(n) >= 0 })
		if i := find(lead); i >= 0 {
			joinable[i].keys = joinable[i].keys.Union(keys)
		} else {
			portions = append(portions, portion{keys, lead})
		}
	}
	return portions
}

// chooseKeeper returns the keeper to read a shelf from. A member is best, since it has the
// open days too. Next come one that is being called anyway, and this node itself.
func (s *shardRead) chooseKeeper(shelf *quorum.Shelf, called func(quorum.NodeID) bool) quorum.NodeID {
	keepers, self := inTurn(shelf), s.cfg.View.Self()
	if len(keepers) == 0 {
		return ""
	}
	return slices.MinFunc(keepers, func(a, b quorum.NodeID) int {
		return cmp.Or(
			falseFirst(s.isDoubtful(a), s.isDoubtful(b)),
			cmp.Compare(s.cfg.Endpoint.Score(a), s.cfg.Endpoint.Score(b)),
			falseFirst(!s.rec.Counts(a), !s.rec.Counts(b)),
			falseFirst(!called(a), !called(b)),
			falseFirst(a != self, b != self),
		)
	})
}

// on returns the reading of one portion.
func (s *shardRead) on(p portion) *shardRead {
	return &shardRead{
		run: s.run, rec: s.rec, poll: s.poll, keys: p.keys, lead: p.lead,
		want: s.want.ClipTo(p.keys), unvouched: s.unvouched.ClipTo(p.keys),
	}
}
