package query_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A shelved story has a row of each of its pods at noon of today, and of each of closedDays.
	pods, closedDays = 60, 6
	day              = 24 * hour
)

var today = extent.DayOf(noon)

// shelved is a story whose closed days are on three shelves. The outer two have the same keepers.
type shelved struct {
	*story
	router       *querytest.Node
	outer, inner []*querytest.Node
	keys         [3]extent.Range
	closed       []rows.Write
}

// playUnshelved begins with the days closed, and their rows still on the members.
func playUnshelved(t *testing.T, pageRows int64, body func(*shelved)) {
	tell(t, querytest.Options{BlockBytes: 256, Nodes: 10, PageRows: pageRows}, func(base *story) {
		s := &shelved{story: base, outer: base.Nodes[3:6], inner: base.Nodes[6:9], router: base.Nodes[9]}
		s.keys = [3]extent.Range(rows.MetricRange(tenant, "up").Split(3))
		s.keys[0].First, s.keys[2].Last = extent.All.First, extent.All.Last
		for ago := range int64(closedDays) {
			s.closed = append(s.closed, s.save(scrape("up", pods, noon-(ago+1)*day))...)
		}
		s.save(scrape("up", pods, noon))
		s.shelve(s.Nodes, s.outer, s.inner)
		body(s)
	})
}

// playShelved begins once the members have handed the closed days over.
func playShelved(t *testing.T, body func(*shelved)) {
	playUnshelved(t, 0, func(s *shelved) {
		s.handOver()
		body(s)
	})
}

func (s *shelved) shelve(told, outer, inner []*querytest.Node, former ...quorum.NodeID) {
	middle := querytest.Shelf(s.keys[1], inner...)
	middle.Former = former
	s.Shelve(told, today, querytest.Shelf(s.keys[0], outer...), middle, querytest.Shelf(s.keys[2], outer...))
}

func (s *shelved) handOver() {
	for i := range quorum.Replicas {
		s.outer[i].Commit(s.closed)
		s.outer[i].Drop(s.keys[1], today)
		s.inner[i].Commit(s.closed)
		s.inner[i].Drop(s.keys[0], today)
		s.inner[i].Drop(s.keys[2], today)
		s.Nodes[i].Drop(extent.All, today)
	}
}

// counted checks that a function over all days sees each saved row once.
func (s *shelved) counted(through *querytest.Node) {
	plan := &pushdown.Plan{Start: noon, Step: 1, Steps: 1, Window: (closedDays + 1) * day, Func: "count_over_time", Op: pushdown.Sum}
	table, gaps, err := through.Reader.Rollup(context.Background(), fromRows(only("up", 0, 0)), plan)
	require.NoError(s.t, err)
	require.True(s.t, gaps.IsEmpty())
	require.Equal(s.t, pushdown.Aggregate{Value: float64(len(s.saved)), Count: pods}, table.Groups()[0].Aggregates[0])
}

// answered checks every kind of read.
func (s *shelved) answered(through *querytest.Node) {
	s.exact(through)
	s.counted(through)

	result, err := through.Reader.Select(context.Background(), everything())
	require.NoError(s.t, err)
	require.True(s.t, slices.IsSortedFunc(result.Series, func(a, b query.Series) int { return rows.Compare(a.Series, b.Series) }))
	var streamed []query.Series
	_, err = through.Reader.Stream(context.Background(), everything(), func(series query.Series) error {
		streamed = append(streamed, series)
		return nil
	})
	require.NoError(s.t, err)
	require.Equal(s.t, spellResult(result), spellResult(query.Result{Series: streamed}))
	require.True(s.t, slices.IsSortedFunc(streamed, func(a, b query.Series) int { return rows.Compare(a.Series, b.Series) }))

	values, _, err := through.Reader.LabelValues(context.Background(), only("up", noon-day, noon-day), "pod")
	require.NoError(s.t, err)
	require.Len(s.t, values, pods)
}

func (s *story) total(nodes []*querytest.Node, counter string) (sum int) {
	for _, n := range nodes {
		sum += s.count(n, counter)
	}
	return sum
}

func TestClosedDaysAreReadBeforeAndAfterTheirHandOver(t *testing.T) {
	for _, pageRows := range []int64{0, 20} {
		playUnshelved(t, pageRows, func(s *shelved) {
			s.answered(s.router)
			require.Zero(t, s.total(s.Nodes[3:], "pages"), "keepers are not troubled while members have everything")
			s.handOver()
			for _, n := range s.Nodes {
				s.answered(n)
			}
		})
	}
}

func TestKeepersAreNotPolledAndTheirShelvesShareACall(t *testing.T) {
	playShelved(t, func(s *shelved) {
		calls := s.countCalls()
		require.Len(t, s.whole(s.router, only("up", noon-day, noon-day)), pods)
		sched.Sleep(context.Background(), s.rt, time.Millisecond) // a query would not wait for a third question to leave
		require.Equal(t, map[string]int{"query.ask": 2, "query.read": 2}, calls)
	})
}

func TestShelvesAndOpenDaysAreReadSideBySide(t *testing.T) {
	playShelved(t, func(s *shelved) {
		const read = 20 * time.Millisecond
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				sched.Sleep(context.Background(), s.rt, read)
			}
			return nil
		}
		require.Less(t, s.exact(s.router), 2*read)
	})
}

func TestTheNodeWithMostOfTheRowsEvaluates(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.counted(s.router)
		require.Equal(t, 2, s.count(s.router, "rolled_pages"))
		require.Equal(t, []int{1, 1}, []int{s.total(s.outer, "borrowed_pages"), s.total(s.inner, "borrowed_pages")})

		plan := &pushdown.Plan{Start: noon + 6*hour, Step: 1, Steps: 1, Window: 30*hour + 1, Func: "count_over_time", Op: pushdown.Sum}
		table, _, err := s.router.Reader.Rollup(context.Background(), fromRows(only("up", 0, 0)), plan)
		require.NoError(t, err)
		require.Equal(t, pushdown.Aggregate{Value: 2 * pods, Count: pods}, table.Groups()[0].Aggregates[0])
		require.Equal(t, 4, s.count(s.router, "rolled_pages"))
		require.Equal(t, 2, s.total(s.Nodes[:3], "borrowed_pages"), "most of these hours are open")
	})
}

func TestARangeQueryIsCutWhereTheOpenDaysBegin(t *testing.T) {
	for window, loans := range map[int64]int{hour: 0, 4 * hour: 2} { // only the longer crosses midnight
		playShelved(t, func(s *shelved) {
			plan := &pushdown.Plan{
				Start: noon - 6*day + 2*hour, Step: 12 * hour, Steps: 13, Window: window, Func: "count_over_time", Op: pushdown.Sum,
			}
			s.save(scrape("up", pods, plan.Start+12*plan.Step))
			s.closed = s.save(scrape("up", pods, noon-13*hour))
			s.handOver()
			var series int64
			req := only("up", 0, 0)
			req.Charge = func(cost query.Cost) error {
				series += cost.Series
				return nil
			}
			table, _, err := s.router.Reader.Rollup(context.Background(), fromRows(req), plan)
			require.NoError(t, err)
			group := table.Groups()[0]
			require.Equal(t, plan.Steps, group.From+len(group.Aggregates))
			require.EqualValues(t, pods, group.Aggregates[len(group.Aggregates)-1].Count)
			require.EqualValues(t, pods, series)
			require.Equal(t, loans, s.total(s.Nodes[:3], "borrowed_pages"))
			require.Zero(t, s.total(s.Nodes[3:], "borrowed_pages"))
		})
	}
}

func TestLateRowsAreReadBeforeTheKeepersHaveThem(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.save(scrape("up", pods, noon-day+1))
		s.save(scrape("up", pods, noon-day)) // a client's retry, so that both sides have these rows
		s.answered(s.router)
		require.Equal(t, 2, s.count(s.router, "rolled_pages"))
	})
}

func TestAnyOneKeeperOfEachShelfIsEnough(t *testing.T) {
	faults := map[string]func(*querytest.Node){
		"down":   func(n *querytest.Node) { n.Down = true },
		"frozen": func(n *querytest.Node) { n.Frozen = true },
		"empty":  func(n *querytest.Node) { n.Drop(extent.All, today) },
	}
	for name, fault := range faults {
		for spared := range quorum.Replicas {
			playShelved(t, func(s *shelved) {
				for _, i := range []int{(spared + 1) % 3, (spared + 2) % 3} {
					fault(s.outer[i])
					fault(s.inner[i])
				}
				require.Less(t, s.exact(s.router), 500*time.Millisecond, name)
				s.answered(s.router)
			})
		}
	}
}

func TestAKeeperThatIsBeingRefilledIsSoonPassedOver(t *testing.T) {
	for victim := range quorum.Replicas {
		playShelved(t, func(s *shelved) {
			s.inner[victim].Drop(extent.All, today)
			s.counted(s.router)
			calls := s.countCalls()
			s.counted(s.router)
			require.Equal(t, 4, calls["query.read"], "two keepers, and what each borrows")
			require.Equal(t, 4, s.count(s.router, "rolled_pages"))
		})
	}
}

func TestARefusalNamesTheKeepersThatAreAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		for _, n := range s.inner {
			n.Frozen = true
		}
		began := s.rt.Uptime()
		result := s.refused(s.router, everything())
		require.Less(t, s.rt.Uptime()-began, 10*time.Second)
		require.Equal(t, []quorum.NodeID{"n6", "n7", "n8"}, result.Gaps.List[0].Waiting)
		require.Subset(t, s.saved, spellResult(result))
		require.Len(t, result.Series, pods)
		require.Len(t, s.whole(s.router, only("up", noon, noon)), pods)
	})
}

func TestKeepersNeverVouch(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.b.Down, s.c.Down = true, true
		require.Equal(t, s.saved, spellResult(s.refused(s.router, everything())), "but a partial answer has their rows")
	})
}

func TestRowsThatOnlyAFormerKeeperHasAreRead(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.shelve(s.Nodes, s.outer, s.outer, s.inner[2].Self())
		s.answered(s.router)
	})
}

func TestMembersNameTheKeepersToARouterThatIsCutOff(t *testing.T) {
	play(t, func(s *story) {
		old := s.save(scrape("up", 5, noon-day))
		s.d.Commit(old)
		s.Shelve([]*querytest.Node{s.e}, today-5, querytest.Shelf(extent.All, s.a, s.b, s.c))
		s.Shelve(s.Nodes[:4], today, querytest.Shelf(extent.All, s.d))
		for _, n := range s.Nodes[:3] {
			n.Drop(extent.All, today)
		}
		s.exact(s.e)
		require.Equal(t, s.a.PastDays(), s.e.PastDays())
	})
}

func TestARouterThatHasNoShelvesYetFindsTheKeepers(t *testing.T) {
	play(t, func(s *story) {
		s.d.Commit(s.save(scrape("up", 5, noon-day)))
		s.Shelve(s.Nodes[:4], today, querytest.Shelf(extent.All, s.d))
		for _, n := range s.Nodes[:3] {
			n.Drop(extent.All, today)
		}
		s.exact(s.e)
	})
}

func TestKeepersNameTheirSuccessorsWhenTheMembersCannot(t *testing.T) {
	playUnshelved(t, 0, func(s *shelved) {
		s.handOver()
		s.shelve(s.Nodes, s.outer, s.outer)
		s.shelve(s.Nodes[3:9], s.outer, s.inner)
		s.exact(s.router)
	})
}

func TestADayThatClosesAndLeavesDuringAQueryIsFollowed(t *testing.T) {
	play(t, func(s *story) {
		old := s.save(scrape("up", 5, noon-day))
		s.Shelve(s.Nodes, today-1, querytest.Shelf(extent.All, s.d))
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				s.Intercept = nil
				s.Shelve(s.Nodes[:4], today)
				s.d.Commit(old)
				for _, n := range s.Nodes[:3] {
					n.Drop(extent.All, today)
				}
			}
			return nil
		}
		s.exact(s.e)
	})
}

func TestAStandInThatKnowsNoClosedDayIsNotRead(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon-day))
		s.Shelve(s.Nodes, today, querytest.Shelf(extent.All, s.a, s.b, s.c))
		rec := querytest.Record(extent.All, s.d, s.b, s.c)
		rec.Members[0].Partial = true
		s.Publish(s.Nodes, rec)
		s.save(scrape("up", 5, noon))
		s.exact(s.d)
		s.exact(s.e)
		require.Zero(t, s.count(s.d, "pages"))
	})
}

// fromRows keeps the result cache out of a story that counts reads.
func fromRows(req query.Request) query.Request {
	req.NoCache = true
	return req
}
