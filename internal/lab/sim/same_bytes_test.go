package sim_test

import (
	"testing"
	"time"
)

// These two stories leave the same disks and seals, and so must get the same answer. In both, b commits a write of a's and c misses it.
// Then b loses its disk and keeps its seal, and a starts with no seal on a disk that lacks the write.

func TestAnUnsavedWriteThatItsCoordinatorLostInAPowerCutIsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.cut(s.c, s.a, s.b)
		s.drop(calls(s.a, "ingest.forward"))
		onLogWrite(s.a, func() error {
			s.Sleep(time.Hour)
			return nil
		})
		wait := s.beginWrite(s.b)
		s.Sleep(20 * time.Millisecond)
		s.a.PowerCut()
		wait()
		s.wipeTheOnlyCopy()
		s.NotEmpty(s.Holes(s.a).Holes)
		s.refused(s.Hosts...)
	})
}

func TestASavedWriteThatItsCoordinatorLostToAnOldDiskIsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		image := s.a.Disk.Durable()
		s.saveOnTwo()
		s.a.PowerCut()
		s.a.RollBack(image)
		s.wipeTheOnlyCopy()
		s.NotEmpty(s.Holes(s.a).Holes)
		s.refused(s.Hosts...)
	})
}

func (s *story) wipeTheOnlyCopy() {
	s.b.Wipe()
	s.heal()
	s.awaitProven(s.b)
	s.awaitProven(s.a)
	s.Sleep(10 * time.Second)
}
