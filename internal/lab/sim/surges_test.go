package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

func TestALargeNewTenantStopsNoWritesWhileItSpreads(t *testing.T) {
	const seconds, perSecond = 60, 2
	play(t, func(s *story) {
		tenant := s.Series[0].Tenant
		large := slices.DeleteFunc(slices.Clone(s.Series), func(o *rows.Series) bool { return o.Tenant != tenant })
		small := s.Series[slices.IndexFunc(s.Series, func(o *rows.Series) bool { return o.Tenant != tenant })]
		for i, o := range s.offer(seconds*perSecond*2, time.Second/perSecond/2, func(i int) error {
			via := s.Hosts[i/2%len(s.Hosts)]
			if i%2 == 0 {
				return s.Write(via, s.NewRows(s.World.Now(), large...))
			}
			return s.Write(via, s.NewRows(s.World.Now(), small))
		}) {
			s.NoError(o.err, "request %d", i)
			s.Less(o.took, time.Second, "request %d", i)
		}
		var holders int
		shards := s.Table().Overlapping(rows.TenantRange(tenant))
		for _, h := range s.Hosts {
			if slices.ContainsFunc(shards, func(r *quorum.Record) bool { return r.Member(h.ID) != nil }) {
				holders++
			}
		}
		s.Greater(holders, len(s.Hosts)/2, "the tenant has not spread")
	}, nodes(24), func(s *sim.Settings) {
		s.Tenants, s.SeriesPerTenant, s.Policy.SplitRowsPerSecond = 2, 200, 2
	})
}

// The simulator has no limit on CPU. Slow replication stands in for it, and the story counts what the members begin.
func TestMembersThatEveryRouterFloodsBeginLittleAndRecoverAtOnce(t *testing.T) {
	const writes, slowBy, flood = 180, 900 * time.Millisecond, 4 * time.Second
	play(t, func(s *story) {
		routers, large := s.outsiders(), s.Series[0]
		small := s.Series[slices.IndexFunc(s.Series, func(o *rows.Series) bool {
			return o.Tenant != large.Tenant && s.Table().At(o.Key) == s.Table().At(large.Key)
		})]
		s.Sleep(time.Second)
		lift := s.delay(slowBy, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		var sent int
		s.delay(0, func(p simnet.Packet) bool {
			if p.Method == "ingest.forward" && !p.Reply && p.Bytes > 150 {
				sent++
			}
			return false
		})
		var outcomes []outcome
		wait := s.Go(func() {
			outcomes = s.offer(writes, 2*time.Millisecond, func(i int) error {
				return s.Write(routers[i%len(routers)], s.NewRows(s.World.Now(), large))
			})
		})
		s.Sleep(slowBy / 2)
		s.Less(held(s.a)+held(s.b)+held(s.c), int64(writes/10), "writes begun")
		s.Sleep(flood / 2)
		began := s.World.Elapsed()
		s.NoError(s.Write(routers[0], s.NewRows(s.World.Now(), small)))
		s.Less(s.World.Elapsed()-began, time.Second+2*slowBy, "another tenant of the shard")
		s.Sleep(flood / 2)
		s.Less(sent, 3*writes, "shipments")
		lift()
		began = s.World.Elapsed()
		wait()
		s.Less(s.World.Elapsed()-began, 3*time.Second, "the recovery")
		for i, o := range outcomes {
			s.NoError(o.err, "request %d", i)
		}
	}, nodes(12), func(s *sim.Settings) { s.Tenants, s.SeriesPerTenant, s.Tuning.IntakeBytes = 200, 1, 1<<10 })
}

func TestWritesThatTakeTwoSecondsAreNotHeldBack(t *testing.T) {
	const seconds, perSecond, settling = 40, 60, 20
	play(t, func(s *story) {
		s.save(s.a)
		s.delay(2200*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
			return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
		})
		for i, o := range outcomes[settling*perSecond:] {
			s.NoError(o.err, "request %d", i)
		}
	})
}

// slowUnderLoad has writes take a time while the router has others under way, so that none shows by chance what one takes alone.
func (s *story) slowUnderLoad(to time.Duration) {
	const seconds, perSecond, settling = 60, 60, 45
	const before = 100 * time.Millisecond
	s.save(s.a)
	slowFrom := s.World.Elapsed() + 3*time.Second
	s.delay(before, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
	s.delay(to-before, func(p simnet.Packet) bool {
		return p.Method == "ingest.replicate" && !p.Reply && s.World.Elapsed() > slowFrom
	})
	outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
		return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
	})
	for i, o := range outcomes[settling*perSecond:] {
		s.NoError(o.err, "request %d", i)
	}
}

func TestWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong(t *testing.T) {
	play(t, func(s *story) { s.slowUnderLoad(2200 * time.Millisecond) })
}

func TestWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong(t *testing.T) {
	play(t, func(s *story) { s.slowUnderLoad(2850 * time.Millisecond) })
}
