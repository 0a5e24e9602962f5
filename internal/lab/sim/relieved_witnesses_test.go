package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func (s *story) hostsBut(away ...*sim.Host) []*sim.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return slices.Contains(away, h) })
}

// isRelieved reports whether via knows h to be no witness.
func isRelieved(via, h *sim.Host) bool {
	for _, n := range via.Node.View.Roster() {
		if n.ID == h.ID {
			return n.Relieved > 0
		}
	}
	return false
}

// healsWithout cuts the power, and requires whole answers once all hosts but some have started.
func (s *story) healsWithout(away ...*sim.Host) {
	left := s.hostsBut(away...)
	s.cutPower()
	s.Control.Start()
	s.startAll(left...)
	s.Sleep(15 * time.Second)
	s.whole(left...)
}

func TestRule9APowerCutHealsBesideTwoNodesThatWereReplaced(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		dead := []*sim.Host{s.zoneMate(s.a), s.zoneMate(s.b)}
		for _, h := range dead {
			h.PowerCut()
			s.Sleep(10 * time.Minute)
		}
		s.True(s.Status(s.a).ThreeCopies)
		s.healsWithout(dead...)
	}, nodes(6))
}

func TestRule9APowerCutHealsBesideAReplacedNodeAndALostZone(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		dead := s.zoneMate(s.a)
		dead.PowerCut()
		s.Sleep(10 * time.Minute)
		zone := []*sim.Host{s.c, s.zoneMate(s.c)}
		for _, h := range zone {
			h.PowerCut()
		}
		s.Sleep(5 * time.Minute)
		s.healsWithout(append(zone, dead)...)
	}, nodes(6))
}

func TestRule9ARelievedWitnessThatReturnsIsReinstated(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		h := s.zoneMate(s.a)
		h.PowerCut()
		s.Sleep(10 * time.Minute)
		s.True(isRelieved(s.a, h))
		h.Start()
		s.Sleep(time.Minute)
		s.False(isRelieved(s.a, h))
	}, nodes(6))
}
