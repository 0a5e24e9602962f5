package wire

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Count tells control a node's commit count, sooner than its next heartbeat would.
var Count = rpc.NewMethod[CommitCount, Counted]("control.count")

// CommitCount is how many commits a start's disk has made.
type CommitCount struct {
	Identity
	Commits uint64
}

// Counted says what has become of a count.
type Counted struct {
	// Unstored says that it is not durable yet, and Stuck that it may not be soon.
	Unstored, Stuck bool `cbor:",omitempty"`
}

// LodgedCount is a count that a start left with its partners, because it could not reach control.
type LodgedCount struct {
	Node                             quorum.NodeID
	Disk, Generation, Start, Commits uint64
}

// SameStart reports whether two counts are of one start on one disk.
func (c LodgedCount) SameStart(o LodgedCount) bool {
	c.Commits = o.Commits
	return c == o
}

// KeptStarts is for how many of a node's starts a partner keeps a count, and control waits for one.
const KeptStarts = 8

// Collect asks a node for the counts that another has lodged with it.
var Collect = rpc.NewMethod[quorum.NodeID, Lodged]("member.lodged").Always()

// Lodged is the latest count that a node has lodged, or zero.
type Lodged struct {
	LodgedCount
	// Earlier has the last count of each of some starts before that.
	Earlier []LodgedCount `cbor:",omitempty"`
}
