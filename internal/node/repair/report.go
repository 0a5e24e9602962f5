package repair

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Report is one node's account of its shards.
type Report struct {
	// Shards has an entry for each record that involves the node.
	Shards []ShardStatus
	// BytesIn is what repair has fetched since the node started.
	BytesIn int64
}

// ShardStatus is one node's account of one shard.
type ShardStatus struct {
	Record *quorum.Record
	// Proven says that the node is a proven member.
	Proven bool
	// Converged says that all three members answered as proven at this epoch, and
	// that this one holds every row saved before the check, accepted losses aside.
	// It does not speak of stand-ins, moves or doubts, which are in Record.
	Converged bool
	// Reason says why a member has not converged.
	Reason string
	// Uninformed says why a member of a shard in doubt may not know of every write that a holder has. It is empty if it does.
	Uninformed string
	// Wants counts the key ranges, day by day, on which the node lacks writes. Deferred ones are included.
	Wants int
	// OneCopy counts those of them that only one answering holder has.
	OneCopy int
	// NoCopy counts those that may have been saved, and that no answering holder has.
	NoCopy int
	// Bytes is the size of the node's parts in the shard.
	Bytes int64
	Holes []Hole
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
