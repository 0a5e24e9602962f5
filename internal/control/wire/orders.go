package wire

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// Orders is what operators have asked for. A forgotten node says so itself, and is sent along.
type Orders struct {
	// Version is the epoch of the last drain, throttle or forget.
	Version            quorum.Epoch
	BulkBytesPerSecond int64           `cbor:",omitempty"`
	Draining           []quorum.NodeID `cbor:",omitempty"`
	Log                OrderLog        `cbor:",omitempty"`
}

// Ordered is the answer to a drain, a throttle or a forget.
type Ordered struct {
	// Provisional says that too few nodes have stored it for a rebuild to be sure of it.
	Provisional bool
}
