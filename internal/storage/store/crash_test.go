package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// crashConfig makes segments, parts and catalogs turn over within a short story.
var crashConfig = store.Config{SegmentRows: 80, KeepLog: time.Second, CatalogClaims: 4, MaxPartBytes: 4 << 10}

// everyJob takes a running node through each kind of job, and stops at the first error.
func everyJob(n, peer *node) error {
	write := func() error { return n.append(n.newWrite(today, extent.All, 30)) }
	flush := func() error { return n.Flush(ctx, extent.All) }
	old := extent.All.Split(2)[0]
	for _, step := range []func() error{
		write, write, flush, write, write, write, flush,
		func() error { return n.compact(1) },
		func() error { return n.compact(3) },
		func() error { return n.Inherit(ctx, peer.Cells(extent.All, today, today)) },
		func() error { _, err := n.fetch(peer, peer.cell(today).Held, 1<<20); return err },
		func() error {
			return n.append(n.newWrite(today-1, extent.All, 30), n.newWrite(today-2, extent.All, 30))
		},
		func() error {
			n.saved[today-1] = n.saved[today-1].Without(old)
			return n.Release(ctx, old, n.Cells(old, today-1, today-1))
		},
		func() error {
			delete(n.saved, today-2)
			return n.Expire(ctx, today-1)
		},
		func() error { n.sleep(3 * time.Second); return nil },
		write,
		func() error { _, err := n.Scrub(ctx); return err },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// checkRecovered restarts a node on a sound disk, and requires that it has lost and left over nothing.
func (n *node) checkRecovered(commits uint64) {
	n.disk.SetHook(nil)
	n.disk.SetFaults(simdisk.Faults{})
	boot := n.start()
	require.False(n.t, boot.Damaged, "seed %d", n.seed)
	require.GreaterOrEqual(n.t, boot.Commits, commits, "seed %d", n.seed)
	n.checkWhole()

	held := n.cell(today).Held
	n.kill()
	n.disk.DropUnsynced()
	require.False(n.t, n.start().Damaged, "seed %d", n.seed)
	require.True(n.t, n.cell(today).Held.Contains(held), "seed %d: a start held what was not durable", n.seed)

	n.flushed(1)
	report := n.scrub()
	require.Equal(n.t, store.ScrubReport{Parts: report.Parts, Bytes: report.Bytes}, report, "seed %d", n.seed)
	var listed []string
	for _, p := range n.Parts() {
		listed = append(listed, p.File)
	}
	require.ElementsMatch(n.t, listed, n.files("bucket", ""), "seed %d: files are left over", n.seed)
	require.Equal(n.t, []string{"anchor", "index"}, n.files("data", ""), "seed %d: files are left over", n.seed)
	n.checkWhole()
}

func TestCrashBeforeEveryDiskOperation(t *testing.T) {
	crashes := map[string]func(*simdisk.Disk){
		"kill": (*simdisk.Disk).Detach, "power cut": (*simdisk.Disk).PowerCut, "drop unsynced": (*simdisk.Disk).DropUnsynced,
	}
	for name, crash := range crashes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, crashed := 1, true; crashed; step++ {
				simulate(t, uint64(step), func(w *world) {
					peer, n := w.started(crashConfig), w.newNode(crashConfig)
					peer.flushed(2)
					crashed = false
					n.disk.CrashBefore(step, func() {
						crashed = true
						crash(n.disk)
					})
					err := n.tryOpen()
					if err == nil {
						err = n.tryBegin(false)
					}
					if err == nil {
						err = everyJob(n, peer)
					}
					require.True(t, crashed || err == nil && step > 100, "step %d: %v", step, err)
					var commits uint64
					if n.Store != nil {
						commits = n.Commits()
					}
					n.checkRecovered(commits)
				})
			}
		})
	}
}

func TestJobsOnAFailingDisk(t *testing.T) {
	faults := map[string]simdisk.Faults{
		"EIO":    {ReadError: 0.02, WriteError: 0.02, SyncError: 0.05, Latency: time.Millisecond, SyncLatency: 5 * time.Millisecond},
		"ENOSPC": {Capacity: 24 << 10, Latency: time.Millisecond},
	}
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(100) {
				simulate(t, seed, func(w *world) {
					peer, n := w.started(crashConfig), w.started(crashConfig)
					peer.flushed(2)
					n.disk.SetFaults(f)
					var failures error
					for range 6 {
						failures = errors.Join(failures, everyJob(n, peer))
						delete(n.saved, today-2) // writes to it succeed as no-ops once it has expired
						if w.main.World().Chance(0.3) {
							for n.tryOpen() != nil || n.tryBegin(false) != nil {
								n.disk.SetFaults(simdisk.Faults{})
							}
							require.False(t, n.Boot().Damaged, "seed %d", seed)
							n.disk.SetFaults(f)
						}
					}
					require.Error(t, failures, "seed %d: no fault was hit", seed)
					require.Zero(t, n.Stats().Quarantined, "seed %d: a passing error was called damage", seed)
					commits := n.Commits()
					n.powerCut()
					n.checkRecovered(commits)
				})
			}
		})
	}
}
