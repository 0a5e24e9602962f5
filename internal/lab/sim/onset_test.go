package sim_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// These stories are of the first moments of a fault, before control or anyone else has heard of it.

// slowestOfEach sends each kind of request through some routers in turn, which must all succeed. The fault comes in their midst.
func (s *story) slowestOfEach(routers []*sim.Host, fault func()) map[string]time.Duration {
	const requests, pause = 120, 10 * time.Millisecond
	tenant := s.Series[0].Tenant
	kinds := map[string]func(via *sim.Host, one *rows.Series) error{
		"wide write":   func(via *sim.Host, _ *rows.Series) error { return s.Write(via, s.Scrape()) },
		"narrow write": func(via *sim.Host, one *rows.Series) error { return s.Write(via, s.NewRows(s.World.Now(), one)) },
		"query":        func(via *sim.Host, _ *rows.Series) error { return s.Count(via, lastSecond(s, tenant)) },
		"look at limits": func(via *sim.Host, _ *rows.Series) error {
			return via.Do(func(ctx context.Context, n *node.Node) error {
				s.True(n.Quota.Confirm(ctx))
				return nil
			})
		},
		"count of series": func(via *sim.Host, one *rows.Series) error {
			req := quota.Request{Tenant: tenant, ActiveSeries: 1000}
			req.Bytes = quota.AppendSeries(nil, one.Key)
			return via.Do(func(ctx context.Context, n *node.Node) error {
				n.Quota.Client().Ask(ctx, req)
				return nil
			})
		},
	}
	slowest := map[string]time.Duration{}
	var waits []func()
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		waits = append(waits, s.Go(func() {
			for _, o := range s.offer(requests, pause, func(i int) error { return kinds[kind](routers[i%len(routers)], s.Series[i%len(s.Series)]) }) {
				s.NoError(o.err, kind)
				slowest[kind] = max(slowest[kind], o.took)
			}
		}))
	}
	s.Sleep(requests*pause/3 + s.World.Between(0, 100*time.Millisecond))
	fault()
	for _, wait := range waits {
		wait()
	}
	return slowest
}

func TestNoRequestWaitsLongForNodesThatHaveJustGone(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, fault := range map[string]struct {
		// The counter of the tenant's series is lost, with its zone or alone, or else a relay.
		wholeZone, counter bool
		strike             func(*sim.Host)
		// A request may take so much longer than the slowest of the calm, and one that is counted so much.
		extra, extraCounted time.Duration
	}{
		"a zone is cut off":    {true, true, (*sim.Host).Isolate, 200 * ms, 500 * ms},
		"a relay is cut off":   {false, false, (*sim.Host).Isolate, 400 * ms, 900 * ms},
		"a counter is cut off": {false, true, (*sim.Host).Isolate, 400 * ms, 900 * ms},
		"a zone stops":         {true, true, (*sim.Host).Stop, 100 * ms, 150 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				first := s.spread()
				s.StartLimits()
				s.Sleep(time.Second)
				if fault.counter {
					first = s.Host(s.a.Node.Quota.Members(s.Series[0].Tenant)[0])
				}
				zone := first.Node.View.Zone
				isLost := func(h *sim.Host) bool { return h == first || fault.wholeZone && zone(h.ID) == zone(first.ID) }
				routers := slices.DeleteFunc(slices.Clone(s.Hosts), isLost)
				// A busy fleet takes long over its work, and still answers a ping at once.
				s.delay(40*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
				s.delay(5*time.Millisecond, func(p simnet.Packet) bool { return strings.HasPrefix(p.Method, "query.") && p.Reply })
				s.slowestOfEach(routers, func() {})
				calm := s.slowestOfEach(routers, func() {})
				var strikes []func()
				onset := s.slowestOfEach(routers, func() {
					for _, h := range s.Hosts {
						if isLost(h) {
							strikes = append(strikes, s.Go(func() { fault.strike(h) }))
						}
					}
				})
				for _, wait := range strikes {
					wait()
				}
				t.Log(calm, onset)
				for _, kind := range []string{"wide write", "narrow write", "query", "look at limits"} {
					s.Less(onset[kind], calm[kind]+fault.extra, kind)
				}
				s.Less(onset["count of series"], fault.extraCounted)
			}, wide, nodes(9))
		})
	}
}

func lastSecond(s *story, tenant string) query.Request {
	now := s.World.Now().UnixMilli()
	return query.Request{Tenant: tenant, MinTime: now - 1000, MaxTime: now}
}

// A node that is slow at its work still answers pings, and so costs no more than the budget of hedges.
func TestWritesAreNotRepeatedBecauseTheirNodesAreSlow(t *testing.T) {
	play(t, func(s *story) {
		const writes = 400
		router := s.outsiders()[0]
		s.save(router)
		s.delay(400*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
		before := held(s.a)
		for _, o := range s.offer(writes, 0, func(int) error { return s.Write(router, s.NewRows(s.World.Now(), s.Series[0])) }) {
			s.NoError(o.err)
		}
		s.Sleep(2 * time.Second)
		s.Less(held(s.a)-before, int64(writes+writes/10))
	}, nodes(4))
}

func TestAStoppingNodeFinishesWhatItCoordinatesAndIsGivenNoMore(t *testing.T) {
	play(t, func(s *story) {
		router := s.outsiders()[0]
		s.Sleep(10 * time.Second) // until no node is cold
		leaver := s.callee("ingest.forward", func() { s.save(router) })
		s.delay(40*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		s.writeEvery(10*time.Millisecond, 300, func() { s.save(router) }) // until that is the usual time
		s.Sleep(5 * time.Second)
		stayer := s.Hosts[slices.IndexFunc(s.Hosts, func(h *sim.Host) bool { return h != leaver && s.seated(h) })]
		before := held(stayer)
		const writes = 200
		for _, o := range s.offer(writes, 5*time.Millisecond, func(i int) error {
			if i == writes/4 {
				s.Go(leaver.Stop)
			}
			return s.Write(router, s.NewRows(s.World.Now(), s.Series[0]))
		}) {
			s.NoError(o.err)
		}
		s.False(leaver.Running())
		s.Sleep(time.Second)
		s.Equal(int64(writes), held(stayer)-before, "no write was begun and then made again")
	}, nodes(4))
}
