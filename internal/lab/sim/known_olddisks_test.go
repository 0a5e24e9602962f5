package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownADeletionIsUndoneAfterAPowerCutWhileANodeStaysAway(t *testing.T) {
	bug.Fails(t, "undo-waits-for-an-absent-node", `the undo is refused`, func(t *testing.T) {
		playTenants(t, func(s *story) {
			s.NoError(s.DeleteTenant(hide))
			s.cutPower()
			s.Control.Start()
			s.startInTurn(s.a, s.b)
			s.Sleep(5 * time.Minute)
			s.NoError(try(s.a, undo), "the undo is refused")
			s.NoError(s.DeleteTenant(undo))
		}, purgeInAMinute)
	})
}

func TestKnownALoneForeignDiskInItsOldPlaceDoesNotNameTheCluster(t *testing.T) {
	bug.Fails(t, "lone-foreign-disk-names-the-cluster", `the empty nodes have another cluster's identity`, func(t *testing.T) {
		play(t, func(s *story) {
			stranger := s.foreigner(s.a)
			stranger.Addr = s.a.Addr
			s.drop(calls(s.b, "repair."))
			s.drop(calls(s.c, "repair."))
			s.b.Wipe()
			s.c.Wipe()
			s.cutPower()
			s.loseControl()
			s.startInTurn(s.b, s.c, stranger)
			s.Sleep(30 * time.Second)
			stranger.Kill()
			s.False(s.b.Serving() && s.b.Node.Endpoint.Cluster() != 0, "the empty nodes have another cluster's identity")
		})
	})
}
