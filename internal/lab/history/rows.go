package history

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// A job is a group of series that belongs to one tenant, and is written for a while and then never again.
const (
	jobSeries  = 32
	jobMetrics = 4
	// lookbackMillis is how far back PromQL looks for the latest row.
	lookbackMillis = 5 * 60 * 1000
)

// Scrape is one row for each series of a job. Scrapes that differ only in Version
// give different values to one timestamp.
type Scrape struct {
	Job     int   `json:"job"`
	Time    int64 `json:"time"` // in Unix milliseconds
	Version int   `json:"version,omitempty"`
	// Histogram makes each row a native histogram. It is the same for all of a job's scrapes.
	Histogram bool `json:"histogram,omitempty"`
}

// value is that of the scrape's row in one series. It is a positive integer, small
// enough for sums to be exact in any order, and so a missing row lowers every sum.
func (s Scrape) value(index int) float64 {
	var source rand.PCG
	source.Seed(uint64(s.Time), uint64(s.Job*jobSeries+index))
	return float64(1 + (source.Uint64()+uint64(s.Version)*0x5_5555)%(1<<20))
}

func metricName(index int) string { return "history_" + strconv.Itoa(index%jobMetrics) }

// labelsOf returns the labels of one of a job's series.
func labelsOf(run string, job, index int) map[string]string {
	return map[string]string{"__name__": metricName(index), "index": strconv.Itoa(index), "job": strconv.Itoa(job), "run": run}
}

// Kind is a way of asking.
type Kind string

// The kinds of query.
const (
	Export     Kind = "export"
	Range      Kind = "range"   // a range selector
	Instant    Kind = "instant" // an instant selector; From is where its lookback ends
	Count      Kind = "count_over_time"
	Sum        Kind = "sum_over_time"
	SeriesList Kind = "series"
	JobNames   Kind = "label values"
	LabelNames Kind = "labels"
)

// Query asks about some of a tenant's rows.
type Query struct {
	Kind   Kind   `json:"kind"`
	Tenant string `json:"tenant"`
	// Jobs, Metric and Index narrow the series. Empty means all.
	Jobs   []int  `json:"jobs,omitempty"`
	Metric string `json:"metric,omitempty"`
	Index  string `json:"index,omitempty"`
	// From and To are inclusive, in Unix milliseconds.
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Offset makes PromQL look back from that many milliseconds after To.
	Offset int64 `json:"offset,omitempty"`
	// Steps cuts the times of a Count or Sum into that many equal windows, which makes it a range query.
	Steps int `json:"steps,omitempty"`
	// ByJob has a Count or Sum add up each job's series.
	ByJob bool `json:"by_job,omitempty"`
	// Scaled multiplies those sums by one, which leaves the last step to the engine, and has its answer cached whole.
	Scaled  bool `json:"scaled,omitempty"`
	Partial bool `json:"partial,omitempty"`
}

// selects says whether the query asks for a job's series with this index.
func (q Query) selects(index int) bool {
	return (q.Metric == "" || q.Metric == metricName(index)) && (q.Index == "" || q.Index == strconv.Itoa(index))
}

// window is the length of one step, in milliseconds.
func (q Query) window() int64 { return (q.To - q.From + 1) / int64(max(q.Steps, 1)) }

func (q Query) selector(run string) string {
	matchers := fmt.Sprintf("run=%q", run)
	jobs := make([]string, len(q.Jobs))
	for i, job := range q.Jobs {
		jobs[i] = strconv.Itoa(job)
	}
	switch {
	case len(jobs) == 1:
		matchers += fmt.Sprintf(",job=%q", jobs[0])
	case len(jobs) > 1:
		matchers += fmt.Sprintf(",job=~%q", strings.Join(jobs, "|"))
	}
	if q.Index != "" {
		matchers += fmt.Sprintf(",index=%q", q.Index)
	}
	return q.Metric + "{" + matchers + "}"
}

// expression returns the query in PromQL.
func (q Query) expression(run string) string {
	expr := q.selector(run)
	if q.Kind != Instant {
		expr += fmt.Sprintf("[%dms]", q.window())
	}
	if q.Offset != 0 {
		expr += fmt.Sprintf(" offset %dms", q.Offset)
	}
	if q.Kind == Count || q.Kind == Sum {
		expr = fmt.Sprintf("%s(%s)", q.Kind, expr)
	}
	if q.ByJob {
		expr = "sum by (job) (" + expr + ")"
	}
	if q.Scaled {
		expr += " * 1"
	}
	return expr
}
