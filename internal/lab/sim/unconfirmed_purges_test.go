package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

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
