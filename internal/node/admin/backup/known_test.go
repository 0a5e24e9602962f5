package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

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
