package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// These stories are of rebuilds that begin although the node will be back, and of waits that outlast a controller.

// rebuild waits until others have all the rows of x, which is away.
func (s *spread) rebuild() {
	s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
	s.Await("there are three copies", func() bool { return s.Status(s.a).ThreeCopies })
}

// fetchedByZone adds up what the nodes of x's zone have fetched since they started.
func (s *spread) fetchedByZone() (bytes int64) {
	zone, _ := s.zoneOf(s.x)
	for _, h := range zone {
		stored, _ := h.Node.Fetcher.Stored()
		bytes += stored
	}
	return bytes
}

// requireReturn waits until x has the shelves that it had before, and requires that it deletes no row meanwhile.
func (s *spread) requireReturn(before quorum.Shelves) {
	had := closedRows(s.x)
	s.NotEmpty(had)
	s.soon(time.Minute, "it has its shelves back", func() bool {
		s.Empty(had.Subtract(closedRows(s.x)), "it has deleted rows that it could have kept")
		return slices.Equal([]quorum.NodeID{s.x.ID}, s.successors(s.x, before))
	})
}

func TestANodeThatReturnsAfterItsRebuildHasNothingCopiedAgain(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.Sleep(time.Minute) // until x has deleted the files that it has handed over, which its start would adopt
		before := s.PastDays().Shelves
		s.x.Kill()
		s.rebuild()
		s.x.AwaitServing()
		fetched := s.fetchedByZone()
		s.requireReturn(before)
		s.awaitRest()
		s.Equal([]quorum.NodeID{s.x.ID}, s.successors(s.x, before))
		s.Equal(fetched, s.fetchedByZone())
	}, twoWaits)
}

func TestAReturnedNodeDeletesNothingWhileControlIsAway(t *testing.T) {
	playSpread(t, func(s *spread) {
		before, had := s.PastDays().Shelves, closedRows(s.x)
		s.x.Isolate()
		s.rebuild()
		s.Control.Kill()
		s.heal()
		s.x.Node.Keeper.Survey(before.Keys())
		s.Sleep(time.Minute)
		s.Empty(s.x.Node.View.PastDays().Shelves.KeptBy(s.x.ID), "its peers have told it of its successors")
		s.Equal(had, closedRows(s.x))
		s.Control.Start()
		s.requireReturn(before)
	}, twoWaits)
}

func TestANodeThatFlapsThroughItsRebuildsKeepsItsRows(t *testing.T) {
	playSpread(t, func(s *spread) {
		for _, up := range []time.Duration{0, time.Second, 6 * time.Second, time.Second, 10 * time.Second} {
			s.x.Kill()
			s.Await("its shelves have other keepers", func() bool { return !s.keepsShelves(s.x) })
			s.saveLate(s.a)
			s.Sleep(up / 4)
			s.x.AwaitServing()
			s.Sleep(up)
			s.Equal(up > s.Policy.StandInAfter, s.keepsShelves(s.x), "only a return that lasts ends the rebuild")
			s.whole(s.a)
			s.CheckDisks()
		}
		s.True(s.keepsShelves(s.x))
	}, twoWaits)
}

func TestANodeThatKeepsLeavingCancelsOnlyOneRebuild(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		for visit := range 3 {
			s.x.Kill()
			s.rebuild()
			s.x.AwaitServing()
			s.Sleep(3 * s.Policy.StandInAfter)
			s.Equal(visit == 0, s.keepsShelves(s.x))
		}
		s.requireReturn(before)
	}, twoWaits)
}

func TestARebuiltControlGivesAReturnedNodeItsShelvesBack(t *testing.T) {
	playSpread(t, func(s *spread) {
		before := s.PastDays().Shelves
		s.x.Kill()
		s.rebuild()
		s.Control.Wipe()
		s.x.Start()
		s.Control.Start()
		s.x.AwaitServing()
		s.requireReturn(before)
	}, twoWaits)
}

func TestANodeThatReturnsToItsRebuildOnAnOldDiskCostsNoCopy(t *testing.T) {
	playSpread(t, func(s *spread) {
		old := s.x.Disk.Durable()
		s.saveLate(s.a)
		s.Sleep(time.Minute)
		s.awaitRest()
		s.x.Kill()
		s.rebuild()
		s.x.RollBack(old)
		s.x.AwaitServing()
		for range 60 {
			s.Sleep(500 * time.Millisecond)
			s.CheckDisks()
		}
		s.True(s.keepsShelves(s.x))
		s.unaided()
	}, twoWaits)
}

func TestANodeReturnsToItsRebuildAsASecondIsLost(t *testing.T) {
	for _, after := range []time.Duration{0, 3500 * time.Millisecond, 5 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			playSpread(t, func(s *spread) {
				s.x.Kill()
				s.rebuild()
				s.x.AwaitServing()
				s.Sleep(after)
				s.y.Destroy()
				s.soon(loneWait+30*time.Second, "there are three copies", func() bool { return !s.keepsShelves(s.y) && s.Status(s.a).ThreeCopies })
				s.whole(s.a)
				s.Forget(s.y.ID)
			}, twoWaits)
		})
	}
}

func TestANodeThatReturnsAfterItsRebuildHasItsSeatsBack(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.a, s.b, s.c)
		seats := s.seats(s.a)
		s.a.Kill()
		s.Sleep(70 * time.Second)
		s.True(s.Status(s.b).ThreeCopies, "the default wait is over")
		s.False(slices.ContainsFunc(s.Table(), func(r *quorum.Record) bool { return r.Awaits(s.a.ID) }))
		s.a.AwaitServing()
		s.soon(10*time.Second, "it has its seats back", func() bool { return s.seats(s.a) == seats })
		s.Sleep(time.Minute)
		fetched, _ := s.a.Node.Fetcher.Stored()
		s.Zero(fetched)
		s.True(holdsAll(s.a, s.b))
	}, nodes(6), settled)
}

func TestADrainedNodeThatReturnsGetsNothingBack(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Kill()
		s.rebuild()
		s.NoError(s.Drain(s.x.ID, false))
		s.x.AwaitServing()
		s.soon(time.Minute, "it has deleted its rows", func() bool { return len(closedRows(s.x)) == 0 })
	}, twoWaits)
}

func TestLateRowsOfADeadMemberDoNotOutlastItsRebuild(t *testing.T) {
	playSpread(t, func(s *spread) {
		writeLate := func() {
			_ = s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series[s.World.Rand.IntN(len(s.Series))])) // it may meet a move
			s.Sleep(500 * time.Millisecond)
		}
		for range 40 {
			writeLate()
		}
		s.b.Kill()
		for s.keepsShelves(s.b) {
			writeLate()
		}
		for began := s.World.Elapsed(); !s.Status(s.a).ThreeCopies; writeLate() {
			s.Less(s.World.Elapsed()-began, 10*time.Second)
		}
		s.b.Start()
	}, func(s *sim.Settings) { s.Policy.ReplaceLoneAfter = 10 * time.Second })
}

// failOver has another term of control begin.
func (s *spread) failOver() {
	for _, m := range s.Control.Members {
		m.Process.Kill()
		m.Start()
	}
	s.Control.Elect()
}

func TestAFailoverOfControlRestartsNoWait(t *testing.T) {
	for name, c := range map[string]struct {
		leave func(*spread)
		wait  time.Duration
	}{
		"killed":  {func(s *spread) { s.x.Kill() }, loneWait},
		"stopped": {func(s *spread) { s.x.Stop() }, longWait},
		"hung": {func(s *spread) {
			s.lifts = append(s.lifts, s.x.HungDisk())
			s.awaitEviction(s.x)
		}, loneWait},
	} {
		t.Run(name, func(t *testing.T) {
			playSpread(t, func(s *spread) {
				c.leave(s)
				s.Sleep(c.wait - 10*time.Second)
				s.failOver()
				s.Sleep(5 * time.Second)
				s.True(s.keepsShelves(s.x))
				s.Sleep(17 * time.Second)
				s.False(s.keepsShelves(s.x))
				s.x.Start()
			}, twoWaits)
		})
	}
}

func TestAWaitThatHasEndedIsNotCarriedOverAFailover(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.x.Kill()
		s.Sleep(loneWait - 5*time.Second)
		s.x.AwaitServing()
		s.Sleep(15 * time.Second)
		s.x.Kill()
		s.failOver()
		s.Sleep(loneWait - 5*time.Second)
		s.True(s.keepsShelves(s.x))
		s.x.Start()
	}, twoWaits)
}

func TestTheOpenDaysOfAFailedDiskAreNotWaitedFor(t *testing.T) {
	playSpread(t, func(s *spread) {
		s.saveParts(2, s.a, s.b, s.c)
		defer s.a.ReadOnlyDisk()()
		s.awaitEviction(s.a)
		s.soon(15*time.Second, "others have its rows", func() bool { return !s.awaited(s.a) && !s.keepsShelves(s.a) && s.Status(s.b).ThreeCopies })
	}, func(s *sim.Settings) { s.Policy.ReplaceAfter = time.Hour })
}

// Unlike one that was given up, this former keeper has control's word that it may delete.
func TestAFormerKeeperThatIsLetGoKeepsTheOnlyCopyInItsZone(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.lifts = append(s.lifts, s.z.WrongAddress(), s.c.WrongAddress()) // so that control gives their zone nothing
		s.Sleep(time.Minute)
		s.shelve(s.x, s.y, s.a)
		s.Sleep(time.Minute)
		s.False(s.shelf().Keeps(s.z.ID) || s.z.Node.View.MayGetBack(s.shelf()))
		s.requireHolders(s.x, s.y, s.z, s.a)
		s.heal()
	})
}

func TestANodeRemembersTheCapacityOfItsDisk(t *testing.T) {
	play(t, func(s *story) {
		capacity := pace.Capacity{Reads: 200e6, Writes: 100e6}
		s.a.Node.Budget.Recall(capacity)
		s.Sleep(10 * time.Second)
		s.a.PowerCut()
		s.a.AwaitServing()
		s.Equal(capacity, s.a.Node.Budget.Capacity())
	})
}
