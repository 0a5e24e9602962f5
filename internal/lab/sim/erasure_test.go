package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// These stories search the bytes of every disk at the instant at which an erasure is confirmed.

func TestNoDiskHasTheMarkerWhenAnErasureIsConfirmed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 * tellings) {
		playSeed(t, *firstSeed+seed, func(s *story) {
			for _, age := range []int{40, 9, 7, 5, 3, 3, 0} {
				s.saveAged(time.Duration(age) * oneDay)
			}
			s.c.Kill()
			s.c.Wipe() // so that it has packs
			s.c.AwaitServing()
			s.Settle()
			s.save(s.a)
			s.DeleteMarker()

			later := func(f func()) func() {
				pause := s.World.Between(0, 10*time.Second)
				return s.Go(func() { s.Sleep(pause); f() })
			}
			var waits []func()
			for _, h := range s.Hosts {
				h.Disk.SetFaults(simdisk.Faults{Latency: s.World.Between(0, 50*time.Millisecond)})
				failing := []simdisk.Kind{simdisk.Sync, simdisk.Remove}[s.World.Rand.IntN(2)]
				until := s.World.Elapsed() + s.World.Between(0, 90*time.Second)
				h.Disk.SetHook(func(op simdisk.Op) error {
					if op.Kind == failing && op.Dir == sim.BucketDir && !strings.HasSuffix(op.Name, ".upload") && s.World.Elapsed() < until {
						return syscall.EIO
					}
					return nil
				})
				waits = append(waits, later(func() { _, _ = h.Flush(), h.Compact() })) // the faults may fail them
			}
			if s.World.Chance(0.5) {
				waits = append(waits, later(func() { _ = s.Drain(s.Hosts[s.World.Rand.IntN(len(s.Hosts))].ID, false) }))
			}
			s.Await("clean_tombstones succeeds", func() bool {
				s.Sleep(time.Second)
				return s.CleanSeries(s.a, sim.Doomed) == nil
			})
			s.markerIsGone()
			for _, wait := range waits {
				wait()
			}
		}, seriesDeletions, namesakes, oneControl, idleCompactor, nodes(4))
	}
}

func TestAnErasureWaitsForRowsThatReachANodeWhichHasAnswered(t *testing.T) {
	playSeries(t, func(s *story) {
		names := s.b.FilesWith(sim.Marker)
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".part") })]
		content := s.b.Disk.Bytes(sim.BucketDir, name)
		s.DeleteMarker()
		s.AwaitSeriesErased(sim.Doomed)

		var answered bool
		s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			if p.Method == "usage.remnants" && p.Reply && p.From == s.b.Addr && !answered {
				answered = true
				s.b.Disk.Put(sim.BucketDir, name, content)
			}
			return 0, false
		})
		err := s.CleanSeries(s.a, sim.Doomed)
		s.True(answered)
		if err == nil {
			s.markerIsGone()
		}
	})
}
