package sim_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/usage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Release 0.6 asks the next member only after a refusal.
func TestAMemberThatLacksRowsGivesAnOldNodeNoCount(t *testing.T) {
	type oldRequest struct {
		Keys extent.Ranges
		Now  int64
	}
	method := rpc.NewMethod[oldRequest, usage.Totals]("usage.activity")
	play(t, func(s *story) {
		s.drop(replication(s.a))
		s.drop(fetches(s.a))
		s.NoError(s.Write(s.b, s.NewRows(s.World.Now(), s.Series[0])))
		s.NoError(s.c.Do(func(ctx context.Context, n *node.Node) error {
			req := &oldRequest{extent.Ranges{extent.All}, s.World.Now().UnixMilli()}
			peers := ask.Peers{Runtime: s.c.Process, Endpoint: n.Endpoint, View: n.View}
			_, err := ask.One(ctx, peers, method, s.a.ID, req, time.Minute)
			s.ErrorContains(err, "lacks some recent rows")
			totals, err := ask.One(ctx, peers, method, s.b.ID, req, time.Minute)
			s.NoError(err)
			s.Len(*totals, 1)
			return nil
		}))
	}, oneLargeTenant, beforeTheFinish)
}

func TestTheCountOfAnOldNodeIsNotTakenForWhole(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
		for _, via := range s.Hosts {
			askedAnother := false
			lift := s.drop(func(p simnet.Packet) bool {
				askedAnother = askedAnother || calls(via, "usage.activity")(p) && p.To != via.Addr
				return calls(via, "usage.traffic")(p) && p.To != via.Addr // which release 0.6 does not serve
			})
			series, uncounted := s.activeSeries(via)
			lift()
			s.False(askedAnother)
			s.Equal(1, series)
			s.NotContains(strings.Join(uncounted, " "), "series")
		}
	}, oneLargeTenant, beforeTheFinish)
}
