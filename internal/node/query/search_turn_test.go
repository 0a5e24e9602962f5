package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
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
		hold := func(n *querytest.Node, tenant string, from, length time.Duration) {
			s.rt.Go(func() {
				ctx, turn := context.Background(), n.Shares.Turn(tenant)
				sched.Sleep(ctx, s.rt, from)
				_ = turn.Begin(ctx)
				sched.Sleep(ctx, s.rt, length)
				turn.End()
			})
		}
		// The one processor is free for an instant after a second. The search takes that, so the scan of rows must wait for another.
		began := s.rt.Uptime()
		for _, n := range s.Nodes {
			hold(n, "other", 0, 0)
			hold(n, req.Tenant, time.Millisecond, 2*time.Second) // a light tenant's first turn takes no processor
			hold(n, req.Tenant, 2*time.Millisecond, time.Second)
			hold(n, req.Tenant, time.Second, time.Second)
		}
		sched.Sleep(context.Background(), s.rt, 3*time.Millisecond)
		require.Empty(t, s.whole(s.a, req))
		require.GreaterOrEqual(t, s.rt.Uptime()-began, 2*time.Second)
	})
}
