package rows_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// BenchmarkANewSeries reports what a series costs at each hop of a write, when it is new there. A large tenant's
// shard gets a few series of each target, and a small tenant's gets them all.
func BenchmarkANewSeries(b *testing.B) {
	b.Run("small tenant", func(b *testing.B) { timeHops(b, 1) })
	b.Run("one shard of 41", func(b *testing.B) { timeHops(b, 41) })
}

// shardsRequests returns about a million series, as the pieces that requests have for one of so many shards.
func shardsRequests(shards int) (pieces [][][]byte) {
	const series, requestRows = 1 << 20, 2000
	workload := loadgen.New(loadgen.Config{Series: series * shards})
	for first := 0; first < series*shards; first += requestRows {
		var piece [][]byte
		for i := first; i < first+requestRows; i++ {
			if shards == 1 || i%loadgen.PodSeries < 51 && uint64(i)*0x9e3779b97f4a7c15>>32%7 == 0 {
				piece = append(piece, []byte(rows.EncodeLabels(workload.Labels(i, 0))))
			}
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

func timeHops(b *testing.B, shards int) {
	pieces, count := shardsRequests(shards), 0
	for _, piece := range pieces {
		count += len(piece)
	}
	took, allocated := map[string]time.Duration{}, map[string]uint64{}
	hop := func(name string, each func(i int)) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		for i := range pieces {
			each(i)
		}
		took[name] += time.Since(began)
		runtime.ReadMemStats(&after)
		allocated[name] += after.TotalAlloc - before.TotalAlloc
	}
	for b.Loop() {
		router, member := rows.NewSeriesTable(0), rows.NewSeriesTable(0)
		router.Stores = func(extent.Range) extent.Ranges { return nil }
		batches, messages, scratch := make([]*rows.Packed, len(pieces)), make([][]byte, len(pieces)), []byte(nil)
		route := func(i int) {
			batch := rows.NewBatch(len(pieces[i]))
			for labels := range slices.Chunk(pieces[i], rows.ChunkSeries) {
				var found [rows.ChunkSeries]*rows.Handle
				router.LookupAll("tenant", labels, found[:])
				router.AdmitAll("tenant", labels, found[:])
				for _, s := range found[:len(labels)] {
					batch.Add(s, 1, 1, "")
				}
			}
			batches[i] = batch.Pack()
		}
		define := func(e *rows.Encoder, i int) {
			var defined rows.Defined
			scratch, defined = e.Append(scratch[:0], batches[i])
			e.Confirm(defined)
		}
		decode := func(d *rows.Decoder) func(int) {
			return func(i int) {
				var err error
				if batches[i], err = d.Decode(messages[i]); err != nil {
					require.NoError(b, err)
				}
			}
		}
		hop("1-router", route)
		hop("2-router-again", route)
		link, bytes := rows.NewEncoder(), 0
		hop("3-send", func(i int) { define(link, i) })
		for i := range pieces {
			messages[i], _ = rows.NewEncoder().Append(nil, batches[i])
			bytes += len(messages[i])
		}
		hop("4-create", decode(rows.NewDecoder(member)))
		log, kept := rows.NewEncoder(), rows.NewDecoder(member)
		hop("5-log", func(i int) {
			define(log, i)
			kept.Remember(batches[i].Series)
		})
		second := rows.NewDecoder(member)
		hop("6-find", decode(second))
		hop("7-router-known", route)
		b.ReportMetric(float64(bytes)/float64(count), "wire-B")
		b.ReportMetric(float64(member.Bytes())/float64(count), "table-B")
		b.ReportMetric(float64(second.Bytes())/float64(count), "dictionary-B")
	}
	for name := range took {
		b.ReportMetric(float64(took[name])/float64(count*b.N), name+"-ns")
		b.ReportMetric(float64(allocated[name])/float64(count*b.N), name+"-B")
	}
}
