package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// The old machines keep only c, so their command fails, but it has the higher version.
func TestAFailedCommandToReplacedControlMachinesTakesBackNoOther(t *testing.T) {
	for name, command := range map[string]admin.DeleteRequest{"an undo": undo, "a purge": deleteNow} {
		for _, retained := range []string{sim.Doomed, sim.Namesake} {
			t.Run(name+" and a retention for "+retained, func(t *testing.T) {
				playTenants(t, func(s *story) {
					s.NoError(s.DeleteTenant(hide))
					s.Sleep(time.Minute)
					old := s.ReplaceTwoControls(true)
					s.part(s.Control, s.Hosts...)
					s.Sleep(10 * time.Second) // for the old machines to confirm the rules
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
					s.Error(s.c.Do(func(ctx context.Context, n *node.Node) error {
						_, err := n.Admin.SetRetention(ctx, []string{retained}, 80*oneDay, false)
						return err
					}))
					s.Greater(s.c.Node.View.Tenants().Version, s.a.Node.View.Tenants().Version)
					s.heal()
					s.Sleep(time.Minute)
					s.onlyActive(old)
					for _, h := range s.Hosts {
						got := h.Node.View.Tenant(sim.Doomed)
						s.Equal([]any{want.Deletion == nil, want.Floor}, []any{got.Deletion == nil, got.Floor})
					}
					s.whole(s.Hosts...)
				}, nodes(6), func(s *sim.Settings) { s.Controls = 3 })
			})
		}
	}
}

// undoBesideAFailedCommand has only c hear of a retention for another tenant. Control is then put back, and confirms an undo.
// The two tables have the same version, unless more commands fail.
func (s *story) undoBesideAFailedCommand(failures int, beforeTheUndo func()) {
	s.NoError(s.DeleteTenant(hide))
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	s.part(s.Control, s.a, s.b)
	for range failures {
		s.Error(s.c.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.SetRetention(ctx, []string{sim.Namesake}, 80*oneDay, false)
			return err
		}))
	}
	s.heal()
	s.keepFromControl(s.c)
	s.Control.Restore(backup)
	beforeTheUndo()
	s.Sleep(10 * time.Second)
	s.NoError(s.DeleteTenant(undo))
}

func TestAFailedCommandWithTheVersionOfAnUndoDoesNotTakeItBack(t *testing.T) {
	for name, restart := range map[string]func(*story){
		"control restarts":        func(s *story) { s.Control.Kill(); s.Control.Start() },
		"control loses its store": (*story).loseControl,
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				s.undoBesideAFailedCommand(1, func() {})
				s.Equal(s.a.Node.View.ToldTenants().Version, s.c.Node.View.ToldTenants().Version)
				s.heal()
				liftA, liftB := s.keepFromControl(s.a), s.keepFromControl(s.b)
				restart(s)
				s.Sleep(3 * time.Second)
				liftA()
				liftB()
				s.Sleep(time.Minute)
				for _, h := range s.Hosts {
					s.Nil(h.Node.View.Tenant(sim.Doomed).Deletion, h.Addr)
				}
				s.whole(s.Hosts...)
			}, patientControl)
		})
	}
}

func TestAFailedCommandThatPeersHaveOverheardHidesNoLaterOne(t *testing.T) {
	playTenants(t, func(s *story) {
		s.undoBesideAFailedCommand(3, func() { s.a.Node.View.OverhearTenants(s.c.Node.View.Tenants().After(0)) })
		s.Greater(s.a.Node.View.Tenants().Version, s.a.Node.View.ToldTenants().Version)
		s.Nil(s.a.Node.View.Tenant(sim.Doomed).Deletion)
	}, patientControl)
}
