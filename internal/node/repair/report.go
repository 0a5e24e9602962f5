package repair

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
)

// Report is one node's account of its shards.
type Report struct {
	// Shards has an entry for each record that involves the node.
	Shards []ShardStatus
	// Kept is what the node lacks as a keeper.
	Kept keep.Backlog
	// BytesIn is what repair has fetched since the node started.
	BytesIn int64
}

// ShardStatus is one node's account of one shard.
type ShardStatus struct {
	Record *quorum.Record `cbor:"1,keyasint,omitempty"`
	// Proven says that the node is a proven member.
	Proven bool `cbor:"2,keyasint,omitempty"`
	// Converged says that all three members answered as proven at this epoch, and that this one holds every row
	// of the open days saved before the check, accepted losses aside. If it was moved to its seat, it may lack
	// those that have three copies without it. It does not speak of stand-ins or doubts, which are in Record.
	Converged bool `cbor:"3,keyasint,omitempty"`
	// Reason says why a member has not converged.
	Reason string `cbor:"4,keyasint,omitempty"`
	// Changing says that the shard is in the middle of a move, has a new epoch or has writes on their way to a follower, and may be in order in a moment.
	Changing bool `cbor:"5,keyasint,omitempty"`
	// Uninformed says why a member of a shard in doubt may not know of every write that a holder has. It is empty if it does.
	Uninformed string `cbor:"6,keyasint,omitempty"`
	// Wants counts the key ranges, on each open day, on which the node lacks writes. Deferred ones are included.
	Wants int `cbor:"7,keyasint,omitempty"`
	// OneCopy counts those of them that only one answering holder has.
	OneCopy int `cbor:"8,keyasint,omitempty"`
	// NoCopy counts those that may have been saved, and that no answering holder has.
	NoCopy int `cbor:"9,keyasint,omitempty"`
	// Bytes is the size of the node's parts of the open days.
	Bytes int64  `cbor:"10,keyasint,omitempty"`
	Holes []Hole `cbor:"11,keyasint,omitempty"`
	// Unrecovered says that no holder has shown some writes of the open days whose loss was accepted.
	Unrecovered bool `cbor:"19,keyasint,omitempty"`
	// Unsettled says that no holder has shown some other writes, which may yet turn up.
	Unsettled bool `cbor:"18,keyasint,omitempty"`

	// Copies is the member's count of all days.
	Copies Copies `cbor:"12,keyasint,omitempty"`
	// OpenOnTwo and OpenOnOne are the bytes that it holds of the open days' rows which it found on two nodes and on one.
	// They are zero if it has counted only the rows that it lacks.
	OpenOnTwo int64 `cbor:"20,keyasint,omitempty"`
	OpenOnOne int64 `cbor:"21,keyasint,omitempty"`
	// OnTwo and OnOne are those rows as shares of the writes that are not in its log, and so are probably in the others' parts.
	OnTwo float64 `cbor:"13,keyasint,omitempty"`
	OnOne float64 `cbor:"14,keyasint,omitempty"`
	Past  Past    `cbor:"15,keyasint,omitzero"`
	// Exposed, if it is set, is all the writes that it counted and found Short.
	Exposed extent.ByDay `cbor:"22,keyasint,omitempty"`
	// Owed, if the terms ask for it, is those of the writes that it counted which wait for a copy that can be made.
	Owed extent.ByDay `cbor:"16,keyasint,omitempty"`
	// Unmet is those of them that every owner which is waited for has, so that only Terms.Loser can make the copy.
	Unmet extent.ByDay `cbor:"17,keyasint,omitempty"`
}

// ShortOfOpen returns the bytes of the open days on two nodes and on one. A member that lacks the rows
// cannot tell their size, so that is estimated from the size of the shard's fullest copy.
func (s *ShardStatus) ShortOfOpen(fullest int64) (onTwo, onOne int64) {
	if s.OpenOnTwo+s.OpenOnOne > 0 {
		return s.OpenOnTwo, s.OpenOnOne
	}
	all := float64(max(fullest, 1))
	return int64(math.Ceil(s.OnTwo * all)), int64(math.Ceil(s.OnOne * all))
}

// Copies says whether a shard's saved rows are on three nodes that count, in enough zones.
type Copies uint8

// What a member can find.
const (
	// Uncounted: it has not heard two proven members, and so cannot tell which rows are saved.
	Uncounted Copies = iota
	// Short: some are not.
	Short
	// Shared: those that it lacks are, and the rest are if both other members say the same.
	Shared
	// Safe: all are.
	Safe
	// Followed is Shared among the two lasting members and the follower for which a stand-in keeps the third seat.
	Followed
)

// Past is what a member found amiss with closed days.
type Past struct {
	// Short says that some rows lack a copy, or a zone.
	Short bool
	// Unlearnt says that holders have rows of which the member has yet to learn.
	Unlearnt bool
	// Scarce says that without the nodes that are leaving some saved rows have fewer than two copies, and Stranded none.
	Scarce, Stranded bool
	// BytesOnTwo and BytesOnOne estimate one copy of the rows that have so many.
	BytesOnTwo, BytesOnOne int64
	// Lacking has the keepers that lack any of the rows that are short.
	Lacking []Lack
}

// Lack is about how much a keeper has yet to fetch. Its id is empty if its place is.
type Lack struct {
	Keeper quorum.NodeID
	Bytes  int64
}

// add includes what was found on other keys.
func (p *Past) add(o Past) { p.combine(o, func(a, b int64) int64 { return a + b }) }

// Join includes another member's account of the same keys.
func (p *Past) Join(o Past) { p.combine(o, func(a, b int64) int64 { return max(a, b) }) }

func (p *Past) combine(o Past, bytes func(a, b int64) int64) {
	p.Short, p.Unlearnt = p.Short || o.Short, p.Unlearnt || o.Unlearnt
	p.Scarce, p.Stranded = p.Scarce || o.Scarce, p.Stranded || o.Stranded
	p.BytesOnTwo, p.BytesOnOne = bytes(p.BytesOnTwo, o.BytesOnTwo), bytes(p.BytesOnOne, o.BytesOnOne)
	for _, lack := range o.Lacking {
		if i := slices.IndexFunc(p.Lacking, func(l Lack) bool { return l.Keeper == lack.Keeper }); i >= 0 {
			p.Lacking[i].Bytes = bytes(p.Lacking[i].Bytes, lack.Bytes)
		} else {
			p.Lacking = append(p.Lacking, lack)
		}
	}
}

// Hole is writes that may have been saved, and that every holder has answered it lacks.
type Hole struct {
	Day    extent.Day
	Extent extent.Extent
	// MinTime and MaxTime bound the missing rows, in Unix milliseconds.
	MinTime, MaxTime int64
	// Tenants are those that this node has seen on the hole's keys.
	Tenants []string
	Cause   string
	// Parts are the lost parts that held the writes here.
	Parts   []lineage.PartID
	Answers []Answer
}

// Answer is what one holder said of a hole.
type Answer struct {
	Node    quorum.NodeID
	Verdict Verdict
}

// Verdict is a holder's reason for not supplying a want. A holder that is silent gives none, and there is then no hole.
type Verdict string

// The verdicts.
const (
	// Absent: the holder has no copy, and knows of none that it lost.
	Absent Verdict = "absent"
	// Damaged: the holder had a copy, and it is unreadable or gone.
	Damaged Verdict = "damaged"
)
