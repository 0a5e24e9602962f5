package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestRowsDoNotPileUpInARelayBehindAStalledShard(t *testing.T) {
	const room = 64 << 10
	relaysFillUpTo(t, room, func(s *sim.Settings) { s.Tuning.RelayBytes = room })
}

func TestAFullPoolLeavesRelaysAQuarterOfTheirRoom(t *testing.T) {
	const room = 64 << 10
	relaysFillUpTo(t, room, func(s *sim.Settings) { s.Tuning.RelayBytes, s.Tuning.PoolBytes = 4*room, 1 })
}

func relaysFillUpTo(t *testing.T, room int64, limit func(*sim.Settings)) {
	play(t, func(s *story) {
		s.spread()
		s.a, s.b, s.c = s.Members()
		s.b.Kill()
		s.c.Kill()
		routers := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return !h.Running() })
		fullest := func() (bytes int64) {
			for _, h := range routers {
				bytes = max(bytes, h.Node.Router.RelayedBytes())
			}
			return bytes
		}
		var peak int64
		s.offer(300, 2*time.Millisecond, func(i int) error {
			peak = max(peak, fullest())
			return s.Write(routers[i%len(routers)], s.Scrape())
		})
		s.Greater(peak, room/4, "the relays filled up")
		s.LessOrEqual(peak, room/2, "one tenant has half of the room")

		s.b.Start()
		s.c.Start()
		s.Sleep(time.Minute)
		s.Zero(fullest(), "failed and abandoned requests have given their room back")
		s.save(s.a)
		s.whole(s.Hosts...)
	}, wide, limit)
}

func TestARequestTooLargeForARelayIsWrittenWithoutOne(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		for _, h := range s.Hosts {
			s.save(h)
		}
		s.whole(s.Hosts...)
	}, wide, func(s *sim.Settings) { s.Tuning.RelayBytes = 1 })
}
