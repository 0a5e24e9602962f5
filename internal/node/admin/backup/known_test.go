package backup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query"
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

func TestKnownAResumedRestoreGivesOrMarksALaterBackupsRows(t *testing.T) {
	known.Fails(t, "resume-passes-over-later-backup", "the day is neither given nor marked", func(t *testing.T) {
		var days []extent.Day
		play(t, func(s *scene) {
			site, _ := s.inANewHistory((firstDay + 2).Start())
			site.beginRestore("")
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: threeDays[2].End(), Cause: "they are being restored"}}}
			site.saved = []extent.Day{firstDay, firstDay + 3}
			site.mustBackUp()
			site.saved = site.saved[:1]
			site.mustRestore("")
			days = slices.Concat(site.rows["acme"], site.marked("acme"))
		})
		require.Contains(t, days, firstDay+3, "the day is neither given nor marked")
	})
}

func TestKnownAWholeBackupHandsOnNoMarkOfARestoreThatHasEnded(t *testing.T) {
	markedAfter := func(t *testing.T, kept []extent.Day) (marked []extent.Day) {
		play(t, func(s *scene) {
			site, day := s.newCluster(threeDays...), threeDays[2]
			site.outline.Tenure = 1
			first := site.mustBackUp()
			site.saved, site.outline.Tenure, site.outline.Horizon = kept, 2, firstDay+1
			site.beginRestore(first)
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "they are being restored"}, Awaits: first}}
			site.mustBackUp()
			site.outline.Tenure++ // control restarts
			site.mustRestore(first)
			site.saved, site.doubts = append(slices.Clone(kept), day), nil
			site.showMarks()
			target := s.newCluster()
			target.mustRestore(site.mustBackUp())
			marked = target.marked("acme")
		})
		return marked
	}
	require.Empty(t, markedAfter(t, threeDays[:2]), "the site has its hidden day")
	known.Fails(t, "whole-backup-hands-on-ended-marks", "a day that is whole is marked", func(t *testing.T) {
		require.NotContains(t, markedAfter(t, threeDays[1:2]), threeDays[2], "a day that is whole is marked")
	})
}
