package query_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func onePod(pod string) query.Request {
	req := only("up", noon, noon+hour)
	req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "pod", pod))
	return req
}

// onRead calls f before each read of one of a node's parts.
func onRead(n *querytest.Node, f func()) {
	n.Disk.SetHook(func(op simdisk.Op) error {
		if op.Dir == "bucket" && op.Kind == simdisk.Read {
			f()
		}
		return nil
	})
}

func TestAFlushLeavesTheIndexCovering(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 500, noon))
		s.whole(s.a, onePod("1"))
		s.whole(s.a, onePod("1"))
		s.save(scrape("up", 600, noon+1))
		s.a.Flush()
		reads := 0
		onRead(s.a, func() { reads++ })
		require.Len(t, s.whole(s.a, onePod("599")), 1)
		require.Equal(t, 2, reads, "the footer and one block")
	})
}

func TestAReplicaThatIsFillingItsIndexPassesTheReadOn(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 500, noon))
		s.whole(s.a, onePod("1"))
		s.a.Flush()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, time.Millisecond) })
		elsewhere := func() int { return s.count(s.b, "pages") + s.count(s.c, "pages") }
		require.Len(t, s.whole(s.a, onePod("1")), 1)
		require.Equal(t, 1, elsewhere())

		sched.Sleep(context.Background(), s.rt, time.Second)
		require.Len(t, s.whole(s.a, onePod("1")), 1)
		require.Equal(t, 1, elsewhere())
	})
}

func TestAReplicaWithMuchToIndexPassesTheReadOnAtOnce(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 5000, noon))
		s.whole(s.a, onePod("1"))
		s.a.Flush()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, 100*time.Microsecond) })
		began := s.rt.Uptime()
		require.Len(t, s.whole(s.a, onePod("1")), 1)
		require.Less(t, s.rt.Uptime()-began, time.Millisecond)
	})
}

func TestAMemberWaitsBrieflyForAWriteInFlight(t *testing.T) {
	for late, passed := range map[time.Duration]int{time.Millisecond: 0, time.Second: 1} {
		play(t, func(s *story) {
			s.save(scrape("up", 5, noon))
			writes := s.save(scrape("up", 5, noon+1), s.b, s.c)
			arrival := sched.NewGroup(s.rt)
			arrival.Go(func() {
				sched.Sleep(context.Background(), s.rt, late)
				s.a.Commit(writes)
			})
			require.Less(t, s.exact(s.a), 5*time.Millisecond)
			require.Equal(t, passed, s.count(s.b, "pages")+s.count(s.c, "pages"))
			arrival.Wait()
		})
	}
}

func TestAReplicaThatIsFillingItsIndexIsReadIfNoOtherCanBe(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 500, noon))
		s.whole(s.a, onePod("1"))
		s.a.Flush()
		onRead(s.a, func() { sched.Sleep(context.Background(), s.rt, 50*time.Millisecond) })
		s.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				return errors.New("input/output error")
			}
			return nil
		}
		require.Len(t, s.whole(s.a, onePod("1")), 1)
	})
}

// stranger is a tenant whose name has the same hash as tenant's.
const stranger = "twin-e904bcb5"

// The index lets a scan take a part's hit for a head's series without reading its labels.
func TestSeriesThatShareAKeyAreNotTakenForEachOther(t *testing.T) {
	own := seriesOf("up", 1)
	foreign, forged := rows.NewSeries(stranger, own.Labels), seriesOf("up", 1000)
	require.Equal(t, own.Key, foreign.Key)
	forged.Key = own.Key
	for _, other := range []*rows.Series{foreign, forged} {
		for _, at := range []int64{noon - 24*hour, noon} {
			for _, flushed := range []bool{false, true} {
				play(t, func(s *story) {
					s.save(scrape("up", 50, noon))
					batch := &rows.Batch{}
					batch.Add(other, at, 7, "")
					if flushed {
						s.Write(batch)
					}
					s.a.Flush()
					if s.save(scrape("up", 50, noon+1)); !flushed {
						s.Write(batch)
					}
					req := onePod("1")
					req.MinTime = at
					for range 3 {
						require.Len(t, s.whole(s.a, req), 2)
					}
				})
			}
		}
	}
}
