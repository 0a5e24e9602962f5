package wire

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// ErrRefused marks an operator's request that no control process would carry out.
var ErrRefused = errors.New("refused")

// The calls that nodes make for an operator. All may be repeated.
var (
	// GetOverview returns what the controller knows of the fleet.
	GetOverview = rpc.NewMethod[Empty, Overview]("control.overview")
	// Drain moves every seat and shelf off a node, or stops doing so.
	Drain = rpc.NewMethod[DrainRequest, Ordered]("control.drain", ErrRefused, ErrLate)
	// Forget declares a node that is down gone for good. Its id cannot be used again.
	Forget = rpc.NewMethod[ForgetRequest, Ordered]("control.forget", ErrRefused, ErrLate)
	// Accept records losses. The reply has the current records for all the keys named.
	Accept = rpc.NewMethod[AcceptRequest, Update]("control.accept", ErrRefused)
	// Throttle sets the fleet's rate of bulk copying.
	Throttle = rpc.NewMethod[ThrottleRequest, Ordered]("control.throttle", ErrRefused, ErrLate)
)

// DrainRequest names the node to drain. With Undo, it may take seats again.
type DrainRequest struct {
	Node quorum.NodeID
	Undo bool
	// Basis is the Epoch of an Overview.
	Basis *quorum.Epoch `cbor:",omitempty"`
}

// ForgetRequest names the node to forget.
type ForgetRequest struct {
	Node quorum.NodeID
	// Basis is the node's Changes in an Overview.
	Basis *uint64 `cbor:",omitempty"`
}

// AcceptRequest lists losses to accept, in one transaction.
type AcceptRequest struct{ Losses []Acceptance }

// Acceptance adds Loss to every record that overlaps Shard.Keys, clipped to it.
// The epoch need not be current. Control sets Loss.At.
type Acceptance struct {
	Shard quorum.Ref
	// Doubt, if set, is the doubt that the loss replaces. Records without it are left alone.
	Doubt quorum.Epoch
	Loss  quorum.Loss
}

// ThrottleRequest sets the rate for the whole fleet. Zero restores the default.
type ThrottleRequest struct {
	BytesPerSecond int64
	// Basis is the Epoch of an Overview.
	Basis *quorum.Epoch `cbor:",omitempty"`
}

// Overview is the controller's view of the fleet.
type Overview struct {
	// Active is the control process that answered.
	Active string
	Epoch  quorum.Epoch
	// Generation is never 0, and changes when control loses its data or is rebuilt.
	Generation uint64
	// Version is the cluster version.
	Version    compat.Version `cbor:",omitempty"`
	Formed     bool
	Rebuilding bool
	// Absent lists the nodes that a rebuild has yet to hear.
	Absent []quorum.NodeID
	// Obstacle says what a rebuild is waiting for.
	Obstacle string
	Braked   bool
	// Unsteady says that balancing waits for the fleet's rate to settle.
	Unsteady  bool
	Retention time.Duration
	// ReplaceAfter is how long a node may be quiet or evicted before others copy its rows.
	ReplaceAfter time.Duration
	// BulkBytesPerSecond is the fleet's rate of bulk copying.
	BulkBytesPerSecond      int64
	Shards, Moves, StandIns int
	Shelves                 int
	// Dealing says that a lost disk is being rebuilt, so that a receiver which is late will be relieved.
	Dealing bool `cbor:",omitempty"`
	// Undealt is what control has yet to give any node to copy.
	Undealt shelving.Undealt `cbor:",omitzero"`
	// Stuck says why something that should leave a node cannot. The empty id stands for forgotten nodes.
	Stuck Reasons
	// Nodes is sorted by id.
	Nodes []NodeOverview
}

// Of returns the view of one node, which is zero if there is none or o is nil.
func (o *Overview) Of(id quorum.NodeID) NodeOverview {
	if o != nil {
		if i, found := slices.BinarySearchFunc(o.Nodes, id, func(n NodeOverview, id quorum.NodeID) int { return cmp.Compare(n.Node.ID, id) }); found {
			return o.Nodes[i]
		}
	}
	return NodeOverview{}
}

// NodeOverview is the controller's view of one node.
type NodeOverview struct {
	Node     quorum.Node
	Live     bool
	Quiet    time.Duration // since it was last heard
	Draining bool
	// Changes rises whenever it starts, or is drained or taken back.
	Changes uint64 `cbor:",omitempty"`
	// Build is that of its latest start, if that has reported one.
	Build compat.Build `cbor:",omitzero"`
	// Health is how well it works. It says nothing of a node that is not Live, unless that was evicted.
	Health     health.Verdict
	EvictedFor time.Duration
	// Patience, if set, takes the place of the Overview's ReplaceAfter for this node.
	Patience time.Duration `cbor:",omitempty"`
	// WrittenOff says that it is away or evicted, and that nothing waits for it any more.
	WrittenOff bool `cbor:",omitempty"`
	// HoldsZone says that it is neither draining nor forgotten, so that rows need a copy in its zone.
	HoldsZone bool
	// Seats counts the shards of which it is a member or the joiner, Proven the seats
	// that it reports proven, and Former the shards whose rows it has yet to release.
	Seats, Proven, Former int
	// Awaits has the witnesses for want of which it is unwitnessed, perhaps with repeats.
	Awaits []quorum.NodeID `cbor:",omitempty"`
	// Shelves counts those that it keeps, and FormerShelves those whose rows it has yet to release.
	Shelves, FormerShelves int
	FreeBytes, TotalBytes  int64
}

// ErrLate refuses a request about something that has changed since its basis.
var ErrLate = errors.New("something has changed since the command was given")

// Dismiss ends doubts on an operator's word that no disk was put back. It skips those that
// have another ground, and may be repeated. The reply has the current records for all the keys named.
var Dismiss = rpc.NewMethod[DismissRequest, Update]("control.dismiss")

// DismissRequest names doubts. Each Epoch is a doubt's ID.
type DismissRequest struct{ Doubts []quorum.Ref }

// Reshelve gives the shelf of a key to three nodes, whatever placement would have chosen.
// It lets the simulator's stories set up an exact layout, and no command calls it.
var Reshelve = rpc.NewMethod[ReshelveRequest, Empty]("control.reshelve", ErrRefused)

// ReshelveRequest names a shelf by one of its keys, and its new keepers.
type ReshelveRequest struct {
	Key     extent.Key
	Keepers [quorum.Replicas]quorum.NodeID
}

// Salvaged takes a disk off the doubts that name it, and ends those that need no other. It may be repeated.
var Salvaged = rpc.NewMethod[SalvagedRequest, Empty]("control.salvaged")

// SalvagedRequest says that all three members of each record know all that an undamaged disk does.
// Records that have changed since are left alone.
type SalvagedRequest struct {
	Disk   quorum.Disk
	Shards []quorum.Ref
}
