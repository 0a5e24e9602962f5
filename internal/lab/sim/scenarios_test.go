package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// The faults that operators of similar stores report, one story each. Those
// that destroy data are in damage_test.go, and crashes in crash_test.go.

func TestOverlapWithoutNesting(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(4, s.a, s.b, s.c)
		s.cut(s.c, s.a, s.b)
		stop := s.StartClients()
		s.resize(s.c, 1300)
		s.saveParts(4, s.a, s.b)
		s.resize(s.a, 2100)
		s.compact(s.b)
		s.heal()
		s.Converge()
		stop()
		s.unaided()

		s.saveParts(2, s.c)
		s.resize(s.c, 0)
		s.Len(s.c.Node.Store.Parts(), 1, "merges go on")
	}, partsOnly, idleCompactor)
}

func TestUnknownOutcome(t *testing.T) {
	play(t, func(s *story) {
		rows := s.Scrape()
		lift := s.drop(func(p simnet.Packet) bool { return p.Reply && p.To == s.a.Addr })
		s.Error(s.Write(s.a, rows))
		s.Positive(held(s.b), "the write arrived, though its reply did not")
		lift()

		// The ledger fails any answer that has a row twice.
		s.NoError(s.Write(s.b, rows))
		s.unaided()
		s.saveParts(1, s.Hosts...)
		s.compact(s.Hosts...)
		s.NoError(s.Write(s.c, rows))
		s.whole(s.Hosts...)
		s.saveParts(1, s.Hosts...)
		s.compact(s.Hosts...)
		s.EqualValues(3*len(rows), s.a.Node.Store.Parts()[0].Rows)
	})
}

func TestLaggingReplica(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.saveParts(10, s.a, s.b)
		s.delay(2*time.Second, fetches(s.c))
		s.c.AwaitServing()
		s.a.Kill()
		for range 500 {
			s.whole(s.b, s.c)
		}
		s.Less(held(s.c), held(s.b), "it lagged all along")
		s.unaided()
	}, partsOnly, func(s *sim.Settings) { s.Tuning.RepairCycleBytes, s.SeriesPerTenant = 1, 12 })
}

func TestFullDisk(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		s.save(s.a)
		process := s.c.Process
		s.c.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Create && op.Dir == sim.BucketDir {
				s.c.Disk.SetHook(nil)
				s.c.Disk.SetFaults(simdisk.Faults{Capacity: s.c.Disk.Used() + 100})
			}
			return nil
		})
		s.Error(s.c.Compact())
		for range 20 {
			s.save(s.c)
		}
		s.Error(s.c.Flush())
		s.whole(s.Hosts...)
		for _, n := range s.Status(s.a).Nodes {
			s.Equal(n.ID == s.c.ID, n.DiskError != "", "%+v", n)
		}

		s.c.Disk.SetFaults(s.Disk)
		s.unaided()
		s.NoError(s.c.Flush())
		s.compact(s.c)
		s.Len(s.c.Node.Store.Parts(), 1)
		s.Same(process, s.c.Process, "it needed no restart")
	}, partsOnly, idleCompactor)
}

func TestSlowOrCutTransfer(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.saveParts(8, s.a, s.b)
		s.delay(300*time.Millisecond, fetches(s.c))
		s.drop(func(p simnet.Packet) bool { return p.Reply && p.Method == "repair.blocks" && s.World.Chance(0.2) })
		s.c.AwaitServing()
		s.Await("c has something", func() bool { return held(s.c) > 0 })

		// The sources merge away the parts that they offered, and one of the results is cut short.
		s.compact(s.a, s.b)
		slices.MaxFunc(s.a.Parts(), func(x, y sim.PartFile) int { return int(x.Size - y.Size) }).Truncate()
		s.Converge()
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 500 })
}

func TestMovingTarget(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.saveParts(8, s.a, s.b)
		s.compact(s.a)
		s.cut(s.c, s.b)
		// A split yields to the repair, so the last blocks are kept back until both are done.
		const earlyFetches = 8
		fetch, fetched := fetches(s.c), 0
		lift := s.drop(func(p simnet.Packet) bool {
			if fetch(p) {
				fetched++
			}
			return fetch(p) && fetched > earlyFetches
		})
		s.delay(500*time.Millisecond, fetch)
		s.c.AwaitServing()
		for _, maxPartBytes := range []int64{1500, 400} {
			s.Sleep(time.Second)
			before := len(s.a.Node.Store.Parts())
			s.resize(s.a, maxPartBytes)
			s.Greater(len(s.a.Node.Store.Parts()), before, "parts of %d bytes", maxPartBytes)
		}
		s.Greater(len(s.a.Node.Store.Parts()), 4)
		s.False(holdsAll(s.c, s.a), "the repair is still under way")
		lift()
		s.Await("c has it all from a", func() bool { return holdsAll(s.c, s.a) })
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 1 })
}

func TestFalseRefusal(t *testing.T) {
	refuseNothing(t, func(s *story) {
		s.AddHost()
		// Through a node that is up. The new one is not, and a second try would come after it has registered.
		s.NoError(s.DrainVia(s.b, s.a.ID))
		s.wholeFor(5 * time.Second)
	})
}

// Seats wait for a new node of their zone until its peers have reported that they reach it, which takes a heartbeat.
func TestFalseRefusalWhileADrainAwaitsANewNode(t *testing.T) {
	refuseNothing(t, func(s *story) {
		s.AddHost().AwaitServing()
		s.NoError(s.Drain(s.a.ID, false))
		s.wholeFor(12 * time.Second)
	})
}

// refuseNothing requires that every request is served while shards split and drain takes a's seat away.
func refuseNothing(t *testing.T, drain func(*story)) {
	t.Helper()
	play(t, func(s *story) {
		stop := s.StartClients()
		s.Sleep(5 * time.Second)
		drain(s)
		stop()
		s.False(s.seated(s.a))
		s.Greater(len(s.Table()), s.Nodes, "a shard has split")
		s.Equal(s.Stats.Queries.Total, s.Stats.Queries.Served)
		s.Equal(s.Stats.Writes.Total, s.Stats.Writes.Served)
	}, nodes(4), busyStore, restless, func(s *sim.Settings) { s.BatchRows = 8 })
}

func (s *story) wholeFor(d time.Duration) {
	for began := s.World.Elapsed(); s.World.Elapsed()-began < d; s.Sleep(20 * time.Millisecond) {
		s.whole(s.b)
	}
}

func TestStaleRouting(t *testing.T) {
	play(t, func(s *story) {
		stale := s.zoneMate(s.c) // the drain of a or b would wait for an outsider in its own zone
		s.drop(calls(stale, "control."))
		mayAskPeers := s.drop(calls(stale, "member.records")) // as it does every few seconds
		s.Sleep(5 * time.Second)
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return !s.seated(s.a) })
		s.NoError(s.Drain(s.b.ID, false))
		s.Await("the shard has split", func() bool {
			s.save(s.c)
			s.Sleep(200 * time.Millisecond)
			return len(s.Table()) > s.Nodes+1
		})
		s.Len(stale.Node.View.Table(), s.Nodes, "it has heard of no split")
		mayAskPeers()
		s.whole(stale)
		s.save(stale)
		s.whole(s.Hosts...)
	}, nodes(6), restless, func(s *sim.Settings) { s.Policy.StandInAfter = time.Hour })
}

// A node that cannot reach control learns of new members from a rejection, and their addresses from other nodes.
func TestStaleRoutingToNewNodes(t *testing.T) {
	play(t, func(s *story) {
		stale := s.outsiders()[0]
		s.NoError(s.Drain(stale.ID, false))
		s.Await("it holds nothing", func() bool { return len(stale.Node.View.Mine()) == 0 })
		s.drop(calls(stale, "control."))
		s.Sleep(5 * time.Second)
		s.save(s.c)
		for _, old := range []*sim.Host{s.a, s.b} {
			s.AddHost()
			s.Sleep(5 * time.Second)
			s.NoError(s.Drain(old.ID, false))
			s.Await("it has left", func() bool { return !s.seated(old) })
		}
		s.whole(stale)
		s.save(stale)
	}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter = time.Hour })
}

func TestLateBacklog(t *testing.T) {
	play(t, func(s *story) {
		var backlog [][]*sim.Row
		for range 40 {
			backlog = append(backlog, s.NewRows(s.World.Now(), s.Series[:20]...))
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[20:]...)))
			s.Sleep(15 * time.Second)
		}
		s.World.Rand.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
		for i, rows := range backlog {
			s.NoError(s.Write(s.Hosts[i%3], rows))
			s.whole(s.Hosts[(i+1)%3])
		}
		s.unaided()
	}, func(s *sim.Settings) { s.ToMidnight, s.Tuning.FlushInterval = 5*time.Minute, time.Minute })
}

func TestWrongClock(t *testing.T) {
	const year = 365 * 24 * time.Hour
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-89*24*time.Hour), s.Series...)))
		horizon := s.a.Node.View.Horizon()
		for _, addr := range []string{s.a.Addr, "c0"} {
			for _, skew := range []time.Duration{year, -year} {
				s.SetSkew(addr, skew)
				s.Sleep(20 * time.Second)
				// With control and the node restarted, the wrong clock is the first that is heard.
				s.Control.Kill()
				s.a.Stop()
				s.Control.Start()
				s.a.AwaitServing()
				s.Sleep(20 * time.Second)
				s.save(s.a)
				s.whole(s.Hosts...)
				s.Equal(horizon, s.a.Node.View.Horizon())
			}
			s.SetSkew(addr, 0)
		}
	}, func(s *sim.Settings) { s.Controls = 1 })
}

func TestControlOutage(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.cut(s.c, s.a, s.b)
		s.saveParts(3, s.a, s.b)
		s.Sleep(5 * time.Minute)
		s.unaided()
		s.save(s.c)
		s.Control.Start()
	})
}

func TestControlIsRebuiltFromTheNodes(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return !s.seated(s.a) })
		s.save(s.b)
		s.Control.Wipe()
		s.b.PowerCut()
		s.Control.Start()
		s.b.AwaitServing()
		s.unaided()
	}, nodes(4))
}

func TestControlIsRebuiltDuringAMoveWithAMemberGone(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(calls(s.outsiders()[0], "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(500 * time.Millisecond)
		s.b.Destroy()
		s.Control.Wipe()
		s.Control.Start()
		s.heal()
		s.Forget(s.b.ID)
		s.unaided()
	}, nodes(4))
}

func TestARebuildRemembersAForget(t *testing.T) {
	play(t, func(s *story) {
		// Only a node outside the shard hears of it before control is lost, so a must share another shard with one.
		for !slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool {
			return r.Involves(s.a.ID) && slices.ContainsFunc(s.outsiders(), func(h *sim.Host) bool { return r.Involves(h.ID) })
		}) {
			s.a, s.b, s.c = s.b, s.c, s.a
		}
		s.a.Destroy()
		s.drop(func(p simnet.Packet) bool {
			return (p.To == s.b.Addr || p.To == s.c.Addr) && p.Method != "control.forget"
		})
		s.Forget(s.a.ID)
		s.Sleep(time.Second)
		s.Control.Wipe()
		s.Control.Start()
		s.unaided()
		s.AwaitTidy()
	}, nodes(5))
}

func TestSecondFailureAMinuteAfterTheFirst(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.a, s.b, s.c)
		s.a.PowerCut()
		s.Sleep(time.Minute)
		s.save(s.c)
		s.b.PowerCut()
		s.save(s.c)
		s.whole(s.c)
		s.unaided()
		s.True(s.seated(s.a), "it has moved back")
	}, nodes(5))
}

func TestAMissedWriteLeavesAGap(t *testing.T) {
	play(t, func(s *story) {
		s.drop(fetches(s.c))
		s.save(s.a)
		s.cut(s.c, s.a)
		s.save(s.a)
		s.Net.Heal()
		s.Sleep(20 * time.Second)
		s.save(s.a)
		s.NoError(s.c.Flush())
		s.CheckDisks()
		s.EqualValues(2, held(s.c))
		s.whole(s.c)
		s.unaided()
	})
}

// Empty nodes that reach an empty control first are not a new cluster, even if the first install's request arrives again.
func TestNewNodesDoNotRefoundACluster(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		old := slices.Clone(s.Hosts)
		for _, h := range old {
			h.Isolate()
		}
		s.Control.Wipe()
		s.Control.Start()
		for range old {
			s.AddHost()
		}
		s.Sleep(30 * time.Second)
		s.ErrorIs(s.Control.Init(), wire.ErrRefused)
		for _, h := range s.Hosts[len(old):] {
			s.False(h.Serving() && h.Node.View.Ready(), "%s has shards", h.ID)
		}
		s.heal()
		for _, h := range s.Hosts {
			s.Await(h.Addr+" is ready", func() bool { return h.Serving() && h.Node.View.Ready() })
		}
		s.unaided()
	})
}

// The only copy is on the old disk of a node that has long left the shard.
func TestAStrayCopyHealsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		image := s.a.Disk.Durable()
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has released its copies", func() bool { return len(s.a.Node.View.Mine()) == 0 })
		others := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.a })
		for _, h := range others {
			h.Kill()
		}
		for _, h := range others {
			h.Disk.Wipe()
			h.Start()
		}
		s.Sleep(5 * time.Second)
		s.refused(s.b)
		s.a.RollBack(image)
		s.a.Start()
		s.Sleep(time.Minute)
		s.whole(s.Hosts...)
	}, nodes(4))
}

// A series that is larger than a page cannot be cut, and trying would read its blocks once for each piece.
func TestSmallPagesDoNotRereadBlocks(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		s.saveParts(1, s.Hosts...)
		reads := 0
		for _, h := range s.Hosts {
			h.Disk.SetHook(func(op simdisk.Op) error {
				if op.Kind == simdisk.Read {
					reads++
				}
				return nil
			})
		}
		s.whole(s.a)
		s.Less(reads, 5*len(s.a.Parts()[0].Blocks))
	}, func(s *sim.Settings) {
		s.Tuning.PageRows, s.Tuning.CacheBytes, s.Tuning.BlockBytes, s.Tuning.Workers = 20, 1, 1, 1
	})
}
