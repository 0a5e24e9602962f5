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
