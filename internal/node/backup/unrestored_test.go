package backup_test

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// inANewHistory returns a site that has lost two days by being put back past a purge, and its one backup since.
func (s *scene) inANewHistory(floor int64) (site *cluster, newest string) {
	site = s.newCluster(threeDays...)
	site.purge("acme", floor)
	site.mustBackUp()
	site.putBack()
	site.saved = threeDays[:1]
	return site, site.mustBackUp()
}

func TestASupersededHistoryStaysUntilWhatARollbackTookIsRestored(t *testing.T) {
	play(t, func(s *scene) {
		site, _ := s.inANewHistory((firstDay + 2).Start())
		s.ErrorContains(s.expireSuperseded(), "the only copy")
		site.mustRestore("")
		s.Equal(threeDays, site.rows["other"])

		site.saved = threeDays
		site.mustBackUp()
		s.NoError(s.expireSuperseded())
		left, err := s.place.List(context.Background())
		s.NoError(err)
		s.Len(left.Backups, 1)
	})
}

func TestASupersededHistoryDoesNotStayForPurgedRows(t *testing.T) {
	play(t, func(s *scene) {
		site, _ := s.inANewHistory((firstDay + 3).Start())
		site.purge("other", (firstDay + 3).Start())
		site.mustBackUp()
		s.NoError(s.expireSuperseded())
		s.Zero(s.filesWith("other"))
	})
}

func TestOneHistoryLiftsNoMarkOfARestoreOfSeveral(t *testing.T) {
	play(t, func(s *scene) {
		_, newest := s.inANewHistory((firstDay + 2).Start())
		target := s.newCluster()
		target.onGive = func(extent.Day) error { return errors.New("interrupted") }
		_, err := target.restore("", "")
		s.Error(err)

		target.onGive = nil
		target.mustRestore(newest)
		s.Subset(target.marked("other"), threeDays[1:])
		target.mustRestore("")
		s.Equal(threeDays, target.rows["other"])
		s.Empty(target.record.Losses)
	})
}

func TestTheNewestBackupIsDamagedWithoutItsManifest(t *testing.T) {
	play(t, func(s *scene) {
		ctx, source := context.Background(), s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.purge("acme", (firstDay + 3).Start())
		s.NoError(s.place.Bucket.Delete(ctx, source.mustBackUp()+".backup"))

		verified, err := s.place.Verify(ctx, "")
		s.NoError(err)
		s.Equal(place.Damaged, verified.Backups[len(verified.Backups)-1].State)
		_, err = s.newCluster().restore("", "")
		s.ErrorContains(err, "is damaged")
		_, err = s.newCluster().restore(before, "")
		s.ErrorContains(err, "--include-deleted")

		source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Equal(map[string][]extent.Day{"other": threeDays}, s.allRowsOf(""))
	})
}

func TestAnEarlierReleasesNewestBackupIsDamagedWithoutItsManifest(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.purge("acme", (firstDay + 3).Start())
		newest := source.mustBackUp()
		for _, name := range []string{before + ".done", newest + ".done", newest + ".backup"} {
			s.disk.Delete(placeDir, name)
		}
		_, err := s.newCluster().restore("", "")
		s.ErrorContains(err, "is damaged")
		_, err = s.newCluster().restore(before, "")
		s.ErrorContains(err, "create an empty "+newest+".begun")

		s.disk.Put(placeDir, newest+".begun", nil)
		s.newCluster().mustRestore("")
	})
}

func TestAPlaceOnAFileSystemWithNoSyncIsRestored(t *testing.T) {
	play(t, func(s *scene) {
		id := s.newCluster(threeDays...).mustBackUp()
		s.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.SyncDir {
				return syscall.EINVAL
			}
			return nil
		})
		s.Equal(everyRow, s.allRowsOf(id))
	})
}

func TestTheMarksOfAPartialBackupSayThatNobodyAcceptedThem(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		play(t, func(s *scene) {
			source, target := s.newCluster(firstDay), s.newCluster()
			source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Accepted: accepted}}}
			target.mustRestore(source.mustBackUp())
			s.Equal(!accepted, target.record.Losses[0].Unrestored.Unaccepted)
		})
	}
}

func TestWhatARollbackTookOutlivesAFaultOfItsFile(t *testing.T) {
	for _, away := range []bool{false, true} {
		play(t, func(s *scene) {
			s.blockBytes = 1
			site := s.newCluster(threeDays...)
			_, first, err := s.place.Choose(t.Context(), site.mustBackUp())
			s.NoError(err)
			last := first.Files[len(first.Files)-1].Name
			intact := s.disk.Bytes(placeDir, last)
			site.saved = threeDays[:2]
			if away {
				s.disk.Delete(placeDir, last)
			} else {
				s.disk.Flip(placeDir, last, 9)
				_, err = s.place.Verify(t.Context(), "")
				s.NoError(err)
			}
			for night := range 3 {
				if site.mustBackUp(); away && night == 1 {
					s.disk.Put(placeDir, last, intact)
				}
				_ = s.expireToOne() // it may keep more
			}
			restored, err := site.restore("", "")
			s.NoError(err)
			if away {
				s.Equal(everyRow, site.rows)
				s.Empty(restored.Incomplete)
			} else {
				s.Equal(5, len(site.rows["acme"])+len(site.rows["other"]), "all but the damaged block")
				s.NotEmpty(restored.Incomplete)
			}
		})
	}
}

func TestABackupThatCannotReadTheLastManifestKeepsWhatARollbackTook(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.mustBackUp()
		manifest := site.mustBackUp() + ".backup"
		s.NoError(s.expireToOne())
		site.saved = threeDays[:1]
		s.disk.SetHook(func(op simdisk.Op) error {
			if op.Name == manifest {
				return syscall.EIO
			}
			return nil
		})
		site.mustBackUp()
		s.disk.SetHook(nil)
		s.NoError(s.expireToOne())
		s.Equal(threeDays, s.allRowsOf("")["acme"])
	})
}

func TestABackupFailsIfItCanReadNeitherTheLastManifestNorItsFiles(t *testing.T) {
	for earlier := range 2 {
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			for range earlier {
				site.mustBackUp()
			}
			manifest, file := site.mustBackUp()+".backup", s.firstDaysFile()
			s.NoError(s.expireToOne())
			s.disk.SetHook(func(op simdisk.Op) error {
				if op.Name == manifest || op.Name == file {
					return syscall.EIO
				}
				return nil
			})
			_, err := site.backUp()
			s.ErrorContains(err, file)
		})
	}
}
