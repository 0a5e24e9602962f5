package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASearchOfTheLabelIndexWaitsForItsTenantsTurn(t *testing.T) {
	play(t, func(s *story) {
		req := s.churn()
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchRegexp, "pod", ".*none.*")) // so that no row is read
		for _, n := range s.Nodes {
			n.Flush()
			n.Index()
		}
		began := s.rt.Uptime()
		for _, n := range s.Nodes {
			for _, tenant := range []string{"other", req.Tenant, req.Tenant} {
				turn := n.Shares.Turn(tenant)
				require.NoError(t, turn.Begin(context.Background()))
				s.rt.Go(func() {
					sched.Sleep(context.Background(), s.rt, time.Second)
					turn.End()
				})
			}
		}
		require.Empty(t, s.whole(s.a, req))
		require.GreaterOrEqual(t, s.rt.Uptime()-began, time.Second)
	})
}
