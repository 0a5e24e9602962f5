package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func busy(s *sim.Settings) { s.Busy = true }

func TestAHealEndsOnProcessorsThatRequestsKeepBusy(t *testing.T) {
	play(t, func(s *story) {
		for range 20 {
			s.save(s.a)
			s.NoError(s.a.Flush())
		}
		s.b.Wipe()
		s.b.AwaitServing()
		for began := s.World.Elapsed(); s.b.Node.Unready() != nil; s.Sleep(50 * time.Millisecond) {
			s.save(s.a)
			s.Less(s.World.Elapsed()-began, 5*time.Second, "the heal starves")
		}
		s.unaided()
	}, busy)
}

func TestOnlyBackgroundWorkGivesWay(t *testing.T) {
	play(t, func(s *story) {
		gaveWay := func(h *sim.Host, work func()) int {
			s.save(s.a)
			s.Sleep(500 * time.Millisecond)
			before := h.Process.GaveWay()
			work()
			return h.Process.GaveWay() - before
		}
		const times = 20
		often := func(f func()) func() {
			return func() {
				for range times {
					f()
				}
			}
		}
		s.GreaterOrEqual(gaveWay(s.a, func() { s.NoError(s.a.Flush()) }), 2*len(s.Series), "a flush, which encodes and indexes each series")
		s.GreaterOrEqual(gaveWay(s.b, often(func() { s.Status(s.a) })), times, "a peer's status")
		s.Less(gaveWay(s.a, often(func() { s.NoError(s.QueryAll(s.a, false)) })), times, "queries")
	}, busy, func(s *sim.Settings) { s.SeriesPerTenant = 1000 })
}
