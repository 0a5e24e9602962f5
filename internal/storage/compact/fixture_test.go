package compact_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// row is a comparable row.
type row struct {
	key                   extent.Key
	tenant, labels, extra string
	time                  int64
	value                 uint64
}

func addRows(set map[row]bool, s *rows.Series, samples *rows.Samples) {
	for i, t := range samples.Times {
		set[row{s.Key, s.Tenant, s.Labels, samples.Extra(i), t, samples.Values[i]}] = true
	}
}

// node is a real store on a simulated disk, with a record of what it was given.
type node struct {
	t            require.TestingT
	ctx          context.Context
	rt           sched.Runtime
	disk         *simdisk.Disk
	blockBytes   int64
	maxHeadBytes int64
	*store.Store

	writes uint32
	want   map[row]bool
}

// simulate runs test on a fresh node in virtual time.
func simulate(t require.TestingT, blockBytes int64, test func(n *node)) {
	simulateWith(t, blockBytes, 0, test)
}

func simulateWith(t require.TestingT, blockBytes, maxHeadBytes int64, test func(n *node)) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		n := &node{t: t, ctx: context.Background(), rt: p, disk: simdisk.New(1), blockBytes: blockBytes, maxHeadBytes: maxHeadBytes, want: map[row]bool{}}
		n.start()
		test(n)
		_, err := n.Close(n.ctx)
		require.NoError(t, err)
	}))
}

func (n *node) start() {
	b, err := bucket.Local(n.disk.Dir(n.rt, "bucket"))
	require.NoError(n.t, err)
	n.Store, err = store.Open(n.ctx, store.Config{
		Node: "n0", Runtime: n.rt, Dir: n.disk.Dir(n.rt, "data"), Bucket: b, BlockBytes: n.blockBytes, MaxHeadBytes: n.maxHeadBytes,
		KeepLog: time.Millisecond,
	})
	require.NoError(n.t, err)
	require.NoError(n.t, n.Begin(n.ctx, store.Start{Disk: 1}))
}

func (n *node) compactor(cfg compact.Config) *compact.Compactor {
	cfg.Store, cfg.Runtime = n.Store, n.rt
	if cfg.Budget == nil {
		cfg.Budget = pace.New(pace.Config{Runtime: n.rt, Processors: store.DefaultWorkers})
	}
	return compact.New(cfg)
}

// background runs a compactor until the returned function is called.
func (n *node) background(c *compact.Compactor) (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	group := sched.NewGroup(n.rt)
	group.Go(func() { c.Run(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (n *node) sleep(d time.Duration) { sched.Sleep(n.ctx, n.rt, d) }

// flush makes one part of the series that lie in keys.
func (n *node) flush(keys extent.Range, all []parttest.Series) {
	batch := new(rows.Batch)
	for i := range all {
		if s := &all[i]; keys.Contains(s.Key) {
			for j, t := range s.Times {
				batch.Add(&s.Series, t, s.Values[j], s.Extra(j))
			}
			if n.want != nil {
				addRows(n.want, &s.Series, &s.Samples)
			}
		}
	}
	n.writes++
	commit := n.Append([]rows.Write{{ID: extent.WriteID{Stream: 1, Seq: n.writes}, Keys: keys, Day: parttest.Day, Batch: batch.Pack()}})
	n.rt.Wait(n.ctx, commit.Done(), sched.Forever)
	require.NoError(n.t, commit.Err())
	require.NoError(n.t, n.Flush(n.ctx, extent.All))
}

// flushSteps makes parts that each hold the next three steps of 200 series.
func (n *node) flushSteps(parts int) {
	for range parts {
		n.flush(extent.All, parttest.Workload(200, 3*int(n.writes), 3*int(n.writes)+3))
	}
}

func (n *node) held() extent.Extent { return n.Cells(extent.All, parttest.Day, parttest.Day)[0].Held }

// rows returns the live rows of the live parts.
func (n *node) rows() map[row]bool {
	snapshot := n.Snapshot(extent.All, parttest.Day, parttest.Day)
	defer snapshot.Close()
	set := map[row]bool{}
	var samples rows.Samples
	for _, p := range snapshot.Days[0].Parts {
		r, err := p.Reader(n.ctx)
		require.NoError(n.t, err)
		for _, keys := range p.Extent.Keys() {
			for contents, err := range r.Scan(r.Footer().BlocksIn(keys)) {
				require.NoError(n.t, err)
				all, err := contents.AllSeries()
				require.NoError(n.t, err)
				for i := range all {
					if keys.Contains(all[i].Key) {
						require.NoError(n.t, contents.Samples(i, math.MinInt64, math.MaxInt64, &samples))
						require.Contains(n.t, r.Footer().Tenants, all[i].Tenant)
						addRows(set, &all[i], &samples)
					}
				}
			}
		}
	}
	return set
}

func (n *node) requireAllRows() {
	got := n.rows()
	for r := range n.want {
		if !got[r] {
			require.Failf(n.t, "a row is missing", "%+v", r)
		}
	}
	require.Equal(n.t, len(n.want), len(got), "rows") //nolint:testifylint // Len would print every row
}

// BenchmarkMerge merges eight flushes of the reference workload, with one worker.
func BenchmarkMerge(b *testing.B) {
	const series, flushes, steps = 50_000, 8, 40
	for range b.N {
		b.StopTimer()
		n := &node{t: b, ctx: b.Context(), rt: sched.Real, disk: simdisk.New(1)}
		n.start()
		for i := range flushes {
			n.flush(extent.All, parttest.Workload(series, i*steps, (i+1)*steps))
		}
		b.StartTimer()
		require.NoError(b, n.compactor(compact.Config{Budget: pace.New(pace.Config{Runtime: n.rt, Processors: 1})}).All(n.ctx))
		b.StopTimer()
		_, err := n.Close(n.ctx)
		require.NoError(b, err)
	}
	parttest.ReportPerRow(b, series*flushes*steps)
}
