package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// Two rebuilds from one testimony give out the same epochs and counts. The first seats b's new machine, which alone
// hears of it, and the second seats the old one. Each would make a quorum with one peer, and miss the other's writes.
func TestRule8StartsOfRivalRebuildsDoNotBothSit(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Converge()
		twin := s.replace(s.b)
		s.cut(s.b, s.a, s.c, twin)
		s.loseARebuildThatOnlyBHeardOf()
		s.link(twin, s.a.Addr, s.c.Addr)
		for _, m := range s.Control.Members {
			s.link(twin, m.Addr)
		}
		for _, h := range []*sim.Host{s.a, s.c, twin} {
			s.awaitRebuilt(h)
		}

		s.link(s.b, s.a.Addr, s.c.Addr)
		s.Sleep(5 * time.Second)
		s.cut(s.c, s.a, s.b)
		s.cut(twin, s.a)
		s.save(twin)
		s.Error(s.QueryAll(s.b, false))
		s.Error(s.Write(s.b, s.Scrape()))
		twin.Scrap()
		s.unaided()
	})
}

// loseARebuildThatOnlyBHeardOf has control rebuilt, and lost again before a or c learns the result. b is then kept from it.
func (s *story) loseARebuildThatOnlyBHeardOf() {
	lifts := []func(){s.keepFromControl(s.a), s.keepFromControl(s.c)}
	s.loseControl()
	s.b.AwaitServing()
	for _, lift := range lifts {
		lift()
	}
	lifts = []func(){s.muteOnceTestified(s.a), s.muteOnceTestified(s.c)}
	s.awaitRebuilt(s.b)

	s.keepFromControl(s.b)
	s.loseControl()
	for _, lift := range lifts {
		lift()
	}
}
