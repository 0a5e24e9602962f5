package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// In each of these stories, only one of two guards that usually overlap can act.

// A wiped keeper has no missing file to keep it on the record.
func TestH8AWipedFormerKeeperStaysListedUntilItsCopyIsMadeUp(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.starve(s.Hosts...)
		s.shelve(s.x, s.y, s.c)
		s.z.Wipe()
		s.z.PowerCut()
		s.z.AwaitServing()
		s.Sleep(time.Minute)
		s.Equal([]quorum.NodeID{s.z.ID}, s.shelf().Former)
	})
}

// A seal whose disk has been away says no more than that disk does.
func TestRule15AReturnedDiskThatIsAheadRebuildsNothing(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(time.Second)
		before, backup, old := s.Table(), s.Control.Backup(), images(s.Hosts...)
		for range 2 * len(s.Hosts) { // each start is a new epoch
			s.a.Stop()
			s.a.AwaitServing()
		}
		s.Sleep(time.Second)
		s.a.Kill()
		s.a.Disk.Remount()
		for _, h := range s.allBut(s.a) {
			h.RollBack(old[h])
			h.PowerCut()
		}
		s.Control.Restore(backup)
		s.startAll(s.Hosts...)
		s.awaitAllProven()
		for i, r := range s.a.Node.View.Table() {
			if before[i].Involves(s.a.ID) {
				s.NotEmpty(r.Doubts)
			} else {
				s.Equal(before[i], r)
			}
		}
	}, nodes(6))
}

// The node merges the writes of any seal by itself, but abandons none without control's word.
func TestRule12ASealThatIsAheadOfControlAbandonsWhatWasNotPromised(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(time.Minute)
		backup, image := s.Control.Backup(), s.a.Disk.Durable()
		for _, h := range s.allBut(s.a) {
			s.drop(calls(h, "control.")) // so that they see nothing which the copy lacks
		}
		s.Sleep(5 * time.Second)
		s.a.Kill()
		s.awaitProven(s.a)
		s.drop(calls(s.a, "ingest."))
		for _, h := range s.Hosts {
			s.drop(fetches(h))
		}
		wait := s.beginWrite(s.a)
		s.a.RollBack(image)
		wait()
		s.Control.Restore(backup)
		s.heal()
		s.b.PowerCut()
		s.awaitAllProven()
		s.noHole()
	})
}

// The keepers hold nothing, so they have no copy to make up.
func TestH8AFormerKeeperWhoseMissingFilesAreTheLastCopyStaysListed(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.starve(s.Hosts...)
		s.loseEveryPart()
		s.shelve(s.x, s.y, s.c)
		s.Sleep(time.Minute)
		s.Equal([]quorum.NodeID{s.z.ID}, s.shelf().Former)
	})
}
