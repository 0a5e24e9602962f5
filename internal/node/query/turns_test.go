package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// playSplit plays a story in which a, b and c have two shards, each with some of the metric "up".
func playSplit(t *testing.T, body func(*story)) {
	play(t, func(s *story) {
		halves := rows.MetricRange(tenant, "up").Split(2)
		low, high := s.a.Shards(halves[0])[0].Keys, s.a.Shards(halves[0])[0].Keys
		low.Last, high.First = halves[0].Last, halves[1].First
		s.Publish(s.Nodes, querytest.Record(low, s.a, s.b, s.c), querytest.Record(high, s.a, s.b, s.c))
		s.save(scrape("up", 20, noon))
		body(s)
	})
}

func (s *story) countCalls() map[string]int {
	calls := map[string]int{}
	s.Intercept = func(_ *querytest.Node, method string) error {
		calls[method]++
		return nil
	}
	return calls
}

func TestSeveralShardsTakeTwoCallsEach(t *testing.T) {
	playSplit(t, func(s *story) {
		calls := s.countCalls()
		s.exact(s.d)
		require.Equal(t, map[string]int{"query.ask": 2, "query.read": 2}, calls)

		clear(calls)
		require.Empty(t, s.whole(s.d, only("up", noon+hour, noon+2*hour)))
		require.Equal(t, map[string]int{"query.ask": 2, "query.read": 2}, calls)
	})
}

func TestOneShardTakesTwoCallsOrOneFromAMember(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		for _, n := range []*querytest.Node{s.a, s.b, s.c, s.d} {
			calls, want := s.countCalls(), map[string]int{"query.ask": 1}
			if s.exact(n); n == s.d {
				want["query.read"] = 1
			}
			sched.Sleep(context.Background(), s.rt, time.Second)
			require.Equal(t, want, calls)
		}
	})
}

func TestAMemberThatLagsIsNotReadUntilItHasCaughtUp(t *testing.T) {
	play(t, func(s *story) {
		missed := s.save(scrape("up", 5, noon), s.b, s.c)
		s.exact(s.d)
		var read *querytest.Node
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" && read != s.a {
				read = to
			}
			return nil
		}
		readsLater := func() bool {
			for range 2 {
				sched.Sleep(context.Background(), s.rt, time.Minute)
				s.exact(s.d)
			}
			return read == s.a
		}
		require.False(t, readsLater())
		s.a.Commit(missed)
		require.True(t, readsLater())
	})
}

func TestTurnsMissNoWriteThatAnyMemberLacks(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		for lacking := range 3 {
			playSplit(t, func(s *story) {
				others := []*querytest.Node{s.Nodes[(lacking+1)%3], s.Nodes[(lacking+2)%3]}
				if s.save(scrape("up", 20, noon+1), others...); inherited {
					s.Nodes[lacking].Inherit(others[0])
				}
				s.exact(s.d)
			})
		}
	}
}

func TestTurnsGoAroundAnyOneMember(t *testing.T) {
	for _, fault := range []func(*querytest.Node){
		func(n *querytest.Node) { n.Frozen = true },
		func(n *querytest.Node) { n.Down = true },
		func(n *querytest.Node) { n.Unproven = true },
	} {
		for victim := range 3 {
			playSplit(t, func(s *story) {
				fault(s.Nodes[victim])
				require.Less(t, s.exact(s.d), 20*time.Millisecond)
				sched.Sleep(context.Background(), s.rt, time.Second)
				require.Less(t, s.exact(s.d), time.Millisecond)
			})
		}
	}
}

func TestAnUnprovenReaderDoesNotVouch(t *testing.T) {
	playSplit(t, func(s *story) {
		s.a.Unproven, s.c.Down = true, true
		s.refused(s.d, everything())
	})
}

func TestALongScanInTurnIsNotRepeated(t *testing.T) {
	playSplit(t, func(s *story) {
		s.c.Down = true
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				sched.Sleep(context.Background(), s.rt, time.Second)
			}
			return nil
		}
		s.exact(s.d)
		require.Equal(t, []int{2, 0}, []int{s.count(s.a, "pages"), s.count(s.b, "pages")})
	})
}

func TestAColdMemberSharesItsReadsBetweenTheOthers(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon), s.a, s.b)
		s.c.Endpoint.SayHealing(time.Hour)
		const queries = 100
		var calls int
		s.Intercept = func(to *querytest.Node, _ string) error {
			if to != s.c {
				calls++
			}
			return nil
		}
		for range queries {
			s.exact(s.c)
		}
		require.Equal(t, 2*queries, calls)
		require.Greater(t, s.count(s.a, "pages"), queries/10)
		require.Greater(t, s.count(s.b, "pages"), queries/10)

		s.a.Frozen = true
		for range 10 {
			require.Less(t, s.exact(s.c), 200*time.Millisecond, "its own answer makes the quorum")
		}
	})
}
