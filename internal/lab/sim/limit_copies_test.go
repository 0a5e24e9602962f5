package sim_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// byLimits returns the members of the shard that stores the limits, and the other hosts.
func (s *story) byLimits() (members, others []*sim.Host) {
	rec := s.Table().At(rows.TenantRange(rows.ClusterTenant).First)
	for _, h := range s.Hosts {
		if rec.Member(h.ID) != nil {
			members = append(members, h)
		} else {
			others = append(others, h)
		}
	}
	return members, others
}

func limitOn(h *sim.Host) quota.Value {
	return h.Node.Quota.Settings().Values[sim.Ruled][quota.ActiveSeries]
}

func TestTrusteesStandInForTheShardOfTheLimits(t *testing.T) {
	play(t, func(s *story) {
		limits := s.StartLimits()
		members, others := s.byLimits()
		s.NoError(limits.Set(members[0]))
		s.Sleep(time.Second)
		// No node hears of the second change, but as a trustee.
		others[0].Kill()
		s.drop(func(p simnet.Packet) bool {
			return p.Method == "quota.reload" || p.Method == "quota.changes" && p.From != members[0].Addr && !p.Reply
		})
		s.NoError(limits.Set(members[0]))
		for _, h := range s.Hosts {
			if h.Running() {
				h.PowerCut()
			}
		}
		left := append(slices.Clone(others), members[2])
		for _, h := range left {
			h.Start()
		}
		for _, h := range left {
			h.AwaitServing()
		}
		s.Sleep(5 * time.Second)
		for _, h := range left {
			s.True(s.confirms(h), h)
			s.Equal(quota.Confirmed, h.Node.Quota.Standing())
			s.Equal(quota.Value("2"), limitOn(h))
		}

		others[1].Kill()
		others[1].Disk.Delete(sim.DataDir, quota.FileName)
		others[1].AwaitServing()
		s.Sleep(5 * time.Second)
		s.False(s.confirms(others[1]), "only three of the six have kept their copies")
		s.Equal(quota.Old, others[1].Node.Quota.Standing())
		s.Equal(quota.Value("2"), limitOn(others[1]))
	}, nodes(6))
}

func TestAChangeThatFewNodesHaveIsNotConfirmed(t *testing.T) {
	play(t, func(s *story) {
		limits := s.StartLimits()
		members, others := s.byLimits()
		s.NoError(limits.Set(members[0]))
		for _, h := range members[:2] {
			s.cut(h, append(others, members[2])...)
		}
		s.ErrorContains(limits.Set(members[0]), "safe to repeat")
		s.True(s.confirms(others[0]))
		s.Equal(quota.Value("1"), limitOn(others[0]))
		s.heal()
		s.Converge()
		s.NoError(limits.Check(others[0]))
		s.Equal(quota.Value("2"), limitOn(others[0]))
	}, nodes(6))
}

func TestDrainedNodesNeitherBlockAChangeOfLimitsNorHideIt(t *testing.T) {
	play(t, func(s *story) {
		limits := s.StartLimits()
		members, others := s.byLimits()
		s.NoError(limits.Set(members[0]))
		for _, h := range others {
			s.NoError(s.Drain(h.ID, false))
		}
		s.Converge()
		for _, h := range others {
			h.Kill()
		}
		s.NoError(limits.Set(members[0]))

		// They are most of the trustees, and come back with their old copies.
		for _, h := range members {
			h.Kill()
		}
		for _, h := range others {
			h.Start()
		}
		others[0].AwaitServing()
		s.Sleep(5 * time.Second)
		s.Equal(quota.Value("1"), limitOn(others[0]))
		s.False(s.confirms(others[0]))
	}, nodes(9))
}

func TestOldValuesOfLimitsAreReadOnce(t *testing.T) {
	play(t, func(s *story) {
		limits := s.StartLimits()
		members, others := s.byLimits()
		tenants := make([]string, 3000)
		for i := range tenants {
			tenants[i] = fmt.Sprint("tenant", i)
		}
		read := 0
		defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if p.Reply && p.To == others[0].Addr && strings.HasPrefix(p.Method, "query.") {
				read += p.Bytes
			}
			return 0, false
		})()
		s.NoError(members[0].Do(func(ctx context.Context, n *node.Node) error {
			version, err := n.Quota.Prepare(ctx)
			if err == nil {
				_, err = n.Quota.Set(ctx, version, tenants, map[quota.Limit]quota.Value{quota.BurstRows: "1"})
			}
			return err
		}))
		for _, h := range members {
			s.NoError(h.Flush())
		}
		whole := read
		s.NoError(limits.Set(others[0]))
		others[0].PowerCut()
		others[0].AwaitServing()
		s.NoError(limits.Set(others[0]))
		s.Len(others[0].Node.Quota.Settings().Values, len(tenants)+1)
		s.Less(read-whole, whole/2)
	}, nodes(6))
}

func TestANodeThatMissedAChangeLooksBeforeItsNextWrite(t *testing.T) {
	play(t, func(s *story) {
		limits := s.StartLimits()
		s.drop(func(p simnet.Packet) bool {
			return p.To == s.c.Addr && !p.Reply && (p.Method == "quota.reload" || p.Method == "quota.share")
		})
		for change := range 3 {
			s.True(s.confirms(s.c)) // so that its next look is far off
			s.NoError(limits.Set(s.a))
			s.NoError(s.c.Do(func(ctx context.Context, n *node.Node) error {
				n.AwaitStart(ctx)
				return nil
			}))
			s.Equal(quota.Value(strconv.Itoa(change+1)), limitOn(s.c))
		}
	})
}

func TestANodeThatIsUpgradedWhileTheLimitsAreInDoubtTakesWrites(t *testing.T) {
	play(t, func(s *story) {
		s.loseOnTwoDisks(func() { s.NoError(s.StartLimits().Set(s.a)) })
		s.drop(func(p simnet.Packet) bool { return p.Method == "quota.share" && p.To != s.c.Addr }) // as if the others ran 0.8.0
		s.c.Kill()
		s.c.Disk.Delete(sim.DataDir, quota.FileName)
		s.c.AwaitServing()
		s.Sleep(5 * time.Second)
		s.Equal(quota.Old, s.c.Node.Quota.Standing())
		s.False(s.confirms(s.c))
	}, noSeals, beforeTheFinish)
}

// Release 0.8.0 keeps no copy, and gives none, so the first nodes to be upgraded can get none.
func TestANodeWithNoCopyOfUnsettledLimitsTakesWrites(t *testing.T) {
	play(t, func(s *story) {
		s.StartLimits()
		gap := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1"}, Keys: extent.Ranges{extent.All}, Unaccepted: true}
		mark := quorum.Loss{MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(), Unrestored: gap}
		_, err := s.a.Backups().Mark(context.Background(), &wire.MarkRequest{Add: []quorum.Loss{mark}})
		s.NoError(err)
		s.Sleep(5 * time.Second)
		s.drop(func(p simnet.Packet) bool { return p.Method == "quota.share" && p.To != s.b.Addr })
		s.b.Kill()
		s.b.Disk.Delete(sim.DataDir, quota.FileName)
		s.b.AwaitServing()
		s.Sleep(5 * time.Second)
		s.Equal(quota.Old, s.b.Node.Quota.Standing())
		s.False(s.confirms(s.b))
	})
}
