// Package lease keeps the members of a shard from giving a rule group's slot two answers.
//
// Members that cannot hear each other may each take a group for their own, and rows that arrive between their queries would make their answers
// differ. So a node evaluates a group only under a lease: its own vote and a partner's. A member votes for one node at a time. Bids travel
// with each question for offers, and a node gives up a lease by leaving the group out of the next. They also carry the group's progress to its next
// evaluator (progress.go). A write may outlast its lease, which pledges allow for (pledge.go). The package makes no calls: the ruler carries its messages.
package lease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// term is how long a vote lasts. A node gives none for that long after its start, since it has forgotten those that it gave before.
const term = 5 * time.Second

// Bids are all the groups that a node asks one partner for. Of one Run of a node, the highest Serial counts.
type Bids struct {
	Run    uint64 `cbor:"1,keyasint,omitempty"`
	Serial uint64 `cbor:"2,keyasint,omitempty"`
	Groups []Bid  `cbor:"3,keyasint,omitempty"`
}

// Bid is for one group, with its progress.
type Bid struct {
	Key      extent.Key `cbor:"1,keyasint"`
	Progress Progress   `cbor:"2,keyasint"`
}

// votes are those that a node has given one partner, at an uptime.
type votes struct {
	run, serial uint64
	keys        map[extent.Key]bool
	at          time.Duration
}

// Table is a node's part in all leases.
type Table struct {
	rt sched.Runtime
	// run tells this start of the node from others, and began is its uptime.
	run   uint64
	began time.Duration
	// changed is notified when the node's bids do, and voted when a vote may have come or gone.
	changed sched.Signal
	voted   sched.Broadcast

	mu sync.Mutex
	// own has the groups for which the node votes for itself, and serial counts its changes. given has its other votes.
	own      map[extent.Key]*Lease
	serial   uint64
	given    map[quorum.NodeID]*votes
	progress map[extent.Key]notedProgress
	pledges  map[extent.Key]heldPledges
	// seats are all the shards in which the node counts, and left those in which it lately has.
	seats, left []seat
}

// NewTable returns that of a node which has just started. It notifies a signal whenever partners have new bids to hear.
func NewTable(rt sched.Runtime, changed sched.Signal) *Table {
	return &Table{
		rt: rt, run: rt.Uint64(), began: rt.Uptime(), changed: changed,
		own: map[extent.Key]*Lease{}, given: map[quorum.NodeID]*votes{},
		progress: map[extent.Key]notedProgress{}, pledges: map[extent.Key]heldPledges{},
	}
}

// isFree reports whether the node may give its vote on a group. The caller holds t.mu.
func (t *Table) isFree(key extent.Key) bool {
	uptime := t.rt.Uptime()
	for _, v := range t.given {
		if v.keys[key] && uptime-v.at < term {
			return false
		}
	}
	return t.own[key] == nil && !t.Abstains()
}

// Abstains reports whether the node has only just started, and so votes for none.
func (t *Table) Abstains() bool { return t.rt.Uptime()-t.began < term }

// Serial returns that of the node's present bids.
func (t *Table) Serial() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.serial
}

// Vote replaces a partner's votes, and returns the groups that it does not get.
func (t *Table) Vote(n quorum.NodeID, asked *Bids) (refused []extent.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old, given := t.given[n], &votes{asked.Run, asked.Serial, map[extent.Key]bool{}, t.rt.Uptime()}
	overtaken := old != nil && old.run == asked.Run && old.serial > asked.Serial
	if !overtaken {
		t.given[n] = given
	}
	for _, c := range asked.Groups {
		if overtaken || !t.isFree(c.Key) {
			refused = append(refused, c.Key)
		} else {
			given.keys[c.Key] = true
		}
		if (given.keys[c.Key] || t.Abstains()) && c.Progress.Evaluated != 0 {
			t.takeProgress(c.Key, c.Progress)
		}
	}
	t.voted.Notify()
	return refused
}

// BidsFor returns what to ask of a partner, and the leases of those bids.
func (t *Table) BidsFor(n quorum.NodeID) (_ *Bids, sought []*Lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.own {
		if slices.Contains(l.voters, n) {
			sought = append(sought, l)
		}
	}
	slices.SortFunc(sought, func(a, b *Lease) int { return a.key.Compare(b.key) })
	asked := &Bids{Run: t.run, Serial: t.serial}
	for _, l := range sought {
		asked.Groups = append(asked.Groups, Bid{l.key, t.progress[l.key].Progress})
	}
	return asked, sought
}

// TakeVotes notes a partner's answer to bids that were made at some uptime: the groups that it refuses, in order, and whether it abstains.
func (t *Table) TakeVotes(sought []*Lease, refused []extent.Key, abstains bool, asked time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range sought {
		if _, found := slices.BinarySearchFunc(refused, l.key, extent.Key.Compare); found && !abstains {
			l.outvoted = asked + term
		} else if !found && t.own[l.key] == l {
			if t.rt.Uptime() >= l.until {
				l.Overtaken.Store(true)
			}
			l.until, l.renewed = max(l.until, asked+term), asked
		}
	}
	t.voted.Notify()
}

// Forget drops what partners have not repeated for some time.
func (t *Table) Forget(age time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	uptime := t.rt.Uptime()
	maps.DeleteFunc(t.given, func(_ quorum.NodeID, v *votes) bool { return uptime-v.at > age })
	maps.DeleteFunc(t.pledges, func(_ extent.Key, p heldPledges) bool { return uptime-p.at > age })
	maps.DeleteFunc(t.progress, func(key extent.Key, p notedProgress) bool { return uptime-p.at > age && t.own[key] == nil })
}

// Lease is a node's hold on one group.
type Lease struct {
	t   *Table
	key extent.Key
	// Overtaken says that another node may have evaluated the group since its state was recalled.
	Overtaken atomic.Bool

	// Table.mu guards the rest.
	voters []quorum.NodeID
	// until is the uptime at which it ends. Up to outvoted, another node is taken to have it.
	until, outvoted time.Duration
	// renewed is the uptime at which the node last got a vote for it, or 0.
	renewed time.Duration
}

// On returns a lease on a group, which has yet to be bid for.
func (t *Table) On(key extent.Key) *Lease { return &Lease{t: t, key: key} }

// SetVoters names the members of the group's shard.
func (l *Lease) SetVoters(voters []quorum.NodeID) {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	l.voters = voters
}

// Voters returns a copy of those.
func (l *Lease) Voters() []quorum.NodeID {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	return slices.Clone(l.voters)
}

// Await bids for the group, and reports whether the node has the lease within some time.
func (l *Lease) Await(ctx context.Context, within time.Duration) bool {
	if l.bid() {
		return true
	}
	ctx, cancel := l.t.rt.WithTimeout(ctx, within)
	defer cancel()
	return l.t.voted.Until(ctx, l.t.rt, l.bid) == nil
}

func (l *Lease) bid() (leased bool) {
	t := l.t
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.own[l.key] == l:
	case t.isFree(l.key):
		t.own[l.key] = l
		t.serial++
		t.changed.Notify()
	default:
		l.outvoted = t.rt.Uptime() + term
	}
	return t.rt.Uptime() < l.until
}

// Release gives the lease up.
func (l *Lease) Release() {
	t := l.t
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.until = 0; t.own[l.key] == l {
		delete(t.own, l.key)
		t.serial++
		t.changed.Notify()
	}
}

// HasBid reports whether the node votes for itself.
func (l *Lease) HasBid() bool {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	return l.t.own[l.key] == l
}

// IsHeld reports whether the node has had the lease ever since it recalled the group's state.
func (l *Lease) IsHeld() bool {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	return l.t.rt.Uptime() < l.until && !l.Overtaken.Load()
}

// IsOutvoted reports whether the node takes the group for its own, while another has the lease.
func (l *Lease) IsOutvoted() bool {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	return l.t.rt.Uptime() >= l.until && l.t.rt.Uptime() < l.outvoted
}

// HasJustLostTouch reports whether the node is without the lease, and has known within some time that a node had it.
func (l *Lease) HasJustLostTouch(within time.Duration) bool {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	uptime, known := l.t.rt.Uptime(), max(l.renewed, l.t.progress[l.key].at)
	return uptime >= l.until && known != 0 && uptime-known < within
}
