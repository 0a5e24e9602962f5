package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// backfill writes one closed day after another, a few seconds of requests for each, and goes back to the first after a month.
func (s *shelved) backfill(d time.Duration) {
	const daySeconds, days = 4, 30
	for second := range int(d / time.Second) {
		at := s.World.Now().AddDate(0, 0, -4-second/daySeconds%days)
		s.NoError(s.Write(s.a, s.NewRows(at, s.Series...)))
		s.Sleep(time.Second)
	}
}

// keptOnly reports whether x, y and z have all that was written, and the members nothing.
func (s *shelved) keptOnly() bool {
	all := s.a.Node.Store.Known(extent.All, extent.MinDay, s.a.Node.View.PastDays().Open-1)
	for _, h := range []*sim.Host{s.x, s.y, s.z} {
		if len(all.Subtract(closedRows(h))) > 0 {
			return false
		}
	}
	return len(closedRows(s.a))+len(closedRows(s.b))+len(closedRows(s.c)) == 0
}

func TestABackfillIsCopiedInBlocksOnceItHasEnded(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		before, byID := closedRows(s.x), 0
		defer s.drop(func(p simnet.Packet) bool {
			if calls(s.x, "repair.writes", "repair.flush")(p) {
				byID++
			}
			return false
		})()
		s.backfill(2 * time.Minute)
		s.Equal(before, closedRows(s.x), "the keepers wait")
		s.whole(s.Hosts...)
		s.Sleep(time.Minute)
		s.True(s.keptOnly())
		s.Zero(byID)
	}, func(s *sim.Settings) { s.Tuning.KeepLog = 0 })
}

func TestALongBackfillIsHandedOverAsItGoes(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		before := closedRows(s.x)
		s.backfill(6 * time.Minute)
		s.Greater(len(closedRows(s.x)), len(before))
	})
}

func TestABackfillOnTwoMembersIsNotWaitedFor(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.backfill(20 * time.Second)
		before := closedRows(s.x)
		s.cut(s.c, s.a, s.b)
		s.backfill(time.Minute)
		s.Greater(len(closedRows(s.x)), len(before))
		s.heal()
	})
}
