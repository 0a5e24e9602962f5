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
