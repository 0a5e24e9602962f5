package backup_test

import (
	"context"
	"math"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// upDeleted is a deletion of acme's series on the first day.
func upDeleted() []place.Cut {
	return []place.Cut{tenant.PurgeOf("acme", &tenant.Scope{ID: 7, Selectors: []string{"up"}, MinTime: firstDay.Start(), MaxTime: firstDay.End()})}
}

func TestNobodyIsToldToPurgeATenantForADeletionOfSeries(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.outline.Cuts = upDeleted()
		source.mustBackUp()
		_, err := s.place.Reopening(context.Background(), "acme")
		s.ErrorContains(err, "series repeat")
		s.NotContains(err.Error(), "delete --now")
	})
}

func TestARestoreOfOneTenantReportsThatTheClusterHidesItsSeries(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		id := source.mustBackUp()
		target.outline.Cuts = upDeleted()
		for name, hides := range map[string]int{"": 1, "acme": 1, "other": 0} {
			report, err := target.restore(id, name)
			s.NoError(err)
			s.Len(report.Hides, hides, "tenant %q", name)
		}
	})
}

// deaf is a cluster whose control ends no mark by its name.
type deaf struct{ *site }

func (c deaf) Mark(ctx context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	for i := range req.Lift {
		req.Lift[i].Ended = nil
	}
	return c.site.Mark(ctx, req)
}

func TestARestoreSaysThatAMarkHasNotEnded(t *testing.T) {
	play(t, func(s *scene) {
		ctx, source, target := context.Background(), s.newSite(), s.newSite()
		source.save(firstDay, 0)
		round := func(into backup.Cluster) string {
			made, err := backup.Create(ctx, source, s.place, func(int64) {})
			s.NoError(err)
			req := backup.Request{Backup: string(made.ID), MinTime: math.MinInt64, MaxTime: math.MaxInt64}
			restored, err := backup.Restore(ctx, s.place, into, req, func(int64) {})
			s.NoError(err)
			s.Equal(made.Began, restored.DeletionsAsOf)
			return restored.Incomplete
		}
		source.unvouched = true
		s.Contains(round(target), "is partial")
		source.unvouched = false
		s.Contains(round(deaf{target}), "still marked")
		s.Empty(round(target))
		s.Empty(target.marks())
	})
}
