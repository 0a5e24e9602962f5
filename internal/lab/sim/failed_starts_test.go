package sim_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// putBackUnderSeals takes control, a and b back to before a write that c missed. Only the seals of a and b know of it, and those two are down.
func (s *story) putBackUnderSeals() {
	s.save(s.a)
	s.Sleep(time.Minute)
	s.c.Kill()
	backup, imageA, imageB := s.Control.Backup(), s.a.Disk.Durable(), s.b.Disk.Durable()
	s.save(s.a)
	s.a.RollBack(imageA)
	s.b.RollBack(imageB)
	s.Control.Restore(backup)
	s.c.Start()
}

func (s *story) requireAHole() {
	s.a.AwaitServing()
	s.b.AwaitServing()
	s.Sleep(time.Minute)
	s.refused(s.Hosts...)
	s.NotZero(s.Status(s.a).Holes)
}

// failFrom has a start's changes of its disk fail from the nth on, and kills it.
func failFrom(n int) func(*story, *sim.Host) {
	return func(s *story, h *sim.Host) {
		var changes int
		h.Disk.SetHook(func(op simdisk.Op) error {
			if !op.Kind.Changes() {
				return nil
			}
			if changes++; changes > n {
				return syscall.EIO
			}
			return nil
		})
		h.Start()
		s.Sleep(10 * time.Second)
		h.Kill()
		h.Disk.SetHook(nil)
	}
}

func TestRule7AStartThatFailsAtAnyStepKeepsWhatTheSealKnows(t *testing.T) {
	t.Parallel()
	for step, failed := 0, true; failed; step++ {
		playSeed(t, *firstSeed, func(s *story) {
			s.putBackUnderSeals()
			failFrom(step)(s, s.a)
			failFrom(step)(s, s.b)
			failed = s.a.Node == nil || s.b.Node == nil
			s.True(failed || step > 0)
			s.requireAHole()
		})
	}
}

func TestRule7AStartThatIsKilledAsItRegistersKeepsWhatTheSealKnows(t *testing.T) {
	play(t, func(s *story) {
		s.putBackUnderSeals()
		lift := s.drop(func(p simnet.Packet) bool {
			return p.Reply && p.Method == "control.register" && (p.To == s.a.Addr || p.To == s.b.Addr)
		})
		s.a.Start()
		s.b.Start()
		s.Sleep(20 * time.Second)
		s.a.Kill()
		s.b.Kill()
		lift()
		s.requireAHole()
	})
}

func TestRule7ASealThatCannotBeReadAtFirstIsNotOverwritten(t *testing.T) {
	for _, failure := range []syscall.Errno{syscall.EIO, syscall.ENOMEM} {
		t.Run(failure.Error(), func(t *testing.T) {
			play(t, func(s *story) {
				s.putBackUnderSeals()
				until := s.World.Elapsed() + 10*time.Second
				for _, h := range []*sim.Host{s.a, s.b} {
					h.Memory.SetHook(func(op simdisk.Op) error {
						if op.Kind == simdisk.Read && op.Name == "mirror" && s.World.Elapsed() < until {
							return failure
						}
						return nil
					})
					h.Start()
				}
				s.requireAHole()
			})
		})
	}
}

func TestRule7AStartOnEmptyDisksBesideAnEmptyControlKeepsWhatTheSealKnows(t *testing.T) {
	play(t, func(s *story) {
		s.putBackUnderSeals()
		s.c.Kill()
		backup, imageA, imageB := s.Control.Backup(), s.a.Disk.Durable(), s.b.Disk.Durable()
		s.a.Disk.Wipe()
		s.b.Disk.Wipe()
		s.loseControl()
		s.a.AwaitServing()
		s.b.AwaitServing()
		s.a.RollBack(imageA)
		s.b.RollBack(imageB)
		s.Control.Restore(backup)
		s.c.Start()
		s.requireAHole()
	})
}

func TestRule7ATornSealStillAccuses(t *testing.T) {
	play(t, func(s *story) {
		s.putBackUnderSeals()
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Memory.Put("seal", "mirror", append(h.Memory.Bytes("seal", "mirror"), "half a record"...))
		}
		s.requireAHole()
	})
}

// b runs elsewhere on a copy of its disk, and then starts on its first machine, where nothing has changed.
// a has missed the move that took its seat, and those who know of that are away.
func TestRule15ASealedNodeThatHasRunElsewhereDoesNotEndARebuild(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.b.Kill()
		image, memory := s.b.Disk.Durable(), s.b.Memory
		s.b.Memory = simdisk.New(1)
		s.awaitProven(s.b)
		s.a.Isolate()
		standIn := s.AddHost()
		s.cut(s.a, standIn)
		s.Await("a has a stand-in", func() bool { return s.proven(standIn) })
		s.Sleep(5 * time.Second)
		s.c.Isolate()
		s.save(standIn)
		standIn.Kill()
		s.b.RollBack(image)
		s.b.Memory = memory
		s.loseControl()
		for _, m := range s.Control.Members {
			s.link(s.a, m.Addr)
		}
		s.b.Start()
		s.Sleep(time.Minute)
		absent := s.Status(s.a).Control.Absent
		s.heal()
		s.Sleep(time.Minute)
		s.CheckVouchers()
		s.Contains(absent, s.c.ID, "the rebuild did not wait")
	})
}
