package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestANodeThatHasLeftAShardFlushesItWithoutALabelFile(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(fetches(s.zoneMate(s.a))) // so that a keeps its copy
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return s.seats(s.a) == 0 })
		s.Sleep(time.Second)
		for _, h := range []*sim.Host{s.a, s.b} {
			s.NoError(h.Flush())
			s.NotEmpty(h.Node.Store.Parts())
		}
		s.Empty(s.a.LabelFiles())
		s.NotEmpty(s.b.LabelFiles())
		s.whole(s.a, s.b)
		s.NoError(s.Drain(s.a.ID, true))
	}, nodes(6), lateFlushes, func(s *sim.Settings) { s.Tuning.BlockBytes = 64 })
}
