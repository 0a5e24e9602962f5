package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownARestoreWithATokenEndsItsMarksThroughTheLastRelease(t *testing.T) {
	known.Fails(t, "going-back-keeps-pending-marks", "the marks stay", func(t *testing.T) {
		var marked []extent.Day
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			id := site.mustBackUp()
			site.saved = nil
			site.beginRestore(id)
			goneBack{cluster: site, withToken: true}.mustRestore(id)
			marked = site.marked("acme")
		})
		require.Empty(t, marked, "the marks stay")
	})
}

func TestKnownARestoreFillsTheHolesOfAHiddenDay(t *testing.T) {
	known.Fails(t, "restore-leaves-hidden-days-hole", "the hidden day is not given", func(t *testing.T) {
		var given []extent.Day
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			site.mustBackUp()
			site.outline.Horizon++
			id := site.mustBackUp()
			site.lost = threeDays
			site.mustRestore(id)
			given = site.rows["acme"]
		})
		require.Equal(t, threeDays, given, "the hidden day is not given")
	})
}

func TestKnownARestoreOfSeveralHistoriesEndsAfterOneHasExpired(t *testing.T) {
	known.Fails(t, "expiry-strands-restore-of-histories", "the marks stay", func(t *testing.T) {
		var marked []extent.Day
		play(t, func(s *scene) {
			site, _ := s.inANewHistory((firstDay + 3).Start())
			site.purge("other", (firstDay + 3).Start())
			site.saved = []extent.Day{firstDay, firstDay + 3}
			site.mustBackUp()
			target := s.newCluster()
			target.beginRestore("")
			s.NoError(s.expireSuperseded())
			target.mustRestore("")
			marked = target.marked("acme")
		})
		require.Empty(t, marked, "the marks stay")
	})
}

func TestKnownALaterBackupEndsTheMarkOfADayThatWasHiddenMeanwhile(t *testing.T) {
	known.Fails(t, "hidden-day-keeps-pending-mark", "the mark stays", func(t *testing.T) {
		var marked []extent.Day
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			site.outline.Tenure = 1
			id := site.mustBackUp()
			site.saved, site.outline.Tenure = threeDays[:2], 2
			site.beginRestore(id)
			site.outline.Horizon++
			site.mustRestore(id)
			site.saved = threeDays
			later := site.mustBackUp()
			site.outline.Horizon = firstDay
			site.showMarks()
			site.mustRestore(later)
			marked = site.marked("acme")
		})
		require.Empty(t, marked, "the mark stays")
	})
}
