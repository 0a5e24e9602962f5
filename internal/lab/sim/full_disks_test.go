package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

func TestARestartedStandInLeavesATwentiethOfItsDiskFree(t *testing.T) {
	playSeed(t, 1, func(s *story) {
		s.saveParts(100, s.a, s.b, s.c)
		standIn, older := s.outsiders()[0], s.b.Node.Store.Stats().Bytes
		s.a.Stop()
		s.Sleep(4 * time.Minute)
		standIn.Disk.Put("other", "program", make([]byte, 32<<20))
		standIn.Disk.SetFaults(simdisk.Faults{Capacity: (standIn.Disk.Used() + older/4) * 100 / 95})
		s.Sleep(5 * time.Minute)
		s.NotZero(held(standIn))
		s.Less(standIn.Node.Store.Stats().Bytes, older/2)
		standIn.Stop()
		standIn.AwaitServing()
		s.Sleep(time.Minute)
		s.Less(standIn.Node.Store.Stats().Bytes, older/2, "it has copied past the floor")
	}, nodes(4), partsOnly, idleCompactor, waitedForLong)
}

// Other files take the room, so the node has no more than its share of the rows, and balance sees nothing to do.
func TestANearlyFullDiskIsRelievedWhileItsNeighboursHaveRoom(t *testing.T) {
	playSpread(t, func(s *spread) {
		const capacity = 4 << 20
		s.saveParts(3, s.a, s.b, s.c)
		for _, h := range s.Hosts {
			h.Disk.SetFaults(simdisk.Faults{Capacity: capacity})
		}
		s.a.Disk.Put("other", "program", make([]byte, capacity*92/100-s.a.Disk.Used()))
		empty := func() bool { return s.a.Node.Store.Stats().Bytes == 0 }
		s.soon(time.Minute, "it has given its rows away", empty)
		for range 30 {
			s.saveParts(1, s.b)
			s.True(empty(), "it is given rows again")
		}
		s.RequireThreeCopies()
	}, partsOnly)
}
