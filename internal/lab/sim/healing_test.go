package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

func TestANodeSaysThatItIsHealingUntilItHasCaughtUp(t *testing.T) {
	play(t, func(s *story) {
		s.missDays(80)
		s.delay(5*time.Second, fetches(s.c))
		s.c.AwaitServing()
		s.Sleep(4 * time.Second)
		s.save(s.a)
		s.True(s.a.Node.Endpoint.Healing(s.c.ID))
		s.False(s.a.Node.Endpoint.Healing(s.b.ID), "a source is not healing")
		s.heal()
		s.awaitHealed()
		s.Sleep(5 * time.Second)
		s.save(s.a)
		s.False(s.a.Node.Endpoint.Healing(s.c.ID))
	}, partsOnly, idleCompactor)
}

func TestRequestsGoRoundAHealingMember(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(5 * time.Second)
		router := s.outsiders()[0]
		for _, healing := range []*sim.Host{s.a, s.b, s.c} {
			healing.Node.Endpoint.SayHealing(5 * time.Second)
			s.save(router) // a node that the router calls tells it so
			s.whole(router)
			var chosen int
			s.drop(func(p simnet.Packet) bool {
				if p.To == healing.Addr && !p.Reply && p.Method == "ingest.forward" {
					chosen++
				}
				return false
			})
			for range 10 {
				s.save(router)
				s.whole(router)
			}
			s.Zero(chosen)
			s.drop(func(p simnet.Packet) bool { return calls(healing, "ingest.replicate")(p) })
			s.save(healing) // it could not be saved if the node coordinated it
			s.heal()
			s.Sleep(20 * time.Second)
		}
	}, nodes(9), settled, func(s *sim.Settings) { s.SeriesPerTenant = 2 })
}

func TestANodeThatHasJustStartedIsChosenLast(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(15 * time.Second)
		s.c.Kill()
		s.c.Start()
		s.c.AwaitServing()
		s.Sleep(200 * time.Millisecond)
		s.NotNil(s.callee("ingest.forward", func() { s.save(s.c) }), "it coordinated its own client's write")
		s.NotNil(s.callee("query.read", func() { s.whole(s.c) }), "it read for its own client")
		s.Equal(rpc.Cold, s.a.Node.Endpoint.Score(s.c.ID))
		s.Sleep(5 * time.Second)
		s.Nil(s.callee("ingest.forward", func() { s.save(s.c) }))
	})
}

func TestAWipedNodeOfThreeIsRefilledAtOnceWhileLateRowsArrive(t *testing.T) {
	play(t, func(s *story) {
		s.missDays(10)
		s.awaitHealed()
		s.Sleep(time.Minute)
		s.c.Kill()
		s.c.Wipe()
		s.saveHours(0, 3)
		for day := range 20 {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3-day), s.Series...)))
		}
		s.True(s.a.Node.Store.Backfilling(s.a.Node.View.PastDays().Open))
		began := s.World.Now()
		s.awaitHealed()
		s.Less(s.World.Now().Sub(began), 5*time.Second)
	}, idleCompactor, func(s *sim.Settings) { s.Tuning.SyncInterval, s.Tuning.BlockBytes = 15*time.Second, 200 })
}

func TestOneStatusSeesABriefRepairThroughAndCountsNothingMeanwhile(t *testing.T) {
	play(t, func(s *story) {
		s.fillDays(5)
		s.c.Kill()
		s.save(s.a)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
		s.Sleep(3 * time.Second)
		s.delay(300*time.Millisecond, fetches(s.c))
		s.c.Start()
		s.c.AwaitServing()
		reports := s.countCalls("admin.report")
		answered := s.Go(func() { s.True(s.Status(s.a).ThreeCopies) })
		s.Sleep(200 * time.Millisecond)
		s.Zero(*reports)
		answered()
	})
}

func TestStatusDoesNotWaitLongForARepairThatHangs(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.save(s.a)
		s.drop(fetches(s.c))
		s.c.Start()
		s.c.AwaitServing()
		for _, limit := range []time.Duration{1500 * time.Millisecond, 600 * time.Millisecond} {
			began := s.World.Elapsed()
			s.False(s.Status(s.a).ThreeCopies)
			s.Less(s.World.Elapsed()-began, limit)
			s.Sleep(2 * time.Second)
		}
	})
}

func TestStatusCountsThePastDaysOfThreeHoldersThatDiffer(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
		s.Sleep(3 * time.Second)
		s.drop(fetches(s.c))
		s.c.Start()
		s.c.AwaitServing()
		s.Sleep(3 * time.Second)
		s.False(s.Status(s.a).ThreeCopies)
	})
}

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
