// Package health decides from evidence which running nodes cannot do their work, and which of those lose
// their seats. A heartbeat shows only that a process runs. The evidence is what a node finds of its own disk,
// and what a few other nodes see when they call it. The package is pure, and no promise rests on it: a wrong
// verdict costs a move or a detour.
package health

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// State is how well a node works. Later states are worse.
type State uint8

// The states.
const (
	OK State = iota
	// Slow: its disk or its network takes many times as long as those of other nodes.
	Slow
	// Unreachable: other nodes get no answer at its address.
	Unreachable
	// Failed: its disk refuses writes, or hangs.
	Failed
)

// States lists every state.
var States = []State{OK, Slow, Unreachable, Failed}

func (s State) String() string {
	return [...]string{"ok", "slow", "unreachable", "failed"}[min(s, Failed)]
}

// Works reports whether a node in this state commits writes, however slowly.
func (s State) Works() bool { return s <= Slow }

// Verdict is control's finding on one node.
type Verdict struct {
	Node  quorum.NodeID
	State State
	// Reason is for an operator. It is empty if the node is OK.
	Reason string `cbor:",omitempty"`
	// Hung is that of the Disk, for a node that has Failed.
	Hung bool `cbor:",omitempty"`
	// Evicted says that others are to stand in for the node. Its State stays until it is let back.
	Evicted bool `cbor:",omitempty"`
	// Strikes counts its recent evictions. Each doubles the time for which it must be well.
	Strikes int `cbor:",omitempty"`
}

// Report is the evidence in one node's heartbeat.
type Report struct {
	Disk Disk
	// Sightings has an entry for each node that it watches and has called.
	Sightings []Sighting
	// Told is the last verdict on the node itself. A controller that has just taken over carries on from it.
	Told Verdict
	// SwampedBy has the keys of the tenant that sends it more rows than it can save, if any does.
	SwampedBy *extent.Range `cbor:",omitempty"`
	Cores     Cores         `cbor:",omitzero"`
	// BucketAway says that it cannot read its parts. That is no fault of its own.
	BucketAway bool `cbor:",omitempty"`
}

// Cores is how the cores of a node's machine have lately fared. It is zero until that is known.
type Cores struct {
	// Wanted is the share of their time in which they had work, and Granted the share of that in which their host let them run.
	Wanted, Granted float32
}

// Disk is what a node has found of its own disk.
type Disk struct {
	// Sync is how long a small write has lately taken to be synced.
	Sync time.Duration
	// Failure says why nothing can be written, or is empty.
	Failure string
	// Hung says that the failure is a write that does not end, and no error.
	Hung bool `cbor:",omitempty"`
}

// Sighting is how another node has lately answered.
type Sighting struct {
	_         struct{} `cbor:",toarray"`
	Node      quorum.NodeID
	RoundTrip time.Duration
	Silent    bool
}

// outlierFactor is how many times the usual a time must be to stand out.
const outlierFactor = 5

// StandsOut reports whether a time is at least floor, and many times the usual one.
// Under an overload all times are long, and so none stands out.
func StandsOut(took, usual, floor time.Duration) bool {
	return took >= floor && took >= outlierFactor*usual
}

// Usual returns the median of some times, the shorter if there are two, or 0 if there is none.
func Usual(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[(len(times)-1)/2]
}
