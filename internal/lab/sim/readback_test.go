package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// In these stories an index lists a copy that is not there. The simulator reads the other disks at every deletion.

func TestReturnSeeds(t *testing.T) {
	explore(t, max(*seedCount/5, 1), func(s *sim.Settings) {
		s.Nodes, s.HarmedReturns, s.RemoteBucket = max(s.Nodes, 6), true, s.Seals
		s.Policy.StandInAfter, s.Policy.ReplaceAfter, s.Policy.ReplaceLoneAfter = 2*time.Second, 6*time.Second, 3*time.Second
		s.Tuning.FlushInterval, s.Tuning.KeepLog = 2*time.Second, time.Millisecond
	})
}

func rotOnePart(h *sim.Host) { h.Parts()[0].RotBlock(0) }

func removeParts(h *sim.Host) {
	for _, f := range h.Parts() {
		f.Delete()
	}
}

// replaceKeeper hands the rows to x, y and z, takes x away, and waits until a has made up its copy.
func (s *shelved) replaceKeeper(takeAway func()) {
	s.handOver()
	s.Sleep(6 * time.Second) // until each node has opened its parts, which it does soon after its start
	takeAway()
	s.Await("a has taken its place", func() bool { return s.shelf().Keeps(s.a.ID) && s.Status(s.b).ThreeCopies })
}

func TestAKeeperThatReturnsWithRotCostsNoGoodCopy(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.replaceKeeper(s.x.Kill)
		for _, h := range []*sim.Host{s.x, s.y, s.z} {
			rotOnePart(h)
		}
		s.x.AwaitServing()
		s.Await("the successor has left", func() bool { return !s.shelf().Involves(s.a.ID) })
		s.RequireThreeCopies()
		s.unaided()
	}, twoWaits, idleCompactor)
}

func TestAKeeperThatThawsWithoutItsFilesCostsNoGoodCopy(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.replaceKeeper(s.x.Process.Pause)
		for _, h := range []*sim.Host{s.x, s.y, s.z} {
			removeParts(h)
		}
		s.x.Process.Resume()
		s.Await("the successor has left", func() bool { return !s.shelf().Involves(s.a.ID) })
		s.RequireThreeCopies()
		s.unaided()
	}, twoWaits, idleCompactor)
}

func TestASuccessorKeepsItsCopyWhileTheReturnedKeeperLacksItsBucket(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.replaceKeeper(s.x.Kill)
		s.loseBuckets(sim.Refusing, s.x)
		s.x.AwaitServing()
		s.Sleep(2 * time.Minute)
		s.NotEmpty(closedRows(s.a))
		s.True(s.Status(s.b).ThreeCopies)
		s.heal()
		s.Await("the successor has left", func() bool { return !s.shelf().Involves(s.a.ID) })
	}, twoWaits, onS3)
}

func TestOnlyTheDeletionWaitsForAReading(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.replaceKeeper(s.x.Kill)
		lift := s.drop(calls(s.a, "keep.readback"))
		s.x.AwaitServing()
		s.Sleep(time.Minute)
		s.True(s.shelf().Keeps(s.x.ID))
		s.NotEmpty(closedRows(s.a))
		s.NoError(s.x.Node.Unready())
		s.True(s.Status(s.b).ThreeCopies)
		lift()
		s.Await("the successor has left", func() bool { return !s.shelf().Involves(s.a.ID) })
	}, twoWaits)
}

// awaitStandInsCopy waits until the stand-in for a has all that b has, and returns it.
func (s *story) awaitStandInsCopy() (standIn *sim.Host) {
	standIn = s.zoneMate(s.a)
	s.Await("the stand-in has the day", func() bool { return s.seated(standIn) && holdsAll(standIn, s.b) })
	return standIn
}

func briefDeferral(s *sim.Settings) { s.Tuning.Deferral = 5 * time.Second }

func TestAStandInHandsNoDayBackToRottenParts(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.a.Stop()
		standIn := s.awaitStandInsCopy()
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			rotOnePart(h)
		}
		s.a.AwaitServing()
		s.Await("the stand-in has let go", func() bool { return held(standIn) == 0 })
		s.RequireThreeCopies()
		s.unaided()
	}, nodes(6), partsOnly, idleCompactor, briefDeferral, patient)
}

func TestAStandInHandsNoDayBackToARottenLog(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Process.Pause()
		standIn := s.awaitStandInsCopy()
		for _, f := range s.a.Disk.Files(sim.DataDir) {
			if strings.HasSuffix(f.Name, ".log") {
				s.a.RotData(f.Name, 200)
			}
		}
		s.a.Process.Resume()
		s.Await("the stand-in has let go", func() bool { return held(standIn) == 0 })
		s.RequireThreeCopies()
	}, nodes(6), briefDeferral, patient)
}

func TestNoCopyCountsWhileItsBucketIsAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.True(s.Status(s.a).ThreeCopies)
		s.loseBuckets(sim.Refusing, s.x)
		s.Sleep(noticeTime)
		s.False(s.Status(s.a).ThreeCopies)
		s.heal()
		s.Sleep(noticeTime)
		s.True(s.Status(s.a).ThreeCopies)
	}, onS3)
}

func TestAnEmptyMemberFetchesTheLateRowsThatAbsentKeepersLack(t *testing.T) {
	for name, away := range map[string]int{"two keepers": 2, "all keepers": 3} {
		t.Run(name, func(t *testing.T) {
			play(t, func(plain *story) {
				s := &shelved{story: plain}
				members, keepers := s.Hosts[:3], s.Hosts[3:]
				s.awaitLayout(members, keepers)
				for _, h := range keepers[:away] {
					h.Stop()
				}
				s.saveLate(s.a)
				s.Sleep(time.Minute)
				for _, h := range slices.Concat(members, keepers[away:]) {
					h.Wipe()
					h.AwaitServing()
					s.Await("it is ready", func() bool { return h.Node.Unready() == nil })
					s.RequireThreeCopies()
				}
				for _, h := range keepers {
					h.Start()
				}
				s.unaided()
			}, roles(3, 3), partsOnly, twoWaits, patient)
		})
	}
}

func TestAReleaseThatWaitedForAFlushAsksAgain(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.saveParts(1, s.a, s.b, s.c)
		s.save(s.a)
		cure := s.a.HangCalls(func(op simdisk.Op) bool { return op.Dir == "bucket" && op.Kind == simdisk.Rename })
		s.Go(func() { _ = s.a.Flush() })
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has left", func() bool { return !s.seated(s.a) && s.proven(joiner) })
		s.Sleep(5 * time.Second) // in which the members confirm

		for _, h := range []*sim.Host{s.b, s.c, joiner} {
			h.Kill()
		}
		s.Sleep(20 * time.Second)
		s.Positive(held(s.a))
		cure()
		s.Sleep(10 * time.Second)
		s.Positive(held(s.a), "the last copy was deleted, for all that its node could tell")
	}, nodes(4), partsOnly, idleCompactor)
}
