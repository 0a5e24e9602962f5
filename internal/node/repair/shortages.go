package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// shortageStands is how long a shard that waits for an absent node is reported as it was last found.
const shortageStands = 15 * time.Second

// shortages remembers the shards that cannot have three copies until a node has caught up or is replaced. With a zone
// away that is all of them, for hours. Only good news needs fresh answers, so they are not checked at every poll.
type shortages struct {
	mu sync.Mutex
	// nodes and unwell are those of the terms under which all were found.
	nodes, unwell []quorum.NodeID
	shards        map[quorum.Ref]shortage
}

type shortage struct {
	status ShardStatus
	until  time.Duration
	// shelved is the newest version of the shard's shelves when it was found. A change may have replaced the absent keeper.
	shelved quorum.Epoch
	// lasting says that no node's return ends it: the awaited one must also catch up, and then says so.
	lasting bool
}

// review forgets the shortages that the terms may have changed. The lasting ones outlive good news of the nodes,
// or every node would check all its shards several times in the seconds in which a zone comes back.
func (s *shortages) review(t *Terms) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !t.routine() || s.under(t) {
		return
	}
	worse := slices.ContainsFunc(s.nodes, func(n quorum.NodeID) bool { return t.away(n) && !slices.Contains(s.unwell, n) })
	for ref, old := range s.shards { // the order makes no difference
		if worse || !old.lasting {
			delete(s.shards, ref)
		} else if !slices.ContainsFunc(old.status.Past.Lacking, func(l Lack) bool { return t.absent(l.Keeper) }) {
			old.status.Past = Past{}
			s.shards[ref] = old
		}
	}
	s.nodes, s.unwell = t.Nodes, t.Unwell
}

// standing returns the last status of a shard, if it was a shortage and nothing can have ended that.
func (s *shortages) standing(t *Terms, rec *quorum.Record, shelves quorum.Shelves, now time.Duration) (ShardStatus, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, ok := s.shards[rec.Ref()]
	return last.status, ok && now < last.until && t.routine() && !t.Afresh && s.under(t) && last.shelved == newestOn(shelves, rec)
}

func newestOn(shelves quorum.Shelves, rec *quorum.Record) (version quorum.Epoch) {
	for _, shelf := range shelves.Overlapping(rec.Keys) {
		version = max(version, shelf.Version)
	}
	return version
}

func (s *shortages) under(t *Terms) bool {
	return slices.Equal(s.nodes, t.Nodes) && slices.Equal(s.unwell, t.Unwell)
}

// note remembers a shard's status, if it is such a shortage. crowded says that its members alone cannot keep rows safe.
func (s *shortages) note(t *Terms, status ShardStatus, shelves quorum.Shelves, stuck, crowded bool, now time.Duration) {
	rec := status.Record
	// Only the short way tells of a follower that has caught up, and only a shard with one stand-in is checked so.
	awaitsFollower := crowded && len(lastingMembers(rec)) == 2 && hasGuest(rec)
	waits := stuck || awaitsFollower || slices.ContainsFunc(rec.Members[:], func(m quorum.Member) bool {
		return m.For != "" && (t.absent(m.For) || crowded && t.away(m.For))
	})
	if !t.routine() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !waits || status.Copies != Short || status.Changing || len(rec.Doubts)+len(status.Holes) > 0 {
		delete(s.shards, rec.Ref())
		return
	}
	status.Exposed = nil // there will be later writes
	if s.shards == nil || !s.under(t) {
		s.nodes, s.unwell, s.shards = t.Nodes, t.Unwell, map[quorum.Ref]shortage{}
	}
	for ref, old := range s.shards { // the order makes no difference
		if old.until <= now {
			delete(s.shards, ref)
		}
	}
	s.shards[rec.Ref()] = shortage{status, now + shortageStands, newestOn(shelves, rec), awaitsFollower && !slices.ContainsFunc(rec.Voters(), t.away)}
}
