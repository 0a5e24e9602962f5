package control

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

// orderLog is the stints that led to a version of the orders, the latest last. It is empty if an earlier release gave that.
type orderLog []stint

// history returns the log, which then is not empty.
func (o Orders) history() orderLog {
	if len(o.Log) == 0 {
		return orderLog{{Last: o.Version}}
	}
	return o.Log
}

// Writer names the controller that gave the orders their version.
func (o Orders) Writer() uint64 {
	log := o.history()
	return log[len(log)-1].Writer
}

// follows reports whether the orders are of the given version, or came from it.
func (o Orders) follows(writer uint64, version quorum.Epoch) bool {
	return slices.ContainsFunc(o.history(), func(s stint) bool { return version <= s.Last && (s.Writer == 0 || s.Writer == writer) })
}

// parting returns the last version of o that other follows.
func (o Orders) parting(other Orders) (version quorum.Epoch) {
	for _, s := range o.history() {
		if other.follows(s.Writer, s.Last) {
			version = s.Last
		}
	}
	return version
}

// with returns the log after a controller has given a version.
func (log orderLog) with(writer uint64, version quorum.Epoch) orderLog {
	if last := len(log) - 1; log[last].Writer == writer {
		log = log[:last]
	}
	log = slices.Concat(log[max(len(log)+1-keptStints, 0):], orderLog{{Writer: writer, Last: version}})
	if len(log) == keptStints {
		log[0].Writer = 0
	}
	return log
}

// lastOrders returns the version of the state's orders and their log, without their contents.
func (s *state) lastOrders() Orders { return Orders{Version: s.Ordered, Log: s.OrderLog} }
