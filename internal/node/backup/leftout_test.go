package backup_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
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

// rollBackADeletion backs up a deletion of acme, and then takes it back.
func (c *cluster) rollBackADeletion() (id string) {
	c.outline.Policies, c.outline.Cuts = 2, acmeDeleted
	id = c.mustBackUp()
	c.outline.Policies, c.outline.Cuts, c.outline.Tenure = 1, nil, 2
	return id
}

func TestADeletionThatWasRolledBackLeavesNoTenantOutOfAPartialBackup(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.rollBackADeletion()
		target.mustRestore(source.backUpWithAGap())
		s.Subset(slices.Concat(target.rows["acme"], target.marked("acme")), threeDays, "acme is neither restored nor marked")
	})
}

func TestARestoreRefusesToGoByADeletionThatItsUnconfirmedBackupLacks(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		earlier := source.rollBackADeletion()
		unconfirmed := source.backUpUnchecked()
		_, err := target.restore(unconfirmed, "")
		s.ErrorContains(err, `tenant "acme" that the earlier backup `+earlier)
		s.Empty(target.rows["other"], "nothing is given")

		req := backup.Request{Backup: unconfirmed, IncludeDeleted: true, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
		_, err = backup.Restore(context.Background(), s.place, target, req, func(int64) {})
		s.NoError(err)
		s.ElementsMatch(threeDays, target.rows["acme"])

		without := s.newCluster()
		without.mustRestore(earlier)
		s.Empty(without.rows["acme"])
	})
}
