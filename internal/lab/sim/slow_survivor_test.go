package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// Until the stand-ins are seated, each write needs both members that are left, and a large tenant's request needs all its shards.
func TestALargeTenantIsServedBesideASlowNodeWhenAZoneIsLost(t *testing.T) {
	play(t, func(s *story) {
		lost := s.spread()
		zone := lost.Node.View.Zone
		survivors := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return zone(h.ID) == zone(lost.ID) })
		slow, router := survivors[0], survivors[1]
		s.delay(1600*time.Millisecond, func(p simnet.Packet) bool { return p.From == slow.Addr || p.To == slow.Addr })
		s.cutZone(lost)
		for _, o := range s.offer(25, 200*time.Millisecond, func(int) error { return s.Write(router, s.Scrape()) }) {
			s.NoError(o.err, "the large tenant's write failed")
		}
	}, wide, nodes(9))
}
