package backup_test

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// goneBack is a cluster as a node of 0.7.0 shows it. That refuses a survey to a restore's token.
type goneBack struct {
	*cluster
	withToken bool
}

func (g goneBack) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := g.cluster.Outline(ctx, req)
	outline.Lost, outline.Restoring, outline.Tenure = nil, false, 0
	return outline, err
}

func (g goneBack) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	if g.withToken {
		return nil, backup.ErrForbidden
	}
	needs, err := g.cluster.Survey(ctx, h)
	for _, l := range g.record.Losses {
		gap := query.Gap{Shard: extent.All, MinTime: l.MinTime, MaxTime: l.MaxTime, Cause: "they are being restored"}
		if !l.Unrestored.Pending {
			gap.Cause, gap.Accepted = "the backup that was restored lacks them", true
		}
		needs.Gaps = append(slices.Clip(needs.Gaps), query.Lack{Gap: gap})
	}
	return needs, err
}

func (g goneBack) mustRestore(id string) {
	_, err := backup.Restore(g.t.Context(), g.place, g, backup.Request{Backup: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64}, func(int64) {})
	g.NoError(err)
}

func TestARestoreThatIsResumedThroughTheLastReleaseEndsItsMarks(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
			site.outline.Tenure = 1
			id := site.mustBackUp()
			site.saved, site.outline.Tenure = nil, 2
			if forgotten {
				site.doubts = nil
			}
			site.beginRestore(id)
			goneBack{cluster: site}.mustRestore(id)
			s.Equal(threeDays, site.rows["acme"])
			if forgotten {
				s.Equal(threeDays[:1], site.marked("acme"))
			} else {
				s.Empty(site.record.Losses, "the site has the loss")
			}
		})
	}
}

func TestARestoreThroughTheLastReleaseLiftsNoLossThatItCouldNotHandOn(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		earlier, later := site.mustBackUp(), site.mustBackUp() // they name no tenure
		site.saved = nil
		site.record.Mark(quorum.Loss{MinTime: firstDay.Start(), MaxTime: firstDay.End(), Unrestored: &quorum.Unrestored{
			Restore: quorum.Restore{Source: site.outline.Cluster, Backup: earlier}, Keys: extent.Ranges{extent.All},
		}})
		site.beginRestore(later)
		goneBack{cluster: site}.mustRestore(later)
		s.Equal(threeDays[:1], site.marked("acme"))
	})
}

func TestARestoreThroughTheLastReleaseNeedsNoSurvey(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		goneBack{cluster: site, withToken: true}.mustRestore(site.mustBackUp())
		s.Equal(threeDays, site.rows["acme"])
	})
}
