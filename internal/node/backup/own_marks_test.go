package backup_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// showMarks brings the outline up to date with the records.
func (c *cluster) showMarks() {
	c.outline.Lost = backup.LostIn(quorum.Table{&c.record}, c.outline.Cluster)
}

// unproven is a cluster whose members cannot vouch yet.
type unproven struct{ *cluster }

func (u unproven) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	needs, err := u.cluster.Survey(ctx, h)
	needs.Unvouched = true
	return needs, err
}

func TestASiteThatWasPutBackIsMarkedBeforeItsMembersVouch(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the last writes on a and b are in doubt"}}}
		id := site.mustBackUp()
		site.putBack()
		site.saved, site.doubts = nil, nil
		site.showMarks()
		_, err := backup.Restore(t.Context(), s.place, unproven{site}, backup.Request{Backup: id, MaxTime: math.MaxInt64}, func(int64) {})
		s.NoError(err)
		s.Equal(threeDays[:1], site.marked("acme"))
	})
}

func TestABackupOfAnEarlierReleaseLiftsNoLossThatItCouldNotHandOn(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		earlier, later := site.mustBackUp(), site.mustBackUp() // they name no tenure
		site.saved = nil
		site.record.Mark(quorum.Loss{MinTime: firstDay.Start(), MaxTime: firstDay.End(), Unrestored: &quorum.Unrestored{
			Restore: quorum.Restore{Source: site.outline.Cluster, Backup: earlier}, Keys: extent.Ranges{extent.All},
		}})
		site.showMarks()
		site.mustRestore(later)
		s.Equal(threeDays[:1], site.marked("acme"))
	})
}

func TestABackupAmidARestoreLeavesNoLastingMark(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		first := site.mustBackUp()
		site.saved, site.onGive = nil, func(extent.Day) error { return errors.New("interrupted") }
		site.showMarks()
		_, err := site.restore(first, "")
		s.Error(err)

		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "they are being restored"}}}
		amid := site.mustBackUp()
		site.putBack()
		site.doubts, site.onGive = nil, nil
		site.showMarks()
		site.mustRestore(amid)
		s.Equal(threeDays[:1], site.marked("acme"), "it may lack the first one's rows")

		site.saved = threeDays
		site.showMarks()
		site.mustRestore(first)
		s.Equal(threeDays[:1], site.marked("acme"), "the gap names no writes")
		_, err = backup.Abandon(t.Context(), site, "", false)
		s.NoError(err)
		s.Empty(site.record.Losses)
	})
}

func TestAnEarlierBackupLiftsNoMarkOfOneThatNamesNoTenure(t *testing.T) {
	// The tenures of the two backups, and of the restores.
	for _, tenures := range [][3]uint64{{0, 0, 0}, {1, 0, 2}} {
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			var ids []string
			for i, day := range threeDays[:2] {
				site.outline.Tenure, site.outline.Ended = tenures[i], nil
				site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "no member answered"}}}
				ids = append(ids, site.mustBackUp())
			}
			site.saved, site.doubts, site.outline.Tenure, site.outline.Ended = nil, nil, tenures[2], nil
			for _, id := range []string{ids[0], ids[1], ids[0]} {
				site.showMarks()
				site.mustRestore(id)
			}
			s.Equal(threeDays[:2], site.marked("acme"))
		})
	}
}

// beginRestore runs one that ends before it has given a row.
func (c *cluster) beginRestore(id string) {
	c.onGive = func(extent.Day) error { return errors.New("interrupted") }
	c.showMarks()
	_, err := c.restore(id, "")
	c.Error(err)
	c.onGive = nil
	c.showMarks()
}

func TestOneHistoryLiftsNoMarkOfARestoreOfSeveralInItsOwnSite(t *testing.T) {
	play(t, func(s *scene) {
		site, newest := s.inANewHistory((firstDay + 2).Start())
		site.beginRestore("")
		site.mustRestore(newest)
		s.Subset(site.marked("other"), threeDays[1:])
		site.showMarks()
		site.mustRestore("")
		s.Equal(threeDays, site.rows["other"])
		s.Empty(site.record.Losses)
	})
}

func TestAnOlderBackupEndsNoMarkOfRowsStillToCome(t *testing.T) {
	for _, named := range []bool{true, false} { // the marks of release 0.7.1 name no writes
		play(t, func(s *scene) {
			site, day := s.newCluster(firstDay), threeDays[2]
			oldest := site.mustBackUp()
			site.saved = threeDays
			newest := site.mustBackUp()
			site.saved = threeDays[:1]
			site.beginRestore(newest)

			usual := s.place
			s.place = s.anotherPlace()
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "they are being restored"}}}
			if named {
				site.doubts[0].Writes = writeOf(day)
			}
			amid := site.mustBackUp()
			site.putBack()
			site.mustRestore(amid)
			s.Contains(site.marked("acme"), day)

			s.place = usual
			site.showMarks()
			site.mustRestore(oldest)
			s.Contains(site.marked("acme"), day)

			site.showMarks()
			site.mustRestore(newest)
			s.Equal(named, len(site.record.Losses) == 0)
			_, err := backup.Abandon(t.Context(), site, "", false)
			s.NoError(err)
			s.Empty(site.record.Losses)
		})
	}
}

func TestABackupToAnotherPlaceEndsNoMarkOfARestoreThatBeganAfterIt(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.outline.Tenure = 1
		full, usual, other := site.mustBackUp(), s.place, s.anotherPlace()
		site.saved, site.outline.Tenure, s.place = threeDays[:1], 2, other
		short := site.mustBackUp()
		s.place = usual
		site.beginRestore(full)
		s.place = other
		for range 2 {
			site.mustRestore(short)
			s.Subset(site.marked("acme"), threeDays[1:])
			site.outline.Tenure++ // control restarts
		}
	})
}

func TestOneHistoryLiftsNoMarkOfAnothersDamageInItsOwnSite(t *testing.T) {
	play(t, func(s *scene) {
		site, newest := s.inANewHistory((firstDay + 2).Start())
		var file string
		for _, f := range s.disk.Files(placeDir) {
			if strings.Contains(f.Name, "_"+threeDays[2].String()) {
				file = f.Name
			}
		}
		s.disk.Flip(placeDir, file, 10)
		for _, id := range []string{"", newest} {
			site.showMarks()
			site.mustRestore(id)
			s.Equal(threeDays[2:], site.marked("other"))
		}
		s.disk.Flip(placeDir, file, 10)
		site.showMarks()
		site.mustRestore("")
		s.Empty(site.record.Losses)
	})
}

// awaiting returns the gaps that a backup lists for the cluster's marks.
func (c *cluster) awaiting() (gaps []query.Lack) {
	for _, l := range c.record.Losses {
		gap := query.Gap{Shard: extent.All, MinTime: l.MinTime, MaxTime: l.MaxTime, Cause: "they are being restored"}
		gaps = append(gaps, query.Lack{Gap: gap, Writes: l.Unrestored.Writes})
	}
	return gaps
}

func TestARestoreOfSeveralHistoriesResumesAfterABackup(t *testing.T) {
	play(t, func(s *scene) {
		site, _ := s.inANewHistory((firstDay + 2).Start())
		site.beginRestore("")
		site.doubts, site.saved = site.awaiting(), []extent.Day{firstDay, firstDay + 3}
		amid, err := site.backUp()
		s.NoError(err)
		s.Equal(place.Partial, amid.State)
		site.saved = site.saved[:1] // it is put back again
		site.putBack()
		for _, target := range []*cluster{site, s.newCluster()} {
			report, err := target.restore("", "")
			s.NoError(err)
			s.Empty(report.Incomplete)
			s.Equal(append(slices.Clone(threeDays), firstDay+3), target.rows["other"])
			s.Empty(target.record.Losses)
		}
	})
}

func TestABackupAmidARestoreIsWholeIfItsFilesHaveWhatIsToCome(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.mustBackUp()
		site.putBack()
		site.saved = nil
		site.beginRestore("")
		site.doubts = site.awaiting()
		s.Len(site.doubts, 3)
		amid, err := site.backUp()
		s.NoError(err)
		s.Equal(place.Whole, amid.State)
	})
}

func TestALaterBackupLiftsNoMarkOfRowsThatItLacks(t *testing.T) {
	play(t, func(s *scene) {
		site, _ := s.inANewHistory((firstDay + 2).Start())
		whole, target := s.newCluster(), s.newCluster()
		whole.mustRestore("")
		target.beginRestore("")
		target.mustRestore(site.mustBackUp())
		s.Subset(slices.Concat(target.rows["acme"], target.marked("acme")), whole.rows["acme"], "a day is neither given nor marked")
	})
}

func TestARestoreOfSeveralHistoriesEndsAfterOneHasExpired(t *testing.T) {
	play(t, func(s *scene) {
		site, _ := s.inANewHistory((firstDay + 3).Start())
		site.purge("other", (firstDay + 3).Start())
		site.saved = []extent.Day{firstDay, firstDay + 3}
		site.mustBackUp()
		target := s.newCluster()
		target.beginRestore("")
		s.NoError(s.expireSuperseded())
		target.mustRestore("")
		s.Empty(target.record.Losses)
	})
}
