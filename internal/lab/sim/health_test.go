package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var ailments = []struct {
	name    string
	afflict sim.Ailment
	health  string
}{
	{"read-only disk", (*sim.Host).ReadOnlyDisk, "failed"},
	{"full disk", (*sim.Host).FullDisk, "failed"},
	{"hung disk", (*sim.Host).HungDisk, "failed"},
	{"slow disk", (*sim.Host).SlowDisk, "slow"},
	{"wrong address", (*sim.Host).WrongAddress, "unreachable"},
	{"slow link", (*sim.Host).SlowLink, "slow"},
}

// seats counts the shards of which a host is a member.
func (s *story) seats(h *sim.Host) (seats int) {
	for _, rec := range s.Table() {
		if rec.Member(h.ID) != nil {
			seats++
		}
	}
	return seats
}

// statusOf returns what another node's status says of a host.
func (s *story) statusOf(h, via *sim.Host) adminapi.NodeStatus {
	nodes := s.Status(via).Nodes
	return nodes[slices.IndexFunc(nodes, func(n adminapi.NodeStatus) bool { return n.ID == h.ID })]
}

// awaitEviction requires that others hold all of a host's seats within half a minute.
func (s *story) awaitEviction(h *sim.Host) {
	for began := s.World.Elapsed(); s.seats(h) > 0; s.Sleep(100 * time.Millisecond) {
		s.Less(s.World.Elapsed()-began, 30*time.Second, "%s still has seats", h)
	}
}

// awaitReturn returns how long it takes until a host has a seat again.
func (s *story) awaitReturn(h *sim.Host) time.Duration {
	began := s.World.Elapsed()
	s.Await("it has a seat again", func() bool { return s.seats(h) > 0 })
	return s.World.Elapsed() - began
}

// keepsSeats requires that no host loses a seat for a minute.
func (s *story) keepsSeats() {
	before := s.Table()
	s.Sleep(time.Minute)
	s.Equal(before, s.Table())
}

// settled leaves seats where they are, unless their members fail.
func settled(s *sim.Settings) { s.Policy.Settle = time.Hour }

func TestANodeThatCannotWorkLosesItsSeatsUntilItIsWell(t *testing.T) {
	t.Parallel()
	for _, ailment := range ailments {
		t.Run(ailment.name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.b)
				stop, cure := s.StartClients(), ailment.afflict(s.a)
				s.awaitEviction(s.a)
				stop()
				s.Sleep(2 * time.Second)
				s.Error(s.a.Node.Unready())
				status := s.statusOf(s.a, s.b)
				s.Equal(ailment.health, status.Health)
				s.NotEmpty(status.HealthReason)
				s.Equal("ok", s.statusOf(s.c, s.b).Health)

				s.Sleep(time.Minute)
				s.Zero(s.seats(s.a), "it is no better for having no work")
				s.c.Kill()
				s.save(s.b)
				s.whole(s.b)
				s.c.AwaitServing()

				cure()
				s.Greater(s.awaitReturn(s.a), 25*time.Second)
				s.unaided()
				s.NoError(s.a.Node.Unready())
			}, nodes(6), settled)
		})
	}
}

func TestAnIdleNodeFindsThatItsDiskHasFailed(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		defer s.a.HungDisk()()
		s.awaitEviction(s.a)
	}, nodes(6), settled)
}

func TestANodeThatFailsAgainWaitsLonger(t *testing.T) {
	play(t, func(s *story) {
		var waits []time.Duration
		for range 3 {
			cure := s.a.ReadOnlyDisk()
			s.awaitEviction(s.a)
			cure()
			waits = append(waits, s.awaitReturn(s.a))
		}
		s.Greater(waits[1], waits[0]*3/2)
		s.Greater(waits[2], waits[1]*3/2)
	}, nodes(4), settled)
}

func TestANewControllerKeepsAnEvictedNodeOut(t *testing.T) {
	play(t, func(s *story) {
		defer s.a.SlowDisk()()
		s.awaitEviction(s.a)
		s.Sleep(5 * time.Second)
		s.Control.Kill()
		s.Control.Start()
		s.keepsSeats()
	}, nodes(6), settled)
}

func TestOnlyOneOfSixIsEvictedAndAFailedOneComesFirst(t *testing.T) {
	play(t, func(s *story) {
		defer s.a.SlowDisk()()
		s.awaitEviction(s.a)
		defer s.b.SlowDisk()()
		s.keepsSeats()
		defer s.b.ReadOnlyDisk()()
		s.awaitEviction(s.b)
		s.awaitReturn(s.a)
	}, nodes(6), settled)
}

func TestASlowNodeStandsInWhenNoOtherCan(t *testing.T) {
	play(t, func(s *story) {
		s.a, s.b, s.c = s.Hosts[0], s.Hosts[1], s.Hosts[2] // the first is not alone in its zone, or it would keep its seats
		defer s.a.SlowDisk()()
		s.awaitEviction(s.a)
		s.b.Kill()
		s.awaitEviction(s.b)
		s.c.Kill()
		s.save(s.a)
		s.b.Start()
		s.c.Start()
	}, nodes(4), settled)
}

func TestAFaultThatAllNodesShareEvictsNone(t *testing.T) {
	t.Parallel()
	for _, ailment := range ailments {
		t.Run(ailment.name, func(t *testing.T) {
			play(t, func(s *story) {
				for _, h := range s.Hosts {
					defer ailment.afflict(h)()
				}
				s.keepsSeats()
				for _, h := range s.Hosts {
					if s.NoError(h.Node.NotServing()); ailment.name == "wrong address" {
						s.ErrorContains(h.Node.Unready(), "reaches none")
					} else {
						s.NoError(h.Node.Unready())
					}
				}
			}, nodes(6), settled)
		})
	}
}

func TestWatchersWithBadLinksEvictNobody(t *testing.T) {
	play(t, func(s *story) {
		for _, delay := range []time.Duration{200 * time.Millisecond, sched.Forever} {
			for _, watcher := range s.Hosts[:3] {
				s.delay(delay, calls(watcher, "vitals."))
				s.keepsSeats()
			}
			s.heal()
		}
	}, nodes(5), settled)
}

// With control away, each node has only its own evidence. Hedging alone would cost every request its delay.
func TestRequestsGoRoundASlowMember(t *testing.T) {
	t.Parallel()
	for name, afflict := range map[string]sim.Ailment{"disk": (*sim.Host).SlowDisk, "link": (*sim.Host).SlowLink} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				routers := s.outsiders()
				s.Control.Kill()
				defer s.Control.Start()
				for _, slow := range []*sim.Host{s.a, s.b, s.c} {
					cure := afflict(slow)
					var chosen int
					for round := range 50 {
						if round == 25 {
							s.drop(func(p simnet.Packet) bool {
								if p.To == slow.Addr && !p.Reply && (p.Method == "ingest.forward" || p.Method == "query.read") {
									chosen++
								}
								return false
							})
						}
						for _, via := range routers {
							s.save(via)
							s.whole(via)
						}
						s.Sleep(100 * time.Millisecond)
					}
					s.Zero(chosen)
					s.heal()
					cure()
					s.Sleep(5 * time.Second)
				}
			}, nodes(9), settled, func(s *sim.Settings) { s.SeriesPerTenant = 2 })
		})
	}
}

// Pings take seconds to find a slow member. Until then every write would be hedged, and the hedges would run out.
func TestOneLostRaceTurnsWritesAwayFromAMember(t *testing.T) {
	t.Parallel()
	for name, afflict := range map[string]sim.Ailment{"disk": (*sim.Host).SlowDisk, "link": (*sim.Host).SlowLink} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				via := s.outsiders()[0]
				for _, slow := range []*sim.Host{s.a, s.b, s.c} {
					s.save(via)
					var chosen int
					s.drop(func(p simnet.Packet) bool {
						if p.To == slow.Addr && !p.Reply && p.Method == "ingest.forward" {
							chosen++
						}
						return false
					})
					cure := afflict(slow)
					for range 40 {
						s.save(via)
					}
					s.LessOrEqual(chosen, 1)
					s.heal()
					cure()
					s.Sleep(15 * time.Second)
				}
			}, nodes(9), settled, func(s *sim.Settings) { s.SeriesPerTenant = 2 })
		})
	}
}

func TestAFlappingPeerCostsItsPartnersFewFlushes(t *testing.T) {
	tell := func(s *story) {
		var parts int
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Create && op.Dir == sim.BucketDir {
				parts++
			}
			return nil
		})
		cure := s.c.Flap()
		for range 600 {
			s.save(s.a)
			s.Sleep(time.Second)
		}
		cure()
		s.LessOrEqual(parts, 5)
	}
	fewSeries := func(s *sim.Settings) { s.SeriesPerTenant = 2 }
	play(t, tell, idleCompactor, fewSeries)
}

func TestANodeThatIsUnreadyForReachingNoPeerIsNotHealthy(t *testing.T) {
	play(t, func(s *story) {
		s.a.Isolate()
		s.Await("the node is unready", func() bool { return s.a.Node.Unready() != nil })
		s.Equal(health.Unreachable, s.a.Node.Vitals.State())
	}, nodes(12))
}

// In a large fleet, all the nodes that one watches may be in the zone that is lost.
func TestANodeStaysReadyWhileItReachesAnyPeer(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(10 * time.Second)
		left := s.outsiders()[:2]
		lost := s.allBut(left...)
		for _, h := range lost {
			h.Kill()
		}
		for range 300 {
			s.Sleep(100 * time.Millisecond)
			for _, h := range left {
				s.NoError(h.Node.Unready())
			}
		}
		left[1].Kill()
		s.Await("the last node is unready", func() bool { return left[0].Node.Unready() != nil })
		s.startAll(append([]*sim.Host{left[1]}, lost...)...)
	}, nodes(20))
}

// slowEvery has every nth sync of a host take 400 ms.
func slowEvery(n int, h *sim.Host) (cure func()) {
	var syncs int
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Sync {
			if syncs++; syncs%n == 0 {
				sched.Sleep(context.Background(), h.Process, 400*time.Millisecond)
			}
		}
		return nil
	})
	return func() { h.Disk.SetHook(nil) }
}

func TestANodeWhoseEverySecondSyncIsSlowIsEvicted(t *testing.T) {
	play(t, func(s *story) {
		stop := s.StartClients()
		defer slowEvery(2, s.a)()
		s.awaitEviction(s.a)
		stop()
		s.Sleep(time.Minute)
		s.Zero(s.seats(s.a))
	}, nodes(6), settled)
}

func TestARareSlowSyncEvictsNobody(t *testing.T) {
	play(t, func(s *story) {
		defer slowEvery(20, s.a)()
		before := s.Table()
		for range 200 {
			s.save(s.b)
			s.Sleep(200 * time.Millisecond)
		}
		s.Equal(before, s.Table())
	}, nodes(6), settled)
}
