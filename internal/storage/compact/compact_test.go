package compact_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// TestAnyHistoryKeepsItsRowsAndSettles draws overlapping flushes with repeated
// rows and rival values, and compacts them under changing limits and shards.
func TestAnyHistoryKeepsItsRowsAndSettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := make([]parttest.Series, 40)
		for i := range pool {
			name := labels.FromStrings("__name__", fmt.Sprint("m", i%5), "n", fmt.Sprint(i))
			pool[i].Series = *rows.NewSeries(fmt.Sprint("tenant", i%3), rows.EncodeLabels(name))
		}
		parttest.Sort(pool)
		drawRange := func() extent.Range {
			from := rapid.IntRange(0, len(pool)-1).Draw(t, "from")
			return rapid.SampledFrom([]extent.Range{
				extent.All, {First: pool[from].Key, Last: pool[rapid.IntRange(from, len(pool)-1).Draw(t, "to")].Key},
			}).Draw(t, "keys")
		}
		type round struct {
			keys   []extent.Range
			seeds  []int
			config compact.Config
		}
		rounds := make([]round, rapid.IntRange(1, 3).Draw(t, "rounds"))
		for i := range rounds {
			r, shard := &rounds[i], drawRange()
			for range rapid.IntRange(1, 5).Draw(t, "flushes") {
				r.keys, r.seeds = append(r.keys, drawRange()), append(r.seeds, rapid.IntRange(0, 9).Draw(t, "seed"))
			}
			r.config.MaxPartBytes = rapid.SampledFrom([]int64{1, 300, 1000, 3000, 0}).Draw(t, "max")
			r.config.Shards = func(extent.Day) []extent.Range { return []extent.Range{shard} }
		}
		simulate(t, rapid.SampledFrom([]int64{1, 200, 0}).Draw(t, "block"), func(n *node) {
			for _, r := range rounds {
				for i, seed := range r.seeds {
					for j := range pool {
						pool[j].Reset()
						for k := range 1 + (j+seed)%3 {
							pool[j].Append(parttest.Day.Start()+int64(seed/2+k), uint64(seed%3), []string{"", "extra"}[seed/9])
						}
					}
					n.flush(r.keys[i], pool)
				}
				held := n.held()
				require.NoError(t, n.compactor(r.config).All(n.ctx))
				n.requireAllRows()
				require.True(t, held.Equal(n.held()))

				parts, shard := n.Parts(), r.config.Shards(0)[0]
				var covered extent.Ranges
				for _, p := range parts {
					require.False(t, covered.Overlaps(p.Extent.Hull()), "parts overlap")
					require.Equal(t, shard.Overlaps(p.Extent.Hull()), shard.Covers(p.Extent.Hull()), "a part straddles the shard")
					covered = covered.Union(p.Extent.Keys())
				}
				require.NoError(t, n.compactor(r.config).All(n.ctx))
				require.Equal(t, parts, n.Parts(), "a fresh compactor found more to do")
			}
		})
	})
}

func TestSeriesThatShareAKeyStayApart(t *testing.T) {
	simulate(t, 0, func(n *node) {
		for step, picks := range [][]int{{0, 2}, {1, 2}, {0, 1}} {
			all := parttest.Workload(3, step, step+1)
			for i := range all {
				all[i].Key = rows.TenantRange(all[i].Tenant).First
			}
			n.flush(extent.All, []parttest.Series{all[picks[0]], all[picks[1]]})
		}
		require.NoError(t, n.compactor(compact.Config{MaxPartBytes: 1}).All(n.ctx))
		require.Len(t, n.Parts(), 1)
		n.requireAllRows()
	})
}

func TestFiveHundredWaySplit(t *testing.T) {
	simulate(t, 0, func(n *node) {
		n.flush(extent.All, parttest.Workload(7000, 0, 4))
		require.NoError(t, n.compactor(compact.Config{MaxPartBytes: 2048}).All(n.ctx))
		widest := 0
		for _, claim := range n.Claims(parttest.Day) {
			widest = max(widest, len(claim.Outputs))
		}
		require.GreaterOrEqual(t, widest, 500)
		n.requireAllRows()
	})
}

func (n *node) checksums() (sums []uint64) {
	for _, p := range n.Parts() {
		for _, b := range parttest.Open(n.t, n.disk.Bytes("bucket", p.File)).Footer().Blocks {
			sums = append(sums, b.Checksum)
		}
	}
	return slices.Sorted(slices.Values(sums))
}

func TestSplitAndJoinCopyBlocksAndKeepToTheLimit(t *testing.T) {
	simulate(t, 2000, func(n *node) {
		const limit = 16 << 10
		n.flush(extent.All, parttest.Workload(3000, 0, 10))
		blocks := n.checksums()
		require.NoError(t, n.compactor(compact.Config{MaxPartBytes: limit}).All(n.ctx))
		for _, p := range n.Parts() {
			require.LessOrEqual(t, p.Size, int64(limit))
		}
		require.Equal(t, blocks, n.checksums())
		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Len(t, n.Parts(), 1)
		require.Equal(t, blocks, n.checksums())
	})
}

func TestPartIsTrimmedOnceMuchOfItIsReleased(t *testing.T) {
	simulate(t, 2000, func(n *node) {
		series := parttest.Workload(3000, 0, 10)
		n.flush(extent.All, series)
		whole := n.Stats().Bytes
		release := func(count int) int64 {
			keys := extent.Range{Last: series[count].Key}
			require.NoError(t, n.Release(n.ctx, keys, n.Cells(keys, extent.MinDay, extent.MaxDay), permitted))
			held := n.held()
			require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
			require.True(t, held.Equal(n.held()))
			return n.Stats().Bytes
		}
		require.Equal(t, whole, release(30))
		require.Less(t, release(2000), whole*2/3)
	})
}

func TestASliceOfOneBlockIsTrimmed(t *testing.T) {
	simulate(t, 0, func(n *node) {
		series := parttest.Workload(100, 0, 10)
		n.flush(extent.All, series)
		whole, keys := n.Stats().Bytes, extent.Range{Last: series[80].Key}
		require.NoError(t, n.Release(n.ctx, keys, n.Cells(keys, extent.MinDay, extent.MaxDay), permitted))
		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Less(t, n.Stats().Bytes, whole/2)
	})
}

func TestMergeGoesAroundDamage(t *testing.T) {
	simulate(t, 1000, func(n *node) {
		n.flushSteps(5)
		n.sleep(time.Minute) // the log goes
		parts := n.Parts()
		bad := parttest.Open(t, n.disk.Bytes("bucket", parts[0].File)).Footer().Blocks[2]
		n.disk.Flip("bucket", parts[0].File, bad.Offset)
		n.disk.Flip("bucket", parts[1].File, parts[1].Size-1) // its layout is now unknown
		want := n.held().Subtract(parts[0].Extent.Clip(bad.Keys)).Subtract(parts[1].Extent)
		for r := range n.want {
			if r.time <= parts[0].MaxTime && bad.Keys.Contains(r.key) || r.time >= parts[1].MinTime && r.time <= parts[1].MaxTime {
				delete(n.want, r)
			}
		}

		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Len(t, slices.DeleteFunc(n.Parts(), func(p store.PartStatus) bool { return p.Extent.IsEmpty() }), 1)
		require.Equal(t, 2, n.Stats().Quarantined)
		require.True(t, want.Equal(n.held()), "held %v, want %v", n.held(), want)
		n.requireAllRows()
	})
}

func TestPassingReadErrorIsNotDamage(t *testing.T) {
	simulate(t, 0, func(n *node) {
		n.flushSteps(4)
		flaky, held := n.Parts()[1].File, n.held()
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Open && op.Name == flaky {
				return syscall.EMFILE
			}
			return nil
		})
		c := n.compactor(compact.Config{})
		require.NoError(t, c.All(n.ctx))
		require.Len(t, n.Parts(), 2)
		n.disk.SetHook(nil)
		require.NoError(t, c.All(n.ctx))
		require.Len(t, n.Parts(), 1)
		require.True(t, held.Equal(n.held()))
		n.requireAllRows()
	})
}

func TestFullDiskCostsNoRowAndLeavesNoFile(t *testing.T) {
	simulate(t, 0, func(n *node) {
		n.flushSteps(8)
		n.sleep(time.Minute)
		files, c := n.disk.Files("bucket"), n.compactor(compact.Config{MaxPartBytes: 8000})

		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 1000})
		require.ErrorIs(t, c.All(n.ctx), compact.ErrNoRoom)
		n.disk.SetFaults(simdisk.Faults{})

		created := 0 // the disk fills during the second output
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Create {
				created++
			}
			if op.Dir == "bucket" && op.Kind == simdisk.Write && created > 1 {
				return syscall.ENOSPC
			}
			return nil
		})
		require.ErrorIs(t, c.All(n.ctx), syscall.ENOSPC)
		defer n.background(c)()
		n.sleep(10 * time.Minute)
		require.Less(t, created, 10, "retries back off")
		require.Equal(t, files, n.disk.Files("bucket"))

		n.disk.SetHook(nil)
		n.sleep(time.Hour)
		for _, p := range n.Parts() {
			require.EqualValues(t, 8, p.Extent.IDs().Count())
		}
		n.requireAllRows()
	})
}

func TestPowerCutAtAnyStepKeepsEveryRow(t *testing.T) {
	for step, finished := 1, false; !finished; step++ {
		simulate(t, 0, func(n *node) {
			n.flushSteps(3)
			n.sleep(time.Minute)
			held, cut := n.held(), false
			n.disk.CrashBefore(step, func() { cut = true; n.disk.PowerCut() })
			_ = n.compactor(compact.Config{MaxPartBytes: 8000}).All(n.ctx)
			n.sleep(time.Minute) // the inputs are deleted
			finished = !cut
			n.disk.SetHook(nil)
			n.disk.PowerCut()
			_, _ = n.Close(n.ctx) // only stops its tasks: its disk is gone

			n.start()
			require.True(t, held.Equal(n.held()), "step %d", step)
			require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
			n.requireAllRows()
		})
	}
}

func TestRunObeysTheBarrier(t *testing.T) {
	simulate(t, 0, func(n *node) {
		away := true
		defer n.background(n.compactor(compact.Config{
			Interval: time.Second,
			Lacking: func(_ extent.Day, e extent.Extent) uint32 {
				if away && e.IDs().Runs()[0].Last > 4 {
					return 1
				}
				return 0
			},
		}))()
		n.flushSteps(8)
		n.sleep(5 * time.Minute)
		require.Len(t, n.Parts(), 8)
		away = false
		n.sleep(20 * time.Second)
		require.Len(t, n.Parts(), 1)
		n.requireAllRows()
	})
}

func TestOverlappingCallsEndUnderSteadyFlushes(t *testing.T) {
	simulate(t, 0, func(n *node) {
		n.flushSteps(40) // more than one merge takes
		n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond})
		// Each part that compaction opens is answered by another flush.
		flushed := n.writes
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Open && strings.HasSuffix(op.Name, part.Suffix) && n.writes == flushed {
				n.flushSteps(1)
				flushed = n.writes
			}
			return nil
		})
		c := n.compactor(compact.Config{})
		require.NoError(t, sched.Each(n.rt, 2, 2, func(int) error { return c.All(n.ctx) }))
		n.disk.SetHook(nil)
		require.True(t, slices.ContainsFunc(n.Parts(), func(p store.PartStatus) bool {
			return p.Extent.IDs().Contains(extent.IDsOf(extent.Run{Stream: 1, First: 1, Last: 40}))
		}))
		n.requireAllRows()
	})
}

func permitted(step func() error) error { return step() }
