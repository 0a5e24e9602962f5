package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// counted requires each of the nodes to evaluate a count of every row.
func (s *story) counted(hosts ...*sim.Host) {
	now := s.World.Now()
	req := query.Request{Tenant: s.Series[0].Tenant, MinTime: now.AddDate(0, 0, -4).UnixMilli(), MaxTime: now.UnixMilli()}
	for _, h := range hosts {
		for _, req.NoCache = range []bool{true, false} {
			s.NoError(s.Count(h, req))
		}
	}
}

func TestQueriesAreWholeWhileRowsChangeHands(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.save(s.a)
		for _, keepers := range [][3]*sim.Host{{s.x, s.y, s.z}, {s.a, s.y, s.c}, {s.x, s.b, s.z}} {
			s.shelve(keepers[0], keepers[1], keepers[2])
			for pause := time.Millisecond; len(s.shelf().Former) > 0; pause += pause / 2 {
				s.Sleep(pause)
				s.whole(s.Hosts...)
				s.counted(s.Hosts...)
			}
			s.saveLate(s.b)
			s.whole(s.Hosts...)
		}
	})
}

func TestAKeeperEvaluatesOnlyWithAllTheOpenRows(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.save(s.a)
		s.counted(s.Hosts...)
		for _, keeper := range []*sim.Host{s.x, s.y, s.z} {
			s.cut(keeper, s.b, s.c)
			s.drop(func(p simnet.Packet) bool { return p.To == s.a.Addr && calls(keeper, "query.")(p) })
		}
		s.counted(s.a)
	})
}

func TestARouterThatIsCutOffFromControlFindsTheKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.shelve(s.a, s.b, s.c)
		router := s.x
		s.drop(calls(router, "control."))
		s.Sleep(5 * time.Second) // for the calls under way
		s.shelve(s.a, s.y, s.z)
		s.Await("the rows have changed hands", func() bool { return len(s.shelf().Former) == 0 })
		s.False(router.Node.View.PastDays().Shelves.Current(s.shelf()))
		s.drop(func(p simnet.Packet) bool { return p.To == s.a.Addr && calls(router, "query.")(p) })
		s.whole(router)
	})
}

func TestARefusalWaitsForEveryKeeper(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.cut(s.a, s.x, s.y, s.z)
		s.refused(s.a)
		s.heal()
		s.cut(s.a, s.x, s.y)
		s.whole(s.a) // although z has just failed to answer
	})
}
