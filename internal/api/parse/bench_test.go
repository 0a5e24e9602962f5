package parse_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
)

// stopwatch adds up the time of each stage.
type stopwatch struct {
	last  time.Time
	spent map[string]time.Duration
}

func (s *stopwatch) lap(stage string) {
	now := time.Now()
	s.spent[stage] += now.Sub(s.last)
	s.last = now
}

// BenchmarkRowPath takes five minutes of a workload from request bodies to a
// flushed head, as one replica would, and reports each stage in ns a row. The
// series are too many for the processor's caches, as they are in a real node.
func BenchmarkRowPath(b *testing.B) {
	const steps = 20
	for _, c := range []struct {
		name string
		load loadgen.Config
	}{
		{"steady", loadgen.Config{}},
		{"tenants", loadgen.Config{Tenants: 12_000, RequestRows: 50}},
		{"churn", loadgen.Config{Lifetime: 4}},
		{"round-robin", loadgen.Config{}},
	} {
		b.Run(c.name, func(b *testing.B) {
			c.load.Start = time.UnixMilli(1_800_000_000_000)
			w := loadgen.New(c.load)
			groups := w.Groups()
			var bodies [][]byte
			var tenants []string
			for step := range steps {
				for _, g := range rand.New(rand.NewPCG(1, uint64(step))).Perm(len(groups)) {
					bodies = append(bodies, snappy.Encode(nil, w.AppendRequest(nil, loadgen.Batch{Group: g, From: step, To: step + 1})))
					tenants = append(tenants, groups[g].Tenant)
				}
			}

			watch := stopwatch{spent: map[string]time.Duration{}}
			var total, wireBytes, headBytes int64
			for b.Loop() {
				table, encoder, decoder, h := rows.NewSeriesTable(0), rows.NewEncoder(), rows.NewDecoder(rows.NewSeriesTable(0)), head.New()
				if c.name == "round-robin" { // the router stores nothing, and has forgotten a series before it comes again
					table = rows.NewSeriesTable(16 << 20)
					table.Stores = func(extent.Range) extent.Ranges { return nil }
				}
				raw, wire := make([]byte, 4<<20), make([]byte, 1<<20)
				watch.last = time.Now()
				for i, body := range bodies {
					request, err := snappy.Decode(raw, body)
					require.NoError(b, err)
					watch.lap("snappy")

					rowLimits := anyTime
					rowLimits.Tenant = tenants[i]
					collector := parse.NewCollector(table, rowLimits)
					require.NoError(b, collector.RemoteWrite1(request))
					batch, _ := collector.Batch()
					watch.lap("parse")

					packed := batch.Pack()
					collector.Close()
					message, defined := encoder.Append(wire[:0], packed)
					encoder.Confirm(defined)
					wireBytes += int64(len(message))
					watch.lap("encode")

					packed, err = decoder.Decode(message)
					require.NoError(b, err)
					watch.lap("decode")

					h.Add(packed)
					h.Index()
					watch.lap("index")
				}
				for _, samples := range h.Sorted(extent.All) {
					total += int64(samples.Len())
				}
				watch.lap("sort")
				headBytes += h.Bytes()
			}
			for stage, spent := range watch.spent {
				b.ReportMetric(float64(spent)/float64(total), stage+"-ns/row")
			}
			b.ReportMetric(float64(wireBytes)/float64(total), "wire-B/row")
			b.ReportMetric(float64(headBytes)/float64(total), "head-B/row")
		})
	}
}

func TestKnownSeriesCostNoAllocations(t *testing.T) {
	w := loadgen.New(loadgen.Config{Series: 2000, Start: time.UnixMilli(1_800_000_000_000)})
	body := w.AppendRequest(nil, loadgen.Batch{To: 1})
	c := parse.NewCollector(rows.NewSeriesTable(0), anyTime)
	allocations := testing.AllocsPerRun(10, func() {
		c.Clear()
		require.NoError(t, c.RemoteWrite1(body))
	})
	require.Equal(t, 2000, c.Len())
	require.LessOrEqual(t, allocations, 1.0)
}
