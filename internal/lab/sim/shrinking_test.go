package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// A node forgets writes by disowning them, and deletes rows by releasing them. Neither
// can be taken back, so each story here withholds one piece of the evidence that they need.

// known counts the writes that a host knows of.
func known(h *sim.Host) (writes int64) {
	for _, cell := range h.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay) {
		writes += cell.Known.Extent.IDs().Count()
	}
	return writes
}

// stall makes a host's next write to a file with infix in its name take longer.
func (s *story) stall(h *sim.Host, infix string, by time.Duration) (begun, over func() bool) {
	began := time.Duration(-1)
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Write && strings.Contains(op.Name, infix) {
			h.Disk.SetHook(nil)
			began = s.World.Elapsed()
			s.Sleep(by)
		}
		return nil
	})
	begun = func() bool { return began >= 0 }
	over = func() bool { return begun() && s.World.Elapsed() >= began+by }
	return begun, over
}

// replication selects the writes that coordinators send to a host.
func replication(to *sim.Host) func(simnet.Packet) bool {
	return func(p simnet.Packet) bool { return p.To == to.Addr && !p.Reply && p.Method == "ingest.replicate" }
}

// moveOut drains a host, and waits until it has heard that it is a former holder.
func (s *story) moveOut(h *sim.Host) {
	s.NoError(s.Drain(h.ID, false))
	s.Await("it has left", func() bool { return h.Node.View.Table().At(s.Series[0].Key).Member(h.ID) == nil })
}

// moveBack gives a drained host the seat of the one that replaced it.
func (s *story) moveBack(h, replacement *sim.Host) {
	s.NoError(s.Drain(h.ID, true))
	s.NoError(s.Drain(replacement.ID, false))
}

func TestOneDenialDisownsNothing(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.a.Wipe() // its seal stays, so it is proven and knows the write
		s.b.PowerCut()
		s.b.Wipe()
		s.heal()
		s.drop(calls(s.b, "repair.")) // b answers, but stays unproven
		s.b.AwaitServing()
		s.a.AwaitServing()
		s.Sleep(time.Minute)
		s.refused(s.a, s.c)
	})
}

func TestSilenceIsNeverAbsence(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.b.Kill() // with the last copy
		s.a.Wipe()
		s.heal()
		s.awaitProven(s.a)
		s.refused(s.a, s.c)
		s.Empty(s.Holes(s.a).Holes, "an operator would accept the loss of rows that b still has")
		s.unaided()
	})
}

func TestAWriteInFlightIsNotDisowned(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(calls(s.a, "ingest.forward"))
		s.drop(replication(s.c))
		s.drop(fetches(s.a))
		s.drop(fetches(s.c))
		s.delay(2500*time.Millisecond, replication(s.b))
		before := held(s.a)
		wait := s.Go(func() { s.NoError(s.Write(s.a, s.Scrape())) })
		s.Await("a has committed", func() bool { return held(s.a) > before })

		// For a second nobody holds the write, and both peers deny it. Then b's ack saves it.
		s.loseParts(s.a)
		wait()
		s.b.Isolate()
		s.refused(s.a, s.c)
		s.unaided()
	}, partsOnly)
}

func TestAReleaseNeedsThreeAnswers(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.drop(fetches(s.c))
		s.saveOnTwo()
		s.moveOut(s.a)
		s.Await("the joiner has the rows", func() bool { return holdsAll(joiner, s.b) })
		s.Net.Heal()
		s.cut(s.a, s.c) // the one member that lacks them is silent
		s.Sleep(time.Minute)
		s.Positive(held(s.a))
		s.unaided()
	}, nodes(4))
}

func TestAReleaseWaitsForTheLastWrites(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.save(s.a)
		s.drop(calls(s.b, "ingest.forward"))
		s.drop(replication(s.c))
		s.drop(fetches(s.c))

		// A write is still on its way to a's disk when a loses its seat. It is then saved on a and b alone.
		begun, over := s.stall(s.a, ".log", 2500*time.Millisecond)
		wait := s.Go(func() { s.NoError(s.Write(s.b, s.Scrape())) })
		s.Await("a is committing", begun)
		s.moveOut(s.a)
		s.Await("the joiner has the earlier rows", func() bool { return holdsAll(joiner, s.a) })
		s.False(over())
		wait()

		s.Sleep(time.Minute)
		s.Contains(s.Table().At(s.Series[0].Key).Former, s.a.ID, "nobody would ask a for the write")
		s.unaided()
	}, nodes(4))
}

func TestAReleaseEndsWithItsEpoch(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.save(s.a)
		s.drop(fetches(s.a))

		// All three say that they hold a's rows, but b's answer comes only when a is a member again.
		lift := s.delay(2900*time.Millisecond, func(p simnet.Packet) bool {
			return p.From == s.b.Addr && p.To == s.a.Addr && p.Reply && p.Method == "repair.survey"
		})
		s.moveOut(s.a)
		s.Sleep(300 * time.Millisecond) // for a to ask
		lift()
		s.moveBack(s.a, joiner)
		s.awaitProven(s.a)
		s.Sleep(10 * time.Second)
		s.Positive(held(s.a))
		s.unaided()
	}, nodes(4))
}

// awaitingFlush has a leave its seat while it is in a long flush, and returns once its release waits for that.
func (s *story) awaitingFlush(length time.Duration) (over func() bool) {
	begun, over := s.stall(s.a, ".part", length)
	s.a.Node.Store.Cut(extent.All)
	s.Await("a is flushing", begun)
	s.moveOut(s.a)
	s.Sleep(2 * time.Second) // for the release to begin
	return over
}

func TestAJoinerWaitsOutItsRelease(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.saveParts(1, s.a)
		s.drop(fetches(s.a))

		// The release has begun its last step when a is moved back.
		lift := s.drop(calls(s.a, "repair.survey"))
		s.moveOut(s.a)
		s.Sleep(2 * time.Second)
		begun, over := s.stall(s.a, "index", 2*time.Second)
		lift()
		s.Await("a is releasing", begun)
		s.moveBack(s.a, joiner)
		s.Await("the release is over", func() bool { return over() && held(s.a) == 0 })
		s.awaitProven(s.a)
		s.Equal(known(s.b), known(s.a), "a is proven, and does not know what was saved before it came")
		s.unaided()
	}, nodes(4))
}

func TestAReleaseThatWaitsForAFlushHoldsUpNoMoveAndEndsWithItsEpoch(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.save(s.a)
		s.drop(fetches(s.a))
		over := s.awaitingFlush(8 * time.Second)
		s.moveBack(s.a, joiner)
		s.awaitProven(s.a)
		s.False(over(), "the move has waited for the flush")
		s.Await("the flush is over", over)
		s.Sleep(2 * time.Second)
		s.Positive(held(s.a))
		s.Equal(known(s.b), known(s.a), "a is proven, and does not know what was saved before it came")
		s.unaided()
	}, nodes(4))
}

// An answer that outlived its epoch could come from a node that has since released
// the shard, and would then deny saved writes in the name of a proven member.
func TestAnAnswerThatOutlivesItsEpochDoesNotCount(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.PowerCut()
		begun, over := s.stall(s.a, ".log", 2500*time.Millisecond)
		wait := s.Go(func() { _ = s.Write(s.c, s.Scrape()) }) // which only keeps a from answering
		s.Await("a is committing", begun)
		s.b.AwaitServing()
		s.Sleep(100 * time.Millisecond) // for c to answer

		// From here on, b hears nothing but a's answers.
		s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && (p.From != s.a.Addr || !p.Reply) })
		s.c.PowerCut()
		s.c.Wipe()
		s.c.AwaitServing() // a new disk is a new epoch
		s.False(over())
		wait()
		s.Await("a answers", over)
		s.Sleep(time.Second)
		s.False(s.proven(s.b))
		s.dismiss()
		s.unaided()
	})
}

// If control lost its store, it would otherwise be rebuilt at an epoch before the one at which the write was saved.
func TestARecordIsStoredBeforeAnAck(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.save(s.a)
		s.cut(joiner, s.a, s.b, s.c) // so the move stays in its first epoch, in which a write needs a and b
		begun, over := s.stall(s.a, "index", 2*time.Second)
		s.NoError(s.Drain(s.c.ID, false))
		s.Await("a is storing the record", begun)
		// Otherwise b and c may rightly save the write at the epoch before.
		s.Await("b has heard of the move", func() bool { return s.b.Node.View.Table().At(s.Series[0].Key).Move != nil })
		s.NoError(s.Write(s.b, s.Scrape()))
		s.True(over(), "the write was saved at an epoch that is not on a's disk")
		s.unaided()
	}, nodes(4))
}
