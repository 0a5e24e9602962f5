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

// No record of a's changes after the backup, so its disk shows no later time. c follows the old control, which is thus known.
func TestKnownARestartedWitnessShowsThatAnOldControlProvedAnOldDisk(t *testing.T) {
	bug.Fails(t, "restarted-witness-hides-the-branch", `the old disk is still proven`, func(t *testing.T) {
		play(t, func(s *story) {
			s.save(s.a)
			s.Sleep(time.Minute)
			s.part(s.Control, s.c)
			s.b.Stop()
			image, backup := s.b.Disk.Durable(), s.Control.Backup()
			s.awaitProven(s.b)
			s.save(s.a)
			s.Sleep(5 * time.Second)
			s.a.Kill()
			s.b.RollBack(image)
			s.b.Memory.Wipe()
			s.Control.Restore(backup)
			s.heal()
			s.awaitProven(s.b)
			s.Sleep(10 * time.Second)
			s.cut(s.a, s.b, s.c)
			s.loseControl()
			s.a.Start()
			s.awaitRebuilt(s.b)
			s.False(s.proven(s.b), "the old disk is still proven")
		})
	})
}

func TestKnownANodeThatWasDownForManyTenuresMakesNoSuspects(t *testing.T) {
	bug.Fails(t, "long-stopped-node-makes-suspects", `a doubt, though only one node started`, func(t *testing.T) {
		play(t, func(s *story) {
			s.restoreControlAsCStarts(func() {
				s.throttleTo(s.a, 1<<30)
				s.Sleep(5 * time.Second)
				s.c.Stop()
				for range 10 { // more tenures than one names
					s.Control.Restore(s.Control.Backup())
					s.Sleep(5 * time.Second)
				}
			})
			s.Empty(s.recordAt(s.a).Doubts, "a doubt, though only one node started")
		})
	})
}

func TestKnownANodeThatOnlyMissedARebuildReportsNoLostRows(t *testing.T) {
	bug.Fails(t, "paused-node-reports-lost-rows", `an intact disk is reported as old`, func(t *testing.T) {
		play(t, func(s *story) {
			s.save(s.a)
			backup := s.Control.Backup()
			s.b.Isolate()
			s.Sleep(2 * time.Minute)
			s.Control.Restore(backup)
			s.awaitRebuilt(s.a)
			s.unaided()
			s.Sleep(time.Minute)
			s.b.Stop()
			s.awaitProven(s.b)
			s.False(s.b.Node.Session.LostRows(), "an intact disk is reported as old")
		}, nodes(6))
	})
}
