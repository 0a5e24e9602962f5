// Package quorum decides who may vouch for a shard: its records and epochs, a
// node's standing in it, and what two members' answers prove. It is pure. The
// numbered rules in its comments are those of docs/replication.md.
package quorum

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Replicas is the number of members of every shard.
const Replicas = 3

// NodeID names a node within its cluster.
type NodeID string

// Epoch is a fleet-wide revision. Every change to a record gives it a higher one.
type Epoch uint64

// Node says where a node runs.
type Node struct {
	ID   NodeID `cbor:"1,keyasint"`
	Zone string `cbor:"2,keyasint"`
	Addr string `cbor:"3,keyasint"` // for peers
	URL  string `cbor:"4,keyasint"` // for clients
	// Epoch is when this entry last changed.
	Epoch Epoch `cbor:"5,keyasint"`
	// Forgotten says that an operator has declared the node gone for good.
	Forgotten bool `cbor:"6,keyasint,omitempty"`
	// Reuses counts the times that the id was taken again after it had been forgotten.
	Reuses uint32 `cbor:"7,keyasint,omitempty"`
	// Machine is empty if the node counts as a machine of its own.
	Machine string `cbor:"8,keyasint,omitempty"`
	Role    Role   `cbor:"9,keyasint,omitempty"`
	// Relieved is the epoch since which the node is no witness, because it is away and replaced or drained. Otherwise it is 0.
	Relieved Epoch `cbor:"10,keyasint,omitempty"`
}

// Record is a shard at one epoch. It never changes once published; edit a Clone.
// Shards split and join, so the ranges of records from different epochs may overlap in any way.
type Record struct {
	Keys    extent.Range     `cbor:"1,keyasint"`
	Epoch   Epoch            `cbor:"2,keyasint"`
	Members [Replicas]Member `cbor:"3,keyasint"`
	Move    *Move            `cbor:"4,keyasint,omitempty"`
	// Former lists nodes that were members and may still hold rows (rule 11).
	Former []NodeID `cbor:"5,keyasint,omitempty"`
	Doubts []Doubt  `cbor:"6,keyasint,omitempty"`
	Losses []Loss   `cbor:"7,keyasint,omitempty"`
	// Era is that of the control which gave the record its epoch. With 0, a member takes the record only from control (rule 16).
	Era uint64 `cbor:"8,keyasint,omitempty"`

	// retired, in a hint, is the epoch of the record that it remains of.
	retired Epoch
}

// Member is one of a shard's three seats.
type Member struct {
	Node NodeID `cbor:"1,keyasint"`
	// Since names this stay in the seat: the epoch at which the node joined, that
	// is, of the record whose move it finished. Proof from another stay is void.
	Since Epoch `cbor:"2,keyasint"`
	// For is the former holder that this member stands in for, if it is a stand-in.
	For NodeID `cbor:"3,keyasint,omitempty"`
	// Forgetful is rule 9's mark. It stays until the member is proven again.
	Forgetful bool `cbor:"4,keyasint,omitempty"`
	// Forgotten says that the node will never answer again.
	Forgotten bool `cbor:"5,keyasint,omitempty"`
	// Excused lets this member become proven without hearing from forgotten ones.
	// It is set together with a doubt, and cleared by proof or by the next start.
	Excused bool `cbor:"6,keyasint,omitempty"`
	// Fence is the node's start count when it took the seat, last came with a new disk, or
	// was counted anew by a rebuild (rule 8). An earlier start may not adopt this record.
	Fence uint64 `cbor:"7,keyasint,omitempty"`
	// Displaced says that the node has come on a new machine, and the old one may be
	// running still. It is set and cleared with Forgetful.
	Displaced bool `cbor:"8,keyasint,omitempty"`
	// Unchecked says that the member is Forgetful only because control cannot tell whether its disk is old.
	Unchecked bool `cbor:"9,keyasint,omitempty"`
	// Lost is the disk that a forgetful or forgotten member had, if control can name it.
	Lost Disk `cbor:"10,keyasint,omitzero"`
	// Alibi is set if a rebuild gave the member its only mark for not having heard it.
	Alibi *Alibi `cbor:"11,keyasint,omitempty"`
	// Partial says that the node came as a stand-in, and so of closed days inherited only the writes that
	// just one of the other two knew. It stays until the node has inherited the rest.
	Partial bool `cbor:"20,keyasint,omitempty"`
	// Earlier, after a Join, is the stay that began before Since, on the keys of one of the two shards.
	Earlier *Proof `cbor:"30,keyasint,omitempty"`
}

// startBits is how many bits of a start count are for the starts since the last rebuild.
const startBits = 24

// RebuiltStart is the count that a rebuild at an epoch gives every node. It is above any from before.
func RebuiltStart(e Epoch) uint64 { return uint64(e) << startBits }

// RebuiltAt returns the epoch of the last rebuild before a start, or 0.
func RebuiltAt(start uint64) Epoch { return Epoch(start >> startBits) }

// Rebuilt reports whether the seat was last fenced by a rebuild, and not by a start.
func (m *Member) Rebuilt() bool { return m.Fence%(1<<startBits) == 0 }

// Supersedes reports whether the seat shows that a later start has registered. If a
// rebuild lies between the two counts, only control can tell.
func (m *Member) Supersedes(start uint64) bool {
	return m.Fence > start && m.Fence>>startBits == start>>startBits
}

// Move is the first of rule 6's two epochs.
type Move struct {
	Leaving NodeID `cbor:"1,keyasint"`
	Joining NodeID `cbor:"2,keyasint"`
	// For becomes the joiner's Member.For.
	For NodeID `cbor:"3,keyasint,omitempty"`
}

// Loss is a hole or a doubt that an operator has accepted. Queries that overlap
// it are answered and marked partial.
type Loss struct {
	// Day and Extent are the lost writes. An accepted doubt has an empty Extent,
	// and spans all the shard's keys from MinTime to MaxTime.
	Day     extent.Day    `cbor:"1,keyasint"`
	Extent  extent.Extent `cbor:"2,keyasint"`
	MinTime int64         `cbor:"3,keyasint"`
	MaxTime int64         `cbor:"4,keyasint"`
	Reason  string        `cbor:"5,keyasint"`
	At      int64         `cbor:"6,keyasint"` // when it was accepted, Unix milliseconds
	// Recovered is those of the writes that have since had three copies again.
	Recovered extent.Extent `cbor:"7,keyasint,omitzero"`
	// Settled says that an operator has checked the rule groups and limits since, so that those are not marked for it.
	Settled bool `cbor:"8,keyasint,omitempty"`
	// Unrestored is set in a restore's mark, whose Extent is empty.
	Unrestored *Unrestored `cbor:"20,keyasint,omitempty"`
}

// Standing returns the writes that are still given up for lost.
func (l Loss) Standing() extent.Extent { return l.Extent.Subtract(l.Recovered) }

// Ref names a record.
type Ref struct {
	_     struct{} `cbor:",toarray"`
	Keys  extent.Range
	Epoch Epoch
}

// Ref returns the record's name.
func (r *Record) Ref() Ref { return Ref{Keys: r.Keys, Epoch: r.Epoch} }

func (r *Record) String() string { return fmt.Sprintf("%v@%d", r.Keys, r.Epoch) }

// Clone returns a copy that may be edited.
func (r *Record) Clone() *Record {
	c := *r
	if r.Move != nil {
		c.Move = new(*r.Move)
	}
	c.Former, c.Doubts, c.Losses = slices.Clone(r.Former), slices.Clone(r.Doubts), slices.Clone(r.Losses)
	return &c
}

// Member returns n's seat, or nil.
func (r *Record) Member(n NodeID) *Member {
	for i := range r.Members {
		if r.Members[i].Node == n {
			return &r.Members[i]
		}
	}
	return nil
}

// Counts reports whether n's acks and answers count: it is a member, and not leaving (rule 6).
func (r *Record) Counts(n NodeID) bool {
	return r.Member(n) != nil && (r.Move == nil || r.Move.Leaving != n)
}

// Joining reports whether n is the joiner of a move.
func (r *Record) Joining(n NodeID) bool { return r.Move != nil && r.Move.Joining == n }

// Entering reports whether n's catch-up takes the seat from a process that may not know it.
func (r *Record) Entering(n NodeID) bool {
	m := r.Member(n)
	return r.Joining(n) || (m != nil && m.Displaced)
}

// Halted reports whether the shard takes no writes until an operator accepts its doubt.
func (r *Record) Halted() bool {
	return slices.ContainsFunc(r.Doubts, func(d Doubt) bool { return d.Until == Endless })
}

// Voters returns the members that count.
func (r *Record) Voters() []NodeID {
	voters := make([]NodeID, 0, Replicas)
	for _, m := range r.Members {
		if r.Counts(m.Node) {
			voters = append(voters, m.Node)
		}
	}
	return voters
}

// VotersInTurn returns the Voters, beginning with one that a seed picks. Zero picks the first.
func (r *Record) VotersInTurn(seed uint64) []NodeID {
	const scatter = 0x9e3779b97f4a7c15 // Fibonacci hashing
	voters := r.Voters()
	first := seed * scatter >> 32 % uint64(len(voters))
	return slices.Concat(voters[first:], voters[:first])
}

// Holders returns everyone who may hold the shard's rows: members, then former
// holders. Forgotten members are left out.
func (r *Record) Holders() []NodeID {
	holders := make([]NodeID, 0, Replicas+len(r.Former))
	for _, m := range r.Members {
		if !m.Forgotten {
			holders = append(holders, m.Node)
		}
	}
	return append(holders, r.Former...)
}

// Involves reports whether n is a member, the joiner or a former holder.
func (r *Record) Involves(n NodeID) bool {
	return r.Member(n) != nil || r.Joining(n) || slices.Contains(r.Former, n)
}

// Involved lists each node that r involves, once.
func (r *Record) Involved() []NodeID {
	ids := slices.Clone(r.Former)
	for _, m := range r.Members {
		ids = append(ids, m.Node)
	}
	if r.Move != nil && !slices.Contains(ids, r.Move.Joining) {
		ids = append(ids, r.Move.Joining)
	}
	return ids
}

// Awaits reports whether a stand-in is keeping a seat for n.
func (r *Record) Awaits(n NodeID) bool {
	return slices.ContainsFunc(r.Members[:], func(m Member) bool { return m.For == n })
}

// MayFollow reports whether n is a former holder that has no seat, and for which one is kept.
func (r *Record) MayFollow(n NodeID) bool {
	return r.Awaits(n) && r.Member(n) == nil && slices.Contains(r.Former, n)
}

// Owners returns the members, with the node that it awaits in the place of each stand-in.
func (r *Record) Owners() []NodeID {
	owners := make([]NodeID, Replicas)
	for i, m := range r.Members {
		owners[i] = cmp.Or(m.For, m.Node)
	}
	return owners
}

// Unaccepted returns those of the writes whose loss has not been accepted.
func (r *Record) Unaccepted(writes extent.ByDay) extent.ByDay {
	if len(r.Losses) == 0 {
		return writes
	}
	return writes.Apply(func(day extent.Day, e extent.Extent) extent.Extent { return e.Subtract(r.Accepted(day)) })
}

// Accepted returns the writes of one day whose loss has been accepted, and that have not been recovered.
func (r *Record) Accepted(day extent.Day) extent.Extent {
	var accepted extent.Extent
	for _, loss := range r.Losses {
		if loss.Day == day {
			accepted = accepted.Union(loss.Standing())
		}
	}
	return accepted
}

// ClusterID is a cluster's identity: a random number that is drawn when it forms. Unlike the cluster's
// name, it is not repeated by a copy of the settings. Zero means that it is not known yet.
type ClusterID uint64

func (c ClusterID) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// Differs reports whether both identities are known, and are those of two clusters.
func (c ClusterID) Differs(other ClusterID) bool { return c != 0 && other != 0 && c != other }

// Role says which rows a node asks to be given. It only guides placement: any node can do either job.
type Role string

// The roles.
const (
	Both Role = ""
	// MemberOnly takes seats in shards, and so writes and open days.
	MemberOnly Role = "member"
	// KeeperOnly takes shelves, and so closed days.
	KeeperOnly Role = "keeper"
)

// Site says what a node fails together with. Two nodes have the same one only if they are on one machine.
type Site struct {
	Zone, Machine string
	// lone is the node, if it names no machine and so counts as one.
	lone NodeID
}

// SiteOf returns a node's site. A machine lies in one zone, so the same name in another zone is another machine.
func SiteOf(id NodeID, zone, machine string) Site {
	if machine == "" {
		return Site{Zone: zone, lone: id}
	}
	return Site{Zone: zone, Machine: machine}
}

// Site returns the node's.
func (n Node) Site() Site { return SiteOf(n.ID, n.Zone, n.Machine) }

// SameMachine is the Crowding of two nodes on one machine. It is worse than three copies in one zone.
const SameMachine = Replicas

// Crowding says how bad it is for nodes at two sites to have copies of the same rows: 0 in different zones, and 1 in the same.
func (s Site) Crowding(other Site) int {
	switch {
	case s.Zone != other.Zone:
		return 0
	case s.Machine != "" && s.Machine == other.Machine:
		return SameMachine
	}
	return 1
}

// Sidelined returns the member that counts for nothing only because its seat is moving, or "". If one of the other two
// fails meanwhile, control abandons the move within seconds, and the shard has two again. So requests wait for that.
func (r *Record) Sidelined() NodeID {
	if r.Move == nil || r.Member(r.Move.Leaving).Forgotten {
		return ""
	}
	return r.Move.Leaving
}
