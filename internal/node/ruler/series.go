package ruler

import (
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// seriesSet has series by their labels' bytes. It never changes once it is built.
type seriesSet map[string]labels.Labels

// seriesOf returns the series of some samples. That is usually the last set again.
func seriesOf(samples promql.Vector, last seriesSet) seriesSet {
	if len(samples) == len(last) && !slices.ContainsFunc(samples, func(s promql.Sample) bool { return !last.has(s.Metric) }) {
		return last
	}
	set := make(seriesSet, len(samples))
	for _, s := range samples {
		set.add(s.Metric)
	}
	return set
}

func (set seriesSet) add(series labels.Labels) { set[string(series.Bytes(nil))] = series }

func (set seriesSet) has(series labels.Labels) bool {
	var buf [512]byte
	_, found := set[string(series.Bytes(buf[:]))]
	return found
}

func (set seriesSet) keys() []string { return slices.Sorted(maps.Keys(set)) }

func (set seriesSet) with(other seriesSet) seriesSet {
	both := seriesSet{}
	maps.Copy(both, set)
	maps.Copy(both, other)
	return both
}

func (set seriesSet) without(others ...seriesSet) seriesSet {
	rest := seriesSet{}
	for key, series := range set {
		if !slices.ContainsFunc(others, func(other seriesSet) bool { _, found := other[key]; return found }) {
			rest[key] = series
		}
	}
	return rest
}

// mark appends a stale marker for each series. A marker is right wherever a rule
// has no value: if another rule has one at that time, queries see the value.
func (set seriesSet) mark(samples promql.Vector, at int64) promql.Vector {
	for _, key := range set.keys() {
		samples = append(samples, promql.Sample{Metric: set[key], T: at, F: math.Float64frombits(value.StaleNaN)})
	}
	return samples
}

func (set seriesSet) bytes() (bytes int64) {
	const entryBytes = 64
	for key := range set {
		bytes += entryBytes + 2*int64(len(key))
	}
	return bytes
}
