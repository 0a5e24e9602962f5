package sim_test

import (
	"context"
	"slices"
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

// The one tenant of these stories may have seriesLimit of its series active.
const seriesLimit = 10

func oneLargeTenant(s *sim.Settings) { s.Tenants, s.SeriesPerTenant = 1, 4*seriesLimit }

// admit saves a row of each series that the tenant's counter admits, and returns how many it did.
func (s *story) admit(via *sim.Host, series []*rows.Series) int {
	req := quota.Request{Tenant: series[0].Tenant, ActiveSeries: seriesLimit}
	for _, one := range series {
		req.Bytes = quota.AppendSeries(req.Bytes, one.Key)
	}
	admitted := slices.Clone(series)
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		for _, i := range slices.Backward(n.Quota.Client().Ask(ctx, req).Refused) {
			admitted = slices.Delete(admitted, i, i+1)
		}
		return nil
	}))
	if len(admitted) > 0 {
		s.NoError(s.Write(via, s.NewRows(s.World.Now(), admitted...)))
	}
	return len(admitted)
}

func TestEstablishedSeriesKeepTheirPlacesWhicheverNodeLosesItsDisk(t *testing.T) {
	play(t, func(s *story) {
		steady, flood := s.Series[:4], s.Series[4:]
		s.Equal(4, s.admit(s.a, steady))
		for i, h := range s.Hosts {
			via := s.Hosts[(i+1)%len(s.Hosts)]
			h.Kill()
			s.Equal(6, s.admit(via, flood))
			s.Equal(4, s.admit(via, steady))
			h.Wipe()
			s.Converge()
			s.Equal(6, s.admit(h, flood))
			s.Equal(4, s.admit(h, steady))
		}
	}, oneLargeTenant)
}

// Each member admits a series while none reaches another's counter. The counter reads the store after it has admitted its own,
// so only when its turn comes before another's does it have to learn that it has missed something.
func TestSeriesThatWereAdmittedWithoutACountKeepTheirPlaces(t *testing.T) {
	t.Parallel()
	for turn, name := range []string{"counter first", "counter second", "counter last"} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.Equal(2, s.admit(s.a, s.Series[:2]))
				members, counter := []*sim.Host{s.a, s.b, s.c}, s.a.Node.Quota.Members(s.Series[0].Tenant)[0]
				at := slices.IndexFunc(members, func(h *sim.Host) bool { return h.ID == counter })
				members[turn], members[at] = members[at], members[turn]
				lift := s.drop(func(p simnet.Packet) bool { return p.Method == "quota.judge" })
				for i, h := range members {
					s.Equal(1, s.admit(h, s.Series[2+i:][:1]))
				}
				lift()
				s.Sleep(5 * time.Second)
				for _, h := range members {
					s.Equal(5, s.admit(h, s.Series[5:]))
					s.Equal(5, s.admit(h, s.Series[:5]))
				}
			}, oneLargeTenant)
		})
	}
}

func TestLimitsFromAPartialBackupRejectNothingUntilTheyAreSettled(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.StartLimits().Set(s.a))
		tell := func(req wire.MarkRequest) {
			_, err := s.a.Backups().Mark(context.Background(), &req)
			s.NoError(err)
			s.Sleep(5 * time.Second)
		}
		for _, partial := range []bool{false, true} {
			gap := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1"}, Keys: extent.Ranges{extent.All}, Unaccepted: partial}
			tell(wire.MarkRequest{Add: []quorum.Loss{{MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(), Unrestored: gap}}})
			s.Equal(!partial, s.confirms(s.b))
		}
		tell(wire.MarkRequest{Settle: true})
		s.True(s.confirms(s.b))
	})
}
