package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// limp is how a survivor is slow: in answering calls, in reading its parts, and in committing writes.
type limp struct {
	call, read, commit time.Duration
	swamped            bool
}

// queryAmidWrites has every node that is up check the saved rows many times, while more are saved.
func (s *story) queryAmidWrites(limps map[*querytest.Node]limp) {
	ctx, tasks := context.Background(), sched.NewGroup(s.rt)
	s.Intercept = func(n *querytest.Node, _ string) error {
		sched.Sleep(ctx, s.rt, time.Millisecond+sched.Jitter(s.rt, limps[n].call))
		return nil
	}
	for n, l := range limps {
		n.Swamped = l.swamped
		onRead(n, func() { sched.Sleep(ctx, s.rt, l.read) })
	}
	for i := range 120 {
		writes := s.Writes(scrape("up", 2, noon+1+int64(i)))
		for _, n := range s.Nodes[:3] {
			if !n.Down && !n.Frozen {
				tasks.Go(func() {
					sched.Sleep(ctx, s.rt, limps[n].commit)
					n.Commit(writes)
				})
			}
		}
		if through := s.Nodes[i%len(s.Nodes)]; !through.Down && !through.Frozen {
			tasks.Go(func() { require.Subset(s.t, s.whole(through, everything()), s.saved) })
		}
		sched.Sleep(ctx, s.rt, 25*time.Millisecond)
	}
	tasks.Wait()
	sched.Sleep(ctx, s.rt, time.Minute)
}

func TestLimpingSurvivorsCostOnlyTimeAndWakeNoStandIn(t *testing.T) {
	limps := map[string]limp{
		"fit":     {commit: 20 * time.Millisecond},
		"late":    {call: 300 * time.Millisecond, commit: 200 * time.Millisecond},
		"swamped": {call: 50 * time.Millisecond, read: 100 * time.Millisecond, commit: 400 * time.Millisecond, swamped: true},
	}
	for _, third := range []string{"frozen", "down", "a stand-in"} {
		for first, ofA := range limps {
			for second, ofB := range limps {
				t.Run(fmt.Sprintf("%s, %s and %s", first, second, third), func(t *testing.T) {
					tell(t, querytest.Options{CacheBytes: 1}, func(s *story) {
						s.save(scrape("up", 20, noon), s.a, s.b)
						s.a.Flush()
						s.b.Flush()
						if s.c.Frozen, s.c.Down = third == "frozen", third == "down"; third == "a stand-in" {
							rec := querytest.Record(extent.All, s.a, s.b, s.c)
							rec.Members[2].For = "away"
							s.Publish(s.Nodes, rec)
							s.c.Inherit(s.a)
							s.c.Store.ParkOn(extent.Ranges{extent.All})
						}
						s.queryAmidWrites(map[*querytest.Node]limp{s.a: ofA, s.b: ofB})
						require.Empty(t, s.c.Store.Heads())
					})
				})
			}
		}
	}
}

func TestAMemberThatHasBegunToReplaySinceItAnsweredPassesAReadOn(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 20, noon))
		s.a.Store.ParkOn(extent.Ranges{extent.All})
		s.a.Commit(s.Writes(scrape("up", 20, noon+1)))
		_, err := s.a.Reader.Scanner.Scan(context.Background(), &scan.Request{
			Selection: scan.Selection{Tenant: tenant, MinTime: noon, MaxTime: noon},
			Want:      s.b.Store.Held(extent.All, extent.MinDay, extent.MaxDay), Optional: true,
		})
		require.ErrorIs(t, err, scan.ErrCold)
		require.Positive(t, s.a.Store.Stats().ParkedRows)
	})
}
