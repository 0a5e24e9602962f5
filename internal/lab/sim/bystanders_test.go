package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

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
