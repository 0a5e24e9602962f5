package sim_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/ingest"
)

// outcome is what became of one request.
type outcome struct {
	err  error
	took time.Duration
}

// offer starts n requests, a pause apart, whether or not the earlier ones have ended.
func (s *story) offer(n int, pause time.Duration, write func(i int) error) []outcome {
	outcomes, waits := make([]outcome, n), make([]func(), n)
	for i := range n {
		waits[i] = s.Go(func() {
			began := s.World.Elapsed()
			err := write(i)
			outcomes[i] = outcome{err, s.World.Elapsed() - began}
		})
		s.Sleep(pause)
	}
	for _, wait := range waits {
		wait()
	}
	return outcomes
}

// callee returns the host that gets the first call of a method while act runs.
func (s *story) callee(method string, act func()) (callee *sim.Host) {
	defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		for _, h := range s.Hosts {
			if callee == nil && p.Method == method && p.To == h.Addr && !p.Reply {
				callee = h
			}
		}
		return 0, false
	})()
	act()
	return callee
}

func TestABurstLeavesASilentCoordinatorWithoutAHedgeBudget(t *testing.T) {
	play(t, func(s *story) {
		router := s.outsiders()[0]
		s.callee("ingest.forward", func() { s.save(router) }).Isolate()
		// Far more writes than the budget covers are under way before the silence shows.
		for _, o := range s.offer(400, 0, func(int) error { return s.Write(router, s.NewRows(s.World.Now(), s.Series[0])) }) {
			s.NoError(o.err)
			s.Less(o.took, 500*time.Millisecond)
		}
	}, nodes(4))
}

func TestABurstLeavesAStalledDiskWithoutAHedgeBudget(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		onLogWrite(s.a, func() error {
			s.Sleep(2 * time.Second)
			return nil
		})
		for _, o := range s.offer(400, 0, func(int) error { return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])) }) {
			s.NoError(o.err)
			s.Less(o.took, 500*time.Millisecond)
		}
	})
}

func TestAnOverloadedClusterShedsRequestsAndKeepsItsGoodput(t *testing.T) {
	const seconds, offered, capacity = 40, 30, 10 // the last two in requests a second
	play(t, func(s *story) {
		s.save(s.a)
		// Each replica works through its messages at a fixed rate, even those that their sender has given up.
		busyUntil, requestBytes := map[string]time.Duration{}, 0
		s.lifts = append(s.lifts, s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if p.Method != "ingest.replicate" || p.Reply {
				return 0, false
			}
			now := s.World.Elapsed()
			requestBytes = cmp.Or(requestBytes, p.Bytes)
			busyUntil[p.To] = max(busyUntil[p.To], now) + time.Second*time.Duration(p.Bytes)/time.Duration(capacity*requestBytes)
			return busyUntil[p.To] - now, false
		}))
		saved := 0
		for _, o := range s.offer(seconds*offered, time.Second/offered, func(int) error { return s.Write(s.a, s.Scrape()) }) {
			if o.err == nil {
				saved++
			} else {
				s.ErrorIs(o.err, ingest.ErrOverloaded, "no request is taken on and then left to time out")
			}
		}
		s.GreaterOrEqual(saved, seconds*capacity)
	})
}

func TestSlowRequestsThatDoNotPileUpAreNotShed(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.delay(1400*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		for _, o := range s.offer(100, 200*time.Millisecond, func(int) error { return s.Write(s.a, s.NewRows(s.World.Now(), slices.Repeat(s.Series, 3)...)) }) {
			s.NoError(o.err)
		}
	})
}

func TestAStartingNodeHoldsAWriteUntilItCanRoute(t *testing.T) {
	play(t, func(s *story) {
		router := s.outsiders()[0]
		router.Kill()
		s.delay(500*time.Millisecond, calls(router, "control.register"))
		router.Start()
		s.Sleep(200 * time.Millisecond)
		s.False(router.Serving())
		s.NoError(s.WriteEarly(router, s.Scrape()))

		// One that cannot join soon sends its clients elsewhere.
		router.Kill()
		s.drop(calls(router, "control.register"))
		router.Start()
		s.Sleep(200 * time.Millisecond)
		s.ErrorIs(s.WriteEarly(router, s.Scrape()), ingest.ErrNotReady)
	}, nodes(4))
}

// wide lets the tenant grow until it is relayed.
func wide(s *sim.Settings) {
	nodes(7)(s)
	s.Policy.Settle, s.Policy.SplitRowsPerSecond, s.Tuning.SpanShards = time.Second, 10, 4
}

// split writes until the tenant has several shards.
func (s *story) split() {
	tenant := rows.TenantRange(s.Series[0].Tenant)
	s.Await("the tenant has split", func() bool {
		s.save(s.a)
		s.Sleep(200 * time.Millisecond)
		return len(s.Table().Overlapping(tenant)) >= 4
	})
	s.Sleep(2 * time.Minute) // for the shards to come to rest, and for every router to hear of them
}

// spread is split, and returns the relay of some of the shards.
func (s *story) spread() (relay *sim.Host) {
	s.split()
	for i := 0; relay == nil; i++ {
		relay = s.callee("ingest.relay", func() { s.save(s.Hosts[i]) })
	}
	return relay
}

func TestRelaysMergeTheRequestsOfManyRouters(t *testing.T) {
	const zones, requests = 3, 300 // each zone has its own relays
	play(t, func(s *story) {
		s.spread()
		before := held(s.a)
		for _, o := range s.offer(requests, time.Millisecond/zones, func(i int) error { return s.Write(s.Hosts[i%len(s.Hosts)], s.Scrape()) }) {
			s.NoError(o.err)
		}
		s.Sleep(time.Second)
		s.Less(held(s.a)-before, int64(requests/4))
		s.whole(s.Hosts...)
	}, wide)
}

func TestAWideRequestOutlivesItsRelay(t *testing.T) {
	for name, fault := range map[string]func(*sim.Host){"killed": (*sim.Host).Kill, "cut off": (*sim.Host).Isolate} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				relay := s.spread()
				routers := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == relay })
				for _, o := range s.offer(100, 5*time.Millisecond, func(i int) error {
					if i == 30 {
						fault(relay) // with rows in its pool
					}
					return s.Write(routers[i%len(routers)], s.Scrape())
				}) {
					s.NoError(o.err)
					s.Less(o.took, time.Second)
				}
				s.whole(routers...)
			}, wide)
		})
	}
}

// writesOn counts the writes on some keys that the first running member holds.
func (s *story) writesOn(rec *quorum.Record) (writes int64) {
	voters := rec.Voters()
	h := s.Host(voters[slices.IndexFunc(voters, func(n quorum.NodeID) bool { return s.Host(n).Running() })])
	for _, cell := range h.Node.Store.Cells(rec.Keys, extent.MinDay, extent.MaxDay) {
		writes += cell.Held.Clip(rec.Keys).IDs().Count()
	}
	return writes
}

func TestAStalledShardDoesNotSendEveryRouterDirect(t *testing.T) {
	const requests = 200
	play(t, func(s *story) {
		s.spread()
		s.a, s.b, s.c = s.Members()
		s.b.Kill()
		s.c.Kill()
		wait := s.Go(func() {
			s.Sleep(3 * time.Second)
			s.b.Start()
			s.c.Start()
		})
		// A stalled shard commits each failed attempt too, so only the others are counted.
		healthy := slices.DeleteFunc(s.Table(), func(rec *quorum.Record) bool { return rec.Counts(s.b.ID) && rec.Counts(s.c.ID) })
		before := make([]int64, len(healthy))
		for i, rec := range healthy {
			before[i] = s.writesOn(rec)
		}
		routers := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return !h.Running() })
		for _, o := range s.offer(requests, time.Millisecond, func(i int) error { return s.Write(routers[i%len(routers)], s.Scrape()) }) {
			s.NoError(o.err)
		}
		wait()
		for i, rec := range healthy {
			s.Less(s.writesOn(rec)-before[i], int64(requests))
		}
	}, wide)
}

func TestAShardThatIsDownFailsOnlyItsOwnRowsInAPool(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		s.a, s.b, s.c = s.Members()
		s.b.Kill()
		s.c.Kill()
		table := s.Table()
		// Each row is a request of its own, and they meet in the relays' pools.
		series := slices.Repeat(s.Series, 10)
		for i, o := range s.offer(len(series), 5*time.Millisecond, func(i int) error { return s.Write(s.a, s.NewRows(s.World.Now(), series[i])) }) {
			rec := table.At(series[i].Key)
			s.Equal(rec.Counts(s.b.ID) && rec.Counts(s.c.ID), o.err != nil, "%v", o.err)
		}
	}, wide)
}

func TestARouterThatReachesNoRelayWritesByItself(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		for _, h := range s.Hosts {
			s.drop(calls(h, "ingest.relay"))
		}
		for _, h := range s.Hosts {
			s.save(h)
		}
		s.whole(s.Hosts...)
	}, wide)
}

func TestALostZoneDelaysWideRequestsByOneHedge(t *testing.T) {
	play(t, func(s *story) {
		s.spread()
		var zone, routers []*sim.Host
		for i, h := range s.Hosts {
			if i%quorum.Replicas == 0 {
				zone = append(zone, h)
			} else {
				routers = append(routers, h)
			}
		}
		for _, o := range s.offer(400, 10*time.Millisecond, func(i int) error {
			if i == 200 {
				for _, h := range zone {
					h.Isolate()
				}
			}
			return s.Write(routers[i%len(routers)], s.Scrape())
		}) {
			s.NoError(o.err)
			s.Less(o.took, 600*time.Millisecond)
		}
	}, wide, nodes(12))
}
