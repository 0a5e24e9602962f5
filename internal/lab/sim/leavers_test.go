package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// strand has a drained, and takes every other copy of the rows that it had. Its disk is then put back to before the drain.
func (s *story) strand(age time.Duration) {
	s.saveAged(age)
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
	}
	s.Sleep(time.Second)
	s.NotZero(held(s.a))
	image := s.a.Disk.Durable()
	s.NoError(s.Drain(s.a.ID, false))
	s.Await("a has released its copies", func() bool { return len(s.a.Node.View.Mine())+len(s.a.Node.View.MyShelves()) == 0 })
	s.Converge()
	s.True(s.OkToStop(s.b, s.a).OK)
	s.a.Stop()
	s.True(s.OkToStop(s.b, s.a).OK)
	s.True(s.MayForget(s.b, s.a))

	s.a.RollBack(image)
	s.drop(func(p simnet.Packet) bool { return p.Method == "repair.blocks" || p.Method == "repair.writes" })
	for _, h := range s.Hosts {
		if h != s.a {
			s.loseParts(h)
		}
	}
}

func TestALastCopyThatNoRecordNamesIsNeitherStoppedNorForgotten(t *testing.T) {
	for name, age := range map[string]time.Duration{"of an open day": 0, "of a closed day": 5 * oneDay} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.strand(age)
				s.False(s.OkToStop(s.b, s.a).OK)
				s.False(s.MayForget(s.b, s.a))

				s.drop(calls(s.a, "control.propose"))
				s.a.AwaitServing()
				s.Sleep(5 * time.Second)
				s.False(s.OkToStop(s.b, s.a).OK)
				s.heal()
				s.Sleep(time.Minute)
				s.unaided()
			}, nodes(4), partsOnly)
		})
	}
}

func TestANodeThatIsUpAndEmptyCanStopBesideAShardThatIsShort(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has released its copies", func() bool { return len(s.a.Node.View.Mine()) == 0 })
		s.b.Stop()
		s.c.Stop()
		s.True(s.OkToStop(s.a, s.a).OK)
	}, nodes(4))
}
