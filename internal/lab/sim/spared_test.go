package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// rollBackAPurge purges the doomed tenant, puts the site back to before that, and returns a's disk from after it.
func (s *story) rollBackAPurge() (purged *simdisk.Disk) {
	var images []*simdisk.Disk
	for _, h := range s.Hosts {
		s.NoError(h.Flush())
	}
	s.Sleep(time.Minute)
	for _, h := range s.Hosts {
		images = append(images, h.Disk.Durable())
	}
	backup := s.Control.Backup()
	s.NoError(s.DeleteTenant(deleteNow))
	s.Sleep(time.Minute)
	s.Empty(s.doomedHolders())
	purged = s.a.Disk.Durable()
	s.cutPower()
	for i, h := range s.Hosts {
		h.Disk.Restore(images[i])
	}
	s.Control.Restore(backup)
	s.startAll(s.Hosts...)
	s.Sleep(time.Minute)
	s.Len(s.doomedHolders(), len(s.Hosts))
	return purged
}

func TestADiskFromAfterAPurgeNeitherRepeatsItNorHidesWhatItLacks(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"control keeps its data": func(s *story) { s.Control.Start() },
		"control loses its data": (*story).loseControl,
	} {
		t.Run(name, func(t *testing.T) {
			playTenants(t, func(s *story) {
				purged := s.rollBackAPurge()
				s.cutPower()
				s.a.RollBack(purged)
				meanwhile(s)
				s.startAll(s.Hosts...)
				s.Sleep(5 * time.Minute)
				s.Subset(s.Holders(sim.Doomed, math.MaxInt64), []string{s.b.Addr, s.c.Addr}, "the purge has spread")
				s.NotNil(s.b.Node.View.Tenant(sim.Doomed).Unconfirmed)

				s.NoError(s.DeleteTenant(adminapi.DeleteRequest{Name: sim.Doomed, Undo: true}))
				s.Sleep(time.Minute)
				s.Len(s.doomedHolders(), len(s.Hosts), "a has not fetched the rows again")
			}, partsOnly)
		})
	}
}

func TestANodeThatRanOnWhileADeletionOfSeriesWasRolledBackFetchesTheirRows(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.Sleep(time.Minute)
		imageB, imageC, backup := s.b.Disk.Durable(), s.c.Disk.Durable(), s.Control.Backup()
		deletion := s.DeleteMarker()
		name := s.Series[0].Tenant
		s.NoError(s.CleanSeries(s.a, name))
		s.Empty(s.a.FilesWith(sim.Marker))

		s.b.PowerCut()
		s.c.PowerCut()
		s.b.Disk.Restore(imageB)
		s.c.Disk.Restore(imageC)
		s.Control.Restore(backup)
		s.startAll(s.b, s.c)
		s.Sleep(time.Minute)
		s.dismiss()
		s.NoError(s.UndoSeries(deletion))
		s.unaided()
	}, partsOnly, oneControl, patientControl, func(s *sim.Settings) { s.SeriesDeletions = true })
}

// takeBackAPurge has a rebuild deny a purge of the marker that only a remembers. That disk has the last copy of rows
// of the other series. If merged, those share a part with a write that c has too, with the marker's row still in it.
func (s *story) takeBackAPurge(merged bool) *sim.Deletion {
	s.saveParts(1, s.Hosts...)
	s.c.Kill()
	s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[1:]...)))
	s.NoError(s.a.Flush())
	if merged {
		s.compact(s.a)
	}
	return s.purgeAndForgetIt()
}

// purgeAndForgetIt purges the marker while c is away, and then loses the disks of b and of control.
func (s *story) purgeAndForgetIt() *sim.Deletion {
	deletion := s.DeleteMarker()
	s.Error(s.CleanSeries(s.a, s.Series[0].Tenant), "c cannot show that it has erased them")
	s.Sleep(time.Minute)

	s.cutPower()
	s.b.Wipe()
	s.loseControl()
	s.startAll(s.Hosts...)
	s.Sleep(time.Minute)
	s.Empty(s.Holes(s.a).Holes)
	s.dismiss()
	return deletion
}

func TestAPurgeThatIsTakenBackCostsNoOtherRows(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"confirmed":         func(s *story) { s.takeBackAPurge(false); s.confirm(false) },
		"confirmed, merged": func(s *story) { s.takeBackAPurge(true); s.confirm(false) },
		"undone":            func(s *story) { s.NoError(s.UndoSeries(s.takeBackAPurge(false))) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				tell(s)
				s.unaided()
			}, partsOnly, func(s *sim.Settings) { s.SeriesDeletions = true })
		})
	}
}
