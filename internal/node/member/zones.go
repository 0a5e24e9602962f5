package member

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// StaysForZone reports whether this node must keep a copy that its three owners have too:
// two of them share a zone, and none is in this node's (rule 11).
func (v *View) StaysForZone(owners ...quorum.NodeID) bool {
	var zones []string
	for _, id := range owners {
		if zone := v.Zone(id); !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return len(zones) < quorum.Replicas && !slices.Contains(zones, v.Zone(v.Self())) && !v.spared.Load()
}
