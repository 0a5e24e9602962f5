package query_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// hole makes the members know a batch that only e, which is no holder, has.
func (s *story) hole(batch *rows.Batch) []rows.Write {
	writes := s.Write(batch, s.e)
	for _, n := range s.Nodes[:quorum.Replicas] {
		n.Inherit(s.e)
	}
	return writes
}

func TestAMemberReadsItsOwnRows(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 50, noon))
		s.b.Flush()
		s.exact(s.b)
		require.Equal(t, []int{0, 1, 0}, []int{s.count(s.a, "pages"), s.count(s.b, "pages"), s.count(s.c, "pages")})
	})
}

func TestAStartingNodeAnswersOnceItHasRegistered(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.d.Unregister()
		s.rt.Go(func() {
			sched.Sleep(context.Background(), s.rt, time.Second)
			s.d.Refresh()
		})
		require.Less(t, s.exact(s.d), 1100*time.Millisecond)

		s.d.Unregister()
		_, err := s.d.Reader.Select(context.Background(), everything())
		require.ErrorContains(t, err, "has not yet learnt the shard's members from control")
	})
}

func TestAReplicaThatIsCatchingUpIsNotRead(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.save(scrape("up", 5, noon+1), s.b, s.c)
		s.a.Inherit(s.b)
		s.c.Down = true
		s.exact(s.a)
		require.Zero(t, s.count(s.a, "pages"))
	})
}

func TestRowsAreGatheredWhenNoReplicaHasThemAll(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 50, noon), s.a, s.b)
		s.save(scrape("up", 50, noon+1), s.b, s.c)
		s.a.Flush()
		s.save(scrape("up", 50, noon-24*hour), s.a, s.c)
		s.save(scrape("up", 50, noon), s.a, s.c) // a client's retry
		for _, n := range s.Nodes {
			s.exact(n)
		}
	})
}

func TestAFrozenMemberCostsNothing(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.a.Frozen = true
		for range 3 {
			require.Less(t, s.exact(s.d), time.Millisecond)
			sched.Sleep(context.Background(), s.rt, time.Second)
		}
	})
}

func TestAReplicaThatFreezesAfterVouchingIsHedged(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" {
				to.Frozen, s.Intercept = true, nil
			}
			return nil
		}
		require.Less(t, s.exact(s.d), 200*time.Millisecond)
		require.Equal(t, 1, s.count(s.d, "hedges"))
	})
}

func TestTheThirdMemberIsReadIfTheReadsOfTwoHang(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		hung := map[*querytest.Node]bool{}
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" && (hung[to] || len(hung) < 2) {
				hung[to] = true
				sched.Sleep(context.Background(), s.rt, time.Minute)
			}
			return nil
		}
		require.Less(t, s.exact(s.d), 5*time.Second)
		require.Len(t, hung, 2)
	})
}

func TestAReplicaThatIsBusyIsHedgedOnlyLate(t *testing.T) {
	for delay, hedges := range map[time.Duration]int{time.Second: 0, time.Minute: 1} {
		play(t, func(s *story) {
			s.save(scrape("up", 5, noon))
			s.Intercept = func(_ *querytest.Node, method string) error {
				if method == "query.read" {
					s.Intercept = nil
					sched.Sleep(context.Background(), s.rt, delay)
				}
				return nil
			}
			require.Less(t, s.exact(s.d), 3*time.Second)
			require.Equal(t, hedges, s.count(s.d, "hedges"))
		})
	}
}

func TestTheOnlyReadableReplicaIsFoundThoughItAnswersLast(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" && to != s.a {
				return errors.New("input/output error")
			}
			if method == "query.ask" && to == s.a {
				sched.Sleep(context.Background(), s.rt, time.Millisecond)
			}
			return nil
		}
		s.exact(s.d)
	})
}

func TestABusyReplicaPassesReadsOnAndDropsThoseGivenUp(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.a.Flush()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, 100*time.Millisecond) })
		const crowd = 200
		_ = sched.Each(s.rt, crowd, crowd, func(int) error {
			ctx, cancel := s.rt.WithTimeout(context.Background(), 50*time.Millisecond)
			defer cancel()
			_, err := s.a.Reader.Select(ctx, everything())
			return err
		})
		require.Greater(t, s.count(s.b, "pages")+s.count(s.c, "pages"), crowd*3/4)
		require.Less(t, s.count(s.a, "pages"), crowd/10)
		sched.Sleep(context.Background(), s.rt, time.Second)
		s.b.Unproven = true
		s.exact(s.a)
	})
}

func TestLostMessagesAreSentAgain(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		lose := map[string]int{"query.ask": 7, "query.read": 4}
		s.Intercept = func(_ *querytest.Node, method string) error {
			if lose[method]--; lose[method] >= 0 {
				return errors.New("connection reset")
			}
			return nil
		}
		s.exact(s.d)
	})
}

func TestAQuestionThatVanishesIsAskedAgain(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.b.Frozen, s.c.Down = true, true
		s.rt.Go(func() {
			sched.Sleep(context.Background(), s.rt, time.Millisecond)
			s.b.Frozen = false // too late for the first question
		})
		s.exact(s.a)
	})
}

func TestOneProvenMemberIsNotEnough(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.b.Unproven, s.c.Frozen = true, true
		result := s.refused(s.a, only("up", noon, noon+hour))
		require.Equal(t, s.saved, spellResult(result))
		require.Equal(t, []string{"rows from 2026-01-01T12:00:00Z to 2026-01-01T13:00:00Z may be missing in shard [0,f]: " +
			"fewer than two proven members answered (n1 has yet to check its data with its partners; n2 does not answer); waiting for n1, n2"}, result.Gaps.Strings())
	})
}

func TestAnUnprovenMemberStillSuppliesRows(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon), s.c)
		s.a.Inherit(s.c)
		s.b.Inherit(s.c)
		s.c.Unproven = true
		s.exact(s.d)
	})
}

func TestTheLeavingMemberDoesNotVouch(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		moving := querytest.Record(extent.All, s.a, s.b, s.c)
		moving.Move = &quorum.Move{Leaving: s.a.Self(), Joining: s.d.Self()}
		s.Publish(s.Nodes, moving)
		s.exact(s.a)
		s.b.Down = true
		s.refused(s.a, everything())
	})
}

func TestAWriteThatOnlyOneMemberKnowsRefusesNothing(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon))
		s.Write(scrape("up", 5, noon+1), s.e)
		s.a.Inherit(s.e)
		s.Intercept = func(to *querytest.Node, _ string) error {
			if to == s.c {
				sched.Sleep(context.Background(), s.rt, 50*time.Millisecond)
			}
			return nil
		}
		s.exact(s.a)

		s.c.Down = true // without the third's word, the write may have been saved
		require.Equal(t, []quorum.NodeID{s.c.Self()}, s.refused(s.a, everything()).Gaps.List[0].Waiting)
	})
}

func TestAReplicaWaitsForAWriteInFlight(t *testing.T) {
	play(t, func(s *story) {
		s.c.Down = true
		s.save(scrape("up", 5, noon), s.a)
		late := s.save(scrape("up", 5, noon+1), s.b)
		s.rt.Go(func() {
			sched.Sleep(context.Background(), s.rt, time.Millisecond)
			s.a.Commit(late)
		})
		s.exact(s.a)
		require.Zero(t, s.count(s.b, "pages"))
	})
}

func TestAHoleRefusesOnlyWhatOverlapsIt(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon-hour))
		s.save(scrape("up", 5, noon+hour))
		s.hole(scrape("up", 5, noon))

		result := s.refused(s.d, everything())
		require.Equal(t, s.saved, spellResult(result))
		require.Equal(t, []string{"rows from 2026-01-01T12:00:00Z to 2026-01-01T12:14:59.999Z may be missing in shard [0,f]: " +
			"no replica holds some writes that may have been saved; see `stemma holes`"}, result.Gaps.Strings())
		require.Len(t, s.whole(s.d, only("up", 0, noon-1)), 5)
		require.Len(t, s.whole(s.d, only("up", noon+hour, math.MaxInt64)), 5)

		_, _, err := s.d.Reader.LabelNames(context.Background(), everything())
		require.ErrorAs(t, err, new(*query.GapError))
	})
}

func TestAHoleExpiresWithItsDay(t *testing.T) {
	play(t, func(s *story) {
		s.hole(scrape("up", 5, noon-24*hour))
		s.save(scrape("up", 5, noon))
		s.SetHorizon(extent.DayOf(noon))
		s.exact(s.d)
	})
}

func TestTheAnswerStaysPartialWhenItsGapsAreCutShort(t *testing.T) {
	play(t, func(s *story) {
		for day := range int64(query.MaxGaps + 5) {
			s.hole(scrape("up", 1, noon+day*24*hour))
		}
		gaps := s.refused(s.a, everything()).Gaps
		require.Len(t, gaps.List, query.MaxGaps)
		require.Equal(t, "and 5 more gaps", gaps.Strings()[query.MaxGaps])
	})
}

func TestDifferentBadBlocksOnEveryReplica(t *testing.T) {
	play(t, func(s *story) {
		for _, metric := range []string{"x", "y", "z"} {
			s.save(scrape(metric, 200, noon))
		}
		for i, metric := range []string{"x", "y", "z"} {
			s.Nodes[i].Flush()
			s.damage(s.Nodes[i], seriesOf(metric, 0).Key)
		}
		s.exact(s.a)
		require.Equal(t, 1, s.count(s.a, "remainders"))
		require.Equal(t, 1, s.a.Store.Stats().Quarantined, "the store was told")
	})
}

func TestTheSameBadBlockOnEveryReplica(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("x", 200, noon))
		s.save(scrape("y", 200, noon))
		for _, n := range s.Nodes[:quorum.Replicas] {
			n.Flush()
			s.damage(n, rows.MetricRange(tenant, "x").Split(2)[1].First)
		}
		partial := spellResult(s.refused(s.a, everything()))
		require.Subset(t, s.saved, partial)
		require.Greater(t, len(partial), 300)
		require.Len(t, s.whole(s.a, only("y", noon, noon)), 200)
	})
}

func TestStandInsLeaveOldRowsWithFormerHolders(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon-48*hour), s.a, s.b)
		replaced := querytest.Record(extent.All, s.d, s.e, s.c)
		replaced.Former = []quorum.NodeID{s.a.Self(), s.b.Self()}
		for _, n := range []*querytest.Node{s.c, s.d, s.e} {
			n.Inherit(s.a)
		}
		s.Publish(s.Nodes, replaced)
		s.save(scrape("up", 5, noon))

		s.a.Frozen = true
		require.Less(t, s.exact(s.d), 100*time.Millisecond)
		s.b.Down = true
		require.Equal(t, replaced.Former, s.refused(s.d, everything()).Gaps.List[0].Waiting)
		require.Len(t, s.whole(s.d, only("up", noon, noon)), 5)
	})
}

func TestAStaleRouteFollowsASplitAndAMove(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 50, noon), s.a, s.b, s.c, s.d)
		cut := rows.MetricRange(tenant, "up").Split(2)[1].First
		low := querytest.Record(extent.Range{Last: cut.Prev()}, s.a, s.b, s.c)
		high := querytest.Record(extent.Range{First: cut, Last: extent.All.Last}, s.d, s.b, s.c)
		s.Publish([]*querytest.Node{s.b, s.d}, low, high)
		s.save(scrape("up", 50, noon+1), s.b, s.d)
		s.c.Down = true // a still vouches for the old record, but alone
		s.exact(s.e)
	})
}

func TestARouteWhoseMembersAreAllGoneIsRefreshed(t *testing.T) {
	play(t, func(s *story) {
		s.Publish([]*querytest.Node{s.d, s.e}, querytest.Record(extent.All, s.c, s.d, s.e))
		s.save(scrape("up", 5, noon))
		s.b.Frozen, s.c.Down = true, true
		require.Less(t, s.exact(s.a), time.Second)
	})
}

func TestRowsThatMoveAwayDuringAQueryAreFollowed(t *testing.T) {
	play(t, func(s *story) {
		writes := s.save(scrape("up", 5, noon), s.a)
		s.b.Inherit(s.a)
		s.c.Inherit(s.a)
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				s.Intercept, s.a.Down = nil, true
				s.d.Commit(writes)
				s.Publish(s.Nodes[:4], querytest.Record(extent.All, s.d, s.b, s.c))
			}
			return nil
		}
		s.exact(s.e)
	})
}

func TestADoubtRefusesUntilItsTime(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon+hour))
		rec := querytest.Record(extent.All, s.a, s.b, s.c)
		rec.Doubts = []quorum.Doubt{{Until: noon, Nodes: []quorum.NodeID{"n0", "n1"}, Cause: "both lost their disks"}}
		s.Publish(s.Nodes[:quorum.Replicas], rec)
		require.Contains(t, s.refused(s.d, everything()).Gaps.List[0].Cause, "both lost their disks")
		require.Len(t, s.whole(s.d, only("up", noon+1, math.MaxInt64)), 5)
	})
}

func TestAnAcceptedLossIsAnsweredAndMarked(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5, noon+hour))
		lost := s.hole(scrape("up", 5, noon))
		rec := querytest.Record(extent.All, s.a, s.b, s.c)
		rec.Losses = []quorum.Loss{{Day: lost[0].Day, Extent: extent.OfWrite(extent.All, lost[0].ID), MinTime: noon, MaxTime: noon, Reason: "flood"}}
		s.Publish(s.Nodes, rec)
		marked := func(req query.Request) []string {
			result, err := s.a.Reader.Select(context.Background(), req)
			require.NoError(t, err)
			require.Len(t, result.Gaps.List, 1)
			require.Contains(t, result.Gaps.List[0].Cause, "an operator accepted")
			return spellResult(result)
		}
		require.Equal(t, s.saved, marked(everything()))
		require.Len(t, s.whole(s.a, only("up", noon+hour, noon+hour)), 5)

		s.b.Commit(lost)
		s.c.Down = true
		require.Len(t, marked(everything()), 10, "rows that turn up are read")
	})
}

func TestAnAnswerWithAGapHasTheRowsOfFormerHolders(t *testing.T) {
	gaps := map[string]func(*story, *quorum.Record, []rows.Write){
		"too few members": func(s *story, _ *quorum.Record, _ []rows.Write) { s.b.Down, s.c.Down = true, true },
		"a doubt":         func(_ *story, rec *quorum.Record, _ []rows.Write) { rec.Doubts = []quorum.Doubt{{Until: noon}} },
		"an accepted doubt": func(_ *story, rec *quorum.Record, _ []rows.Write) {
			rec.Losses = []quorum.Loss{{MinTime: noon, MaxTime: noon}}
		},
		"an accepted hole": func(s *story, rec *quorum.Record, lost []rows.Write) {
			s.a.Inherit(s.d)
			s.b.Inherit(s.d)
			rec.Losses = []quorum.Loss{{Day: lost[0].Day, Extent: extent.OfWrite(extent.All, lost[0].ID), MinTime: noon, MaxTime: noon}}
		},
	}
	for name, open := range gaps {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				old := s.save(scrape("up", 5, noon), s.d)
				s.save(scrape("up", 5, noon+hour))
				rec := querytest.Record(extent.All, s.a, s.b, s.c)
				rec.Former = []quorum.NodeID{s.d.Self()}
				open(s, rec, old)
				s.Publish(s.Nodes, rec)
				req := everything()
				req.Partial = true
				for _, via := range []*querytest.Node{s.a, s.d, s.e} {
					result, err := via.Reader.Select(context.Background(), req)
					require.NoError(t, err)
					require.Len(t, result.Gaps.List, 1)
					require.Equal(t, s.saved, spellResult(result))
				}

				s.d.Frozen = true
				result, err := s.a.Reader.Select(context.Background(), req)
				require.NoError(t, err)
				require.Len(t, spellResult(result), 5, "a silent former holder costs only its rows")
			})
		})
	}
}
