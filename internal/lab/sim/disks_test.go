package sim_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func reserved(s *sim.Settings) { s.Tuning.ReserveBytes = 256 << 10 }

func TestAPartWithABadInodeIsReplaced(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.a.Kill()
		bad := s.a.Parts()[0]
		mend := bad.SpoilInode(syscall.EBADMSG)
		s.a.AwaitServing()
		s.Sleep(2 * time.Minute)
		s.False(slices.ContainsFunc(s.a.Node.Store.Parts(), func(p store.PartStatus) bool { return p.File == bad.Name && !p.Quarantined }))
		s.True(s.Status(s.a).Converged, "though the file can never be removed")
		// The node's own copy must be whole again, with no scrub and no reader.
		mend()
		s.a.Disk.Delete(sim.BucketDir, bad.Name)
		s.b.DeleteParts()
		s.c.DeleteParts()
		s.NoError(s.b.Scrub())
		s.NoError(s.c.Scrub())
		s.unaided()
	}, partsOnly, idleCompactor)
}

func TestRotBeneathTheCacheIsHealedBeforeAPowerCutShowsIt(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		for _, h := range s.Hosts {
			h.Parts()[0].RotBeneath(0)
			s.Sleep(80 * time.Second)
		}
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		for _, h := range s.Hosts {
			h.AwaitServing()
			s.NoError(h.Scrub())
		}
		s.unaided()
	}, partsOnly, func(s *sim.Settings) { s.Tuning.ScrubInterval = time.Minute })
}

func TestNoDescriptorsIsNoDamage(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		before := held(s.a)
		mend := s.a.RunOutOfDescriptors()
		for range 100 {
			s.Sleep(time.Second)
			s.Zero(s.a.Node.Store.Stats().Quarantined)
		}
		s.Equal(before, held(s.a))
		mend()
	}, partsOnly, func(s *sim.Settings) { s.Tuning.ScrubInterval = 20 * time.Second })
}

func TestAllDisksAreFullAndTheNodesRestart(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-24*time.Hour), s.Series...)))
		s.saveParts(1, s.Hosts...)
		s.save(s.a)
		for _, h := range s.Hosts {
			h.PowerCut()
			h.FillDisk()
		}
		for _, h := range s.Hosts {
			h.AwaitServing()
		}
		s.Sleep(5 * time.Second)
		s.whole(s.Hosts...)

		yesterday := s.a.Parts()[0].Day
		for _, h := range s.Hosts {
			s.Await("the old day has expired", func() bool { return h.Parts()[0].Day > yesterday })
		}
		for _, h := range s.Hosts {
			h.Disk.SetFaults(s.Disk)
		}
	}, reserved, partsOnly, func(s *sim.Settings) {
		s.Retention, s.ToMidnight, s.PurgeAfter = 24*time.Hour, time.Minute, time.Second
	})
}

func TestAFullDiskIsDrained(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.save(s.a)
		s.a.PowerCut()
		s.a.FillDisk()
		s.a.AwaitServing()
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the node has given up its rows", func() bool { return held(s.a) == 0 && len(s.a.Parts()) == 0 })
		s.a.Disk.SetFaults(s.Disk)
		s.NoError(s.Drain(s.a.ID, true))
	}, reserved, nodes(4))
}
