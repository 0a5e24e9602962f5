package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories are of status in a cluster that is only busy, where it must not flicker.

func TestWritesOnTheirWayToAMemberLeaveThreeCopies(t *testing.T) {
	for name, save := range map[string]func(*shelved){
		"today": func(s *shelved) { s.save(s.a) },
		"late":  func(s *shelved) { s.saveLate(s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				s.requireSafe(s.a)
				s.delay(400*time.Millisecond, func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" && !p.Reply })
				save(s)
				s.requireSafe(s.a)
			})
		})
	}
}

func TestLateRowsThatComeDuringACountLeaveThreeCopies(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		// The members' answers about closed days are far apart, and each write is to a day that no stream has.
		s.delay(300*time.Millisecond, func(p simnet.Packet) bool { return p.To == s.a.Addr && p.Method == "keep.census" && !p.Reply })
		wait := s.Go(func() {
			for day := range 20 {
				s.Sleep(50 * time.Millisecond)
				s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -4-day), s.Series[0])))
			}
		})
		s.requireSafe(s.b)
		wait()
	})
}

func TestLateRowsOfAMoveLeaveThreeCopiesThoughTheLeaverHasGone(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.Await("a has no rows", func() bool { return held(s.a) == 0 })
		record := func() (moving bool, former int) {
			rec := s.b.Node.View.Table().At(s.Series[0].Key)
			return rec.Move != nil, len(rec.Former)
		}
		s.drop(fetches(s.a))
		join := s.delay(100*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "repair.survey" })
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the move has begun", func() bool { moving, _ := record(); return moving })
		for _, keeper := range []*sim.Host{s.x, s.y, s.z} {
			s.delay(time.Second, fetches(keeper))
		}
		s.saveLate(s.b)
		join()
		s.Await("the leaver has gone", func() bool { moving, former := record(); return !moving && former == 0 })
		s.requireSafe(s.b)
	}, nodes(15))
}

func TestStatusDoesNotConvergeJustBeforeAVerdict(t *testing.T) {
	play(t, func(s *story) {
		for lasts := time.Second; lasts <= 4*time.Second; lasts += 500 * time.Millisecond {
			cure := s.c.ReadOnlyDisk()
			for began := s.World.Elapsed(); s.World.Elapsed() < began+lasts; s.Sleep(200 * time.Millisecond) {
				s.save(s.a)
			}
			cure()
			s.Await("status has converged", func() bool { return s.Status(s.a).Converged })
			for range 100 {
				s.Sleep(100 * time.Millisecond)
				s.requireSafe(s.a)
			}
		}
	})
}
