package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// A job is set up on one host, and returns how to start it and wait for its end.
type job func(s *story) (host *sim.Host, run func())

func flushJob(s *story) (*sim.Host, func()) {
	s.saveOnTwo()
	return s.a, func() { _ = s.a.Flush() }
}

func mergeJob(s *story) (*sim.Host, func()) {
	s.cut(s.c, s.a, s.b)
	s.saveParts(3, s.a, s.b)
	return s.a, func() { _ = s.a.Compact() }
}

func splitJob(s *story) (*sim.Host, func()) {
	s.cut(s.c, s.a, s.b)
	s.saveParts(1, s.a, s.b)
	s.a.Stop()
	s.a.Tuning.MaxPartBytes = s.a.Parts()[0].Size / 2
	s.a.AwaitServing()
	return s.a, func() { _ = s.a.Compact() }
}

func fetchJob(s *story) (*sim.Host, func()) {
	s.cut(s.c, s.a, s.b)
	s.saveParts(3, s.a, s.b)
	return s.c, func() {
		s.heal()
		s.Await("c has fetched", func() bool { return !s.c.Running() || holdsAll(s.c, s.a) })
	}
}

func releaseJob(s *story) (*sim.Host, func()) {
	s.saveParts(2, s.a, s.b, s.c)
	s.save(s.a)
	s.AddHost().AwaitServing()
	return s.a, func() {
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has released", func() bool { return !s.a.Running() || held(s.a)+int64(len(s.a.Parts())) == 0 })
	}
}

func blockBytes(h *sim.Host) (bytes int64) {
	for _, f := range h.Parts() {
		bytes += part.Bytes(f.Blocks)
	}
	return bytes
}

// TestCrashInsideAJob crashes a node before each change that a job makes to its disk, in turn.
func TestCrashInsideAJob(t *testing.T) {
	for name, prepare := range map[string]job{"flush": flushJob, "merge": mergeJob, "split": splitJob, "fetch": fetchJob, "release": releaseJob} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			step := 0
			for crashed := true; crashed; {
				step++
				for _, crash := range []func(*sim.Host){(*sim.Host).Kill, (*sim.Host).PowerCut} {
					playSeed(t, *firstSeed, func(s *story) { crashed = s.crashInside(prepare, step, crash) }, partsOnly, idleCompactor)
				}
			}
			require.Greater(t, step, 5)
		})
	}
}

func (s *story) crashInside(prepare job, step int, crash func(*sim.Host)) (crashed bool) {
	h, run := prepare(s)
	h.Disk.CrashBefore(step, func() { crash(h) })
	run()
	s.Sleep(time.Second) // for the clean-up
	h.Disk.SetHook(nil)
	if h.Running() {
		return false
	}
	s.CheckDisks()
	kept := blockBytes(h)
	s.unaided()
	if h == s.c {
		s.LessOrEqual(kept+s.Status(h).Nodes[slices.Index(s.Hosts, h)].RepairBytesIn, blockBytes(s.a), "nothing is fetched twice")
	}
	s.AwaitTidy()
	return true
}

func TestPowerCutEverywhere(t *testing.T) {
	play(t, func(s *story) {
		stop := s.StartClients()
		for range 5 {
			s.Sleep(time.Second)
			// The power goes in the middle of whatever a is next doing.
			s.a.Disk.CrashBefore(1+s.World.Rand.IntN(30), func() {
				s.b.PowerCut()
				s.c.PowerCut()
				s.a.PowerCut()
			})
			s.Await("the power is out", func() bool { return !s.a.Running() })
			s.CheckDisks()
			s.unaided()
		}
		stop()
	}, busyStore, partsOnly)
}

// After a failed fsync the page cache shows bytes that no later fsync writes. A start must not take them for durable.
func TestRestartAfterAFailedSync(t *testing.T) {
	for _, file := range []string{".log", index.FileName} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				playSeed(t, *firstSeed+seed, func(s *story) {
					s.save(s.a)
					s.c.Disk.SetHook(func(op simdisk.Op) error {
						if op.Kind == simdisk.Write && strings.Contains(op.Name, file) {
							s.c.Disk.SetFaults(simdisk.Faults{SyncError: 1})
						}
						return nil
					})
					s.save(s.a)
					s.Error(s.c.Flush())
					s.c.Kill()
					s.c.Disk.SetHook(nil)
					s.c.Disk.SetFaults(s.Disk)
					s.unaided()
					s.saveParts(1, s.Hosts...)
					s.unaided()
				}, partsOnly)
			}
		})
	}
}

// A start counts commits that a killed process never synced. A power cut just after it has registered is no rollback.
func TestPowerCutJustAfterRegistering(t *testing.T) {
	for _, file := range []string{".log", index.FileName} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				playSeed(t, *firstSeed+seed, func(s *story) {
					s.save(s.a)
					s.c.Disk.SetHook(func(op simdisk.Op) error {
						if op.Kind == simdisk.Sync && strings.Contains(op.Name, file) {
							s.c.Disk.SetHook(nil)
							s.c.Kill()
						}
						return nil
					})
					s.save(s.a)
					_ = s.c.Flush()
					s.False(s.c.Running())
					lift := s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr })
					s.c.Start()
					s.Sleep(time.Second)
					s.c.PowerCut()
					lift()
					epoch := s.Table().At(s.Series[0].Key).Epoch
					s.unaided()
					s.Equal(epoch, s.Table().At(s.Series[0].Key).Epoch, "c was marked")
				}, noSeals)
			}
		})
	}
}

func TestReplayUnderAMemoryCap(t *testing.T) {
	const maxHeadBytes = 64 << 10
	play(t, func(s *story) {
		for range 75 {
			s.save(s.a)
		}
		s.Greater(s.a.Node.Store.Stats().HeadBytes, int64(3*maxHeadBytes))
		s.a.Kill()
		s.a.Tuning.MaxHeadBytes = maxHeadBytes

		// Replay yields whenever it reads or writes, so the disk sees its peak.
		var peak int64
		s.a.Disk.SetHook(func(simdisk.Op) error {
			if s.a.Serving() {
				peak = max(peak, s.a.Node.Store.Stats().HeadBytes)
			}
			return nil
		})
		s.unaided()
		s.Positive(peak)
		s.Less(peak, int64(2*maxHeadBytes))
		s.Zero(s.Status(s.a).Nodes[slices.Index(s.Hosts, s.a)].RepairBytesIn, "it came from the log")
	}, func(s *sim.Settings) { s.SeriesPerTenant = 300 })
}
