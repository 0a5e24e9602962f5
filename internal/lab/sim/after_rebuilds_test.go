package sim_test

import (
	"testing"
	"time"
)

func TestNoRowWaitsForItsThirdCopyAfterARebuild(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.backfill(20 * time.Second)
		s.a.Wipe()
		s.a.Start()
		s.readyWithThreeCopies(s.a)
		for second := range 45 {
			if second == 20 { // balance moves seats about then
				s.NoError(s.Drain(s.c.ID, false))
			}
			s.save(s.b)
			s.saveLate(s.b)
			s.soon(6*time.Second, "all rows have three copies", func() bool { return s.Status(s.b).ThreeCopies })
			s.Sleep(time.Second)
		}
	})
}
