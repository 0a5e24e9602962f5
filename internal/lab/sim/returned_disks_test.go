package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// playReturns plays a story in which b's disk leaves its machine, and an old copy of it, or an empty disk, then
// meets the seal that stayed there. leave needs b to be down, and b's next start is on another machine.
func playReturns(t *testing.T, script func(s *story, leave func() (comeBack func()))) {
	for name, arrive := range map[string]func(*simdisk.Disk){
		"a copy of the device": (*simdisk.Disk).Remount,
		"a copy of the files":  (*simdisk.Disk).Recopy,
		"an empty disk":        func(d *simdisk.Disk) { d.Wipe(); d.Remount() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				script(s, func() func() {
					image, memory := s.b.Disk.Durable(), s.b.Memory
					s.b.Memory = simdisk.New(1)
					return func() {
						s.b.RollBack(image)
						arrive(s.b.Disk)
						s.b.Memory = memory
					}
				})
			})
		})
	}
}

// The replaced machines keep their tenure, and the last start that they have heard is the seal's.
func TestRule7AReturnedDiskProvesNothingToReplacedControlMachines(t *testing.T) {
	playReturns(t, func(s *story, leave func() func()) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.b.Kill()
		comeBack, old := leave(), s.ReplaceTwoControls(true)
		s.part(old, s.a, s.b)
		s.part(s.Control, s.c)
		s.cut(s.c, s.a, s.b)
		s.b.AwaitServing()
		s.Sleep(5 * time.Second)
		s.save(s.a)
		s.a.Kill()
		comeBack()
		s.heal()
		s.part(s.Control, s.b, s.c)
		s.b.AwaitServing()
		s.Sleep(5 * time.Second)
		s.refused(s.b, s.c)
		old.Kill()
		s.unaided()
	})
}

// a has missed the move that took its seat, and those who know of that are away.
func TestRule15AReturnedDiskDoesNotEndARebuild(t *testing.T) {
	playReturns(t, func(s *story, leave func() func()) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.b.Kill()
		comeBack := leave()
		s.awaitProven(s.b)
		s.a.Isolate()
		standIn := s.AddHost()
		s.cut(s.a, standIn)
		s.Await("a has a stand-in", func() bool { return s.proven(standIn) })
		s.Sleep(5 * time.Second)
		s.c.Isolate()
		s.save(standIn)
		standIn.Kill()
		comeBack()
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
