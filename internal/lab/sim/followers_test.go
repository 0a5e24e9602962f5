package sim_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories are of a zone that is back, and follows its shards while stand-ins still have its seats.

// pacedMoves has control pace its moves as it would under a heavy load.
func pacedMoves(s *sim.Settings) { s.Policy.PacedRowsPerSecond = 1 }

// returnWithoutSeats cuts off c's zone until it has stand-ins, and lets it back for as long as it takes
// to have three copies. Rows are written all the while.
func (s *story) returnWithoutSeats() {
	s.save(s.a)
	s.cutZone(s.c)
	for s.Status(s.a).StandIns < len(s.Table()) {
		s.save(s.a)
		s.Sleep(time.Second)
	}
	s.heal()
	s.soon(11*time.Second, "three copies", func() bool {
		s.save(s.a)
		return s.Status(s.a).ThreeCopies
	})
	s.Equal(len(s.Table()), s.Status(s.a).StandIns)
}

func TestAZoneHasItsCopiesLongBeforeItsSeats(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		s.drop(fetches(s.c))
		s.save(s.b)
		s.True(s.Status(s.b).ThreeCopies, "a new write needs no repair")
		s.heal()
		s.Sleep(15 * time.Second)
		s.InDelta(len(s.Table())/2, s.Status(s.a).StandIns, float64(len(s.Table())/2-1), "some seats are back, and not all")
	}, manyShards, pacedMoves)
}

func TestAZoneFollowsAllItsShardsAtOnceAndNobodyFlushesForIt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.cutZone(s.c)
		for s.Status(s.a).StandIns < len(s.Table()) {
			s.save(s.a)
			s.Sleep(time.Second)
		}
		s.save(s.a)
		var first, last time.Duration
		s.heal()
		s.drop(func(p simnet.Packet) bool {
			if calls(s.c, "repair.offer")(p) {
				last = s.World.Elapsed()
				first = cmp.Or(first, last)
			}
			return false
		})
		for _, h := range s.Hosts {
			h.Disk.SetHook(func(op simdisk.Op) error {
				s.False(op.Dir == sim.BucketDir && op.Kind == simdisk.Create && strings.Contains(op.Name, ".part"), "%s writes %s", h.ID, op.Name)
				return nil
			})
		}
		s.soon(11*time.Second, "three copies", func() bool { return s.Status(s.a).ThreeCopies })
		s.Positive(first)
		s.Less(last-first, time.Second, "no shard waits for its turn")
		s.Sleep(45 * time.Second)
		s.Converge() // the stand-ins have released their copies
		for _, h := range s.Hosts {
			h.Disk.SetHook(nil)
		}
	}, manyShards, pacedMoves, shipsAll, func(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour })
}

// A member's own calls may go on failing for seconds, on connections from the time of the cut.
func TestAMemberKeepsAFollowerThatItCannotReachYet(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.cutZone(s.c)
		for s.Status(s.a).StandIns < len(s.Table()) {
			s.save(s.a)
			s.Sleep(time.Second)
		}
		s.heal()
		lift := s.drop(func(p simnet.Packet) bool { return calls(s.b, "")(p) && p.To == s.c.Addr })
		s.soon(11*time.Second, "three copies", func() bool { return s.Status(s.a).ThreeCopies })
		s.Sleep(4 * time.Second)
		lift()
		s.drop(fetches(s.c))
		s.save(s.b)
		s.True(s.Status(s.a).ThreeCopies, "a new write needs no repair")
	}, manyShards, pacedMoves)
}

func TestAFollowersCopyDoesNotSaveAWrite(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		s.Control.Kill() // or c may get its seat while the write is tried
		defer s.Control.Start()
		s.True(s.recordAt(s.a).MayFollow(s.c.ID))
		s.drop(func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply && p.To != s.c.Addr })
		s.Error(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
	}, manyShards, pacedMoves)
}

func TestAFollowerThatMissesAWriteIsNoThirdCopy(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		s.drop(fetches(s.c))
		s.drop(func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply && p.To == s.c.Addr })
		s.save(s.a)
		s.False(s.Status(s.a).ThreeCopies)
	}, manyShards, pacedMoves)
}

func TestLateRowsThatAFollowerHasMissedDoNotWaitForTheKeepersNextLook(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.cutZone(s.c)
		for s.Status(s.a).StandIns < len(s.Table()) {
			s.save(s.a)
			s.Sleep(time.Second)
		}
		s.heal()
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "repair.survey" && !p.Reply && p.From == s.c.Addr })
		s.Sleep(3 * time.Second) // the zone's keepers catch up, and c cannot ask to follow
		s.saveLate(s.a)
		s.drop(func(p simnet.Packet) bool { return p.Method == "control.propose" })
		s.False(s.Status(s.a).ThreeCopies)
		lift()
		s.soon(12*time.Second, "three copies", func() bool { return s.Status(s.a).ThreeCopies })
		s.Equal(len(s.Table()), s.Status(s.a).StandIns)
	}, pacedMoves, func(s *sim.Settings) { s.Tuning.SyncInterval = 45 * time.Second })
}

func TestAFollowerIsSentLateRowsToo(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.returnWithoutSeats()
		s.Control.Kill() // so that c gets no seat
		defer s.Control.Start()
		s.Sleep(5 * time.Second) // every member has then heard that it follows
		s.drop(fetches(s.c))
		s.drop(fetches(s.z))
		s.saveLate(s.a)
		status := s.Status(s.a)
		s.True(status.ThreeCopies, "a late write needs no keeper: %v", status.Reasons)

		s.drop(func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply && p.To == s.c.Addr })
		s.saveLate(s.a)
		s.False(s.Status(s.a).ThreeCopies, "but one that the follower has missed does")
	}, pacedMoves)
}

func TestStatusOutwaitsASeatsReturn(t *testing.T) {
	play(t, func(s *story) {
		s.returnWithoutSeats()
		s.delay(600*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "control.propose" && !p.Reply })
		for _, h := range s.Hosts {
			s.drop(fetches(h))
		}
		moves := func(series *rows.Series) bool { return s.Table().At(series.Key).Move != nil }
		for !slices.ContainsFunc(s.Series, moves) {
			s.Less(s.World.Elapsed(), 5*time.Minute, "no seat returns")
			s.Sleep(50 * time.Millisecond)
		}
		// A write of the move reaches the follower only once that has the seat.
		series := s.Series[slices.IndexFunc(s.Series, moves)]
		follower := s.Host(s.Table().At(series.Key).Move.Joining)
		s.delay(time.Second, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && !p.Reply && p.To == follower.Addr })
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), series)))
		s.True(s.Status(s.a).ThreeCopies)
	}, manyShards, pacedMoves)
}

// indexedSeries returns how many series of heads the hosts outside c's zone have indexed.
func (s *story) indexedSeries() (series int64) {
	for _, h := range s.Hosts {
		if s.a.Node.View.Zone(h.ID) != s.a.Node.View.Zone(s.c.ID) {
			series += h.Node.IndexedSeries()
		}
	}
	return series
}

func TestAStandInAnswersWithoutIndexingItsHeads(t *testing.T) {
	play(t, func(s *story) {
		s.cutZone(s.c)
		for s.Status(s.a).StandIns < len(s.Table()) {
			s.Sleep(time.Second)
		}
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series...)))
		s.Sleep(3 * time.Second)
		s.Equal(len(s.Table()), s.Status(s.a).StandIns)
		s.EqualValues(2*len(s.Series), s.indexedSeries(), "the two members that are left")

		for _, h := range s.Hosts {
			if h.Serving() && s.a.Node.View.Zone(h.ID) != s.a.Node.View.Zone(s.c.ID) {
				s.lookUpEach(h)
			}
		}
		s.heal()
	}, manyShards, func(s *sim.Settings) { s.Tenants, s.SeriesPerTenant, s.Tuning.FlushInterval = 1, 100, time.Hour })
}
