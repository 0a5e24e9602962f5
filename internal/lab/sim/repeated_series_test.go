package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
)

func TestARepeatedDeletionOfSeriesWaitsForItsSourceToPurgeIt(t *testing.T) {
	playSeries(t, func(s *story) {
		name := s.Series[0].Tenant
		repeat := func(id tenant.DeletionID, own, purged bool) {
			s.NoError(s.Operate(func(ctx context.Context, n *node.Node) error {
				scope := &tenant.Scope{ID: id, Selectors: []string{"unwritten"}, MaxTime: math.MaxInt64 / 2}
				req := adminapi.RepeatRequest{Tenant: name, Cluster: "another", Scope: scope, Purged: purged}
				if outline, err := n.Admin.Backups.Outline(ctx, new(backup.Inquiry)); err != nil {
					return err
				} else if own {
					req.Cluster = outline.Cluster.String()
				}
				_, err := n.Admin.RepeatSeries(ctx, req)
				return err
			}))
		}
		stages := func() (all []tenant.SeriesStage) {
			s.Sleep(3 * time.Minute)
			s.NoError(s.Operate(func(_ context.Context, n *node.Node) error {
				for _, d := range n.View.Tenant(name).Series {
					all = append(all, d.Stage)
				}
				return nil
			}))
			return all
		}
		repeat(1, false, false)
		repeat(2, true, false)
		s.Equal([]tenant.SeriesStage{tenant.Hidden, tenant.Purged}, stages())
		repeat(1, false, true)
		s.Equal([]tenant.SeriesStage{tenant.Purged, tenant.Purged}, stages())
	}, purgeInAMinute)
}
