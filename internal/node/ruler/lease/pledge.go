package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A write that has failed, or whose node is paused, may be stored long after its slot has been evaluated again. So before a node saves
// a recording, it pledges the answer's hash to the members of the group's shard. The first pledge for a slot stands, and no other answer is saved.
//
// Pledges are in memory. A member that has started or joined since a slot may lack some, so it does not count for that slot. It takes two that
// do. Any two such pairs share a member, which has both pledges. One that has left since the slot still counts, since all seats may move at once.

// lookback is how long queries see a series that has not been marked stale.
const lookback = 5 * time.Minute

// succession is how long a member counts for new slots once it has left. Its successor may not have noticed its seat before then.
const succession = 3 * time.Second

// Pledge is of one rule's answer for one slot.
type Pledge struct {
	Slot   int64  `cbor:"1,keyasint"`
	Rule   uint64 `cbor:"2,keyasint"`
	Answer uint64 `cbor:"3,keyasint"`
	// Added has the encoded labels of the series that begin with it. The next evaluator must end them, since it may not see their rows yet.
	Added []string `cbor:"4,keyasint,omitempty"`
	// Unsure makes it no pledge, but a member's word that it may lack some for the slot.
	Unsure bool `cbor:"5,keyasint,omitempty"`
}

// Pledging is a call that makes pledges for a group. Its reply has the earlier ones that contradict them.
type Pledging struct {
	Key  extent.Key `cbor:"1,keyasint"`
	Made []Pledge   `cbor:"2,keyasint"`
	// Lists asks for all the group's pledges instead.
	Lists bool `cbor:"4,keyasint,omitempty"`
	// Slot is that of the pledges, if the caller wants to hear that the member is unsure of it.
	Slot int64 `cbor:"5,keyasint,omitempty"`
}

type pledgeID struct {
	slot int64
	rule uint64
}

func (p Pledge) id() pledgeID { return pledgeID{p.Slot, p.Rule} }

// seat is a shard in which the node has counted since an uptime, and until another if it has left.
type seat struct {
	keys         extent.Range
	since, until time.Duration
}

// NoteSeats takes the records of the shards in which the node counts.
func (t *Table) NoteSeats(records []*quorum.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.EqualFunc(t.seats, records, func(s seat, rec *quorum.Record) bool { return s.keys == rec.Keys }) {
		return
	}
	seats := make([]seat, len(records))
	for i, rec := range records {
		for _, old := range t.seats {
			if old.keys.Overlaps(rec.Keys) {
				seats[i].since = max(seats[i].since, old.since)
			}
		}
		seats[i] = seat{keys: rec.Keys, since: cmp.Or(seats[i].since, t.rt.Uptime())}
	}
	t.left = slices.DeleteFunc(t.left, func(s seat) bool { return t.rt.Uptime()-s.until > lookback })
	for _, old := range t.seats {
		if !slices.ContainsFunc(seats, func(s seat) bool { return s.keys == old.keys }) {
			t.left = append(t.left, seat{old.keys, old.since, t.rt.Uptime() + succession})
		}
	}
	t.seats = seats
}

// heldPledges are those that a node has for one group, which were last used at an uptime.
type heldPledges struct {
	byID map[pledgeID]Pledge
	at   time.Duration
}

// ServePledges takes or lists a group's pledges. age is that of their slot.
func (t *Table) ServePledges(req *Pledging, age time.Duration) []Pledge {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.pledges[req.Key]
	if req.Lists {
		return slices.SortedFunc(maps.Values(held.byID), func(a, b Pledge) int { return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Rule, b.Rule)) })
	}
	if held.at = t.rt.Uptime(); held.byID == nil {
		held.byID = map[pledgeID]Pledge{}
	}
	t.pledges[req.Key] = held
	var contrary []Pledge
	for _, p := range req.Made {
		if first, found := held.byID[p.id()]; !found {
			held.byID[p.id()] = p
		} else if first.Answer != p.Answer {
			contrary = append(contrary, first)
		}
	}
	heldAtSlot := func(s seat) bool {
		return s.keys.Contains(req.Key) && held.at-s.since > age && (s.until == 0 || held.at-s.until < age)
	}
	if req.Slot != 0 && !slices.ContainsFunc(t.seats, heldAtSlot) && !slices.ContainsFunc(t.left, heldAtSlot) {
		contrary = append(contrary, Pledge{Unsure: true})
	}
	return contrary
}

// dropPledges drops a group's for the slots that are settled, unless they may yet begin a series that queries would see. The caller holds t.mu.
func (t *Table) dropPledges(key extent.Key, known Progress) {
	maps.DeleteFunc(t.pledges[key].byID, func(_ pledgeID, p Pledge) bool {
		open := len(p.Added) > 0 && slices.Contains(known.Unconfirmed, p.Rule) && known.Settled-p.Slot < lookback.Milliseconds()
		return p.Slot < known.Settled && !open
	})
}
