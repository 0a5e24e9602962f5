package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// Far more requests are then under way than a router allows in an overload, yet the cluster can save them all.
func TestRequestsThatAreSlowWithoutBeingTooManyAreNotHeldBack(t *testing.T) {
	const seconds, perSecond, settling = 40, 60, 20
	for name, slow := range map[string]func(*story){
		"disks": func(s *story) {
			for _, h := range s.Hosts {
				h.Disk.SetFaults(simdisk.Faults{SyncDelay: 700 * time.Millisecond})
			}
		},
		"one disk": func(s *story) { s.a.Disk.SetFaults(simdisk.Faults{SyncDelay: 1500 * time.Millisecond}) },
		"peers": func(s *story) {
			s.delay(1400*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				slow(s)
				outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
					return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
				})
				for i, o := range outcomes[settling*perSecond:] {
					s.NoError(o.err, "request %d", i)
				}
			})
		})
	}
}

func TestAWriteThatWaitsForSilentPeersIsTriedAgainOnceItsShardHasMoved(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(func(p simnet.Packet) bool {
			return p.Method == "ingest.replicate" && !p.Reply && (p.To == s.b.Addr || p.To == s.c.Addr)
		})
		began := s.World.Elapsed()
		saved := s.Go(func() { s.NoError(s.Write(s.a, s.Scrape())) })
		s.NoError(s.Drain(s.c.ID, false))
		saved()
		s.Less(s.World.Elapsed()-began, 2500*time.Millisecond, "calls to peers time out after 3 s")
	}, nodes(4))
}
