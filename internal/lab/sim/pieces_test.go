package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func largeHeads(s *sim.Settings) { s.SeriesPerTenant, s.Tuning.RepairFlushRows = 400, 5 }

// playFlushed plays a story in which c has its sources flush. It has so much room on its disk,
// which is enough for the parts and too little for the log.
func playFlushed(t *testing.T, roomBytes int64, tell func(*story), changes ...setting) {
	t.Helper()
	play(t, func(s *story) {
		s.drop(func(p simnet.Packet) bool {
			if calls(s.c, "repair.offer")(p) { // a start undoes it
				s.c.Disk.SetFaults(simdisk.Faults{Capacity: s.c.Disk.Used() + roomBytes})
			}
			return false
		})
		parcels := s.countCalls("repair.parcel")
		tell(s)
		s.Zero(*parcels)
		s.heal()
		s.c.Disk.SetFaults(simdisk.Faults{})
	}, changes...)
}

func rowsInParts(h *sim.Host) (rows int) {
	for _, p := range h.Parts() {
		rows += int(p.Rows)
	}
	return rows
}

// missALargeHead has c miss writes that its peers have not flushed, and returns their rows.
func (s *story) missALargeHead() (rows int) {
	s.c.Kill()
	s.save(s.a)
	s.Sleep(time.Second)
	for range 5 {
		s.save(s.a)
	}
	for _, h := range []*sim.Host{s.a, s.b} {
		for _, head := range h.Node.Store.Heads()[0].Heads {
			head.Tidy(func() {}) // as the store does for one that is really large
		}
	}
	return 6 * len(s.Series)
}

func TestBothSourcesShareTheFlushOfALargeHead(t *testing.T) {
	playFlushed(t, 128<<10, func(s *story) {
		rows := s.missALargeHead()
		a, b := rowsInParts(s.a), rowsInParts(s.b)
		s.awaitHealed()
		s.Greater(rowsInParts(s.a), a)
		s.Greater(rowsInParts(s.b), b)
		s.Less(max(rowsInParts(s.a), rowsInParts(s.b)), rows)

		s.Sleep(10 * time.Second)
		s.Equal(rows, rowsInParts(s.a), "the rest follows")
		s.Equal(rows, rowsInParts(s.b))
		s.unaided()
	}, idleCompactor, largeHeads)
}

func TestASourceLosesPowerBetweenThePiecesOfAFlush(t *testing.T) {
	playFlushed(t, 128<<10, func(s *story) {
		s.missALargeHead()
		var asked int
		s.drop(func(p simnet.Packet) bool {
			if p.To == s.a.Addr && calls(s.c, "repair.flush")(p) {
				asked++
			}
			return p.To == s.a.Addr && fetches(s.c)(p)
		})
		before := len(s.a.Parts())
		s.c.AwaitServing()
		s.Await("a has flushed a piece", func() bool { return asked > 0 && len(s.a.Parts()) > before })
		s.NotEmpty(s.a.Node.Store.Heads())
		s.a.PowerCut()
		s.drop(func(simnet.Packet) bool { return false })
		s.a.AwaitServing()
		s.Await("a holds all", func() bool { return holdsAll(s.a, s.b) })
		s.awaitHealed()
		s.unaided()
	}, idleCompactor, largeHeads)
}

func TestARepairInterruptsItsSourcesRoutineFlushes(t *testing.T) {
	playFlushed(t, 128<<10, func(s *story) {
		rows := s.missALargeHead()
		var asked *sim.Host
		held := true
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Disk.SetHook(func(op simdisk.Op) error {
				for held && op.Dir == sim.BucketDir && op.Kind.Changes() {
					sched.Sleep(t.Context(), h.Process, time.Millisecond)
				}
				return nil
			})
			h.Node.Store.Cut(extent.All)
		}
		s.drop(func(p simnet.Packet) bool {
			if asked == nil && calls(s.c, "repair.flush")(p) {
				asked = map[string]*sim.Host{s.a.Addr: s.a, s.b.Addr: s.b}[p.To]
			}
			return false
		})
		s.c.AwaitServing()
		s.Await("c asks for a piece", func() bool { return asked != nil })
		s.Sleep(200 * time.Millisecond)
		before := len(asked.Parts())
		held = false
		s.Await("the flush has committed", func() bool { return len(asked.Parts()) > before })
		s.NotEmpty(asked.Node.Store.Heads(), "it stopped early")

		s.awaitHealed()
		s.Sleep(10 * time.Second)
		s.Equal(rows, rowsInParts(s.a), "the rest follows")
		s.Equal(rows, rowsInParts(s.b))
		s.unaided()
	}, idleCompactor, largeHeads, func(s *sim.Settings) { s.Tuning.MaxPartBytes = 64 << 10 })
}
