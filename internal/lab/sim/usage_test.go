package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// activeSeries returns the first tenant's, and what the count says that it left out.
func (s *story) activeSeries(via *sim.Host) (series int, uncounted []string) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		list, err := n.Admin.Tenants(ctx)
		if uncounted = list.Uncounted; len(list.Tenants) > 0 {
			series = int(list.Tenants[0].ActiveSeries)
		}
		return err
	}))
	return series, uncounted
}

func TestUsageIsCountedByAMemberThatHasEveryRow(t *testing.T) {
	play(t, func(s *story) {
		for i, behind := range s.Hosts {
			via := s.Hosts[(i+1)%len(s.Hosts)]
			s.drop(replication(behind))
			s.drop(fetches(behind))
			s.NoError(s.Write(via, s.NewRows(s.World.Now(), s.Series[i])))
			series, uncounted := s.activeSeries(via)
			s.Equal(i+1, series)
			s.Empty(uncounted)
			s.unaided()
		}
	}, oneLargeTenant)
}

func TestUsageWarnsWhileItsRowsAreLost(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.loseEveryPart()
		s.Await("there is a hole", func() bool { return len(s.Holes(s.a).Holes) > 0 })
		requireThree := func(warnings int) {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[:3]...)))
			series, uncounted := s.activeSeries(s.b)
			s.Equal(3, series)
			s.Len(uncounted, warnings)
		}
		requireThree(1)
		s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true, Reason: "test"}))
		s.Converge()
		requireThree(1)
		s.Sleep(40 * time.Minute)
		requireThree(0)
	}, oneLargeTenant, oneControl, partsOnly)
}
