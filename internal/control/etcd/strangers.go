package etcd

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Disks are compared by their serials, which mean nothing between two clusters. Another cluster's
// disk would replace these records if it were ahead, and would be overwritten if it were not.

// excludeStrangers makes the processes whose records are another cluster's count as unreachable. It fails if
// the stranger is this process, whose disk has the identity own: a quorum, or more of the disks, have another.
func excludeStrangers(all []standing, own quorum.ClusterID) error {
	disks := map[quorum.ClusterID]int{}
	for _, s := range all {
		disks[s.Identity]++
	}
	for i, s := range all {
		if s.Identity.Differs(own) && (s.Phase == leading || disks[s.Identity] > disks[own]) {
			return fmt.Errorf("--dir has the records of the cluster with the identity %v, and the other control processes those of %v; "+
				"correct --dir, or start on an empty one", own, s.Identity)
		}
		if s.Identity.Differs(own) {
			all[i] = standing{Phase: unreachable}
		}
	}
	return nil
}
