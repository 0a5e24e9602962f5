package keep

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Resurvey asks the keepers of this node's shelves now, and returns once each has answered or failed to, or ctx ends.
// It waits for one that has never answered, which may only have been asked before it knew of the shelf.
func (k *Keeper) Resurvey(ctx context.Context) {
	began, self := k.rt.Uptime(), k.View.Self()
	k.Survey(extent.Ranges{extent.All})
	stale := func(s *shelf) bool {
		return s.Keeps(self) && slices.ContainsFunc(s.Keepers[:], func(node quorum.NodeID) bool {
			a := s.of(node)
			return node != self && (a.version == 0 || (!a.failing && a.asked < began))
		})
	}
	for len(k.snapshot(extent.All, stale)) > 0 {
		if !sched.Sleep(ctx, k.rt, firstPause) {
			return
		}
	}
}
