package backup_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var acmeDeleted = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}

// retainMany gives tenants retentions that hide the first two days, and rows there.
func (c *cluster) retainMany(tenants int) {
	for i := range tenants {
		c.moreTenants = append(c.moreTenants, fmt.Sprint("svc-", i))
		c.outline.Cuts = append(c.outline.Cuts, place.Cut{Tenant: c.moreTenants[i], Before: (firstDay + 2).Start()})
	}
}

func TestManyRetentionsDoNotCutUpTheMarks(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.retainMany(1000)
		id := source.mustBackUp()
		target.beginRestore(id)
		s.Equal(threeDays, target.marked("acme"))
		for _, mark := range target.record.Losses {
			s.Len(mark.Unrestored.Writes.Spans(), 1)
		}
		target.mustRestore(id)
		s.Empty(target.record.Losses)
	})
}

func TestARestoreThatLeavesOutManyTenantsEndsNoMarkOfTheirs(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.retainMany(1000)
		weekly, weeklyPlace := source.mustBackUp(), s.place
		s.place, source.outline.Cuts = s.anotherPlace(), nil
		daily, dailyPlace := source.mustBackUp(), s.place
		target.beginRestore(daily)
		s.place = weeklyPlace
		target.mustRestore(weekly)
		s.Equal(threeDays[:2], target.marked("svc-7"))
		s.place = dailyPlace
		target.mustRestore(daily)
		s.Empty(target.record.Losses)
	})
}

func TestAPurgeThatWasRolledBackEndsNoMark(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.outline.Cuts, source.outline.Purges = acmeDeleted, acmeDeleted
		weekly, weeklyPlace := source.mustBackUp(), s.place
		s.place, source.outline.Cuts, source.outline.Purges = s.anotherPlace(), nil, nil
		daily, dailyPlace := source.mustBackUp(), s.place
		target.beginRestore(daily)
		s.place = weeklyPlace
		target.mustRestore(weekly)
		s.Equal(threeDays, target.marked("acme"))
		s.Empty(target.marked("other"))
		s.place = dailyPlace
		target.mustRestore(daily)
		s.Empty(target.record.Losses)
	})
}

func TestKnownADeletionThatWasRolledBackLeavesATenantOutOfAPartialBackup(t *testing.T) {
	known.Fails(t, "rolled-back-deletion-outranks", "acme is neither restored nor marked", func(t *testing.T) {
		play(t, func(s *scene) {
			source, target := s.newCluster(threeDays...), s.newCluster()
			source.outline.Rules, source.outline.Cuts = 2, acmeDeleted
			source.mustBackUp()
			source.outline.Rules, source.outline.Cuts, source.outline.Tenure = 1, nil, 2
			target.mustRestore(source.backUpWithAGap())
			s.Subset(slices.Concat(target.rows["acme"], target.marked("acme")), threeDays, "acme is neither restored nor marked")
		})
	})
}
