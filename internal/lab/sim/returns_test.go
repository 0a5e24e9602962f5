package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// These stories are of a zone's return, in which nothing may wait for a timer or a seat, and three copies may not lapse.

// streamRows sends a row to so many series ten times a second, through the first two hosts, and now and then a late one.
func (s *story) streamRows(series int) (stop func()) {
	var stopped bool
	wait := s.Go(func() {
		for turn := 0; !stopped; turn++ {
			at, first := s.World.Now(), series*turn%len(s.Series)
			if turn%21 == 0 {
				at = at.AddDate(0, 0, -3)
			}
			_ = s.Write(s.Hosts[turn%2], s.NewRows(at, s.Series[first:first+series]...)) // the ledger knows the outcome
			s.Sleep(100 * time.Millisecond)
		}
	})
	return func() {
		stopped = true
		wait()
	}
}

// cutUntilStoodIn cuts off a host's zone, and writes through another until every seat of that zone has a stand-in.
func (s *story) cutUntilStoodIn(of, via *sim.Host) {
	s.cutZone(of)
	inZone := func(m quorum.Member) bool { return via.Node.View.Zone(m.Node) == via.Node.View.Zone(of.ID) }
	for slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return slices.ContainsFunc(r.Members[:], inZone) }) {
		s.save(via)
		s.Sleep(time.Second)
	}
	s.Sleep(15 * time.Second) // until no member probes its links to the zone
}

func replicatesTo(h *sim.Host) func(simnet.Packet) bool {
	return func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply && p.To == h.Addr }
}

func TestAReturnAmongLimpingNodesHasThreeCopiesSoonAndForGood(t *testing.T) {
	playLong(t, func(s *story) {
		via, survivor, returner := s.Hosts[0], s.Hosts[4], s.Hosts[5]
		s.lifts = append(s.lifts, survivor.SlowLink())
		s.awaitEviction(survivor)
		s.lifts = append(s.lifts, returner.SlowLink())
		s.save(via)
		s.cutUntilStoodIn(returner, via)
		defer s.streamRows(2)()
		s.Net.Heal()
		s.soon(6*time.Second, "three copies", func() bool { return s.Status(via).ThreeCopies })
		for back := s.World.Elapsed(); s.World.Elapsed() < back+50*time.Second; s.Sleep(time.Second) {
			s.True(s.Status(via).ThreeCopies, "%v later", s.World.Elapsed()-back)
		}
	}, manyShards, nodes(9), pacedMoves)
}

func TestAnEvictedNodeFollowsOnlyWhileItsZoneNeedsIt(t *testing.T) {
	play(t, func(s *story) {
		via, evicted := s.Hosts[0], s.Hosts[2]
		s.lifts = append(s.lifts, evicted.SlowLink())
		s.awaitEviction(evicted)
		var sent int
		s.drop(func(p simnet.Packet) bool {
			if replicatesTo(evicted)(p) {
				sent++
			}
			return false
		})
		sends := func() bool {
			s.Sleep(2 * time.Second)
			before := sent
			s.save(via)
			s.Sleep(time.Second)
			return sent > before
		}
		s.False(sends(), "its zone has the stand-ins")
		s.cutUntilStoodIn(evicted, via)
		s.Net.Heal()
		s.soon(6*time.Second, "three copies", func() bool { return s.Status(via).ThreeCopies })
		s.True(sends(), "they are in other zones")
		s.True(s.statusOf(evicted, via).Evicted)
		s.Await("its zone has them again", func() bool { return !sends() })
	}, manyShards, pacedMoves)
}

func TestAFollowerThatIsCutOffAgainIsToldWhatItHasMissed(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		s.Control.Kill() // so that c gets no seat
		defer s.Control.Start()
		s.Sleep(12 * time.Second)
		lift := s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr || p.From == s.c.Addr })
		for range 20 {
			s.save(s.a)
			s.Sleep(time.Second)
		}
		lift()
		s.soon(8*time.Second, "three copies", func() bool { return s.Status(s.a).ThreeCopies })
	}, manyShards, pacedMoves, func(s *sim.Settings) { s.Tuning.SyncInterval = 10 * time.Minute })
}

func TestASurveyFromTheTimeOfTheCutEndsNoFollowing(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		hold := s.delay(38*time.Second, calls(s.c, "repair.survey"))
		s.Sleep(time.Second)
		s.Go(func() { s.c.Node.Repairer.Missed(s.a.ID); s.c.Node.Repairer.Missed(s.b.ID) })()
		s.Sleep(time.Second)
		arrives := s.World.Elapsed() + 38*time.Second
		hold()
		s.returnWithoutSeats()
		s.Control.Kill()
		defer s.Control.Start()
		s.Less(s.World.Elapsed(), arrives-2*time.Second)
		s.Sleep(arrives - s.World.Elapsed())
		s.drop(fetches(s.c))
		s.save(s.a)
		s.save(s.b)
		s.True(s.Status(s.a).ThreeCopies, "a new write needs no repair")
	}, manyShards, pacedMoves, func(s *sim.Settings) { s.Tuning.SyncInterval = 10 * time.Minute })
}

func TestBesideTwoStandInsOnlyWritesThatAFollowerHasMissedAreShort(t *testing.T) {
	play(t, func(s *story) {
		via, evicted, follower := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		s.lifts = append(s.lifts, evicted.SlowDisk())
		s.awaitEviction(evicted)
		s.cutUntilStoodIn(follower, via)
		s.Net.Heal()
		s.soon(6*time.Second, "three copies", func() bool { return s.Status(via).ThreeCopies })
		s.drop(func(p simnet.Packet) bool { return p.Method == "control.propose" })
		s.drop(fetches(follower))

		slow, stop := s.delay(300*time.Millisecond, replicatesTo(follower)), s.streamRows(len(s.Series))
		for range 3 {
			s.Sleep(500 * time.Millisecond)
			s.True(s.Status(via).ThreeCopies, "some write is on its way at every look")
		}
		slow()
		lose := s.drop(replicatesTo(follower))
		s.save(via)
		s.False(s.Status(via).ThreeCopies)
		lose()
		s.False(s.Status(via).ThreeCopies, "though later writes arrive")
		stop()
	}, manyShards, pacedMoves)
}

func TestSeatsThatReturnOneByOneShareTheirPassesOverTheLog(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		var passes int
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Open && strings.HasSuffix(op.Name, ".log") {
				passes++
				sched.Sleep(t.Context(), s.a.Process, time.Second)
			}
			return nil
		})
		s.Await("the stand-ins have left", func() bool {
			return !slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return len(r.Former) > 0 })
		})
		s.a.Disk.SetHook(nil)
		s.InDelta(2, passes, 1)
	}, manyShards, pacedMoves, func(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour })
}

// Each write that is refused leaves rows on its coordinator, and here those come faster than they can be fetched.
func TestAMemberThatWaitsForProofFetchesSavedRowsBeforeRefusedOnes(t *testing.T) {
	play(t, func(s *story) {
		byKey := slices.SortedFunc(slices.Values(s.Series), func(a, b *rows.Series) int { return a.Key.Compare(b.Key) })
		s.saveParts(2, s.a, s.b, s.c)
		saved := s.a.Node.Store.Held(extent.All, extent.MinDay, extent.MaxDay)
		s.b.Kill()
		s.c.Wipe()
		s.delay(100*time.Millisecond, calls(s.c, "repair.offer"))
		s.c.AwaitServing()
		var writes []func()
		for len(saved.Subtract(s.c.Node.Store.Held(extent.All, extent.MinDay, extent.MaxDay))) > 0 {
			s.Less(len(writes), 150, "the saved rows have not come")
			writes = append(writes, s.Go(func() { s.Error(s.Write(s.a, s.NewRows(s.World.Now(), byKey[:6]...))) }))
			s.Sleep(200 * time.Millisecond)
		}
		for _, wait := range writes {
			wait()
		}
		s.b.Start()
	}, idleCompactor, func(s *sim.Settings) {
		s.Tuning.RepairCycleBytes, s.Tuning.BlockBytes, s.Tuning.RepairFlushRows = 1, 1, 1
	}, partsOnly, noSeals)
}
