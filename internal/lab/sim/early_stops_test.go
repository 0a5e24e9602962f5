package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// endJustAfterRegistering stops a cleanly, and ends its next start while control's answer is on the way. Then b loses its disk.
func (s *story) endJustAfterRegistering(end func(*sim.Host)) {
	starts := func() uint64 {
		start, err := control.StoredStart(s.Control.Backup(), s.a.ID)
		s.NoError(err)
		return start
	}
	s.save(s.a)
	s.a.Stop()
	before := starts()
	lift := s.delay(200*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "control.register" && p.Reply })
	s.a.Start()
	s.Await("a has registered", func() bool { return starts() > before })
	s.False(s.a.Serving())
	end(s.a)
	lift()

	s.b.Wipe()
	s.b.PowerCut()
	s.b.AwaitServing()
	s.awaitAllProven()
}

func TestAStopJustAfterRegisteringKeepsTheSeal(t *testing.T) {
	play(t, func(s *story) {
		s.endJustAfterRegistering((*sim.Host).Stop)
		s.Empty(s.Holes(s.c).Doubts, "the seal was lost")
		s.unaided()
	})
}

// Such a start leaves the bytes of one that ran elsewhere and saved writes, so its disk cannot be told from an old copy.
func TestAKillJustAfterRegisteringBesideALostDiskIsADoubtToDismiss(t *testing.T) {
	play(t, func(s *story) {
		s.endJustAfterRegistering((*sim.Host).Kill)
		s.refused(s.Hosts...)
		s.dismiss()
		s.unaided()
	})
}

func TestAStartThatWaitsForControlStopsSoon(t *testing.T) {
	play(t, func(s *story) {
		s.a.Stop()
		s.keepFromControl(s.a)
		s.a.Start()
		s.Sleep(time.Second)
		began := s.World.Elapsed()
		s.a.Stop()
		s.Less(s.World.Elapsed()-began, 3*time.Second)
	})
}
