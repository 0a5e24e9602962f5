package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// The flush makes dozens of parts. Repair must not wait out a timeout for each.
func TestASourceThatFallsSilentAfterItsFlushIsLeft(t *testing.T) {
	playFlushed(t, 128<<10, func(s *story) {
		s.c.Kill()
		for range 5 {
			s.save(s.a)
		}
		var flusher string
		s.drop(func(p simnet.Packet) bool {
			if flusher == "" && calls(s.c, "repair.flush")(p) {
				flusher = p.To
			}
			return p.To == flusher && fetches(s.c)(p)
		})
		s.c.AwaitServing()
		s.Sleep(30 * time.Second)
		s.NotEmpty(flusher)
		s.True(holdsAll(s.c, s.a))
	}, idleCompactor, func(s *sim.Settings) {
		s.SeriesPerTenant, s.Tuning.MaxPartBytes, s.Tuning.RepairFlushRows = 400, 1500, 5
	})
}

// A source says nothing while it flushes, for longer than any other call may be silent.
func TestALargeFlushIsWaitedFor(t *testing.T) {
	playFlushed(t, 8<<20, func(s *story) {
		s.c.Kill()
		for range 55 { // over a million rows in the log, which are cheap to check because they repeat
			s.NoError(s.Write(s.a, slices.Repeat(s.Scrape(), 500)))
		}
		var flushes int
		s.delay(10500*time.Millisecond, func(p simnet.Packet) bool {
			if calls(s.c, "repair.flush")(p) {
				flushes++
				return true
			}
			return false
		})
		s.c.AwaitServing()
		s.Sleep(15 * time.Second)
		s.Equal(1, flushes)
		s.True(holdsAll(s.c, s.a))
	})
}

// Nothing that a node does by itself after a start may count as a reader that waits for replay.
func TestAReturningNodeFetchesBeforeItReplays(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		s.c.Kill()
		s.save(s.a)
		s.c.Disk.SetFaults(simdisk.Faults{Latency: 5 * time.Millisecond}) // so that replay has not ended when repair begins
		s.drop(fetches(s.c))
		s.c.AwaitServing()
		s.Sleep(1500 * time.Millisecond)
		s.False(s.c.Node.Store.Replayed(extent.All, extent.MinDay, extent.MaxDay))
	})
}

// A node that is used to slow answers asks again only twice before it gives up. It must still look for members that have moved.
func TestANodeOnASlowLinkFindsMembersThatMoved(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		reader := s.outsiders()[0]
		s.delay(40*time.Millisecond, calls(reader, "query."))
		for range 50 {
			s.whole(reader)
		}
		s.drop(calls(reader, "control.beat")) // which would bring the new addresses
		s.Sleep(5 * time.Second)
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Replace().Scrap()
			h.AwaitServing()
			s.Await("the new machine is proven", func() bool { return s.proven(h) })
			s.Sleep(2 * time.Second)
		}
		s.whole(reader)
	}, nodes(4))
}
