package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestKnownAnOlderBackupEndsNoMarkOfRowsStillToCome(t *testing.T) {
	known.Fails(t, "older-restore-ends-unended-marks", "the day is not marked", func(t *testing.T) {
		var marked []extent.Day
		day := threeDays[2]
		play(t, func(s *scene) {
			site := s.newCluster(firstDay)
			oldest := site.mustBackUp()
			site.saved = threeDays
			newest := site.mustBackUp()
			site.saved = threeDays[:1]
			site.beginRestore(newest)

			usual := s.place
			s.place = s.anotherPlace()
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "they are being restored"}}}
			site.mustRestore(site.mustBackUp())
			s.Contains(site.marked("acme"), day)

			s.place = usual
			site.showMarks()
			site.mustRestore(oldest)
			marked = site.marked("acme")
		})
		require.Contains(t, marked, day, "the day is not marked")
	})
}

func TestKnownASiteThatWasPutBackGetsItsMarksAgainThoughItLacksNoWrite(t *testing.T) {
	known.Fails(t, "whole-backup-first-hides-doubt", "the mark is gone", func(t *testing.T) {
		var marked []extent.Day
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true}}}
			site.outline.Tenure = 1
			id := site.mustBackUp()
			site.outline.Tenure = 2
			site.showMarks()
			site.mustRestore(id)
			marked = site.marked("acme")
		})
		require.Equal(t, threeDays[:1], marked, "the mark is gone")
	})
}
