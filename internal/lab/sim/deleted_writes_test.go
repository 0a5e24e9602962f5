package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// These stories are of a deleted tenant's rows that lie past the line of its purge.

// wouldTake does what the HTTP front does before it saves a row of the doomed tenant, some time ahead of the clock.
func (s *story) wouldTake(via *sim.Host, ahead time.Duration) (takes bool, err error) {
	err = via.Do(func(ctx context.Context, n *node.Node) error {
		batch := rows.NewBatch(1)
		batch.Add(rows.NewSeries(sim.Doomed, s.Series[0].Labels), s.World.Now().Add(ahead).UnixMilli(), 1, "")
		err := n.View.RenewPolicy(ctx, batch)
		takes = err == nil && n.View.Tenant(sim.Doomed).Deletion == nil
		return err
	})
	return takes, err
}

func TestANodeThatMissedADeletionTakesNoRowPastItsPurge(t *testing.T) {
	playTenants(t, func(s *story) {
		away := s.outsiders()[0]
		s.keepFromControl(away)
		hear := s.drop(calls(away, "member.tenants"))
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(70 * time.Second)
		s.Less(s.a.Node.View.Tenant(sim.Doomed).Floor, s.World.Now().Add(10*time.Minute).UnixMilli())
		_, err := s.wouldTake(away, 0)
		s.NoError(err, "the purge covers that row")
		_, err = s.wouldTake(away, 10*time.Minute)
		s.ErrorContains(err, "may have been deleted")
		hear()
		takes, err := s.wouldTake(away, 10*time.Minute)
		s.NoError(err)
		s.False(takes)
	}, nodes(4), patientControl)
}

func TestRowsAheadOfTheClockAreTakenWithControlAndAMemberDown(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Control.Kill()
		s.c.Isolate()
		for range 2 {
			s.Sleep(time.Minute)
			for _, via := range []*sim.Host{s.a, s.outsiders()[0]} {
				began := s.World.Elapsed()
				takes, err := s.wouldTake(via, 10*time.Minute)
				s.NoError(err)
				s.True(takes)
				s.Less(s.World.Elapsed()-began, 100*time.Millisecond)
			}
		}
		s.Control.Start()
	}, nodes(4), patientControl)
}

func TestUsageWarnsOfADeletedTenantsRowsPastItsPurge(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(2 * time.Minute)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(10*time.Minute), s.Series...)))
		s.Regexp(`may still have in .*\.log`, s.warnings())
		s.NoError(s.DeleteTenant(deleteNow))
		s.erasedInAMinute()
		s.Empty(s.warnings())
	})
}

func TestTwoFormerMembersDoNotConfirmEachOthersOldPolicies(t *testing.T) {
	playTenants(t, func(s *story) {
		key, away := rows.NewSeries(sim.Doomed, s.Series[0].Labels).Key, map[string]bool{}
		lift := s.drop(func(p simnet.Packet) bool { return away[p.From] != away[p.To] })
		apart := s.drop(func(p simnet.Packet) bool { return away[p.From] && away[p.To] })
		for _, h := range []*sim.Host{s.a, s.b} {
			away[h.Addr] = true
			s.Sleep(time.Minute)
			s.NotContains(s.Table().At(key).Voters(), h.ID)
		}
		s.NoError(try(s.c, deleteNow))
		s.Sleep(70 * time.Second)
		s.drop(calls(s.a, "member.records"))
		apart()
		_, err := s.wouldTake(s.a, 10*time.Minute)
		s.ErrorContains(err, "may have been deleted")
		lift()
		s.NoError(s.DeleteTenant(deleteNow))
	}, nodes(6))
}

// learnsByWriting requires a node that has missed the doomed tenant's policy to have it once it has saved rows.
// The HTTP front judges them by it before it replies.
func (s *story) learnsByWriting(via *sim.Host) {
	now := s.World.Now().UnixMilli()
	s.LessOrEqual(via.Node.View.Tenant(sim.Doomed).From(), now, "it has heard already")
	s.NoError(s.Write(via, s.Scrape()))
	s.Greater(via.Node.View.Tenant(sim.Doomed).From(), now, "it takes a row that no query shows")
}

func TestANodeThatMissedAReopeningTakesNoRowThatIsHidden(t *testing.T) {
	playTenants(t, func(s *story) {
		away := s.outsiders()[0]
		s.deafen(away)
		s.NoError(s.DeleteTenant(deleteNow))
		s.NoError(s.reopen())
		s.learnsByWriting(away)
	}, nodes(4), patientControl)
}

func TestAWriteBringsThePolicyThatItsCoordinatorHasMissedToo(t *testing.T) {
	playTenants(t, func(s *story) {
		away := s.outsiders()[0]
		s.deafen(away)
		s.deafen(s.c)
		s.NoError(try(s.a, hide))
		s.cut(away, s.a, s.b)
		s.learnsByWriting(away)
		s.heal()
		s.NoError(s.DeleteTenant(hide))
	}, nodes(9), patientControl)
}

func TestAWriteBringsThePolicyThroughARelay(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		router := s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return h != s.a })]
		s.deafen(router)
		s.drop(calls(router, "ingest.forward", "ingest.replicate"))
		s.NoError(try(s.a, hide))
		s.NotNil(s.callee("ingest.relay", func() { s.learnsByWriting(router) }))
		s.heal()
		s.NoError(s.DeleteTenant(hide))
	}, namesakes, wide, patientControl)
}

// refusesForGood reports whether the HTTP front would give a write of the doomed tenant a 403.
func (s *story) refusesForGood(via *sim.Host) (refuses bool) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		refuses = n.View.RenewDeletion(ctx, sim.Doomed) == nil && n.View.Tenant(sim.Doomed).Deletion != nil
		return nil
	}))
	return refuses
}

func TestANodeThatMissedAnUndoRefusesNoRowForGood(t *testing.T) {
	playTenants(t, func(s *story) {
		away := s.outsiders()[0]
		s.NoError(s.DeleteTenant(hide))
		s.keepFromControl(away)
		s.drop(func(p simnet.Packet) bool { return p.From == away.Addr && p.Method == "member.tenants" })
		s.Sleep(10 * time.Second)
		s.True(s.refusesForGood(away), "the members say so")
		s.NoError(try(s.a, undo))
		s.NotNil(away.Node.View.Tenant(sim.Doomed).Deletion, "it has heard already")

		hear := s.drop(calls(away, "member.tenants.shard"))
		s.False(s.refusesForGood(away))
		hear()
		s.Sleep(5 * time.Second)
		s.False(s.refusesForGood(away))
		s.Nil(away.Node.View.Tenant(sim.Doomed).Deletion)
		s.heal()
		s.NoError(s.DeleteTenant(undo))
	}, nodes(4), patientControl)
}
