package query_test

import (
	"cmp"
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASlowMemberIsNotRead(t *testing.T) {
	for i := range quorum.Replicas {
		avoid := func(s *story) {
			slow := s.Nodes[i]
			var reads int
			s.Intercept = func(n *querytest.Node, method string) error {
				if n == slow && method == "query.read" {
					reads++
				}
				return nil
			}
			s.d.Endpoint.SetSlow([]quorum.NodeID{slow.Self()})
			s.exact(s.d)
			require.Zero(t, reads)
		}
		playSplit(t, avoid)
		play(t, func(s *story) {
			s.save(scrape("up", 20, noon))
			avoid(s)
		})
	}
}

func TestASlowMemberDoesNotMakeQueriesMorePatient(t *testing.T) {
	play(t, func(s *story) {
		s.save(scrape("up", 20, noon))
		s.a.Endpoint.SetSlow([]quorum.NodeID{s.c.Self()})
		s.Intercept = func(n *querytest.Node, _ string) error {
			if n == s.c {
				sched.Sleep(context.Background(), s.rt, 120*time.Millisecond)
			}
			return nil
		}
		before := s.a.Reader.Overdue()
		for range 100 {
			s.exact(s.a)
			sched.Sleep(context.Background(), s.rt, 200*time.Millisecond)
		}
		require.Equal(t, before, s.a.Reader.Overdue())
	})
}

func TestAReadThatFailsAfterItWasHedgedHasItsPartChecked(t *testing.T) {
	for name, c := range map[string]struct {
		fault     error
		goodReads int
	}{"unreadable": {syscall.EIO, 0}, "all but the footer": {syscall.EIO, 1}, "only slow": {nil, 0}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(scrape("up", 20, noon))
				s.a.Flush()
				held := func() bool {
					return !s.a.Store.Held(extent.All, extent.MinDay, extent.MaxDay).On(extent.DayOf(noon)).IsEmpty()
				}
				require.True(t, held())
				s.a.Disk.SetHook(func(op simdisk.Op) error {
					if op.Dir != "bucket" || op.Kind != simdisk.Read {
						return nil
					}
					if c.goodReads--; c.goodReads >= 0 {
						return nil
					}
					sched.Sleep(context.Background(), s.rt, 30*time.Second)
					return c.fault
				})
				s.exact(s.a)
				sched.Sleep(context.Background(), s.rt, 10*time.Minute)
				s.a.Disk.SetHook(nil)
				require.Equal(t, c.fault == nil, held())
			})
		})
	}
}

func TestAMemberThatAnotherHasOvertakenIsNotReadForAWhile(t *testing.T) {
	for _, through := range []int{0, 3} {
		play(t, func(s *story) {
			s.save(scrape("up", 20, noon))
			for _, n := range s.Nodes {
				n.Flush()
			}
			var slow *querytest.Node
			for _, n := range s.Nodes[:quorum.Replicas] {
				onRead(n, func() {
					if slow = cmp.Or(slow, n); n == slow {
						sched.Sleep(context.Background(), s.rt, 20*time.Second)
					}
				})
			}
			require.Greater(t, s.exact(s.Nodes[through]), time.Second)
			require.Less(t, s.exact(s.Nodes[through]), 100*time.Millisecond)
			sched.Sleep(context.Background(), s.rt, 10*time.Minute)
		})
	}
}

func TestASwampedMemberRefusesNoQueryWhileAnotherIsAway(t *testing.T) {
	for swamped := range 2 {
		tell(t, querytest.Options{CacheBytes: 1}, func(s *story) {
			s.save(scrape("up", 20, noon))
			s.Nodes[swamped].Flush()
			onRead(s.Nodes[swamped], func() { sched.Sleep(context.Background(), s.rt, 10*time.Millisecond) })
			s.c.Down, s.Nodes[swamped].Swamped = true, true
			s.d.Endpoint.SetSlow([]quorum.NodeID{s.Nodes[1-swamped].Self()}) // so that the swamped one is read first
			queries := sched.NewGroup(s.rt)
			for range 400 {
				queries.Go(func() { s.exact(s.d) })
				sched.Sleep(context.Background(), s.rt, time.Millisecond)
			}
			queries.Wait()
			require.Positive(t, s.count(s.Nodes[swamped], "shed_calls"))
		})
	}
}
