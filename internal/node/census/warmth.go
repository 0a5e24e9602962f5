package census

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Warmth says whether a node could take over a partner's requests.
type Warmth uint8

// The kinds of warmth.
const (
	Warm Warmth = iota + 1
	// Replaying is a node that holds writes which it cannot read yet.
	Replaying
	// WarmingUp is one that has many series or rows, and whose requests go to its partners after a start or a heal.
	WarmingUp
)

// coldPartners names the other members that cannot take over a member's requests yet.
func (c *Census) coldPartners(r *quorum.Record, node quorum.NodeID) (reasons []string) {
	for _, w := range c.Nodes {
		switch {
		case w.ID == node, r.Member(w.ID) == nil:
		case w.Warmth == Replaying:
			reasons = append(reasons, fmt.Sprintf("%s is still replaying its log", w.ID))
		case w.Warmth == WarmingUp:
			reasons = append(reasons, fmt.Sprintf("%s is still warming up after a start or a heal", w.ID))
		}
	}
	return reasons
}
