package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestOneFailureDuringAMoveRefusesNothing(t *testing.T) {
	faults := map[string]func(*story) (cure func()){
		"killed":   func(s *story) func() { s.c.Kill(); return s.c.Start },
		"frozen":   func(s *story) func() { s.c.Process.Pause(); return s.c.Process.Resume },
		"cut off":  func(s *story) func() { s.c.Isolate(); return s.Net.Heal },
		"bad disk": func(s *story) func() { return s.c.ReadOnlyDisk() },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				joiner := s.zoneMate(s.a)
				s.drop(calls(joiner, "repair.survey"))
				s.NoError(s.Drain(s.a.ID, false))
				s.Await("the move has begun", func() bool { return s.b.Node.View.Table().At(s.Series[0].Key).Move != nil })
				defer fault(s)()
				s.requireServed(s.a, s.b, s.zoneMate(s.b))
			}, nodes(6))
		})
	}
}

// requireServed sends writes and queries through the hosts for five seconds. All must succeed.
func (s *story) requireServed(hosts ...*sim.Host) {
	var waits []func()
	for range 10 {
		for _, via := range hosts {
			waits = append(waits, s.Go(func() { s.save(via) }), s.Go(func() { s.whole(via) }))
		}
		s.Sleep(500 * time.Millisecond)
	}
	for _, wait := range waits {
		wait()
	}
}

// beginStuckMove has a's seat begin to move, and keeps the move from ending.
func (s *story) beginStuckMove(begin func()) {
	s.save(s.a)
	s.drop(calls(s.zoneMate(s.a), "repair.survey"))
	begin()
	s.Await("the move has begun", func() bool { return s.b.Node.View.Table().At(s.Series[0].Key).Move != nil })
}

func TestABadDiskEndsAMoveForWhichControlWouldWaitLong(t *testing.T) {
	for name, ail := range map[string]sim.Ailment{"read-only": (*sim.Host).ReadOnlyDisk, "hung": (*sim.Host).HungDisk} {
		t.Run("the leaver is evicted, and has recovered/"+name, func(t *testing.T) {
			play(t, func(s *story) {
				var cure func()
				s.beginStuckMove(func() { cure = s.a.ReadOnlyDisk() })
				cure()
				defer ail(s.c)()
				s.requireServed(s.a, s.b)
			}, nodes(6))
		})
		t.Run("as in a rush of moves/"+name, func(t *testing.T) {
			play(t, func(s *story) {
				s.beginStuckMove(func() { s.NoError(s.Drain(s.a.ID, false)) })
				defer ail(s.c)()
				s.requireServed(s.a, s.b)
			}, nodes(6), func(s *sim.Settings) { s.Policy.MoveTimeout = 24 * time.Second })
		})
	}
}

// A new controller changes no record until it is confirmed (rule 15), which any three of a move's four nodes can do.
func TestAMoveIsAbandonedAfterATakeoverThatOneNodeMisses(t *testing.T) {
	for i, name := range []string{"the leaver", "a member that stays", "the joiner"} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				joiner := s.zoneMate(s.a)
				s.drop(calls(joiner, "repair.survey"))
				s.NoError(s.Drain(s.a.ID, false))
				record := func() *quorum.Record { return s.b.Node.View.Table().At(s.Series[0].Key) }
				s.Await("the move has begun", func() bool { return record().Move != nil })
				begun := record().Epoch
				s.Control.Kill()
				[]*sim.Host{s.a, s.c, joiner}[i].Kill()
				s.Control.Start()
				s.Sleep(12 * time.Second)
				s.Greater(record().Epoch, begun)
				s.save(s.b)
			}, nodes(6))
		})
	}
}
