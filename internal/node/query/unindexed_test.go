package query_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const unindexedPods = 20_000

// tellUnindexed runs a story in which no member has a label file for a large part of "up". Each read of a part takes 10 ms.
// Only a failure from writeLabels keeps the members from writing one.
func tellUnindexed(t *testing.T, writeLabels func() error, body func(*story)) {
	tell(t, querytest.Options{BlockBytes: 4 << 10, CacheBytes: 1, Workers: 1}, func(s *story) {
		s.Write(scrape("other", 10, noon))
		members := s.Nodes[:3]
		for _, n := range members {
			n.Flush()
		}
		s.Write(scrape("up", unindexedPods, noon))
		ctx, cancel := s.rt.WithTimeout(context.Background(), time.Hour)
		indexers := sched.NewGroup(s.rt)
		for _, n := range members {
			n.FlushUnindexed()
			n.Disk.SetHook(func(op simdisk.Op) error {
				if op.Dir == "bucket" && op.Kind == simdisk.Read {
					sched.Sleep(ctx, s.rt, 10*time.Millisecond)
				} else if op.Kind == simdisk.Write && strings.Contains(op.Name, labelfile.Suffix) {
					return writeLabels()
				}
				return nil
			})
			indexers.Go(func() { n.RunMissed(ctx) })
		}
		indexers.Join(func() {
			defer cancel()
			body(s)
		})
	})
}

func podOf(metric string, pod int) query.Request {
	req := only(metric, noon, noon)
	req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod)))
	return req
}

// askForPods starts a query of one pod at each gap, and returns how long each took.
func (s *story) askForPods(queries int, gap time.Duration) []time.Duration {
	took, askers := make([]time.Duration, queries), sched.NewGroup(s.rt)
	askers.Join(func() {
		for i := range took {
			askers.Go(func() {
				began, pod := s.rt.Uptime(), i*61%unindexedPods
				lines := s.whole(s.d, podOf("up", pod))
				require.Len(s.t, lines, 1)
				require.Contains(s.t, lines[0], fmt.Sprintf("%q", fmt.Sprint(pod)))
				took[i] = s.rt.Uptime() - began
			})
			sched.Sleep(context.Background(), s.rt, gap)
		}
	})
	return took
}

func TestQueriesOfAnUnindexedPartHaveItIndexedAndLeaveNoBacklog(t *testing.T) {
	tellUnindexed(t, func() error { return nil }, func(s *story) {
		took := s.askForPods(600, 5*time.Millisecond)
		for _, last := range took[len(took)-100:] {
			require.Less(t, last, took[0]/4, "the first had to scan")
		}
		for _, each := range took {
			require.Less(t, each, 4*took[0])
		}
		for _, n := range s.Nodes[:3] {
			require.LessOrEqual(t, len(labelFiles(n)), 2, "one for each part")
		}
	})
}

func TestQueriesAreAnsweredWhileNoLabelFileCanBeWrittenAndHoldUpNoIndexedOnes(t *testing.T) {
	var attempts int
	failure := error(syscall.ENOSPC)
	tellUnindexed(t, func() error { attempts++; return failure }, func(s *story) {
		alone := s.askForPods(1, 0)[0]
		crowd := sched.NewGroup(s.rt)
		crowd.Go(func() { s.askForPods(20, 0) })
		crowd.Join(func() {
			sched.Sleep(context.Background(), s.rt, alone/8)
			began := s.rt.Uptime()
			require.Len(t, s.whole(s.d, podOf("other", 3)), 1)
			require.Less(t, s.rt.Uptime()-began, alone/4)
		})
		require.Positive(t, attempts)
		require.Less(t, attempts, 10, "it is not tried for each query")

		failure = nil
		sched.Sleep(context.Background(), s.rt, 5*time.Minute)
		require.Less(t, s.askForPods(1, 0)[0], alone/4)
	})
}

func TestAQueryThatWaitsForAnIndexGoesBackToTheMemberThatHasItFirst(t *testing.T) {
	tell(t, querytest.Options{BlockBytes: 4 << 10, CacheBytes: 1, Workers: 1}, func(s *story) {
		s.Write(scrape("up", unindexedPods, noon))
		s.c.Down = true
		var first *querytest.Node
		for _, n := range s.Nodes[:2] {
			n.FlushUnindexed()
			onRead(n, func() {
				if first = cmp.Or(first, n); n != first {
					sched.Sleep(context.Background(), s.rt, time.Second)
				}
			})
		}
		indexer := sched.NewGroup(s.rt)
		indexer.Go(func() {
			sched.Sleep(context.Background(), s.rt, time.Second)
			first.IndexOpenDays()
		})
		require.Less(t, s.askForPods(1, 0)[0], 5*time.Second)
		indexer.Wait()
		sched.Sleep(context.Background(), s.rt, time.Hour)
	})
}

func TestAnUnreadReplicaIndexesALargePartOfADayThatKeepsChanging(t *testing.T) {
	tell(t, querytest.Options{}, func(s *story) {
		s.Write(scrape("up", unindexedPods, noon), s.a)
		for step := range int64(2) {
			s.Write(scrape("other", 10, noon+step), s.a)
			s.a.FlushUnindexed()
			require.Empty(t, labelFiles(s.a))
			s.a.LookAtDays()
		}
		require.NotEmpty(t, labelFiles(s.a))
	})
}
