package backup_test

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

// goneBack is a cluster whose node and control run release 0.7.1. That lifts a mark for any later backup, or else for all of its writes.
type goneBack struct{ *cluster }

func (g goneBack) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := g.cluster.Outline(ctx, &backup.Inquiry{Confirm: req.Confirm})
	outline.Ended = nil
	return outline, err
}

func (g goneBack) Mark(ctx context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	for _, done := range req.Lift {
		g.record.Losses = slices.DeleteFunc(g.record.Losses, func(l quorum.Loss) bool {
			u := l.Unrestored
			if u.Restore.Deleted {
				return done.Restore.Backup == u.Restore.Backup
			}
			return done.Restore.Backup >= u.Restore.Backup || !u.Writes.IsEmpty() && done.Held.On(extent.DayOf(l.MinTime)).Contains(u.Writes)
		})
	}
	return g.cluster.Mark(ctx, &wire.MarkRequest{Add: req.Add})
}

func TestTheLastReleaseEndsOnlyTheMarksOfWritesThatHaveCome(t *testing.T) {
	for _, req := range []backup.Request{{}, {IncludeDeleted: true}} {
		play(t, func(s *scene) {
			site, newest := s.inANewHistory((firstDay + 2).Start())
			req.MinTime, req.MaxTime = math.MinInt64, math.MaxInt64
			for _, target := range []*cluster{s.newCluster(), site} {
				restore := func(id string) error {
					req.Backup = id
					_, err := backup.Restore(t.Context(), s.place, goneBack{target}, req, func(int64) {})
					return err
				}
				req.IncludeDeleted, target.onGive = req.IncludeDeleted && target != site, refusing(threeDays[2])
				s.Error(restore(""))
				target.onGive = nil
				s.NoError(restore(newest))
				s.Equal(threeDays[1:], target.marked("other"))
				s.NoError(restore(""))
				s.Empty(target.record.Losses)
			}
		})
	}
}

func TestTheMarksThatTheLastReleaseLeftEndWithTheSameBackup(t *testing.T) {
	for _, several := range []string{"", "+"} {
		play(t, func(s *scene) {
			source, target := s.newCluster(threeDays...), s.newCluster()
			earlier, id := source.mustBackUp(), source.mustBackUp()
			target.record.Mark(quorum.Loss{MinTime: firstDay.Start(), MaxTime: threeDays[2].End(), Unrestored: &quorum.Unrestored{
				Restore: quorum.Restore{Source: source.outline.Cluster, Backup: id + several}, Pending: true, Keys: extent.Ranges{extent.All},
			}})
			target.showMarks()
			target.mustRestore(earlier)
			s.Equal(threeDays, target.marked("acme"))
			target.mustRestore(id)
			s.Equal(several == "", len(target.record.Losses) == 0)
			target.mustRestore("")
			s.Empty(target.record.Losses)
		})
	}
}
