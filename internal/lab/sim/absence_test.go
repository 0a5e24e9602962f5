package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories are of how long control waits for a node before others copy its rows, and before it gives a new one any.

const loneWait, longWait = 30 * time.Second, 2 * time.Minute

func twoWaits(s *sim.Settings) { s.Policy.ReplaceLoneAfter, s.Policy.ReplaceAfter = loneWait, longWait }

// patient is for a story in which a node is to stay awaited for some minutes.
func patient(s *sim.Settings) { s.Policy.ReplaceLoneAfter = 15 * time.Minute }

// awaited reports whether a stand-in keeps a seat for a host.
func (s *spread) awaited(h *sim.Host) bool {
	return slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return r.Awaits(h.ID) })
}

func (s *spread) keepsShelves(h *sim.Host) bool { return len(s.PastDays().Shelves.KeptBy(h.ID)) > 0 }

// leftAloneFor requires that no shelf changes for some time.
func (s *spread) leftAloneFor(wait time.Duration) {
	before := s.PastDays().Shelves
	s.Sleep(wait)
	s.Empty(s.changedSince(before))
}

func TestANodeThatFallsSilentAloneIsSoonReplaced(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Kill()
		due := s.World.Now().Add(loneWait)
		s.leftAloneFor(loneWait - 10*time.Second)
		s.WithinDuration(due, s.Status(s.y).Waiting[0].Until, 4*time.Second)
		s.Sleep(20 * time.Second)
		s.False(s.keepsShelves(s.x) || s.awaited(s.x))
		s.True(s.Status(s.y).ThreeCopies)
		s.x.Start()
	}, twoWaits)
}

func TestANodeWhoseLinkFlickersIsReplaced(t *testing.T) {
	playSpread(t, func(s *spread) {
		for range 4 {
			s.x.Isolate()
			s.Sleep(loneWait - 10*time.Second)
			s.heal()
			s.Sleep(3 * time.Second)
		}
		s.False(s.keepsShelves(s.x))
	}, twoWaits)
}

func TestAnOutageOfMostNodesRestartsNoWait(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Stop()
		s.Sleep(longWait - 30*time.Second)
		for _, h := range s.Hosts {
			h.Isolate()
		}
		s.Sleep(10 * time.Second)
		s.heal()
		s.Sleep(time.Minute)
		s.False(s.keepsShelves(s.x))
		s.x.Start()
	}, twoWaits)
}

func TestANodeThatWasStoppedHasTheLongWait(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Stop()
		s.leftAloneFor(longWait - 10*time.Second)
		s.Sleep(20 * time.Second)
		s.False(s.keepsShelves(s.x))
		s.x.Start()
	}, twoWaits)
}

func TestTheLastOfSeveralNodesToReturnIsNotReplacedAtOnce(t *testing.T) {
	playSpread(t, func(s *spread) {
		zone, _ := s.zoneOf(s.x)
		zone[0].Kill()
		zone[1].Kill()
		s.leftAloneFor(2 * loneWait)
		zone[0].Start()
		s.Sleep(loneWait - 10*time.Second)
		s.True(s.keepsShelves(zone[1]))
		s.Sleep(20 * time.Second)
		s.False(s.keepsShelves(zone[1]))
		zone[1].Start()
	}, twoWaits)
}

func TestARebuildStopsWhenTheNodeComesBack(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		zone, _ := s.zoneOf(s.x)
		for _, h := range zone {
			s.drop(fetches(h))
		}
		s.x.Kill()
		s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
		s.Sleep(10 * time.Second)
		s.x.AwaitServing()
		s.Sleep(10 * time.Second)
		s.Equal([]quorum.NodeID{s.x.ID}, s.successors(s.x, before))
	}, twoWaits)
}

func TestAHungDiskLosesItsSeatsLongBeforeItsShelves(t *testing.T) {
	playSpread(t, func(s *spread) {
		defer s.a.HungDisk()()
		s.awaitEviction(s.a)
		s.Sleep(loneWait - 10*time.Second)
		s.True(s.keepsShelves(s.a) && s.awaited(s.a))
		s.Sleep(20 * time.Second)
		s.False(s.keepsShelves(s.a) || s.awaited(s.a))
	}, twoWaits)
}

func TestANewNodeThatNobodyReachesIsGivenNothing(t *testing.T) {
	playSpread(t, func(s *spread) {
		var hidden []*sim.Host
		for range 3 {
			h := s.AddHost()
			hidden, s.lifts = append(hidden, h), append(s.lifts, h.WrongAddress())
		}
		sound := s.AddHost()
		s.Sleep(time.Second)
		s.NoError(s.Drain(s.a.ID, false))
		given := func(h *sim.Host) bool {
			return s.keepsShelves(h) || slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return r.Involves(h.ID) })
		}
		for range 400 {
			s.Sleep(100 * time.Millisecond)
			s.False(slices.ContainsFunc(hidden, given))
		}
		s.True(given(sound))
		s.heal()
		s.Await("they are given their share", func() bool { return slices.ContainsFunc(hidden, given) })
	})
}

func TestANewNodeIsGivenItsShareAlthoughAllLinksAreSlow(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.delay(30*time.Millisecond, func(simnet.Packet) bool { return true })
		s.Sleep(20 * time.Second)
		s.a.Destroy()
		s.Forget(s.a.ID)
		joiner := s.AddHost()
		s.soon(30*time.Second, "it has the seat", func() bool { return s.seated(joiner) })
	})
}

func TestANodeInACrashLoopGetsStandIns(t *testing.T) {
	for name, upFor := range map[string]time.Duration{"at its start": 0, "after some heartbeats": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.b)
				for start := range 24 {
					s.a.Kill()
					s.Sleep(5 * time.Second)
					s.a.AwaitServing()
					if s.Sleep(upFor); start > 10 {
						s.Zero(s.seats(s.a), "nobody stands in for a node in a crash loop")
					}
				}
				s.soon(time.Minute, "a start that lasts has the seats back", func() bool { return s.seated(s.a) })
			}, nodes(6), settled)
		})
	}
}
