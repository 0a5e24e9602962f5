package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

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

// The backup has all that c knows, so the restored control lets c in. Both tenures have then gone on from the same records.
func TestKnownAStartThatARestoredControlLetsInMakesNoSuspectsOfTheOthers(t *testing.T) {
	bug.Fails(t, "restored-control-suspects-the-others", `a doubt, though only one node started`, func(t *testing.T) {
		play(t, func(s *story) {
			s.restoreControlAsCStarts(func() {})
			s.Empty(s.recordAt(s.a).Doubts, "a doubt, though only one node started")
		})
	})
}

func TestKnownAnOldDiskThatIsCutOffFromControlDoesNotVouchWhileTheRebuildWaits(t *testing.T) {
	bug.Fails(t, "cut-off-old-disk-vouches", `the old disk vouches`, func(t *testing.T) {
		play(t, func(s *story) {
			s.proveAnOldDisk(func() {})
			s.meetControl(time.Nanosecond)
			s.part(s.Control, s.b)
			s.Await("c has testified", s.c.Node.View.Bound)
			s.Sleep(2 * time.Second)
			s.Error(s.QueryAll(s.c, false), "the old disk vouches")
		})
	})
}
