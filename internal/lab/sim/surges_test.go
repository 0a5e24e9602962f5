package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestALargeNewTenantStopsNoWritesWhileItSpreads(t *testing.T) {
	const seconds, perSecond = 60, 2
	play(t, func(s *story) {
		tenant := s.Series[0].Tenant
		large := slices.DeleteFunc(slices.Clone(s.Series), func(o *rows.Series) bool { return o.Tenant != tenant })
		small := s.Series[slices.IndexFunc(s.Series, func(o *rows.Series) bool { return o.Tenant != tenant })]
		for i, o := range s.offer(seconds*perSecond*2, time.Second/perSecond/2, func(i int) error {
			via := s.Hosts[i/2%len(s.Hosts)]
			if i%2 == 0 {
				return s.Write(via, s.NewRows(s.World.Now(), large...))
			}
			return s.Write(via, s.NewRows(s.World.Now(), small))
		}) {
			s.NoError(o.err, "request %d", i)
			s.Less(o.took, time.Second, "request %d", i)
		}
		var holders int
		shards := s.Table().Overlapping(rows.TenantRange(tenant))
		for _, h := range s.Hosts {
			if slices.ContainsFunc(shards, func(r *quorum.Record) bool { return r.Member(h.ID) != nil }) {
				holders++
			}
		}
		s.Greater(holders, len(s.Hosts)/2, "the tenant has not spread")
	}, nodes(24), func(s *sim.Settings) {
		s.Tenants, s.SeriesPerTenant, s.Policy.SplitRowsPerSecond = 2, 200, 2
	})
}

// otherTenantOfTheShard returns a series that lies in the shard of the first, and is another tenant's.
func (s *story) otherTenantOfTheShard() *rows.Series {
	return s.Series[slices.IndexFunc(s.Series, func(o *rows.Series) bool {
		return o.Tenant != s.Series[0].Tenant && s.Table().At(o.Key) == s.Table().At(s.Series[0].Key)
	})]
}

func smallIntakes(s *sim.Settings) {
	s.Tenants, s.SeriesPerTenant, s.Tuning.IntakeBytes = 200, 1, 1<<10
}

// The simulator has no limit on CPU. Slow replication stands in for it, and the story counts what the members begin.
func TestMembersThatEveryRouterFloodsBeginLittleAndRecoverAtOnce(t *testing.T) {
	const writes, slowBy, flood = 180, 900 * time.Millisecond, 4 * time.Second
	play(t, func(s *story) {
		routers, large, small := s.outsiders(), s.Series[0], s.otherTenantOfTheShard()
		s.Sleep(time.Second)
		lift := s.delay(slowBy, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		var sent int
		s.delay(0, func(p simnet.Packet) bool {
			if p.Method == "ingest.forward" && !p.Reply && p.Bytes > 150 {
				sent++
			}
			return false
		})
		var outcomes []outcome
		wait := s.Go(func() {
			outcomes = s.offer(writes, 2*time.Millisecond, func(i int) error {
				return s.Write(routers[i%len(routers)], s.NewRows(s.World.Now(), large))
			})
		})
		s.Sleep(slowBy / 2)
		s.Less(held(s.a)+held(s.b)+held(s.c), int64(writes/10), "writes begun")
		s.Sleep(flood / 2)
		began := s.World.Elapsed()
		s.NoError(s.Write(routers[0], s.NewRows(s.World.Now(), small)))
		s.Less(s.World.Elapsed()-began, time.Second+2*slowBy, "another tenant of the shard")
		s.Sleep(flood / 2)
		s.Less(sent, 3*writes, "shipments")
		lift()
		began = s.World.Elapsed()
		wait()
		s.Less(s.World.Elapsed()-began, 3*time.Second, "the recovery")
		for i, o := range outcomes {
			s.NoError(o.err, "request %d", i)
		}
	}, nodes(12), smallIntakes)
}

func TestSwampedMembersShedOnlyAFloodOfQueriesAndAreSparedIt(t *testing.T) {
	const writes, queries = 180, 400
	play(t, func(s *story) {
		routers, large, small := s.outsiders(), s.Series[0], s.otherTenantOfTheShard()
		saved := s.World.Now()
		s.NoError(s.Write(routers[0], s.NewRows(saved, large)))
		s.NoError(s.Write(routers[0], s.NewRows(saved, small)))
		s.Sleep(time.Second)
		read := func(of *rows.Series, i int) error {
			return s.Count(routers[i%len(routers)], query.Request{Tenant: of.Tenant, MinTime: saved.Add(-time.Minute).UnixMilli(), MaxTime: saved.Add(time.Second / 2).UnixMilli(), NoCache: true})
		}
		flood := func() (refused int) {
			for _, o := range s.offer(queries, 0, func(i int) error {
				s.Sleep(time.Duration(max(i-queries/4, 0)) * time.Millisecond) // a quarter come at once
				return read(large, i)
			}) {
				if o.err != nil {
					refused++
				}
			}
			return refused
		}

		lift := s.delay(900*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		wait := s.Go(func() {
			s.offer(writes, 2*time.Millisecond, func(i int) error { return s.Write(routers[i%len(routers)], s.NewRows(s.World.Now(), large)) })
		})
		s.Sleep(4 * time.Second) // each member has refused writes by now
		asks := s.countCalls("query.ask")
		other := s.Go(func() {
			for _, o := range s.offer(20, 50*time.Millisecond, func(i int) error { return read(small, i) }) {
				s.NoError(o.err, "another tenant of the shard")
			}
		})
		refused := flood()
		s.Greater(refused, queries/4, "queries refused")
		s.Less(*asks, 2*queries, "questions")
		other()
		lift()
		wait()

		s.Sleep(25 * time.Second)
		s.Zero(flood(), "queries refused in the calm")
	}, nodes(12), smallIntakes, func(s *sim.Settings) { s.Tuning.Workers = 2 })
}

func TestAWriteOutwaitsFullHeads(t *testing.T) {
	play(t, func(s *story) {
		flushes := false
		for _, h := range s.Hosts {
			h.Disk.SetHook(func(op simdisk.Op) error {
				if !flushes && op.Dir == sim.BucketDir && op.Kind == simdisk.Write {
					return errors.New("503 Slow Down")
				}
				return nil
			})
		}
		s.Await("the heads are full", func() bool { return s.Write(s.a, s.Scrape()) != nil })
		s.Sleep(3 * time.Second)
		began := s.World.Elapsed()
		s.ErrorContains(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])), "waiting to be flushed")
		s.Greater(s.World.Elapsed()-began, 3*time.Second, "the time over which its tries are spread")
		flushes = true
		s.Await("writes are saved", func() bool { return s.Write(s.a, s.Scrape()) == nil })
	}, onS3, func(s *sim.Settings) { s.Tuning.FlushInterval, s.Tuning.MaxHeadBytes = 2*time.Second, 64<<10 })
}

func TestWritesThatTakeTwoSecondsAreNotHeldBack(t *testing.T) {
	const seconds, perSecond, settling = 40, 60, 20
	play(t, func(s *story) {
		s.save(s.a)
		s.delay(2200*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
			return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
		})
		for i, o := range outcomes[settling*perSecond:] {
			s.NoError(o.err, "request %d", i)
		}
	})
}

// slowUnderLoad has writes take a time while the router has others under way, so that none shows by chance what one takes alone.
func (s *story) slowUnderLoad(to time.Duration) {
	const seconds, perSecond, settling = 60, 60, 45
	const before = 100 * time.Millisecond
	s.save(s.a)
	slowFrom := s.World.Elapsed() + 3*time.Second
	s.delay(before, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
	s.delay(to-before, func(p simnet.Packet) bool {
		return p.Method == "ingest.replicate" && !p.Reply && s.World.Elapsed() > slowFrom
	})
	outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
		return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
	})
	for i, o := range outcomes[settling*perSecond:] {
		s.NoError(o.err, "request %d", i)
	}
}

func TestWritesThatSlowToTwoSecondsUnderLoadAreNotHeldBackForLong(t *testing.T) {
	play(t, func(s *story) { s.slowUnderLoad(2200 * time.Millisecond) })
}

func TestWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong(t *testing.T) {
	play(t, func(s *story) { s.slowUnderLoad(2850 * time.Millisecond) })
}

// Each sender has one request at a time. With 24 under way the others get their turn in time, and with 12 they would not.
func TestSlowWritesOfFewSendersAreNotShed(t *testing.T) {
	const senders = 40
	play(t, func(s *story) {
		s.save(s.a)
		slowFrom := s.World.Elapsed() + 5*time.Second
		s.delay(100*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
		s.delay(2100*time.Millisecond, func(p simnet.Packet) bool {
			return p.Method == "ingest.replicate" && !p.Reply && s.World.Elapsed() > slowFrom
		})
		outcomes := s.offer(senders, 50*time.Millisecond, func(int) (err error) {
			for err == nil && s.World.Elapsed() < slowFrom+time.Minute {
				err = s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
			}
			return err
		})
		for i, o := range outcomes {
			s.NoError(o.err, "sender %d", i)
		}
	})
}

// Far more requests are then under way than a router allows in an overload, yet the cluster can save them all.
func TestRequestsThatAreSlowWithoutBeingTooManyAreNotHeldBack(t *testing.T) {
	const seconds, perSecond, settling = 40, 60, 20
	for name, slow := range map[string]func(*story){
		"disks": func(s *story) {
			for _, h := range s.Hosts {
				h.Disk.SetFaults(simdisk.Faults{SyncDelay: 700 * time.Millisecond})
			}
		},
		"one disk": func(s *story) { s.a.Disk.SetFaults(simdisk.Faults{SyncDelay: 1500 * time.Millisecond}) },
		"peers": func(s *story) {
			s.delay(1400*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply })
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				slow(s)
				outcomes := s.offer(seconds*perSecond, time.Second/perSecond, func(int) error {
					return s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
				})
				for i, o := range outcomes[settling*perSecond:] {
					s.NoError(o.err, "request %d", i)
				}
			})
		})
	}
}

func TestAWriteThatWaitsForSilentPeersIsTriedAgainOnceItsShardHasMoved(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(func(p simnet.Packet) bool {
			return p.Method == "ingest.replicate" && !p.Reply && (p.To == s.b.Addr || p.To == s.c.Addr)
		})
		began := s.World.Elapsed()
		saved := s.Go(func() { s.NoError(s.Write(s.a, s.Scrape())) })
		s.NoError(s.Drain(s.c.ID, false))
		saved()
		s.Less(s.World.Elapsed()-began, 2500*time.Millisecond, "calls to peers time out after 3 s")
	}, nodes(4))
}

// Until the stand-ins are seated, each write needs both members that are left, and a large tenant's request needs all its shards.
func TestALargeTenantIsServedBesideASlowNodeWhenAZoneIsLost(t *testing.T) {
	play(t, func(s *story) {
		lost := s.spread()
		zone := lost.Node.View.Zone
		survivors := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return zone(h.ID) == zone(lost.ID) })
		slow, router := survivors[0], survivors[1]
		s.delay(1600*time.Millisecond, func(p simnet.Packet) bool { return p.From == slow.Addr || p.To == slow.Addr })
		s.cutZone(lost)
		for _, o := range s.offer(25, 200*time.Millisecond, func(int) error { return s.Write(router, s.Scrape()) }) {
			s.NoError(o.err, "the large tenant's write failed")
		}
	}, wide, nodes(9))
}
