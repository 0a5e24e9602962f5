package member

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A control of release 0.8.0 suspends no start. So while one may still run, a start waits a while for its witnesses.

const (
	// collectPatience is how long it waits while more of them are silent than one fault explains.
	collectPatience = 15 * time.Second
	// sitePatience takes its place while those are half of them or more, as when a site boots.
	sitePatience = time.Minute
)

// patienceFor is how long a start waits while some of all its witnesses are silent.
func (s *Session) patienceFor(silent []quorum.Node, all int) time.Duration {
	// If this node has a new address, the others probably have too, and would stay silent at their old ones.
	stayed := slices.ContainsFunc(s.remembered.Nodes, func(n quorum.Node) bool { return n.ID == s.Self.ID && n.Addr == s.Self.Addr })
	switch {
	case s.View.ClusterVersion() >= compat.V9, quorum.OneFaultSilences(silent, s.remembered.Nodes):
		return 0
	case all < quorum.Replicas: // with only two partners, proof waits for both anyway (rule 3)
		return 0
	case 2*len(silent) < all || !stayed:
		return collectPatience
	}
	return sitePatience
}
