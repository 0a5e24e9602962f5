package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories are of rule 12. In each, one bad disk takes the only copy of a
// write that was never saved, and that must need no operator.

// Some time after a write has failed, its last attempt is still under way, since that may wait as long as a request. Then it fails too.
const whileUndecided, onceAbandoned = 5 * time.Second, 9 * time.Second

// playAlone plays a story that goes on at each of those times.
func playAlone(t *testing.T, tell func(s *story, after time.Duration), changes ...setting) {
	t.Helper()
	t.Parallel()
	for _, after := range []time.Duration{whileUndecided, onceAbandoned} {
		t.Run(after.String(), func(t *testing.T) { play(t, func(s *story) { tell(s, after) }, changes...) })
	}
}

// commitAlone has a commit a write that it cannot save, and that no peer can fetch. It returns some time after that has failed.
func (s *story) commitAlone(after time.Duration) {
	before := held(s.a)
	s.hoard()
	s.Error(s.Write(s.a, s.Scrape()))
	s.Greater(held(s.a), before)
	s.Sleep(after)
}

// hoard keeps a's rows from every other node, but lets them survey it.
func (s *story) hoard() {
	s.save(s.a)
	s.Converge()
	s.drop(calls(s.a, "ingest."))
	for _, h := range s.Hosts {
		s.drop(fetches(h))
	}
}

// beginWrite starts a write through a, and returns once the host has committed it.
func (s *story) beginWrite(committer *sim.Host) (wait func()) {
	before := held(committer)
	wait = s.Go(func() { s.Error(s.Write(s.a, s.Scrape())) })
	s.Await("the write is committed", func() bool { return held(committer) > before })
	return wait
}

// catchUp reboots a host, which loses its seal, and waits until it is proven again.
func (s *story) catchUp(h *sim.Host) {
	h.PowerCut()
	s.awaitProven(h)
}

func (s *story) awaitProven(h *sim.Host) {
	h.AwaitServing()
	s.Await("the host is proven", func() bool { return s.proven(h) })
}

func (s *story) loseParts(h *sim.Host) {
	s.NoError(h.Flush())
	s.Sleep(time.Second) // for the log to go
	h.DeleteParts()
	s.NoError(h.Scrub())
}

// noHole requires that no node reports a hole, at once or later.
func (s *story) noHole() {
	for _, h := range s.Hosts {
		h.AwaitServing()
	}
	s.Empty(s.Holes(s.a).Holes)
	s.unaided()
}

func TestRule12ARestartedPeerInheritsNoAbandonedWrite(t *testing.T) {
	playAlone(t, func(s *story, after time.Duration) {
		s.commitAlone(after)
		s.catchUp(s.b)
		for _, cell := range s.b.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay) {
			s.True(cell.Held.Contains(cell.Known.Extent), "b has inherited the write")
		}
		s.a.Wipe() // and a's testimony is gone too
		s.noHole()
	}, noSeals)
}

func TestRule12AJoinerInheritsNoAbandonedWrite(t *testing.T) {
	playAlone(t, func(s *story, after time.Duration) {
		joiner := s.outsiders()[0]
		s.commitAlone(after)
		s.NoError(s.Drain(s.c.ID, false))
		s.awaitProven(joiner)
		s.loseParts(s.a)
		s.noHole()
	}, nodes(4), partsOnly)
}

func TestRule12TestimonyOutlivesAReboot(t *testing.T) {
	playAlone(t, func(s *story, after time.Duration) {
		s.commitAlone(after)
		s.catchUp(s.a)
		s.catchUp(s.b)
		s.loseParts(s.a)
		s.noHole()
	}, partsOnly)
}

func TestRule12TestimonyOutlivesTheDisk(t *testing.T) {
	playAlone(t, func(s *story, after time.Duration) {
		s.commitAlone(after)
		s.heal()
		s.drop(fetches(s.b))
		s.drop(fetches(s.c))
		s.Sleep(2 * time.Second) // for the links to resume
		s.save(s.a)
		s.b.PowerCut()
		s.a.Wipe()
		s.awaitProven(s.a)
		s.awaitProven(s.b)
		s.noHole()
	})
}

func TestRule12AWriteInheritedInFlightIsDisowned(t *testing.T) {
	play(t, func(s *story) {
		s.hoard()
		wait := s.beginWrite(s.a)
		s.catchUp(s.b)
		s.catchUp(s.c)
		s.loseParts(s.a)
		s.Empty(s.Holes(s.a).Holes, "a write in flight is no hole")
		wait()
		s.noHole()
	}, partsOnly)
}

// cutOffThenWiped has b catch up from a while a is still sending a write that only a has.
func (s *story) cutOffThenWiped(then func()) {
	s.save(s.a)
	s.Converge()
	s.drop(calls(s.a, "ingest."))
	wait := s.beginWrite(s.a)
	s.b.PowerCut()
	s.b.Start()
	then()
	s.a.Wipe()
	wait()
	s.Sleep(5 * time.Second) // for whatever b inherits to be on its disk before a asks it
	s.awaitProven(s.a)
	s.awaitProven(s.b)
}

func TestRule12AnUndecidedWriteIsInheritedWithItsRows(t *testing.T) {
	play(t, func(s *story) {
		s.cutOffThenWiped(func() { s.awaitProven(s.b) })
		s.noHole()
	}, noSeals)
}

func TestRule12NothingIsInheritedFromAPeerThatDiesBeforeItsRowsCome(t *testing.T) {
	play(t, func(s *story) {
		s.drop(fetches(s.b))
		s.cutOffThenWiped(func() {
			s.b.AwaitServing()
			s.Sleep(100 * time.Millisecond) // for a to answer the catch-up
		})
		s.Empty(s.Holes(s.a).Holes)
		s.dismiss()
		s.noHole()
	}, noSeals)
}

func TestRule12ACrashAbandonsWhatWasNotPromised(t *testing.T) {
	play(t, func(s *story) {
		s.hoard()
		wait := s.beginWrite(s.a)
		s.b.PowerCut()
		s.a.Wipe()
		wait()
		s.awaitProven(s.a)
		s.awaitProven(s.b)
		s.noHole()
	})
}

// Each day's rows begin a stream, and some of them reach a in one message.
func TestRule12ACrashAbandonsEveryWriteOfAForwardedMessage(t *testing.T) {
	play(t, func(s *story) {
		router := s.outsiders()[0]
		s.hoard()
		s.cut(router, s.b, s.c)
		var sent []*sim.Row
		for day := range 12 {
			sent = append(sent, s.NewRows(s.World.Now().AddDate(0, 0, -day), s.Series...)...)
		}
		before := held(s.a)
		wait := s.Go(func() { s.Error(s.Write(router, sent)) })
		s.Await("writes are committed", func() bool { return held(s.a) > before+5 })
		s.Sleep(20 * time.Millisecond)
		s.b.PowerCut()
		s.a.Wipe()
		wait()
		s.awaitProven(s.a)
		s.awaitProven(s.b)
		s.noHole()
	}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter = 5 * time.Minute })
}

func TestRule12ACrashAbandonsAWriteThatALaterOneHasOvertaken(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Converge()
		for _, h := range s.Hosts {
			s.drop(fetches(h))
		}
		lift := s.drop(calls(s.a, "ingest."))
		wait := s.beginWrite(s.a)
		s.Sleep(5 * time.Millisecond)
		lift()
		s.drop(calls(s.a, "ingest.forward"))
		s.save(s.a)
		s.b.PowerCut()
		s.a.Wipe()
		wait()
		s.awaitProven(s.a)
		s.awaitProven(s.b)
		s.noHole()
	})
}

func TestRule12TheOnlyCopyWasOnAPeer(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" })
		s.drop(calls(s.a, "ingest.forward"))
		s.drop(fetches(s.a))
		s.drop(fetches(s.c))
		onLogWrite(s.a, func() error {
			s.Sleep(time.Hour)
			return nil
		})
		wait := s.beginWrite(s.b)
		s.a.Kill()
		wait()
		s.awaitProven(s.a)
		s.catchUp(s.c)
		s.loseParts(s.b)
		s.noHole()
	}, partsOnly)
}

func TestRule12ACoordinatorAbandonsWhatItsOwnDiskRefused(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" })
		s.drop(calls(s.a, "ingest.forward"))
		s.drop(fetches(s.a))
		s.drop(fetches(s.c))
		healthy := s.Disk
		full := healthy
		full.Capacity = s.a.Disk.Used()
		s.a.Disk.SetFaults(full)
		s.beginWrite(s.b)()
		s.a.Disk.SetFaults(healthy)
		s.catchUp(s.c)
		s.loseParts(s.b)
		s.noHole()
	}, partsOnly)
}

// The stories below are the other side of the rule: a saved write is never abandoned.

// forgetSaved has b lose a write that it saved with a, and catch up with no way to fetch it.
func (s *story) forgetSaved() {
	s.b.PowerCut()
	s.b.Wipe()
	s.Net.Heal()
	s.drop(fetches(s.b))
	s.drop(fetches(s.c))
	s.awaitProven(s.b)
	s.a.Isolate()
	s.refused(s.b, s.c)
	s.unaided()
}

func TestRule12OneRefusalAbandonsNothing(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.Sleep(5 * time.Second) // for the link to c to stop, so that it refuses before b acks
		s.save(s.a)
		s.forgetSaved()
	})
}

func TestRule12ACrashAbandonsNothingThatWasSaved(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.drop(fetches(s.c))
		s.a.Kill()
		s.awaitProven(s.a)
		s.forgetSaved()
	})
}

// These two stories leave the same disks and seals, and so must get the same answer. In both, b commits a write of a's and c misses it.
// Then b loses its disk and keeps its seal, and a starts with no seal on a disk that lacks the write.

func TestAnUnsavedWriteThatItsCoordinatorLostInAPowerCutIsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.cut(s.c, s.a, s.b)
		s.drop(calls(s.a, "ingest.forward"))
		onLogWrite(s.a, func() error {
			s.Sleep(time.Hour)
			return nil
		})
		wait := s.beginWrite(s.b)
		s.Sleep(20 * time.Millisecond)
		s.a.PowerCut()
		wait()
		s.wipeTheOnlyCopy()
		s.NotEmpty(s.Holes(s.a).Holes)
		s.refused(s.Hosts...)
	})
}

func TestASavedWriteThatItsCoordinatorLostToAnOldDiskIsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		image := s.a.Disk.Durable()
		s.saveOnTwo()
		s.a.PowerCut()
		s.a.RollBack(image)
		s.wipeTheOnlyCopy()
		s.NotEmpty(s.Holes(s.a).Holes)
		s.refused(s.Hosts...)
	})
}

func (s *story) wipeTheOnlyCopy() {
	s.b.Wipe()
	s.heal()
	s.awaitProven(s.b)
	s.awaitProven(s.a)
	s.Sleep(10 * time.Second)
}
