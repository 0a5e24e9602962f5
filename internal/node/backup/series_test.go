package backup_test

import (
	"context"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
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
		s.ErrorContains(err, "delete_series")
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
