package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func (s *story) repeatPurge(as place.Reopening) error {
	return s.Order(sim.Doomed, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
		return a.RepeatPurge(ctx, sim.Doomed, as, false)
	})
}

func (s *story) outline() *backup.Outline {
	outline, err := s.a.Backups().Outline(context.Background(), &backup.Inquiry{Confirm: true})
	s.NoError(err)
	return outline
}

func TestARepeatedPurgeSparesTheRowsAfterItsFloor(t *testing.T) {
	for version, at := range versions {
		t.Run(version, func(t *testing.T) {
			playTenants(t, func(s *story) {
				as := place.Reopening{Cluster: "another", Floor: s.World.Now().Add(time.Hour).UnixMilli()}
				s.ErrorContains(s.repeatPurge(as), "the identity")
				as.Cluster = s.outline().Cluster.String()
				s.ErrorContains(s.repeatPurge(as), "no deletion can have")
				as.Floor = s.World.Now().Add(-10 * oneDay).UnixMilli()
				for range 2 {
					s.NoError(s.repeatPurge(as))
				}
				s.Sleep(10 * time.Minute)
				s.Empty(s.Holders(sim.Doomed, as.Floor))
				s.whole(s.Hosts...)
				s.NoError(s.DeleteTenant(deleteNow))
				s.ErrorContains(s.repeatPurge(as), "up to a later time")
			}, at)
		})
	}
}

// A site that was rolled back has no trace of the purge, as here, so its groups run until the purge is repeated.
func TestARepeatedPurgeEndsTheGroupsAndKeepsOnlyWhatTheyRecordedAboveItsFloor(t *testing.T) {
	playRuled(t, func(r *ruled) {
		floor := r.World.Now()
		r.Sleep(time.Minute)
		before, _ := r.Recorded(r.a, r.groups[0])
		as := place.Reopening{Cluster: r.outline().Cluster.String(), Floor: floor.UnixMilli(), AnnexFloor: extent.LastingTime(floor.UnixMilli()) + 1}
		r.NoError(r.Order(sim.Ruled, func(ctx context.Context, a *admin.Admin) (adminapi.Tenants, error) {
			return a.RepeatPurge(ctx, sim.Ruled, as, false)
		}))
		repeated := r.World.Now()
		r.ForgetChanges()
		r.Sleep(5 * time.Minute)
		groups, err := r.Groups(r.a)
		r.NoError(err)
		r.Empty(groups)
		after, _ := r.Recorded(r.a, r.groups[0])
		r.True(before[0].Before(floor))
		r.Subset(after, slices.DeleteFunc(before, floor.After))
		r.WithinRange(after[0], floor, repeated)
		r.WithinRange(after[len(after)-1], floor, repeated)
	})
}

func TestABackupRecordsWhereATenantWasReopened(t *testing.T) {
	playTenants(t, func(s *story) {
		floors := []int64{0}
		for range 2 {
			s.NoError(s.DeleteTenant(deleteNow)) // no row was taken from this floor
			s.NoError(s.DeleteTenant(deleteNow))
			floors = append(floors, s.a.Node.View.Tenant(sim.Doomed).Floor)
			s.Equal(floors, s.outline().Deletions[sim.Doomed])
			s.NoError(s.reopen())
			s.Equal(floors, s.outline().Deletions[sim.Doomed])
		}
		to := s.NewPlace()
		s.backUp(s.a, to, place.Whole)
		as, err := to.Reopening(context.Background(), sim.Doomed)
		s.NoError(err)
		policy := s.a.Node.View.Tenant(sim.Doomed)
		s.Equal(place.Reopening{Cluster: s.outline().Cluster.String(), Floor: policy.Floor, AnnexFloor: policy.AnnexFloor, AsOf: as.AsOf}, as)
		s.WithinDuration(s.World.Now(), as.AsOf, 5*time.Second)
		_, err = to.Reopening(context.Background(), sim.Namesake)
		s.ErrorContains(err, "records no purge")
	})
}
