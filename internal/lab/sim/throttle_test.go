package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

func (s *story) setBulkRate(bytesPerSecond int64) {
	s.NoError(s.Operate(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.Throttle(ctx, bytesPerSecond)
		return err
	}))
}

func TestAThrottledCopyWakesAtANewRate(t *testing.T) {
	play(t, func(s *story) {
		for day := range 5 {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -day), s.Series...)))
		}
		s.saveParts(1, s.a, s.b, s.c)
		joiner := s.AddHost()
		s.setBulkRate(1)
		s.Sleep(10 * time.Second)
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the copy has begun", func() bool { return held(joiner) > 0 })
		s.Sleep(10 * time.Second)
		s.False(holdsAll(joiner, s.b), "the copy is throttled")

		s.setBulkRate(0)
		s.Sleep(10 * time.Second)
		s.True(holdsAll(joiner, s.b))
	}, partsOnly, idleCompactor)
}

func TestAnEmptyControlAllotsAUsableRate(t *testing.T) {
	play(t, func(s *story) {
		var lifts []func()
		for _, h := range s.Hosts {
			lifts = append(lifts, s.drop(calls(h, "control.")))
		}
		s.Control.Wipe()
		s.Control.Start()
		s.Sleep(2 * time.Second) // the nodes reach it a little late
		for _, lift := range lifts {
			lift()
		}
		for range 2000 {
			s.Sleep(10 * time.Millisecond)
			for _, h := range s.Hosts {
				s.NotEqualValues(1, h.Node.View.Bulk().BytesPerSecond)
			}
		}
	})
}

func TestWhatAMovedMemberLosesDuringAnotherMoveIsNotThrottled(t *testing.T) {
	for name, lose := range map[string]func(*story, *sim.Host){
		"its disk":  func(_ *story, h *sim.Host) { h.Wipe(); h.Start() },
		"its parts": (*story).loseParts,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				for range 5 {
					s.saveParts(1, s.a, s.b, s.c)
				}
				moved, joiner := s.zoneMate(s.a), s.zoneMate(s.b)
				s.NoError(s.Drain(s.a.ID, false))
				s.Await("a has let go", func() bool { return held(s.a) == 0 })
				s.setBulkRate(1)
				s.drop(fetches(joiner))
				s.Sleep(10 * time.Second)
				s.NoError(s.Drain(s.b.ID, false))
				s.Await("the second seat has moved", func() bool { return s.seated(joiner) })
				s.Sleep(10 * time.Second)
				lose(s, moved)
				s.soon(10*time.Second, "the rows are back", func() bool { return moved.Serving() && holdsAll(moved, s.c) })
				s.setBulkRate(0)
			}, nodes(6), partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 1 })
		})
	}
}

func TestAMemberThatHasItsSeatBackFetchesWhatItMissedAtOnce(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		standIn := s.zoneMate(s.c)
		s.c.Kill()
		s.Await("a stand-in has the seat", func() bool { return s.proven(standIn) && s.seated(standIn) })
		s.saveParts(5, s.b, s.a, standIn)
		s.setBulkRate(1)
		lift := s.drop(fetches(s.c))
		s.c.AwaitServing()
		s.Await("c has its seat back", func() bool { return s.seated(s.c) })
		s.Sleep(10 * time.Second)
		lift()
		s.soon(30*time.Second, "c has the rows", func() bool { return holdsAll(s.c, s.a) })
		s.setBulkRate(0)
	}, nodes(6), partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 1 })
}

func TestDrainedNodesThatAreSwitchedOffDoNotSetTheBrake(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		for _, h := range []*sim.Host{s.zoneMate(s.a), s.zoneMate(s.b)} {
			s.NoError(s.Drain(h.ID, false))
			s.Await("it is drained", func() bool { return s.statusOf(h, s.a).Drained() })
			h.Stop()
		}
		s.Sleep(time.Minute)
		s.False(s.Status(s.a).Control.Braked)
	}, nodes(6))
}
