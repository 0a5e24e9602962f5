package wire

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A control on old copies of its disks gives out versions of the orders again, and a higher one then says nothing
// of those that the copies lack. So each version is named with the controller that gave it.

// keptStints is how many controllers an orderLog names.
const keptStints = 16

// stint stands for the versions of the orders that one controller gave, up to Last.
type stint struct {
	_ struct{} `cbor:",toarray"`
	// Writer is that of the head. If it is 0, the stint has every controller's.
	Writer uint64
	Last   quorum.Epoch
}

// OrderLog is the stints that led to a version of the orders, the latest last. It is empty if an earlier release gave that.
type OrderLog []stint

// History returns the log, which then is not empty.
func (o Orders) History() OrderLog {
	if len(o.Log) == 0 {
		return OrderLog{{Last: o.Version}}
	}
	return o.Log
}

// Writer names the controller that gave the orders their version.
func (o Orders) Writer() uint64 {
	log := o.History()
	return log[len(log)-1].Writer
}

// Follows reports whether the orders are of the given version, or came from it.
func (o Orders) Follows(writer uint64, version quorum.Epoch) bool {
	return slices.ContainsFunc(o.History(), func(s stint) bool { return version <= s.Last && (s.Writer == 0 || s.Writer == writer) })
}

// Parting returns the last version of o that other follows.
func (o Orders) Parting(other Orders) (version quorum.Epoch) {
	for _, s := range o.History() {
		if other.Follows(s.Writer, s.Last) {
			version = s.Last
		}
	}
	return version
}

// With returns the log after a controller has given a version.
func (log OrderLog) With(writer uint64, version quorum.Epoch) OrderLog {
	if last := len(log) - 1; log[last].Writer == writer {
		log = log[:last]
	}
	log = slices.Concat(log[max(len(log)+1-keptStints, 0):], OrderLog{{Writer: writer, Last: version}})
	if len(log) == keptStints {
		log[0].Writer = 0
	}
	return log
}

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
