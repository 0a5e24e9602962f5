package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// restoreControlOnANewMachine starts control from a backup, with one machine replaced. between happens after the backup.
func (s *story) restoreControlOnANewMachine(between func()) {
	s.save(s.a)
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	between()
	s.Sleep(time.Minute)
	s.Control.Kill()
	s.Control.Start()
	s.Sleep(time.Minute)
	s.Control.Restore(backup)
	s.ReplaceControl(1)
	s.Sleep(time.Minute)
	s.True(s.Control.Active(), "the only control has stood down")
}

func TestControlIsRestoredWhileAMachineIsReplaced(t *testing.T) {
	play(t, func(s *story) { s.restoreControlOnANewMachine(func() {}) })
}

func TestControlIsRestoredFromBeforeAnotherMachineWasReplaced(t *testing.T) {
	play(t, func(s *story) { s.restoreControlOnANewMachine(func() { s.ReplaceControl(2) }) })
}

func TestARestoredControlRestartsBeforeAnyNodeReachesIt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		backup := s.Control.Backup()
		s.ReplaceControl(2)
		for range 4 {
			s.Sleep(20 * time.Second)
			s.Control.Kill()
			s.Control.Start()
		}
		s.Sleep(20 * time.Second)
		lift := s.drop(func(p simnet.Packet) bool { return strings.HasPrefix(p.Method, "control.") })
		s.Control.Restore(backup)
		s.ReplaceControl(1)
		s.Sleep(5 * time.Second)
		s.Control.Kill()
		s.Control.Start()
		s.Sleep(5 * time.Second)
		lift()
		s.Sleep(time.Minute)
		s.True(s.Control.Active(), "the only control has stood down")
		s.save(s.a)
		s.NoError(s.QueryAll(s.b, false))
	})
}

// The rebuild sees one absent node, one that has restarted with its seal, and seven that ran throughout.
// Yet a node of which none of them has heard holds a seat, and saved rows.
func TestRule15RunningBystandersDoNotEndARebuild(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.b.Kill()
		image, memory := s.b.Disk.Durable(), s.b.Memory
		s.b.Memory = simdisk.New(1)
		s.awaitProven(s.b)
		running := s.allBut(s.b, s.c)
		for _, h := range running {
			h.Isolate()
		}
		var newcomers []*sim.Host
		for range running { // control seats no stand-in while it hears fewer than half of the nodes
			h := s.AddHost()
			s.cut(h, running...)
			newcomers = append(newcomers, h)
		}
		s.Await("a has a stand-in", func() bool { return slices.ContainsFunc(newcomers, s.proven) })
		s.Sleep(5 * time.Second)
		s.c.Isolate()
		s.save(s.b)
		for _, h := range newcomers {
			h.Kill()
		}
		s.b.RollBack(image)
		s.b.Memory = memory
		s.loseControl()
		s.heal()
		s.c.Isolate()
		s.b.Start()
		s.Sleep(time.Minute)
		absent := s.Status(s.a).Control.Absent
		s.heal()
		s.Sleep(time.Minute)
		s.CheckVouchers()
		s.Equal([]quorum.NodeID{s.c.ID}, absent, "the rebuild did not wait")
	}, nodes(9))
}

func TestTwoControlsAtTheSameAddressesDoNotTakeTurns(t *testing.T) {
	for name, strays := range map[string]int{"all nodes reach both": 0, "two nodes reach only the old one": 2} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.Sleep(time.Minute)
				old := s.ReplaceTwoControlsInPlace()
				s.part(old, s.Hosts...)
				s.Sleep(30 * time.Second)
				s.heal()
				s.part(s.Control, s.Hosts...) // for long enough that the old machines hear of their successors
				s.Sleep(12 * time.Second)
				s.heal()
				s.part(old, s.Hosts[strays:]...)
				s.Sleep(10 * time.Second)
				s.heal()
				s.part(s.Control, s.Hosts[:strays]...)
				for range 60 {
					s.Sleep(2 * time.Second)
					s.Equal(1, slices.IndexFunc([]*sim.ControlPlane{old, s.Control}, (*sim.ControlPlane).Active))
				}
			}, nodes(6))
		})
	}
}
