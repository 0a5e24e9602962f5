package backup_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestATenantThatIsLeftOutStaysMarkedForAnUndo(t *testing.T) {
	play(t, func(s *scene) {
		id, target := s.newCluster(threeDays...).mustBackUp(), s.newCluster()
		deleted := []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
		target.outline.Cuts = deleted
		target.mustRestore(id)
		s.Equal(threeDays, target.marked("acme"))
		s.Empty(target.marked("other"))

		target.outline.Cuts = nil
		_, err := target.restore(id, "acme")
		s.NoError(err)
		s.Empty(target.record.Losses)
		target.outline.Cuts = deleted
		target.mustRestore(id)
		s.Empty(target.record.Losses, "the cluster has its rows")
	})
}

func TestASiteThatWasPutBackLearnsOfItsLossesFromTheBackup(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		gap := query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}
		site.doubts = []query.Lack{{Gap: gap}}
		id, all := site.mustBackUp(), extent.Ranges{extent.All}
		site.outline.Lost = &[]backup.Region{{Keys: all, Times: extent.Period{MaxTime: gap.MaxTime}}, {Keys: all, Times: quorum.Lasting}}
		site.mustRestore(id)
		s.Empty(site.record.Losses, "it has the loss")

		site.outline.Lost = &[]backup.Region{}
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
		s.True(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestAnOlderDoubtDoesNotStandForOneThatASiteHasForgotten(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		gap := query.Gap{Shard: extent.All, MaxTime: (firstDay + 1).End(), Cause: "an operator accepted their loss", Accepted: true}
		site.doubts = []query.Lack{{Gap: gap}}
		id, all := site.mustBackUp(), extent.Ranges{extent.All}
		site.outline.Lost = &[]backup.Region{{Keys: all, Times: extent.Period{MaxTime: firstDay.End()}}, {Keys: all, Times: quorum.Lasting}}
		site.mustRestore(id)
		s.True(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestBackupsAfterAPutBackKeepTheLossesThatTheSiteForgot(t *testing.T) {
	for _, purged := range []bool{false, true} {
		play(t, func(s *scene) {
			site, other := s.newCluster(threeDays...), s.newCluster()
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
			if purged { // so the next backup begins a history
				site.purge("other", firstFloor)
			}
			site.mustBackUp()
			_, unchanged, err := s.place.Choose(t.Context(), site.mustBackUp())
			s.NoError(err)
			s.Empty(unchanged.Forgotten)

			site.putBack()
			site.doubts, site.outline.Lost = nil, &[]backup.Region{}
			for range 2 {
				site.mustBackUp()
				s.NoError(s.expireToOne())
			}
			for _, target := range []*cluster{site, other} {
				target.mustRestore("")
				s.Equal(threeDays[:1], target.marked("acme"))
				s.True(slices.ContainsFunc(target.record.Losses, quorum.Loss.Unsettled))
			}
		})
	}
}

func TestASiteThatWasPutBackGetsItsMarksAgain(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true}}}
		id := site.mustBackUp()
		site.outline.Lost = &[]backup.Region{}
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
		s.False(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestARestoreOfSomeDaysMarksAllOfAForgottenDoubt(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
		site.mustBackUp()
		site.outline.Lost = &[]backup.Region{}
		_, err := backup.Restore(t.Context(), s.place, site, backup.Request{MaxTime: (firstDay + 2).End()}, func(int64) {})
		s.NoError(err)
		s.True(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestKnownABackupAfterAPutBackKeepsALossOfGroups(t *testing.T) {
	known.Fails(t, "backup-before-restore-drops-marks", "the loss is not marked", func(t *testing.T) {
		var marks []quorum.Loss
		play(t, func(s *scene) {
			site, day := s.newCluster(threeDays...), extent.LastingDay
			gap := query.Gap{Shard: extent.All, MinTime: day.Start(), MaxTime: day.End(), Cause: "an operator accepted their loss", Accepted: true}
			site.doubts = []query.Lack{{Gap: gap, Writes: writeOf(day)}}
			site.mustBackUp()
			site.doubts, site.outline.Lost = nil, &[]backup.Region{}
			site.mustRestore(site.mustBackUp())
			marks = site.record.Losses
		})
		require.NotEmpty(t, marks, "the loss is not marked")
	})
}
