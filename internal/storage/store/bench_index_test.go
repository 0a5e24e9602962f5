package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The shape of a full-size node. Each shard has three streams a day.
const (
	fullDays, fullShards, fullParts = 90, 30, 20_000
	flushesPerDay, writesPerFlush   = 144, 1000
)

// fullDay returns the checkpoint of a day on which every shard was flushed every
// ten minutes, merged pairwise down to one part, and split into its share of parts.
func fullDay(b *testing.B, day extent.Day, parts int) index.Day {
	random := rand.New(rand.NewPCG(uint64(day), 0))
	catalog, known := lineage.NewCatalog(), extent.Known{}
	record := func(claim lineage.Claim, cuts ...extent.Range) (outputs []lineage.PartID) {
		for _, keys := range cuts {
			outputs = append(outputs, lineage.PartID(random.Uint64()))
			claim.Outputs = append(claim.Outputs, lineage.Output{Part: outputs[len(outputs)-1], Keys: extent.Ranges{keys}})
		}
		require.NoError(b, catalog.Record(claim))
		return outputs
	}
	edit := index.Day{Day: day, Known: &known}
	var live []lineage.PartID
	for shard, keys := range extent.All.Split(fullShards) {
		var queue []lineage.PartID
		first := extent.StreamID(random.Uint64() >> 1)
		for flush := range uint32(flushesPerDay) {
			var runs []extent.Run
			for s := range extent.StreamID(3) {
				runs = append(runs, extent.Run{Stream: first + s, First: flush*writesPerFlush + 1, Last: (flush + 1) * writesPerFlush})
			}
			at, roots := day.Start()+int64(flush)*600_000, extent.Of(keys, extent.IDsOf(runs...))
			known = extent.Known{Extent: known.Extent.Union(roots), Times: known.Times.With(roots.IDs(), at, at+599_999)}
			queue = append(queue, record(lineage.Claim{Kind: lineage.Flush, Roots: roots, Node: "n0", At: at}, keys)...)
		}
		for ; len(queue) > 1; queue = queue[2:] {
			queue = append(queue, record(lineage.Claim{Kind: lineage.Merge, Inputs: queue[:2:2], Node: "n0", At: day.End()}, keys)...)
		}
		cuts := keys.Split((parts + shard) / fullShards)
		for i, id := range record(lineage.Claim{Kind: lineage.Split, Inputs: queue, Node: "n0", At: day.End()}, cuts...) {
			e, _ := catalog.Extent(id)
			live = append(live, id)
			edit.Parts = append(edit.Parts, index.Part{
				File: id, ID: id, Kind: lineage.Split, Keys: cuts[i], Extent: e, MinTime: day.Start(), MaxTime: day.End(), Rows: 1 << 27, Series: 1 << 15,
			})
		}
	}
	for tenant := range 1000 {
		edit.Tenants = append(edit.Tenants, fmt.Sprintf("tenant-%05d", tenant))
	}
	catalog.Fold(live, store.DefaultCatalogClaims)
	edit.Claims = index.EncodeClaims(catalog.Claims()...)
	return edit
}

// BenchmarkStartWithAFullIndex opens and begins a sealed node that has 90 days of
// history. Its part files are empty, since a start opens none of them.
func BenchmarkStartWithAFullIndex(b *testing.B) {
	for _, parts := range []int{fullParts, 10 * fullParts} {
		b.Run(fmt.Sprint("parts=", parts), func(b *testing.B) {
			n := newRealNode(b)
			n.dir(n.path, "bucket")
			var edits []*index.Edit
			for i := range fullDays {
				day := fullDay(b, today-extent.Day(i), (parts+i)/fullDays)
				edits = append(edits, &index.Edit{Days: []index.Day{day}})
				for _, p := range day.Parts {
					require.NoError(b, os.WriteFile(filepath.Join(n.path, "bucket", part.Name(day.Day, p.File)), nil, 0o600))
				}
			}
			file, _, err := index.Load(n.dir(n.path), nil, sched.Real, 1)
			require.NoError(b, err)
			require.NoError(b, file.Commit(nil, func() []*index.Edit { return edits }))
			file.Close()
			n.start(true).stop()
			n.Store, edits = nil, nil
			before := liveHeap()

			var begun time.Duration
			for b.Loop() {
				start := time.Now()
				n.start(true)
				begun += time.Since(start)
				n.stop()
			}
			stats := n.Stats()
			require.Equal(b, store.Stats{Parts: parts}, store.Stats{Parts: stats.Parts, Quarantined: stats.Quarantined})
			info, err := os.Stat(filepath.Join(n.path, index.FileName))
			require.NoError(b, err)
			b.ReportMetric(begun.Seconds()*1000/float64(b.N), "begun-ms")
			b.ReportMetric(float64(info.Size())/(1<<20), "index-MiB")
			b.ReportMetric((liveHeap()-before)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(n.Stats().Claims), "claims")
		})
	}
}

func liveHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
