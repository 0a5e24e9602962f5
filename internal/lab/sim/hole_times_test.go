package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// requireHolesOf loses every part, and requires holes no longer than widest that take in the times.
func (s *shelved) requireHolesOf(widest time.Duration, times ...time.Time) {
	s.Sleep(10 * time.Second)
	s.loseEveryPart()
	s.Sleep(10 * time.Second)
	holes := s.Holes(s.a).Holes
	s.NotEmpty(holes)
	for _, h := range holes {
		s.LessOrEqual(h.To.Sub(h.From), widest, "the hole is too wide")
		s.False(slices.ContainsFunc(times, func(t time.Time) bool { return t.Before(h.From) || t.After(h.To) }), "the hole is too narrow")
	}
}

func (s *shelved) lateTime() time.Time { return s.World.Now().AddDate(0, 0, -3) }

func TestAHoleIsNarrowThoughOnlyKeepersKnewOfItsWrites(t *testing.T) {
	playShelved(t, func(s *shelved) {
		saved := s.lateTime()
		s.handOver()
		s.wipeTogether(s.a, s.b, s.c)
		s.requireHolesOf(30*time.Minute, saved)
	}, noSeals)
}

func TestAHoleThatOnlyKeepersKnewOfSpansTheTimesOfTheirParts(t *testing.T) {
	playShelved(t, func(s *shelved) {
		first, last := s.lateTime(), s.lateTime().Add(3*time.Hour)
		s.NoError(s.Write(s.a, s.NewRows(last, s.Series...)))
		s.Sleep(time.Second)
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		s.handOver()
		s.compact(s.x, s.y, s.z)
		s.wipeTogether(s.a, s.b, s.c)
		s.requireHolesOf(4*time.Hour, first, last)
	}, noSeals)
}

func TestAHoleIsNarrowThoughTheMembersFetchedItsWritesFromKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		saved := s.lateTime()
		s.handOver()
		s.shelve(s.a, s.b, s.c)
		s.Await("the rows are back", func() bool { return len(s.shelf().Former) == 0 })
		s.requireHolesOf(30*time.Minute, saved)
	})
}

func TestMembersLearnOfHistoryFromKeepersThatGiveNoTimes(t *testing.T) {
	playShelved(t, func(s *shelved) {
		saved := s.lateTime()
		s.handOver()
		s.drop(func(p simnet.Packet) bool { return p.Method == "keep.bounds" })
		s.wipeTogether(s.a, s.b, s.c)
		s.requireHolesOf(24*time.Hour, saved)
	}, noSeals)
}
