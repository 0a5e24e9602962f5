package labelindex

import (
	"context"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const stream extent.StreamID = 7

var (
	today  = extent.DayOf(time.Now().UnixMilli())
	shards = extent.All.Split(8)
)

// fixture is a store on the machine's own disk, with a Builder that only the test drives.
type fixture struct {
	*Builder
	t      testing.TB
	path   string
	store  *store.Store
	table  *rows.SeriesTable
	steps  int
	writes uint32
}

func newFixture(t testing.TB) *fixture {
	n := &fixture{t: t, path: t.TempDir()}
	n.start()
	t.Cleanup(n.stop)
	return n
}

func (n *fixture) start() {
	dir, err := disk.OpenDir(n.path)
	require.NoError(n.t, err)
	parts, err := disk.OpenDir(filepath.Join(n.path, "bucket"))
	require.NoError(n.t, err)
	objects, err := bucket.Local(parts)
	require.NoError(n.t, err)
	budget := pace.New(pace.Config{Runtime: sched.Real, Processors: 1})
	n.table = rows.NewSeriesTable(0)
	n.store, err = store.Open(context.Background(), store.Config{
		Runtime: sched.Real, Dir: dir, Bucket: objects, Table: n.table, Workers: 1, MaxHeadBytes: 4 << 30, Budget: budget,
		Flushed: func(ctx context.Context, f store.Flush) { n.Flushed(ctx, f) },
	})
	require.NoError(n.t, err)
	n.Builder = NewBuilder(BuilderConfig{
		Index: New(Config{Runtime: sched.Real, Dir: dir, CacheBytes: 96 << 20, HeadBytes: 1 << 30}), Store: n.store, Budget: budget,
		Closed: func(extent.Day) bool { return false },
	})
	require.NoError(n.t, n.store.Begin(context.Background(), store.Start{Disk: 1}))
}

func (n *fixture) stop() {
	_, err := n.store.Close(context.Background())
	require.NoError(n.t, err)
}

// scrape commits the next rows of so many series, in requests that are cut by shard.
func (n *fixture) scrape(series, steps int) { n.send(series, steps, 1) }

// send is scrape with span rows of each series together.
func (n *fixture) send(series, steps, span int) {
	const requestRows = 2048
	workload := loadgen.New(loadgen.Config{Start: time.UnixMilli(today.Start() + 60_000), Series: series, Tenants: 20})
	handles := make([]*rows.Handle, series)
	for i := range handles {
		handles[i] = n.table.Intern(workload.Tenant(i), rows.EncodeLabels(workload.Labels(i, 0)))
	}
	for end := n.steps + steps; n.steps < end; n.steps += span {
		var writes []rows.Write
		for first := 0; first < series; first += requestRows {
			for _, keys := range shards {
				batch := rows.NewBatch(requestRows)
				for i := first; i < min(first+requestRows, series); i++ {
					for step := n.steps; step < n.steps+span && keys.Contains(handles[i].Key); step++ {
						batch.Add(handles[i], workload.Time(i, step), math.Float64bits(workload.Value(i, step)), "")
					}
				}
				if batch.Len() > 0 {
					n.writes++
					writes = append(writes, rows.Write{ID: extent.WriteID{Stream: stream, Seq: n.writes}, Keys: keys, Day: today, Batch: batch.Pack()})
				}
			}
		}
		commit := n.store.Append(writes)
		<-commit.Done()
		require.NoError(n.t, commit.Err())
	}
}
