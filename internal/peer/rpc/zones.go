package rpc

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// zoneWitnesses is how many nodes of a zone must be silent, with no reply from any other, for all of it to seem so.
	zoneWitnesses = 3
	// CutOffAfter is for how long others must have gone on replying for a silent zone to count as cut off.
	CutOffAfter = 150 * time.Millisecond
	// recoverFor is how long a zone that was unreachable counts as cold. Its nodes answer
	// before their own connections work again, and then have rows to fetch.
	recoverFor = 15 * time.Second
)

// zoneSilences notices that a whole zone is cut off. A caller that had to find out about each
// of its nodes by waiting for it would lose time on hundreds of requests. health.mu guards it.
type zoneSilences struct {
	of  map[quorum.NodeID]*zoneSilence
	all []*zoneSilence
	// addrs has each node's Address.
	addrs map[quorum.NodeID]string
	own   *zoneSilence
	// replied is the uptime of the last reply from any zone.
	replied time.Duration
}

// zoneSilence spans the calls made to a zone since its last reply.
type zoneSilence struct {
	nodes []quorum.NodeID
	// called has the first nodes that were called, and first is when the last of those was.
	called      []quorum.NodeID
	first, last time.Duration
	// unanswered is the uptime of the very first of the calls.
	unanswered time.Duration
	// recovered is the uptime at which it ceases to count as cold.
	recovered time.Duration
}

// SetZones tells the endpoint which zone each node is in.
func (e *Endpoint) SetZones(nodes []quorum.Node) {
	of, zones := make(map[quorum.NodeID]*zoneSilence, len(nodes)), map[string]*zoneSilence{}
	addrs := make(map[quorum.NodeID]string, len(nodes))
	var all []*zoneSilence
	for _, n := range nodes {
		addrs[n.ID] = Address(n)
		if zones[n.Zone] == nil {
			zones[n.Zone] = &zoneSilence{}
			all = append(all, zones[n.Zone])
		}
		z := zones[n.Zone]
		if of[n.ID] = z; !n.Forgotten && n.ID != e.self {
			z.nodes = append(z.nodes, n.ID)
		}
	}
	e.health.mu.Lock()
	defer e.health.mu.Unlock()
	e.health.zones.of, e.health.zones.all, e.health.zones.own = of, all, of[e.self]
	e.health.zones.addrs = addrs
}

// Near reports whether n is in this node's zone.
func (e *Endpoint) Near(n quorum.NodeID) bool {
	e.health.mu.Lock()
	defer e.health.mu.Unlock()
	return e.health.zones.of[n] == e.health.zones.own
}

// SpansZones reports whether there are enough zones for each member of a shard to have its own.
func (e *Endpoint) SpansZones() bool {
	e.health.mu.Lock()
	defer e.health.mu.Unlock()
	return len(e.health.zones.others()) >= quorum.Replicas-1
}

// Islanded reports whether the cluster spans zones, and all but this node's own are unreachable from here.
func (e *Endpoint) Islanded() bool {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	others := h.zones.others()
	return len(others) >= quorum.Replicas-1 && !slices.ContainsFunc(others, func(z *zoneSilence) bool {
		return len(z.called) == 0 || now-z.unanswered <= unreachableAfter
	})
}

// others returns the zones that have nodes, apart from this node's.
func (zs *zoneSilences) others() []*zoneSilence {
	return slices.DeleteFunc(slices.Clone(zs.all), func(z *zoneSilence) bool { return z == zs.own || len(z.nodes) == 0 })
}

func (zs *zoneSilences) asked(n quorum.NodeID, now time.Duration) {
	z := zs.of[n]
	if z == nil {
		return
	}
	if len(z.called) == 0 {
		z.unanswered = now
	}
	if now-z.last >= forgiveAfter {
		z.called = z.called[:0]
	}
	if len(z.called) < zoneWitnesses && !slices.Contains(z.called, n) {
		z.called, z.first = append(z.called, n), now
	}
	z.last = now
}

// CutOff reports whether n's whole zone has been silent for a while in which others have replied. That is
// no overload, of the fleet or of this node, so there is no point in waiting for n as long as the work usually takes.
func (e *Endpoint) CutOff(n quorum.NodeID) bool {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.zones.cutOff(n, now)
}

func (zs *zoneSilences) cutOff(n quorum.NodeID, now time.Duration) bool {
	return zs.length(n, now)-(now-zs.replied) >= CutOffAfter
}

// witnesses returns the nodes to call in order to learn whether all of n's zone, and no other, is silent.
// There are some only if the few that have been called there have been silent for a while.
func (zs *zoneSilences) witnesses(n quorum.NodeID, now time.Duration) (nodes []quorum.NodeID) {
	z := zs.of[n]
	if z == nil || len(z.called) == 0 || len(z.nodes) < zoneWitnesses || now-z.first < CutOffAfter/2 {
		return nil
	}
	for _, other := range z.nodes {
		if len(z.called)+len(nodes) == zoneWitnesses {
			break
		}
		if !slices.Contains(z.called, other) {
			nodes = append(nodes, other)
		}
	}
	if now-zs.replied < CutOffAfter/2 {
		return nodes
	}
	for _, other := range zs.all {
		if other != z && len(other.nodes) > 0 {
			nodes = append(nodes, other.nodes[0])
		}
	}
	return nodes
}

func (zs *zoneSilences) answered(n quorum.NodeID, now time.Duration) {
	if z := zs.of[n]; z != nil {
		if zs.length(n, now) > unreachableAfter {
			z.recovered = now + recoverFor
		}
		z.called, zs.replied = z.called[:0], now
	}
}

// recovering reports whether n's whole zone was unreachable a moment ago.
func (zs *zoneSilences) recovering(n quorum.NodeID, now time.Duration) bool {
	z := zs.of[n]
	return z != nil && now < z.recovered
}

// length returns how long a node's zone has been silent.
func (zs *zoneSilences) length(n quorum.NodeID, now time.Duration) time.Duration {
	if z := zs.of[n]; z != nil && len(z.called) == zoneWitnesses && now-z.last < forgiveAfter {
		return now - z.first
	}
	return 0
}
