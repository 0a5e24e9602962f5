package wire

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// HelloTimeout is how long a peer waits for a holder's answer.
const HelloTimeout = time.Second

// The calls that nodes serve for control.
var (
	// Hello asks the process at a node's address who it is.
	Hello = rpc.NewMethod[Empty, Occupant]("member.hello").Always()
	// Inquire has a node say Hello to another, which control may be unable to reach.
	Inquire = rpc.NewMethod[quorum.Node, Occupant]("member.inquire")
)

// Occupant describes the process at a node's address.
type Occupant struct {
	// Disk is the id that its disk has, or will have once it has registered.
	Disk uint64
	// Active says that it has registered, and is at work.
	Active bool
	// Build is what it runs. Releases before 0.8.0 do not say.
	Build compat.Build `cbor:",omitzero"`
}
