package quota

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// ActiveFor is how long a series counts as active after its last row.
	ActiveFor = 20 * time.Minute

	topMetrics = 20
	// seriesBytes is the most that a series takes in a set, and metricBytes about what a metric does.
	seriesBytes, metricBytes = 40, 128
	// maxNameBytes is as much of a metric's name as is kept.
	maxNameBytes = 200
)

// seriesSet is a tenant's active series, by the 64-bit hash of their labels.
// The counts in metrics add up to len(byHash), and none is 0.
type seriesSet struct {
	byHash  map[uint64]sighting
	metrics map[uint32]*MetricCount
	// ofAlerts has the series of alerts that only readings have found. Rules write those
	// past the limit, so they take no room in it. One that a client sends is established, and counts from then on.
	ofAlerts map[uint64]sighting
	// histories has the origins of a tenant that is relabelled, and room for so many runs. owners stands for it before cluster version 9.
	histories map[uint64]history
	runs      int
	owners    map[uint64]owner
}

func isOfAlerts(metric string) bool { return metric == "ALERTS" || metric == "ALERTS_FOR_STATE" }

// sighting is the last that a counter saw of a series.
type sighting struct {
	metric uint32
	at     tick
	// reading is the number of the last reading that found the series, or 0 if a write has brought it since.
	reading uint16
}

// tick is a coarse uptime. It wraps after a week, long after a sighting is forgotten.
type tick uint16

const tickLength = 10 * time.Second

func tickAt(uptime time.Duration) tick { return tick(uptime / tickLength) }

func (s *seriesSet) bytes() int64 {
	return int64(len(s.byHash)+len(s.ofAlerts)+len(s.owners))*seriesBytes + int64(len(s.metrics))*metricBytes +
		int64(len(s.histories))*historyBytes + int64(s.runs)*runBytes
}

// add adds a series that the set lacks.
func (s *seriesSet) add(hash uint64, seen sighting) {
	if s.byHash == nil {
		s.byHash, s.metrics = map[uint64]sighting{}, map[uint32]*MetricCount{}
	}
	metric := s.metrics[seen.metric]
	if metric == nil {
		metric = &MetricCount{Hash: seen.metric}
		s.metrics[seen.metric] = metric
	}
	metric.Series++
	s.byHash[hash] = seen
}

// touch renews the request's series that are in the set, and returns the positions of the others.
func (s *seriesSet) touch(req *Request, now tick) (unknown []int) {
	for i := range req.len() {
		hash, metric := req.series(i)
		if seen, known := s.byHash[hash]; !known && s.ofAlerts[hash].reading != 0 {
			delete(s.ofAlerts, hash)
			s.add(hash, sighting{metric: metric, at: now})
		} else if !known {
			unknown = append(unknown, i)
		} else if seen != (sighting{metric: metric, at: now}) {
			s.byHash[hash] = sighting{metric: seen.metric, at: now}
		}
	}
	return unknown
}

// seriesOf returns how many series a metric has.
func (s *seriesSet) seriesOf(metric uint32) int {
	if count := s.metrics[metric]; count != nil {
		return count.Series
	}
	return 0
}

// lacksRoom reports whether some of a request's series, which the set lacks, would pass one of its limits.
func (s *seriesSet) lacksRoom(req *Request, unknown []int) bool {
	if len(unknown) > 0 && len(s.byHash)+len(unknown) > int(req.ActiveSeries) {
		return true
	}
	added := map[uint32]int{}
	return req.SeriesPerMetric != 0 && slices.ContainsFunc(unknown, func(i int) bool {
		_, metric := req.series(i)
		added[metric]++
		return s.seriesOf(metric)+added[metric] > int(req.SeriesPerMetric)
	})
}

func (s *seriesSet) forget(gone func(sighting) bool) {
	maps.DeleteFunc(s.ofAlerts, func(_ uint64, seen sighting) bool { return gone(seen) })
	for hash, seen := range s.byHash {
		if !gone(seen) {
			continue
		}
		delete(s.byHash, hash)
		metric := s.metrics[seen.metric]
		if metric.Series--; metric.Series == 0 {
			delete(s.metrics, seen.metric)
		}
	}
}

// largest returns the metrics with the most series.
func (s *seriesSet) largest() []MetricCount {
	all := make([]MetricCount, 0, len(s.metrics))
	for _, metric := range s.metrics {
		all = append(all, *metric)
	}
	slices.SortFunc(all, func(x, y MetricCount) int {
		return cmp.Or(y.Series-x.Series, cmp.Compare(x.Metric, y.Metric), cmp.Compare(x.Hash, y.Hash))
	})
	return slices.Clone(all[:min(len(all), topMetrics)])
}

// lacksNames reports whether any of the largest metrics has no name yet.
func (s *seriesSet) lacksNames() bool {
	return slices.ContainsFunc(s.largest(), func(m MetricCount) bool { return m.Metric == "" })
}
