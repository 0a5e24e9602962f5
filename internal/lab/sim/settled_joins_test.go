package sim_test

import (
	"context"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
)

func TestShardsJoinOnceTheirLossIsSettled(t *testing.T) {
	play(t, func(s *story) {
		s.scatter()
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			lost := quorum.Loss{MinTime: quorum.Lasting.MinTime, MaxTime: quorum.Lasting.MaxTime, Reason: "test"}
			lost.Unrestored = &quorum.Unrestored{Keys: extent.Ranges{extent.All}}
			_, err := n.Admin.Backups.Mark(ctx, &wire.MarkRequest{Add: []quorum.Loss{lost}})
			s.NoError(err)
			_, err = n.Admin.Settle(ctx)
			return err
		}))
		s.Await("the shards have joined", func() bool { return len(s.Table()) == s.Nodes })
		for _, r := range s.Table() {
			s.True(slices.ContainsFunc(r.Losses, quorum.Loss.CoversLasting))
		}
		s.save(s.a)
		s.unaided()
	}, nodes(5), restless, fewShards)
}
