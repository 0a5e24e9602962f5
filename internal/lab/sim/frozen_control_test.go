package sim_test

import (
	"testing"
	"time"
)

func TestStatusFindsControlUpWhileOneOfItsProcessesIsSilent(t *testing.T) {
	play(t, func(s *story) {
		for _, m := range s.Control.Members {
			s.Sleep(20 * time.Second)
			s.Net.Cut(s.a.Addr, m.Addr)
			control := s.Status(s.a).Control
			s.True(control.Up, control.Error)
			s.heal()
		}
	})
}

func TestANodesFirstStatusWaitsForASlowControl(t *testing.T) {
	play(t, func(s *story) {
		s.a.Kill()
		s.a.AwaitServing()
		s.delay(500*time.Millisecond, calls(s.a, "control.overview"))
		s.True(s.Status(s.a).Control.Up)
	})
}

func TestStatusDoesNotReportAnOutageOfControlThatIsOver(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.Sleep(5 * time.Second)
		s.False(s.Status(s.a).Control.Up)
		s.Sleep(5 * time.Second)
		s.Control.Start()
		s.Sleep(time.Minute)
		s.True(s.Status(s.a).Control.Up)
	})
}
