package rpc

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// zoneWitnesses is how many nodes of a zone must be silent, with no reply from any other, for all of it to seem so.
const zoneWitnesses = 3

// zoneSilences notices that a whole zone is cut off. A caller that had to find out about each
// of its nodes by waiting for it would lose time on hundreds of requests. health.mu guards it.
type zoneSilences struct {
	of map[quorum.NodeID]*zoneSilence
}

// zoneSilence spans the calls made to a zone since its last reply.
type zoneSilence struct {
	// called has the first nodes that were called, and first is when the last of those was.
	called      []quorum.NodeID
	first, last time.Duration
}

// SetZones tells the endpoint which zone each node is in.
func (e *Endpoint) SetZones(nodes []quorum.Node) {
	of, zones := make(map[quorum.NodeID]*zoneSilence, len(nodes)), map[string]*zoneSilence{}
	for _, n := range nodes {
		if zones[n.Zone] == nil {
			zones[n.Zone] = &zoneSilence{}
		}
		of[n.ID] = zones[n.Zone]
	}
	e.health.mu.Lock()
	defer e.health.mu.Unlock()
	e.health.zones.of = of
}

func (zs zoneSilences) asked(n quorum.NodeID, now time.Duration) {
	z := zs.of[n]
	if z == nil {
		return
	}
	if now-z.last >= forgiveAfter {
		z.called = z.called[:0]
	}
	if len(z.called) < zoneWitnesses && !slices.Contains(z.called, n) {
		z.called, z.first = append(z.called, n), now
	}
	z.last = now
}

func (zs zoneSilences) answered(n quorum.NodeID) {
	if z := zs.of[n]; z != nil {
		z.called = z.called[:0]
	}
}

// length returns how long a node's zone has been silent.
func (zs zoneSilences) length(n quorum.NodeID, now time.Duration) time.Duration {
	if z := zs.of[n]; z != nil && len(z.called) == zoneWitnesses && now-z.last < forgiveAfter {
		return now - z.first
	}
	return 0
}
