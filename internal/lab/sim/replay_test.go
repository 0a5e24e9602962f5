package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
)

func replayed(h *sim.Host) bool {
	return h.Node.Store.Replayed(extent.All, extent.MinDay, extent.MaxDay)
}

// Each write brings one new series, and has all the earlier ones. So any that a worker decodes ahead of its turn needs labels that nobody has read yet.
func TestReplaySideBySideLosesNoWrite(t *testing.T) {
	play(t, func(s *story) {
		for i := range s.Series {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[:i+1]...)))
		}
		saved := held(s.a)
		s.a.Kill()
		s.drop(fetches(s.a))
		s.a.AwaitServing()
		s.Await("the log is replayed", func() bool { return replayed(s.a) })
		s.Equal(saved, held(s.a))
		s.Zero(s.Status(s.a).Nodes[slices.Index(s.Hosts, s.a)].RepairBytesIn)
	}, func(s *sim.Settings) { s.SeriesPerTenant, s.Tuning.Workers = 100, 4 })
}

// Of the first two members to answer, one lacks a write and the other is replaying its log. The third has the write, and is only a little late.
func TestAReadGoesRoundANodeThatIsReplaying(t *testing.T) {
	play(t, func(s *story) {
		for range 100 {
			s.save(s.a)
		}
		s.drop(fetches(s.b))
		s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && calls(s.a, "ingest.")(p) })
		s.save(s.a)
		s.False(holdsAll(s.b, s.c))

		s.c.Stop()
		s.c.Disk.SetFaults(simdisk.Faults{Latency: 5 * time.Millisecond})
		s.c.AwaitServing()
		stalled := true
		s.c.Disk.SetHook(func(op simdisk.Op) error {
			for stalled && op.Kind == simdisk.Read && strings.Contains(op.Name, ".log") {
				s.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		s.Await("the node is proven", func() bool { return s.proven(s.c) })
		s.delay(25*time.Millisecond, func(p simnet.Packet) bool { return p.To == s.a.Addr && calls(s.b, "query.")(p) })

		began := s.World.Elapsed()
		s.whole(s.b)
		s.Less(s.World.Elapsed()-began, 500*time.Millisecond)
		s.False(replayed(s.c))
		stalled = false
	})
}

// Its rows are back within a second, but without their label files each of its queries would read them all.
func TestARefilledNodeStaysColdUntilItHasItsLabelFiles(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		cold := func() bool { return s.c.Node.Endpoint.Healing(s.c.ID) }
		s.c.Wipe()
		lift := s.delay(6*time.Second, calls(s.c, "labels."))
		s.c.AwaitServing()
		s.Sleep(5 * time.Second)
		s.True(holdsAll(s.c, s.a))
		s.True(cold())

		lift()
		s.Sleep(3 * time.Second)
		s.NotEmpty(s.c.LabelFiles(), "they do not wait for the first routine look")
		s.Sleep(3 * time.Second)
		s.False(cold())
	}, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 1000 })
}

func TestAReplayThatAReadWaitsForDoesNotGiveWay(t *testing.T) {
	play(t, func(s *story) {
		const writes = 2000
		for range writes {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0])))
		}
		s.a.Kill()
		s.a.AwaitServing()
		replayed := func() bool { return s.a.Node.Store.Replayed(extent.All, extent.MinDay, extent.MaxDay) }
		s.False(replayed())
		before := s.a.Process.GaveWay()
		s.NoError(s.a.Do(func(_ context.Context, n *node.Node) error {
			n.Store.Snapshot(extent.All, extent.MinDay, extent.MaxDay).Close()
			return nil
		}))
		s.True(replayed())
		s.Less(s.a.Process.GaveWay()-before, writes/2)
	}, busy, func(s *sim.Settings) { s.Tuning.FlushInterval = time.Hour })
}
