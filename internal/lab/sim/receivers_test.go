package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// The shelves are copied at once, which ends the rebuild for control. The open day then fills the receiver's link.
func TestAReceiverMayBeSlowUntilItHasAllItsRows(t *testing.T) {
	play(t, func(s *story) {
		receiver := s.zoneMate(s.c)
		s.saveClosed(s.Series)
		s.save(s.a)
		s.Converge()
		s.Sleep(20 * time.Second)
		s.Net.Trickle = func(p simnet.Packet) time.Duration {
			if p.To == receiver.Addr && (p.Method == "repair.writes" || p.Method == "repair.parcel") {
				return time.Minute
			}
			return 0
		}
		s.c.Destroy()
		s.Forget(s.c.ID)
		s.Await("it has the closed days", func() bool { return len(closedRows(receiver)) > 0 })
		cure := receiver.SlowLink()
		for range 8 {
			s.Sleep(5 * time.Second)
			s.Equal("ok", s.statusOf(receiver, s.a).Health)
		}
		s.False(holdsAll(receiver, s.a))
		s.Net.Trickle = nil
		s.Await("it has every row", func() bool { return holdsAll(receiver, s.a) })
		s.soon(30*time.Second, "its link is found slow", func() bool { return s.statusOf(receiver, s.a).Health == "slow" })
		cure()
	}, nodes(6))
}

// Members remember that a shard waits for a dead keeper, so that each status need not count it again.
func TestStatusSeesTheEndOfARebuildThatItWatchedWaiting(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Kill()
		for s.keepsShelves(s.x) {
			s.False(s.Status(s.a).ThreeCopies)
			s.Sleep(500 * time.Millisecond)
		}
		s.Await("the zone has its copy again", func() bool { return s.restoredBy(s.zoneMatesOf(s.x)) })
		s.soon(5*time.Second, "status says so", func() bool { return s.Status(s.a).ThreeCopies })
		s.x.Start()
	}, func(s *sim.Settings) { s.Policy.ReplaceLoneAfter = 20 * time.Second })
}
