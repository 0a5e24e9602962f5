package sim_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// These stories are of how a tenant's policy reaches nodes, and outlives control's data.

func TestANodeWithOldNewsNeitherShowsHiddenRowsNorHidesOthers(t *testing.T) {
	playTenants(t, func(s *story) {
		for _, deaf := range []*sim.Host{s.a, s.outsiders()[0]} {
			for _, change := range []func() error{
				func() error { return s.DeleteTenant(hide) },
				func() error { return s.DeleteTenant(undo) },
				func() error { return s.SetRetention(sim.Doomed, 2*oneDay) },
				func() error { return s.SetRetention(sim.Doomed, 30*oneDay) },
				func() error { return s.SetRetention(sim.Doomed, 0) },
			} {
				lift := s.deafen(deaf)
				s.NoError(change())
				s.Sleep(time.Millisecond)
				s.whole(deaf)
				lift()
				s.Sleep(10 * time.Second)
			}
		}
	}, nodes(4), patientControl)
}

func TestAPartialAnswerAdmitsTheTimesThatAnOldPolicyHides(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.deafen(s.a)
		s.NoError(s.DeleteTenant(undo))
		s.cut(s.a, s.b, s.c)
		s.refused(s.a)
	}, patientControl)
}

// partialAnswer asks for all of the doomed tenant's rows, and requires a gap.
func (s *story) partialAnswer(via *sim.Host) (answer query.Result) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) (err error) {
		answer, err = n.Reader.Select(ctx, query.Request{Tenant: sim.Doomed, MaxTime: math.MaxInt64, Partial: true})
		return err
	}))
	s.False(answer.Gaps.IsEmpty())
	return answer
}

func TestAPartialAnswerHasNoRowOfADeletedTenant(t *testing.T) {
	playTenants(t, func(s *story) {
		s.deafen(s.a)
		s.NoError(s.DeleteTenant(hide))
		s.cut(s.a, s.b, s.c)
		s.Empty(s.partialAnswer(s.a).Series, "the answer has rows of the deleted tenant")
	}, patientControl)
}

func TestAPartialAnswerGoesByThePoliciesThatControlHasNow(t *testing.T) {
	playTenants(t, func(s *story) {
		s.drop(calls(s.a, "member.tenants", "query."))
		s.drop(func(p simnet.Packet) bool {
			return p.To == s.a.Addr && p.Reply && p.Method != "control.tenants.present"
		})
		s.NotEmpty(s.partialAnswer(s.a).Series)
		s.NoError(s.DeleteTenant(hide))
		s.Nil(s.a.Node.View.Tenant(sim.Doomed).Deletion)
		s.Empty(s.partialAnswer(s.a).Series, "the answer has rows of the deleted tenant")
	}, patientControl)
}

// The asker's own shard has no quorum, and the other shards' polls answer after that.
func TestAPartialAnswerGoesByAPolicyThatItHearsOfLate(t *testing.T) {
	t.Run("within the first poll", func(t *testing.T) { hearOfAPolicyAfter(t, 4*time.Second) })
	t.Run("after it has ended", func(t *testing.T) { hearOfAPolicyAfter(t, 11*time.Second) })
}

func hearOfAPolicyAfter(t *testing.T, silence time.Duration) {
	playTenants(t, func(s *story) {
		keys := extent.Range{First: slices.MinFunc(s.Series, rows.Compare).Key, Last: slices.MaxFunc(s.Series, rows.Compare).Key}
		s.Await("the series are in several shards", func() bool {
			s.save(s.a)
			return len(s.Table().Overlapping(keys)) > 1
		})
		s.Sleep(3 * time.Minute)
		s.Converge()
		asker := s.Host(s.Table().At(keys.First).Members[0].Node)
		s.NoError(s.SetRetention(sim.Doomed, oneDay))
		s.deafen(asker)
		s.NoError(s.SetRetention(sim.Doomed, 0))
		polls, late := calls(asker, "query."), s.World.Elapsed()+silence
		s.drop(func(p simnet.Packet) bool { return polls(p) && s.World.Elapsed() < late })
		count := func(via *sim.Host) (count int) {
			s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
				gaps, err := n.Reader.Stream(ctx, query.Request{Tenant: sim.Doomed, MaxTime: math.MaxInt64, Partial: true}, func(series query.Series) error {
					count += series.Len()
					return nil
				})
				s.Empty(gaps.Strings())
				return err
			}))
			return count
		}
		first := count(asker)
		s.Positive(first)
		s.Equal(count(asker), first, "the old policy hid some rows")
	}, nodes(4), patientControl, restless)
}

// Such a node may serve no query, and must still take the writes of a tenant that is back.
func TestANodeThatIsCutOffFromControlHearsOfTenantsFromItsPeers(t *testing.T) {
	playTenants(t, func(s *story) {
		s.keepFromControl(s.a)
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.NotNil(s.a.Node.View.Tenant(sim.Doomed).Deletion)
		s.Equal([]string{s.a.Addr}, s.doomedHolders(), "a peer's word erases nothing")
	}, patientControl)
}

func TestANodeThatWaitsForControlHidesADeletedTenant(t *testing.T) {
	playTenants(t, func(s *story) {
		s.a.Kill()
		s.NoError(s.DeleteTenant(hide))
		s.Control.Kill()
		s.a.Start()
		s.Sleep(2 * time.Second)
		s.whole(s.a)
		s.Control.Start()
	})
}

// Otherwise two members that have just started could answer a poll, and neither know of a deletion.
func TestAStartKnowsThePoliciesBeforeItsFirstHeartbeat(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.a.Stop()
		s.drop(calls(s.a, "control.beat", "control.lookup", "control.propose", "member.tenants"))
		s.a.AwaitServing()
		s.NotNil(s.a.Node.View.Tenant(sim.Doomed).Deletion)
	})
}

// The joiner's request for its seat is on its way while the deletion is made.
func TestNobodyTakesASeatWithoutTheTenantsPolicies(t *testing.T) {
	playTenants(t, func(s *story) {
		joiner, asked := s.outsiders()[0], false
		proposal := calls(joiner, "control.propose")
		s.delay(time.Second, func(p simnet.Packet) bool {
			asked = asked || (proposal(p) && joiner.Node.View.Table().At(s.Series[0].Key).Joining(joiner.ID))
			return proposal(p)
		})
		s.drop(calls(joiner, "member.tenants"))
		s.drop(func(p simnet.Packet) bool {
			return asked && p.To == joiner.Addr && strings.HasPrefix(p.Method, "control.") && p.Method != "control.drain"
		})
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("it asks for its seat", func() bool { return asked })
		s.NoError(try(s.b, hide))
		s.Sleep(5 * time.Second)
		s.False(s.seated(joiner))
		s.heal()
		s.Await("it is seated", func() bool { return s.seated(joiner) })
		s.NoError(s.DeleteTenant(undo))
	}, nodes(4), patientControl)
}

func TestADeletionSurvivesTheLossOfControlsData(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.SetRetention(sim.Namesake, 0))
		s.Sleep(10 * time.Minute) // which control counts, and its successor does not
		lift := s.deafen(s.c)
		s.NoError(s.DeleteTenant(hide))
		s.Sleep(45 * time.Second)
		s.a.Stop()
		s.b.Stop()
		s.b.AwaitServing()
		s.Control.Wipe()
		s.Control.Start()
		lift()
		s.awaitRebuilt(s.b)
		s.awaitRebuilt(s.c)
		s.whole(s.b, s.c)

		s.Sleep(40 * time.Second) // the grace has begun again
		s.NoError(s.DeleteTenant(undo))
		s.a.AwaitServing()
		s.unaided()

		s.NoError(s.DeleteTenant(hide))
		s.Control.Wipe()
		s.Control.Start()
		s.Sleep(100 * time.Second)
		s.True(s.a.Node.View.Tenant(sim.Doomed).DeletedForGood(), "and it ends")
	}, purgeInAMinute, patientControl)
}

func TestADeletionSurvivesAnOldCopyOfControlAndARestartOfEveryNode(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		for _, h := range s.Hosts {
			h.Kill()
		}
		s.Control.Restore(backup)
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Converge()
		s.True(s.a.Node.View.Tenant(sim.Doomed).DeletedForGood())
	})
}

func TestANodeThatAloneHearsOfADeletionErasesNothing(t *testing.T) {
	playTenants(t, func(s *story) {
		lifts := []func(){s.deafen(s.b), s.deafen(s.c)}
		s.ErrorContains(try(s.a, deleteNow), "too few nodes")
		s.Sleep(time.Minute)
		s.CheckDisks()
		s.rebuildWithoutA(func() { lifts[0](); lifts[1]() })
		s.whole(s.b, s.c)

		// The first rebuild has overruled what a remembers.
		s.Control.Wipe()
		s.a.Start()
		s.Control.Start()
		s.awaitRebuilt(s.a)
		s.Sleep(time.Minute)
		s.unaided()
	}, patientControl)
}

// With most shards told, a rebuild would hear of the deletion. A query of this tenant might not.
func TestADeletionIsNotConfirmedWhileTwoMembersOfItsShardLackIt(t *testing.T) {
	playTenants(t, func(s *story) {
		s.deafen(s.b)
		s.deafen(s.c)
		s.ErrorContains(try(s.a, hide), "too few nodes")
		s.heal()
		s.NoError(s.DeleteTenant(undo))
	}, nodes(9), patientControl)
}

func TestADelayedDeletionDoesNotOverturnItsUndo(t *testing.T) {
	playTenants(t, func(s *story) {
		var basis wire.TenantChange
		basis.Action, basis.Names, basis.Basis = wire.DeleteTenantNow, []string{sim.Doomed}, s.a.Node.View.Tenants().Version
		s.NoError(s.DeleteTenant(hide))
		s.NoError(s.DeleteTenant(undo))
		s.ErrorIs(s.a.Do(func(ctx context.Context, n *node.Node) error {
			_, err := member.CallControl(ctx, n.Session, wire.ChangeTenants, &basis)
			return err
		}), wire.ErrPolicyChanged)
		s.whole(s.Hosts...)
	})
}

func TestStatusDoesNotConvergeWhileANodeCannotConfirmADeletion(t *testing.T) {
	playTenants(t, func(s *story) {
		s.keepFromControl(s.c)
		s.Control.Kill()
		s.Control.Start()
		s.Sleep(5 * time.Second)
		s.True(s.Status(s.a).Converged)
		s.NoError(s.DeleteTenant(hide))
		s.Equal([]string{"control has restarted, and has yet to tell " + string(s.c.ID) + " of a deletion or retention"}, s.Status(s.a).Reasons)
		s.ErrorContains(s.QueryAll(s.c, false), "unconfirmed")
		s.unaided()
	}, patientControl)
}
