package backup_test

import (
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestASupersededHistoryStaysForTheRowsOfAHiddenDay(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.purge("acme", (firstDay + 2).Start())
		site.mustBackUp()
		site.putBack()
		site.saved, site.outline.Horizon = threeDays[1:], firstDay+1
		site.mustBackUp()
		s.ErrorContains(s.expireSuperseded(), "the only copy")

		site.showMarks()
		site.mustRestore("")
		s.Equal(threeDays, site.rows["other"])

		site.outline.PurgeLine++
		site.mustBackUp()
		s.NoError(s.expireSuperseded())
	})
}

func TestASiteThatWasPutBackIsMarkedOnAHiddenDay(t *testing.T) {
	for backups := range 3 {
		for _, putBack := range []bool{true, false} {
			play(t, func(s *scene) {
				site := s.newCluster(threeDays...)
				site.outline.Tenure = 1
				site.mustBackUp()
				if site.outline.Tenure, site.outline.Horizon = 2, firstDay+1; putBack {
					site.saved = threeDays[1:]
				}
				for range backups {
					site.mustBackUp()
				}
				site.beginRestore("")
				s.Equal(putBack, len(site.marked("acme")) == 1)

				site.mustRestore("")
				s.Equal(threeDays, site.rows["acme"])
				s.Empty(site.record.Losses)
			})
		}
	}
}

func TestADayThatIsShownAgainIsMarkedUntilItIsRestored(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.outline.Tenure = 1
		site.mustBackUp()
		site.saved, site.outline.Tenure, site.outline.Horizon = threeDays[1:], 2, firstDay+1
		id, file := site.mustBackUp(), s.firstDaysFile()
		site.outline.Horizon = firstDay
		site.beginRestore(id)
		s.Contains(site.marked("acme"), firstDay, "it is still to come")

		s.disk.Flip(placeDir, file, 10)
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"), "it is damaged")

		s.disk.Flip(placeDir, file, 10)
		site.showMarks()
		site.mustRestore(id)
		s.Empty(site.record.Losses)
	})
}

func TestAForgottenLossOfAHiddenDayIsMarked(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		gap := query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}
		site.doubts = []query.Lack{{Gap: gap}}
		site.mustBackUp()
		site.putBack()
		site.doubts, site.outline.Horizon = nil, firstDay+1
		id := site.mustBackUp()
		site.saved, site.outline.Horizon = nil, firstDay
		site.showMarks()
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
	})
}

func TestARestoreFillsTheHolesOfAHiddenDay(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.mustBackUp()
		site.outline.Horizon++
		id := site.mustBackUp()
		site.lost = threeDays
		site.mustRestore(id)
		s.Equal(threeDays, site.rows["acme"])
	})
}

func TestALaterBackupEndsTheMarkOfADayThatWasHiddenMeanwhile(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		id := site.mustBackUp()
		site.putBack()
		site.saved = threeDays[:2]
		site.beginRestore(id)
		site.outline.Horizon++
		site.mustRestore(id)
		site.saved = threeDays
		later := site.mustBackUp()
		site.outline.Horizon = firstDay
		site.showMarks()
		site.mustRestore(later)
		s.Empty(site.record.Losses)
	})
}

func TestAWholeBackupHandsOnNoMarkOfARestoreThatHasEnded(t *testing.T) {
	for _, kept := range [][]extent.Day{threeDays[:2], threeDays[1:2]} {
		play(t, func(s *scene) {
			site, day := s.newCluster(threeDays...), threeDays[2]
			first := site.mustBackUp()
			site.putBack()
			site.saved, site.outline.Horizon = kept, firstDay+1
			site.beginRestore(first)
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "they are being restored"}}}
			site.mustBackUp()
			site.outline.Tenure++ // control restarts
			site.mustRestore(first)
			site.saved, site.doubts = append(slices.Clone(kept), day), nil
			site.showMarks()
			target := s.newCluster()
			target.mustRestore(site.mustBackUp())
			s.Empty(target.record.Losses)
		})
	}
}

func TestAHiddenDaysFileThatIsLostIsMarkedAfterARollback(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.mustBackUp()
		s.disk.Delete(placeDir, s.firstDaysFile())
		site.outline.Horizon++
		id := site.mustBackUp()
		site.putBack()
		site.saved, site.outline.Horizon = nil, firstDay
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
	})
}
