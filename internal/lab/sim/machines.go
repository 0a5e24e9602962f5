package sim

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Machine returns the name that the host's node gives its machine, which is empty unless Settings.DisksPerMachine is set.
func (h *Host) Machine() string {
	if h.cluster.DisksPerMachine == 0 {
		return ""
	}
	return fmt.Sprintf("m%d-%d", h.number%quorum.Replicas, h.number/quorum.Replicas/h.cluster.DisksPerMachine)
}

// Neighbours returns the hosts that share a machine with h, and h itself.
func (c *Cluster) Neighbours(h *Host) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(o *Host) bool { return o != h && (h.Machine() == "" || o.Machine() != h.Machine()) })
}

// killMachine cuts the power of every node of a machine at one instant. They come back one by one.
func (s *storm) killMachine() {
	target := s.anyTarget()
	s.note("machine killed", target.Machine())
	cuts := sched.NewGroup(s.main)
	for _, h := range s.Neighbours(target) {
		if !h.busy {
			h.PowerCut()
			cuts.Go(func() { s.hold([]*Host{h}, func(*Host) { s.linger() }) })
		}
	}
	cuts.Wait()
}
