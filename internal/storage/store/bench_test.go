package store_test

import (
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	benchSeries  = 300_000
	requestRows  = 2000
	benchWorkers = 8
)

// realNode is a store on the machine's own disk.
type realNode struct {
	*store.Store
	b               *testing.B
	path, seal      string
	table           *rows.SeriesTable
	series, tenants int
	written         int // requests
}

func newRealNode(b *testing.B) *realNode {
	return &realNode{b: b, path: b.TempDir(), seal: b.TempDir(), series: benchSeries}
}

func (n *realNode) dir(path ...string) disk.Dir {
	dir, err := disk.OpenDir(filepath.Join(path...))
	require.NoError(n.b, err)
	return dir
}

// start opens the store as a new process would. The seal is left out unless
// sealed is set, because a temporary directory may not be in memory.
func (n *realNode) start(sealed bool) *realNode {
	objects, err := bucket.Local(n.dir(n.path, "bucket"))
	require.NoError(n.b, err)
	n.table = rows.NewSeriesTable(0)
	cfg := store.Config{Runtime: sched.Real, Dir: n.dir(n.path), Bucket: objects, Table: n.table, Workers: benchWorkers, SegmentRows: 1 << 30}
	cfg.MaxHeadBytes, cfg.Budget = 4<<30, pace.New(pace.Config{Runtime: sched.Real, Processors: min(benchWorkers, runtime.GOMAXPROCS(0))})
	if sealed {
		cfg.Seal = n.dir(n.seal)
	}
	n.Store, err = store.Open(ctx, cfg)
	require.NoError(n.b, err)
	require.NoError(n.b, n.Begin(ctx, store.Start{Disk: 1, UseSeal: true}))
	require.False(n.b, n.Boot().Damaged)
	return n
}

func (n *realNode) stop() {
	_, err := n.Close(ctx)
	require.NoError(n.b, err)
}

// requests returns a function that makes the next write of the standard workload.
func (n *realNode) requests() func() []rows.Write {
	workload := loadgen.New(loadgen.Config{Start: time.UnixMilli(today.Start() + 60_000), Series: n.series, Tenants: n.tenants})
	series := make([]*rows.Handle, n.series)
	for i := range series {
		series[i] = n.table.Intern(workload.Tenant(i), rows.EncodeLabels(workload.Labels(i, 0)))
	}
	return func() []rows.Write {
		step, first := n.written*requestRows/n.series, n.written*requestRows%n.series
		n.written++
		batch := rows.NewBatch(requestRows)
		for i := first; i < first+requestRows; i++ {
			batch.Add(series[i], workload.Time(i, step), math.Float64bits(workload.Value(i, step)), "")
		}
		return []rows.Write{{ID: extent.WriteID{Stream: stream, Seq: uint32(n.written)}, Keys: extent.All, Day: today, Batch: batch.Pack()}}
	}
}

func (n *realNode) commit(writes []rows.Write) {
	commit := n.Append(writes)
	<-commit.Done()
	require.NoError(n.b, commit.Err())
}

// fill commits the given number of rows of every series.
func (n *realNode) fill(next func() []rows.Write, steps int) {
	for range steps {
		var writes []rows.Write
		for range n.series / requestRows {
			writes = append(writes, next()...)
		}
		n.commit(writes)
	}
}

// BenchmarkAppend is one writer's wait for 2,000 rows to be durable.
func BenchmarkAppend(b *testing.B) {
	n := newRealNode(b).start(false)
	defer n.stop()
	next := n.requests()
	n.fill(next, 1)
	var waits []time.Duration
	for b.Loop() {
		writes, start := next(), time.Now()
		n.commit(writes)
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkFlush writes a head of 300,000 series into a part.
func BenchmarkFlush(b *testing.B) {
	for _, steps := range []int{4, 12, 48} {
		b.Run(fmt.Sprint("rows=", steps), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n := newRealNode(b).start(false)
				n.fill(n.requests(), steps)
				b.StartTimer()
				require.NoError(b, n.Flush(ctx, extent.All))
				b.ReportMetric(float64(n.Stats().Bytes)/benchSeries/float64(steps), "part-B/row")
				b.ReportMetric(float64(n.Stats().LogBytes)/benchSeries/float64(steps), "log-B/row")
				n.stop()
			}
		})
	}
}

// BenchmarkStartWithAFullSegment starts on 14 M unflushed rows.
func BenchmarkStartWithAFullSegment(b *testing.B) {
	n := newRealNode(b).start(false)
	n.fill(n.requests(), 48)
	n.stop()
	var begun, readable time.Duration
	for b.Loop() {
		start := time.Now()
		n.start(false)
		begun += time.Since(start)
		n.Snapshot(extent.All, today, today).Close()
		readable += time.Since(start)
		n.stop()
	}
	b.ReportMetric(begun.Seconds()*1000/float64(b.N), "begun-ms")
	b.ReportMetric(readable.Seconds()*1000/float64(b.N), "readable-ms")
}

// BenchmarkInstall copies 500 MB into an empty store, in slices of 8 MiB that are already in memory.
func BenchmarkInstall(b *testing.B) {
	const total, sliceBytes = 500 << 20, 8 << 20
	source := newRealNode(b).start(false)
	defer source.stop()
	source.fill(source.requests(), 48)
	require.NoError(b, source.Flush(ctx, extent.All))
	offer, err := source.Offer(ctx, today, source.Cells(extent.All, today, today)[0].Held, store.Terms{MaxBytes: sliceBytes})
	require.NoError(b, err)
	raw := make([]byte, part.Bytes(offer.Parts[0].Blocks))
	slice := store.Slice{Source: offer.Parts[0], Raw: inOnePiece(raw), Origin: originOf(offer)}
	require.NoError(b, source.ReadBlocks(ctx, today, slice.Source.Info.ID, slice.Source.Blocks, raw))
	count := total / len(raw)
	b.SetBytes(int64(count * len(raw)))
	for b.Loop() {
		b.StopTimer()
		n := newRealNode(b).start(false)
		b.StartTimer()
		require.NoError(b, sched.Each(sched.Real, count, benchWorkers, func(i int) error {
			own := slice
			own.Source.Info.Day += extent.Day(i) // or the store would already hold it
			return n.Install(ctx, own)
		}))
		n.stop()
	}
}

// BenchmarkDenseFlush writes a head that is far larger than the processor's caches. Each series has missed a few scrapes.
func BenchmarkDenseFlush(b *testing.B) {
	const series, steps = 1_800_000, 44
	var took time.Duration
	for b.Loop() {
		b.StopTimer()
		n := newRealNode(b)
		n.series, n.tenants = series, 20
		next := n.start(false).requests()
		n.fill(next, 3)
		n.written += 2 * series / requestRows
		n.fill(next, steps-3)
		n.Heads()[0].Heads[0].Tidy(func() {})
		b.StartTimer()
		began := time.Now()
		require.NoError(b, n.Flush(ctx, extent.All))
		took += time.Since(began)
		b.ReportMetric(float64(n.Stats().Bytes)/series, "B/series")
		n.stop()
	}
	b.ReportMetric(float64(took.Nanoseconds())/series/float64(b.N), "ns/series")
}
