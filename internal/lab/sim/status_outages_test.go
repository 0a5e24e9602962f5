package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

func TestStatusCountsTheShardsThatRefuse(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.Kill()
		s.Zero(s.Status(s.a).Refusing)
		s.save(s.a)

		s.c.Kill()
		status := s.Status(s.a)
		s.Equal(admin.Refusing{Writes: status.Shards, Queries: status.Shards}, status.Refusing)
		s.Error(s.Write(s.a, s.Scrape()))
		s.refused(s.a)

		s.c.AwaitServing()
		s.Await("nothing is refused", func() bool { return s.Status(s.a).Refusing == admin.Refusing{} })
		s.save(s.a)
		s.whole(s.a)
	})
}

func TestStatusWarnsOfAControlProcessThatIsDown(t *testing.T) {
	play(t, func(s *story) {
		s.Empty(s.Status(s.a).Warnings)
		s.Control.Members[1].Process.Pause()
		s.Control.Elect()
		s.Sleep(5 * time.Second)
		warnings := s.Status(s.a).Warnings
		s.Len(warnings, 1)
		s.Contains(warnings[0], "control process c1 is down (it does not answer), so 2 of 3 are up")
		s.Control.Members[1].Process.Resume()
		s.Control.Elect()
	})
}
