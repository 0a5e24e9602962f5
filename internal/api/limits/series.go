package limits

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// ActiveFor is how long a series counts as active after its last row.
	ActiveFor = 20 * time.Minute

	topMetrics = 20
	// topMaxAge spares a tenant at its limit from sorting on every request.
	topMaxAge = time.Second
)

// MetricCount is how many of a tenant's active series one metric has.
type MetricCount struct {
	Metric string `json:"metric"`
	Series int    `json:"series"`
}

// activeSeries counts a tenant's series by the 64-bit hash of their labels.
// The counts in metrics add up to len(byHash), and none is 0.
type activeSeries struct {
	mu      sync.Mutex
	byHash  map[uint64]seen
	metrics map[string]*MetricCount
	top     []MetricCount // replaced, never changed
	topAt   time.Time
}

type seen struct {
	metric *MetricCount
	at     int64 // Unix seconds
}

// AdmitSeries marks the series with these encoded labels as active. It reports
// false, and keeps nothing, if the series is new and the tenant at its limit.
func (q Quota) AdmitSeries(labels string) bool {
	if q.ActiveSeries == 0 {
		return true
	}
	hash := xxh3.HashString(labels)
	a := &q.usage.series
	a.mu.Lock()
	defer a.mu.Unlock()
	entry, known := a.byHash[hash]
	if !known {
		if len(a.byHash) >= int(q.ActiveSeries) {
			return false
		}
		entry.metric = a.metric(rows.LabelValue(labels, rows.MetricName))
		entry.metric.Series++
	}
	a.byHash[hash] = seen{metric: entry.metric, at: q.now.Unix()}
	return true
}

// Active returns the number of active series and the metrics with the most,
// largest first. Series are counted only while ActiveSeries is set.
func (q Quota) Active() (series int, top []MetricCount) {
	if q.ActiveSeries == 0 {
		return 0, nil
	}
	a := &q.usage.series
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.top) == 0 || q.now.Sub(a.topAt) >= topMaxAge {
		all := make([]MetricCount, 0, len(a.metrics))
		for _, metric := range a.metrics {
			all = append(all, *metric)
		}
		slices.SortFunc(all, func(x, y MetricCount) int {
			return cmp.Or(y.Series-x.Series, strings.Compare(x.Metric, y.Metric))
		})
		a.top, a.topAt = slices.Clone(all[:min(len(all), topMetrics)]), q.now
	}
	return len(a.byHash), a.top
}

func (a *activeSeries) metric(name string) *MetricCount {
	if a.byHash == nil {
		a.byHash, a.metrics = map[uint64]seen{}, map[string]*MetricCount{}
	}
	metric := a.metrics[name]
	if metric == nil {
		metric = &MetricCount{Metric: strings.Clone(name)}
		a.metrics[metric.Metric] = metric
	}
	return metric
}

func (a *activeSeries) forgetBefore(cutoff time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for hash, entry := range a.byHash {
		if entry.at >= cutoff.Unix() {
			continue
		}
		delete(a.byHash, hash)
		if entry.metric.Series--; entry.metric.Series == 0 {
			delete(a.metrics, entry.metric.Metric)
		}
	}
}
