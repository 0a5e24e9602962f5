package compact_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/bucket"
	"github.com/corvane-telemetry/stemma/internal/compact"
	"github.com/corvane-telemetry/stemma/internal/disk"
	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/rows"
	"github.com/corvane-telemetry/stemma/internal/sched"
	"github.com/corvane-telemetry/stemma/internal/store"
)

func diskNode(t testing.TB) *node {
	data, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	parts, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	b, err := bucket.Local(parts)
	require.NoError(t, err)
	n := &node{t: t, ctx: t.Context(), rt: sched.Real}
	n.Store, err = store.Open(n.ctx, store.Config{Node: "n", Runtime: n.rt, Dir: data, Bucket: b})
	require.NoError(t, err)
	require.NoError(t, n.Begin(n.ctx, store.Start{Disk: 1}))
	return n
}

// replicas gives three stores the same writes of 20 steps. Each flushes after
// every second write, and with stagger the followers do so one write later.
func replicas(t testing.TB, series, stagger int) (nodes []*node) {
	nodes = []*node{diskNode(t), diskNode(t), diskNode(t)}
	for write := 1; write <= 16+stagger; write++ {
		batch := new(rows.Batch)
		for _, s := range parttest.Workload(series, 20*write, 20*write+20) {
			for j, at := range s.Times {
				batch.Add(&s.Series, at, s.Values[j], "")
			}
		}
		for i, n := range nodes {
			commit := n.Append([]rows.Write{{ID: extent.WriteID{Stream: 1, Seq: uint32(write)}, Keys: extent.All, Day: parttest.Day, Batch: batch}})
			<-commit.Done()
			require.NoError(t, commit.Err())
			if (write+min(i, stagger))%2 == 0 {
				require.NoError(t, n.Flush(n.ctx, extent.All))
			}
		}
	}
	return nodes
}

func closeAll(t testing.TB, nodes []*node) {
	for _, n := range nodes {
		_, err := n.Close(n.ctx)
		require.NoError(t, err)
	}
}

func TestAdoptionKeepsEveryRow(t *testing.T) {
	for stagger := range 2 {
		nodes := replicas(t, 20, stagger)
		before := nodes[1].rows()
		require.NoError(t, nodes[0].compactor(compact.Config{}).All(t.Context()))
		_, err := compact.Adopt(t.Context(), nodes[0].Store, nodes[1].Store)
		require.NoError(t, err)
		require.Equal(t, before, nodes[1].rows())
		require.Len(t, nodes[1].Parts(), 1+stagger)
		closeAll(t, nodes)
	}
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWhoCompacts merges eight flushes on three replicas. Run it with -benchtime 1x.
func BenchmarkWhoCompacts(b *testing.B) {
	const series, steps = 50_000, 320
	for stagger := range 2 {
		for _, adopt := range []bool{false, true} {
			b.Run(fmt.Sprintf("stagger=%d/adopt=%t", stagger, adopt), func(b *testing.B) {
				nodes := replicas(b, series, stagger)
				defer closeAll(b, nodes)
				began, copied := cpuTime(b), int64(0)
				for i, n := range nodes {
					if i == 0 || !adopt {
						require.NoError(b, n.compactor(compact.Config{Workers: 1}).All(n.ctx))
						continue
					}
					bytes, err := compact.Adopt(n.ctx, nodes[0].Store, n.Store)
					require.NoError(b, err)
					copied += bytes
				}
				b.ReportMetric(float64(cpuTime(b)-began)/series/steps, "cpu-ns/row")
				b.ReportMetric(float64(copied)/series/steps, "copied-B/row")
				var stored int64
				for _, p := range nodes[1].Parts() {
					stored += p.Size
				}
				b.ReportMetric(float64(stored)/1e6, "follower-MB")
			})
		}
	}
}
