package backup_test

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownTheDaysThatARestoreLeavesOutAreMarked(t *testing.T) {
	known.Fails(t, "restore-leaves-hidden-days-unmarked", "is neither restored nor marked", func(t *testing.T) {
		play(t, func(s *scene) {
			target := s.newCluster()
			target.outline.Horizon++
			target.mustRestore(s.newCluster(threeDays...).mustBackUp())
			s.Contains(append(target.marked("acme"), target.rows["acme"]...), firstDay, "a day that a longer retention shows is neither restored nor marked")
		})
	})
}
