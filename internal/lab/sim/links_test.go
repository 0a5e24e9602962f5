package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// What a peer knows and holds can be megabytes, which take longer over a slow link than the peer may stay silent.
func TestAWipedNodeRefillsThoughItsPeersSummariesArriveSlowly(t *testing.T) {
	for _, method := range []string{"repair.survey", "keep.inventory"} {
		t.Run(method, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveClosed(s.Series)
				s.save(s.a)
				s.Converge()
				s.c.Wipe()
				s.Net.Trickle = func(p simnet.Packet) time.Duration {
					if p.To == s.c.Addr && p.Method == method {
						return 8 * time.Second
					}
					return 0
				}
				s.c.AwaitServing()
				s.Await("c has its rows again", func() bool { return holdsAll(s.c, s.a) })
				s.Net.Trickle = nil
				s.unaided()
			}, partsOnly)
		})
	}
}

func TestPeersTellOfNewAddressesWhileControlDoesNotAnswer(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		outsider := s.zoneMate(s.c)
		s.drop(calls(outsider, "control."))
		s.Sleep(10 * time.Second) // until its last heartbeat has been answered
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Stop()
			h.Addr += ".moved"
			h.AwaitServing()
			s.Sleep(2 * time.Second)
		}
		s.Sleep(30 * time.Second)
		s.save(outsider)
		s.whole(outsider)
	}, nodes(6))
}

func TestWritesGoRoundACutLinkWithinASyncInterval(t *testing.T) {
	play(t, func(s *story) {
		s.cut(s.a, s.b)
		s.save(s.a)
		s.Sleep(30 * time.Second)
		lift := s.drop(fetches(s.b))
		s.save(s.a)
		s.False(s.Status(s.c).ThreeCopies, "the newest write is on two nodes")
		lift()
		s.Sleep(repair.DefaultSyncInterval + 5*time.Second)
		s.True(holdsAll(s.b, s.a))
		s.True(s.Status(s.c).ThreeCopies)
	}, func(s *sim.Settings) { s.Tuning.SyncInterval = repair.DefaultSyncInterval })
}
