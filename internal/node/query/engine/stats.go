package engine

import (
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// Stats says what a query took. Its fields have the names and meanings of Prometheus's.
type Stats struct {
	Timings struct {
		EvalTotalTime float64 `json:"evalTotalTime"`
		ExecTotalTime float64 `json:"execTotalTime"`
	} `json:"timings"`
	Samples struct {
		TotalQueryableSamples int64 `json:"totalQueryableSamples"`
		SamplesRead           int64 `json:"samplesRead"`
		PeakSamples           int64 `json:"peakSamples"`
	} `json:"samples"`
}

// Stats returns those of the query that the call has evaluated.
func (c *Call) Stats() Stats { return c.stats }

// SamplesRead returns how many the call has read so far. Any task may ask.
func (c *Call) SamplesRead() int64 { return c.samplesRead.Load() }

func (c *Call) count(samples pushdown.Counts) {
	c.samplesRead.Add(max(samples.Read, 0))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats.Samples.SamplesRead += samples.Read
	c.stats.Samples.TotalQueryableSamples += samples.Used
}

// noteStats adds the engine's counts to the replicas'.
func (c *Call) noteStats(q promql.Query, took time.Duration) {
	own, all := q.Stats().Samples, &c.stats.Samples
	all.SamplesRead, all.TotalQueryableSamples = max(all.SamplesRead+own.SamplesRead, 0), max(all.TotalQueryableSamples+own.TotalSamples, 0)
	all.PeakSamples = max(int64(own.PeakSamples), c.add(query.Cost{}).Points)
	c.stats.Timings.EvalTotalTime, c.stats.Timings.ExecTotalTime = took.Seconds(), took.Seconds()
}
