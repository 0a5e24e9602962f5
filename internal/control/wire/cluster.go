package wire

import (
	"errors"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Identify tells an empty control which cluster it is to rebuild. Some node must have shown that identity. It may be repeated.
var Identify = rpc.NewMethod[quorum.ClusterID, Empty]("control.identify", ErrRefused)

// Weight ranks a running member above a disk that waits to register, and that above an empty one.
func (t *Testimony) Weight() int {
	switch {
	case t.RunsAsMember():
		return 2
	case t.Formed:
		return 1
	}
	return 0
}

// RunsAsMember reports whether the witness is a running start that has seen records.
func (t *Testimony) RunsAsMember() bool { return t.Formed && t.Start > 0 }

// Unformed explains a control that has no shards, to whoever waits for it.
const Unformed = "control has no cluster: at the first install run `stemma init`, and otherwise start the nodes that remember it"

// ErrTooFewNodes says that a cluster would form once more nodes have started.
var ErrTooFewNodes = errors.New("too few nodes are running")

// Form lays out the shards of a new cluster, and does nothing to one that has them.
// It fails with ErrBehind while control is being rebuilt from nodes that remember one.
var Form = rpc.NewMethod[FormRequest, Empty]("control.form", ErrTooFewNodes, ErrBehind, ErrRefused)

// GetStage says whether control has a cluster.
var GetStage = rpc.NewMethod[Empty, Stage]("control.stage")

// Stage is that part of the Overview.
type Stage struct{ Formed, Rebuilding bool }

// FormRequest asks for a new cluster.
type FormRequest struct {
	// Generation is the Overview's when the operator first asked. It does not outlive
	// control's data, so a request that is repeated or delayed cannot form a second cluster.
	Generation uint64
	// Nodes is how many must be running.
	Nodes int
	// Version, if set, is the latest cluster version to form at. Tests of an upgrade use it.
	Version compat.Version `cbor:",omitempty"`
}

// Current reports whether a process of this cluster had the testimony's records. That may accuse control, and acquits nobody.
func (t *Testimony) Current() bool { return t.Start > 0 || t.Sealed }
