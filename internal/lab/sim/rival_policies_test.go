package sim_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// The old machines keep only c, so their command fails, but it has the higher version.
func TestAFailedCommandToReplacedControlMachinesTakesBackNoOther(t *testing.T) {
	for name, command := range map[string]adminapi.DeleteRequest{"an undo": undo, "a purge": deleteNow} {
		for _, retained := range []string{sim.Doomed, sim.Namesake} {
			for version, at := range versions {
				t.Run(name+" and a retention for "+retained+version, func(t *testing.T) {
					playTenants(t, func(s *story) {
						s.commandBesideOldMachines(command, func() {}, func() { s.failRetention(retained) })
					}, nodes(6), threeControls, at)
				})
			}
		}
	}
}

// The new control has only inherited its command, or has it from the nodes alone.
func TestACommandOutlivesItsControlAndARivalsChangeOfTheSamePolicy(t *testing.T) {
	for fate, end := range endsOfControl {
		for name, c := range map[string]struct {
			command adminapi.DeleteRequest
			rival   func(*story)
		}{
			"an undo and a retention": {undo, func(s *story) { s.failRetention(sim.Doomed) }},
			"an undo and a purge":     {undo, func(s *story) { s.Error(try(s.c, deleteNow)) }},
			"a deletion and an undo":  {hide, func(s *story) { s.Error(try(s.c, undo)) }},
		} {
			t.Run(fate+" after "+name, func(t *testing.T) {
				playTenants(t, func(s *story) {
					s.commandBesideOldMachines(c.command, func() { end(s) }, func() { c.rival(s) })
				}, nodes(6), threeControls)
			})
		}
	}
}

var (
	versions = map[string]setting{"@8": beforeTheFinish, "@9": func(*sim.Settings) {}}

	endsOfControl = map[string]func(*story){
		"control restarts":        func(s *story) { s.Control.Kill(); s.Control.Start() },
		"control loses its store": (*story).loseControl,
	}
)

func (s *story) failRetention(tenant string) {
	s.Error(s.c.Do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Admin.SetRetention(ctx, []string{tenant}, 80*oneDay, false)
		return err
	}))
}

// commandBesideOldMachines requires a command to the new control machines to stand, with no operator, after the old ones have failed one through c.
func (s *story) commandBesideOldMachines(command adminapi.DeleteRequest, beforeTheHeal, rival func()) {
	s.NoError(s.DeleteTenant(hide))
	s.Sleep(time.Minute)
	old := s.ReplaceTwoControls(true)
	s.part(s.Control, s.Hosts...)
	s.Sleep(10 * time.Second) // for the old machines to confirm the policies
	others := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.c })
	for _, h := range others {
		s.link(h, s.Control.Members[0].Addr, s.Control.Members[1].Addr, s.Control.Members[2].Addr)
	}
	s.part(old, others...)
	s.cut(s.c, others...)
	s.Sleep(30 * time.Second)
	s.NoError(s.DeleteTenant(command))
	want := s.a.Node.View.Tenant(sim.Doomed)

	s.spendEpochs(s.c, s.a.Node.View.Tenants().Version+100)
	rival()
	s.Greater(s.c.Node.View.Tenants().Version, s.a.Node.View.Tenants().Version)
	beforeTheHeal()
	s.heal()
	s.Sleep(time.Minute)
	s.onlyActive(old)
	for _, h := range s.Hosts {
		got := h.Node.View.Tenant(sim.Doomed)
		s.Equal([]any{want.Deletion == nil, want.Floor}, []any{got.Deletion == nil, got.Floor})
	}
	s.whole(s.Hosts...)
}

// undoBesideAFailedCommand has only c hear of a retention for another tenant. Control is then put back, and confirms an undo.
func (s *story) undoBesideAFailedCommand(failures int, beforeTheUndo func()) {
	s.NoError(s.DeleteTenant(hide))
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	s.part(s.Control, s.a, s.b)
	for range failures {
		s.failRetention(sim.Namesake)
	}
	s.heal()
	s.keepFromControl(s.c)
	s.Control.Restore(backup)
	beforeTheUndo()
	s.Sleep(10 * time.Second)
	s.NoError(s.DeleteTenant(undo))
}

func TestAFailedCommandWithTheVersionOfAnUndoDoesNotTakeItBack(t *testing.T) {
	for fate, end := range endsOfControl {
		for version, at := range versions {
			t.Run(fate+version, func(t *testing.T) {
				playTenants(t, func(s *story) {
					s.undoBesideAFailedCommand(3, func() {}) // two versions go to settling the policies
					s.Equal(s.a.Node.View.ToldTenants().Version, s.c.Node.View.ToldTenants().Version)
					s.heal()
					liftA, liftB := s.keepFromControl(s.a), s.keepFromControl(s.b)
					end(s)
					s.Sleep(3 * time.Second)
					liftA()
					liftB()
					s.Sleep(time.Minute)
					for _, h := range s.Hosts {
						s.Nil(h.Node.View.Tenant(sim.Doomed).Deletion, h.Addr)
					}
					s.whole(s.Hosts...)
				}, patientControl, at)
			})
		}
	}
}

func TestAFailedCommandThatPeersHaveOverheardHidesNoLaterOne(t *testing.T) {
	for version, at := range versions {
		t.Run("the undo stands"+version, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.undoBesideAFailedCommand(5, func() {
					s.a.Node.View.OverhearTenants(s.c.Node.View.Tenants().After(0))
					s.Greater(s.a.Node.View.Tenants().Version, s.a.Node.View.ToldTenants().Version)
				})
				s.Greater(s.c.Node.View.ToldTenants().Version, s.a.Node.View.ToldTenants().Version)
				s.Nil(s.a.Node.View.Tenant(sim.Doomed).Deletion)
			}, patientControl, at)
		})
	}
}

// Before it reaches control again, c has only its polls to tell it that its higher version was overruled.
func TestANodeWithARivalsPoliciesAnswersByTheCommandThatSucceeded(t *testing.T) {
	playTenants(t, func(s *story) {
		s.undoBesideAFailedCommand(5, func() { s.deafen(s.c) })
		s.NotNil(s.c.Node.View.ToldTenants().Of(sim.Doomed).Deletion)
		s.whole(s.c)
	}, patientControl)
}

// Control is put back, but cannot overrule c's deletion while it reaches only a.
func TestWhatOnlyAnotherTenuresPeerHidesIsRefused(t *testing.T) {
	playTenants(t, func(s *story) {
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		liftA, liftB := s.deafen(s.a), s.deafen(s.b)
		s.Error(try(s.c, hide))
		s.keepFromControl(s.c)
		s.Control.Restore(backup)
		liftA()
		s.Sleep(10 * time.Second)
		s.a.Node.View.OverhearTenants(s.c.Node.View.Tenants().After(0))
		s.ErrorContains(s.QueryAll(s.a, false), "unconfirmed")

		s.deafen(s.c)
		liftB()
		s.Sleep(30 * time.Second)
		s.whole(s.a, s.b)
	}, patientControl)
}

func TestARebuildThatOneNodeHeardOfTakesBackNoLaterUndo(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.cut(s.c, s.a, s.b)
		liftA, liftB := s.muteOnceTestified(s.a), s.muteOnceTestified(s.b)
		s.loseControl()
		s.awaitRebuilt(s.c)
		s.Sleep(time.Second)
		s.c.Isolate()
		s.Control.Restore(backup)
		liftA()
		liftB()
		s.Sleep(30 * time.Second)
		s.NoError(try(s.a, undo))
		s.Greater(s.c.Node.View.Tenants().Version, s.a.Node.View.Tenants().Version)
		s.Control.Wipe()
		s.heal()
		s.Control.Start()
		s.Sleep(time.Minute)
		for _, h := range s.Hosts {
			s.Equal(int64(math.MinInt64), h.Node.View.Tenant(sim.Doomed).SureFrom(), h.Addr)
		}
		s.NoError(s.DeleteTenant(undo)) // for the ledger
	}, patientControl)
}

// loseControlAndADisk leaves nothing to show that b's or c's disk is not an old copy, which would lack an undo that a had.
func (s *story) loseControlAndADisk() {
	s.cutPower()
	s.a.Wipe()
	s.loseControl()
	for _, h := range s.Hosts {
		h.Start()
	}
	s.awaitRebuilt(s.a)
	s.Converge()
}

func (s *story) confirm(dryRun bool) (reply adminapi.Tenants) {
	s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) (err error) {
		reply, err = n.Admin.ConfirmPolicies(ctx, nil, dryRun)
		return err
	}))
	return reply
}

// refusedAsUnconfirmed requires every node to refuse, or to mark, a query of the doomed tenant's rows from some age on.
func (s *story) refusedAsUnconfirmed(age time.Duration) {
	for _, h := range s.Hosts {
		req := query.Request{Tenant: sim.Doomed, MinTime: s.World.Now().Add(-age).UnixMilli(), MaxTime: math.MaxInt64}
		s.ErrorContains(s.Query(h, req), "unconfirmed")
		req.Partial = true
		s.Error(s.Query(h, req))
	}
}

func TestAnUnconfirmedDeletionRefusesQueriesAndPurgesNothing(t *testing.T) {
	for name, decide := range map[string]func(*story){
		"it is confirmed": func(s *story) {
			s.Contains(s.confirm(false).Message, sim.Doomed+": its deletion of")
			s.Sleep(30 * time.Second)
			s.Len(s.doomedHolders(), len(s.Hosts), "the grace begins again")
			s.Sleep(3 * time.Minute)
			s.Empty(s.doomedHolders())
		},
		"it is undone": func(s *story) {
			s.NoError(s.DeleteTenant(undo))
			s.Len(s.doomedHolders(), len(s.Hosts))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.NoError(s.DeleteTenant(hide))
				s.loseControlAndADisk()
				s.Contains(s.confirm(true).Message, "Dry run")
				s.Sleep(5 * time.Minute)
				s.refusedAsUnconfirmed(time.Hour)
				s.Contains(strings.Join(s.Status(s.b).Warnings, ""), "unconfirmed ("+sim.Doomed+")")
				s.ErrorContains(s.reopen(), "unconfirmed")
				decide(s)
				s.Empty(s.c.Node.View.Tenants().Unconfirmed())
				s.Equal("Every policy is confirmed.", s.confirm(false).Message)
			}, purgeInAMinute, patientControl)
		})
	}
}

func TestAnUnconfirmedRetentionRefusesOnlyTheDaysThatItHides(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.SetRetention(sim.Doomed, 10*oneDay))
		s.loseControlAndADisk()
		s.refusedAsUnconfirmed(20 * oneDay)
		recent := query.Request{Tenant: sim.Doomed, MinTime: s.World.Now().Add(-9 * oneDay).UnixMilli(), MaxTime: math.MaxInt64}
		s.NotContains(fmt.Sprint(s.Query(s.a, recent)), "unconfirmed")
		s.confirm(false)
		s.Equal(10*oneDay, s.b.Node.View.Tenant(sim.Doomed).Retention)
	}, patientControl)
}

func TestARebuildAfterAPowerCutConfirmsThePoliciesByItself(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.cutPower()
		s.loseControl()
		s.awaitAllProven()
		s.Sleep(100 * time.Second)
		s.True(s.a.Node.View.Tenant(sim.Doomed).DeletedForGood())
	}, purgeInAMinute)
}

// The undo cannot wait for c, and b's disk is old. So it succeeds beside a deletion that had succeeded too.
func TestTwoCommandsThatBothSucceededAreLeftToTheOperator(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.Sleep(time.Minute)
		s.a.Kill()
		s.Sleep(time.Second)
		backup, old := s.Control.Backup(), images(s.b)
		s.Control.Kill()
		s.Control.Start()
		s.Sleep(10 * time.Second)
		s.NoError(s.DeleteTenant(hide))
		s.b.RollBack(old[s.b])
		s.Control.Kill()
		s.a.PowerCut()
		s.b.PowerCut()
		s.c.Kill()
		s.Control.Restore(backup)
		s.startInTurn(s.a, s.b)
		s.NoError(s.DeleteTenant(undo))
		s.awaitAllProven()
		s.Sleep(10 * time.Second)
		s.refusedAsUnconfirmed(time.Hour)
		s.NoError(s.DeleteTenant(undo))
	}, patientControl)
}

// Only b heard that the rows were given up. For all that the rebuild can tell, other machines are purging them on c.
func TestRowsThatWereGivenUpAreSparedOnlyOnceEveryNodeHasHeard(t *testing.T) {
	playTenants(t, func(s *story) {
		liftA, liftC := s.deafen(s.a), s.deafen(s.c)
		s.Error(try(s.b, deleteNow))
		s.Control.Kill()
		liftA()
		liftC()
		s.loseControlAndADisk()
		s.Contains(s.confirm(true).Message, "an immediate purge")
		s.c.Stop()
		s.ErrorContains(try(s.b, undo), "may have reached "+string(s.c.ID))
		s.c.AwaitServing()
		s.NoError(s.DeleteTenant(undo))
		s.Sleep(time.Minute)
		s.Len(s.doomedHolders(), len(s.Hosts))
	}, patientControl)
}

func TestABackupIsToldOfAnUnconfirmedPolicyAndCutsNoneOfItsRows(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(hide))
		s.loseControlAndADisk()
		s.NoError(s.b.Do(func(ctx context.Context, n *node.Node) error {
			visible, err := n.Reader.Visible(ctx)
			s.Contains(fmt.Sprint(visible.Unconfirmed.List), "stemma tenants confirm")
			s.EqualValues(math.MinInt64, visible.Policies.Of(sim.Doomed).From())
			return err
		}))
	}, patientControl)
}

func TestTheUndoOfAnUnconfirmedDeletionSaysWhatIsPurgedAlready(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.DeleteTenant(deleteNow))
		s.loseControlAndADisk()
		s.Contains(s.confirm(true).Message, "no undo brings back its rows before")
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			rehearsal := undo
			rehearsal.DryRun = true
			reply, err := n.Admin.DeleteTenant(ctx, rehearsal)
			s.Contains(reply.Message, "were purged and stay gone")
			return err
		}))
		s.confirm(false)
	}, patientControl)
}

func TestADeletionAtOnceNamesTheUnconfirmedPolicyThatHoldsUpItsPurge(t *testing.T) {
	playTenants(t, func(s *story) {
		s.NoError(s.SetRetention(sim.Doomed, 10*oneDay))
		s.loseControlAndADisk()
		s.ErrorContains(try(s.a, deleteNow), "stemma tenants confirm")
		s.confirm(false)
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(time.Minute)
		s.Empty(s.doomedHolders())
	}, patientControl)
}
