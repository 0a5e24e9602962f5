package querytest

import (
	"runtime"
	"runtime/metrics"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// SplitMetric gives the two halves of a metric to different shards.
func SplitMetric(cluster *Cluster, metric string) {
	members, cut := cluster.Nodes[:quorum.Replicas], rows.MetricRange("t", metric).Split(2)[1].First
	cluster.Publish(cluster.Nodes, Record(extent.Range{Last: cut.Prev()}, members...),
		Record(extent.Range{First: cut, Last: extent.All.Last}, members...))
}

// FromAgent returns a batch's rows as an agent would send them for a series.
func FromAgent(batch *rows.Batch, series *rows.Series, agent string) *rows.Batch {
	set := labels.NewBuilder(rows.DecodeLabels(series.Labels)).Set(pairs.DefaultLabel, agent).Labels()
	batch.Series = slices.Repeat([]*rows.Handle{rows.NewSeries("t", rows.EncodeLabels(set)).Handle()}, len(batch.Series))
	return batch
}

// LiveHeap collects garbage, and returns the bytes that are left.
func LiveHeap() int64 {
	runtime.GC()
	marked := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(marked)
	return int64(marked[0].Value.Uint64())
}
