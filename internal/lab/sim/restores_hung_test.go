package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestARestoreGoesOnBesideAHungDisk(t *testing.T) {
	for name, through := range map[string]bool{"of another node": false, "of the node that is called": true} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				at := s.NewPlace()
				s.handOver()
				s.backUp(s.a, at, place.Whole)
				s.loseEveryPart()
				via := s.y
				if through {
					via = s.x
				}
				cure, ended := s.x.HungDisk(), false
				wait := s.Go(func() {
					s.Positive(s.restore(via, at))
					ended = true
				})
				s.Sleep(20 * time.Second)
				s.True(ended, "the restore waits for the hung disk")
				cure()
				wait()
				s.whole(s.a)
				s.unaided()
			})
		})
	}
}

func TestAHungDiskCostsARestoreOfManyDaysOneWait(t *testing.T) {
	play(t, func(s *story) {
		at := s.NewPlace()
		for days := range 30 {
			s.saveAged(time.Duration(days) * oneDay)
		}
		s.backUp(s.a, at, place.Whole)
		s.Sleep(time.Minute)
		s.loseEveryPart()
		cure, began := s.c.HungDisk(), s.World.Elapsed()
		s.Positive(s.restore(s.a, at))
		s.Less(s.World.Elapsed()-began, 20*time.Second)
		cure()
		s.unaided()
	}, partsOnly)
}

func TestABackupGoesOnBesideADiskThatHangsAsItBegins(t *testing.T) {
	for name, through := range map[string]bool{"of another node": false, "of the node that is called": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				for _, age := range []time.Duration{0, oneDay, 2 * oneDay} { // each member is the first holder of one, and must flush it
					s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-age), s.Series...)))
				}
				s.Converge()
				via := s.a
				if through {
					via = s.c
				}
				cure, began := s.c.HungDisk(), s.World.Elapsed()
				s.backUp(via, s.NewPlace(), place.Whole)
				s.Less(s.World.Elapsed()-began, 20*time.Second, "the backup waits for the hung disk")
				cure()
			})
		})
	}
}
