package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestAKeeperWhoseBucketStaysAwayIsRebuilt(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		s.loseBuckets(sim.Refusing, s.x)
		s.leftAloneFor(longWait - 10*time.Second)
		s.soon(time.Minute, "its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
		s.soon(time.Minute, "they have its rows", func() bool { return s.restoredBy(s.zoneMatesOf(s.x)) })
		s.Sleep(time.Minute)
		s.False(s.keepsShelves(s.x))
		s.heal()
		s.requireReturn(before)
	}, twoWaits, onS3)
}

func TestALongOutageOfAllBucketsMovesNoShelf(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.loseBuckets(sim.Refusing, s.x)
		lifts := make([]func(), 0, len(s.Hosts))
		for _, h := range s.Hosts {
			if h != s.x {
				lifts = append(lifts, h.LoseBucket(sim.Refusing))
			}
		}
		s.leftAloneFor(longWait + 20*time.Second)
		for _, lift := range lifts {
			lift()
			s.leftAloneFor(5 * time.Second)
		}
		s.heal()
	}, twoWaits, onS3)
}

// zoneMatesOf returns the other hosts of a host's zone.
func (s *spread) zoneMatesOf(h *sim.Host) (others []*sim.Host) {
	zone, _ := s.zoneOf(h)
	for _, other := range zone {
		if other != h {
			others = append(others, other)
		}
	}
	return others
}
