package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func waitedForLong(s *sim.Settings) { s.Policy.ReplaceAfter = 3 * time.Hour }

func TestAStandInSoonHasTheOlderRows(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		standIn := s.allBut(s.a, s.b, s.c)[0]
		s.a.Stop()
		s.Sleep(4 * time.Minute)
		s.True(s.proven(standIn))
		s.False(holdsAll(standIn, s.b), "a reboot has rows copied")
		s.Sleep(sim.Deadline - 4*time.Minute)
		s.True(holdsAll(standIn, s.b), "the stand-in lacks rows")
	}, nodes(4), partsOnly, waitedForLong)
}

func TestStandInsCopyNoOlderRowsUnderTheBrake(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		keys, others := s.Table().At(s.Series[0].Key).Keys, s.outsiders()
		s.a.Stop()
		others[0].Stop()
		s.Sleep(sim.Deadline)
		s.False(s.seated(s.a))
		for _, h := range others[1:] {
			s.Empty(h.Node.Store.Custody(keys, extent.MinDay, extent.MaxDay))
		}
	}, nodes(6), partsOnly, waitedForLong)
}

func TestANodeThatTakesWritesAlsoRepairs(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.saveParts(1, s.a, s.b)
		s.c.Disk.Put("other", "program", make([]byte, 32<<20))
		s.c.Disk.SetFaults(simdisk.Faults{Capacity: s.c.Disk.Used() * 101 / 100})
		s.c.AwaitServing()
		s.Sleep(sim.Deadline)
		s.save(s.a)
		s.NotZero(held(s.c))
		s.True(holdsAll(s.c, s.a), "the nearly full node lacks rows")
	}, partsOnly)
}

func TestAStandInLeavesATwentiethOfItsDiskFree(t *testing.T) {
	t.Parallel()
	for name, cycleBytes := range map[string]int64{"in one cycle": 0, "in many": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(100, s.a, s.b, s.c)
				standIn, older := s.outsiders()[0], s.b.Node.Store.Stats().Bytes
				s.a.Stop()
				s.Sleep(4 * time.Minute)
				standIn.Disk.Put("other", "program", make([]byte, 32<<20))
				capacity := (standIn.Disk.Used() + older/4) * 100 / 95
				standIn.Disk.SetFaults(simdisk.Faults{Capacity: capacity})
				s.Sleep(5 * time.Minute)
				s.NotZero(held(standIn))
				s.Less(standIn.Node.Store.Stats().Bytes, older/2)
				standIn.Disk.SetFaults(simdisk.Faults{})
				s.Sleep(time.Minute)
				s.True(holdsAll(standIn, s.b))
			}, nodes(4), partsOnly, idleCompactor, waitedForLong, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = cycleBytes })
		})
	}
}
