package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// dates reports whether a host would date a query or reject a row, and requires that it is then right.
func (s *story) dates(h *sim.Host) bool {
	limit, doubt := h.Node.View.Clock.Exact()
	present, queryDoubt := h.Node.View.Clock.Present()
	if s.Equal(doubt, queryDoubt); doubt == nil {
		s.WithinDuration(s.World.Now(), limit, 2*time.Second)
		s.WithinDuration(s.World.Now(), present, 2*time.Second)
	}
	return doubt == nil
}

func TestOneOfTwoClocksThatDifferDatesNothingAfterARestartOfTheSite(t *testing.T) {
	for _, skew := range []time.Duration{-55 * time.Second, 55 * time.Second} {
		t.Run(skew.String(), func(t *testing.T) {
			play(t, func(s *story) {
				s.SetSkew(s.a.Addr, skew)
				s.cutPower()
				s.Control.Start()
				s.startAll(s.a, s.b)
				for range 2 {
					s.Sleep(15 * time.Minute)
					s.False(s.dates(s.a) || s.dates(s.b))
					now, doubt := s.b.Now()
					s.NoError(doubt, "the time runs on, so rows of the present are taken")
					s.WithinDuration(s.World.Now(), now, time.Minute)
					s.Control.Kill()
					s.Control.Start()
				}
				s.c.Start()
				s.soon(10*time.Second, "the third clock has decided", func() bool { return s.dates(s.b) })
				s.SetSkew(s.a.Addr, 0)
			}, oneControl)
		})
	}
}

func TestATimeThatMostClocksHaveBorneOutStaysExactBesideAWrongOne(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(10 * time.Second)
		s.SetSkew(s.a.Addr, 55*time.Second)
		s.c.Kill()
		for range 2 {
			s.Sleep(15 * time.Minute)
			s.True(s.dates(s.b))
			s.Control.Kill()
			s.Control.Start()
		}
		s.SetSkew(s.a.Addr, 0)
	}, oneControl)
}
