package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// fewShards joins shards down to one for each node.
func fewShards(s *sim.Settings) { s.Policy.JoinAbove = 1 }

// TestSeedsWithJoins has busy shards split and join again all the time, which the default policy never would.
func TestSeedsWithJoins(t *testing.T) {
	explore(t, max(*seedCount/4, 4), fewShards, func(s *sim.Settings) {
		s.Nodes = max(s.Nodes, 4)
		s.Policy.JoinedShare, s.Policy.SplitRowsPerSecond, s.Policy.Settle = 10, 2, time.Second
	})
}

// scatter has the tenant cut into pieces that move apart, and returns the records then.
func (s *story) scatter() quorum.Table {
	stop := s.StartClients()
	s.Await("the pieces have moved apart", func() bool {
		return slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool {
			return r.Keys.First.Lo != 0 && slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.Since != 0 })
		})
	})
	stop()
	return s.Table()
}

func TestShardsJoinOnceTheirTenantIsQuiet(t *testing.T) {
	play(t, func(s *story) {
		s.scatter()
		s.Await("the shards have joined", func() bool { return len(s.Table()) == s.Nodes })
		s.save(s.a)
		s.unaided()

		// Control has stored no more than it told the nodes.
		s.Control.Kill()
		s.Control.Start()
		s.a.Kill()
		s.a.AwaitServing()
		s.Len(s.a.Node.View.Table(), s.Nodes)
	}, nodes(5), restless, fewShards)
}

// Had the members to prove themselves anew, one that died just then would leave the other two unable to.
func TestAJoinCostsNoProof(t *testing.T) {
	play(t, func(s *story) {
		before := s.scatter()
		var joined *quorum.Record
		hasJoined := func() bool {
			for _, r := range s.Table() {
				if joined == nil && len(before.Overlapping(r.Keys)) > 1 {
					joined = r
				}
			}
			return joined != nil
		}
		s.drop(func(p simnet.Packet) bool { return p.Method == "repair.survey" && hasJoined() })
		s.Await("two shards have joined", hasJoined)
		for _, m := range joined.Members {
			s.NoError(s.Host(m.Node).Node.View.Vouch(joined, func() {}))
		}
	}, nodes(5), restless, fewShards)
}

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
