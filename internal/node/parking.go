package node

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// parkingLook is how often a stand-in looks whether the other two members still answer.
const parkingLook = time.Second

// steerParking tells the store on which keys it need only log writes, until the node stops.
func (n *Node) steerParking() {
	for n.life.Err() == nil {
		changed := n.View.Changed()
		var keys []extent.Range
		for _, rec := range n.View.Mine() {
			if n.onlyLogs(rec) {
				keys = append(keys, rec.Keys)
			}
		}
		n.Store.ParkOn(extent.RangesOf(keys...))
		n.rt.Wait(n.life, changed, parkingLook)
	}
}

// onlyLogs reports whether two other members serve a shard in which the node stands in, or whether it has left the shard for good.
func (n *Node) onlyLogs(rec *quorum.Record) bool {
	self := n.View.Self()
	switch seat := rec.Member(self); {
	case seat != nil && seat.For == "", rec.Awaits(self), rec.Joining(self) && rec.Move.For == "":
		return false
	case seat == nil && !rec.Joining(self):
		return true
	}
	return !slices.ContainsFunc(rec.Members[:], func(m quorum.Member) bool {
		leaving := rec.Joining(self) && m.Node == rec.Move.Leaving
		return m.Node != self && !leaving && (m.For != "" || m.Forgetful || m.Forgotten || n.Endpoint.Unreachable(m.Node))
	})
}
