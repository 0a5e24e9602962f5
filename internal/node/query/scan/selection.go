package scan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// maxMetrics is the longest list of metric names that narrows a selection's keys.
const maxMetrics = 256

// Yield is what a selection returns.
type Yield uint8

// A selection yields rows, series without their rows, label names or label values.
const (
	YieldRows Yield = iota
	YieldSeries
	YieldNames
	YieldValues
)

// Selection is the part of a request that replicas act on.
type Selection struct {
	Tenant   string   `cbor:"1,keyasint"`
	Matchers matchers `cbor:"2,keyasint"`
	MinTime  int64    `cbor:"3,keyasint"`
	MaxTime  int64    `cbor:"4,keyasint"`
	Yield    Yield    `cbor:"5,keyasint,omitempty"`
	Label    string   `cbor:"6,keyasint,omitempty"` // for YieldValues
	LeadIn   bool     `cbor:"7,keyasint,omitempty"`
	// Plan, if set, asks for the rows to be rolled up.
	Plan *pushdown.Plan `cbor:"8,keyasint,omitempty"`
	// Windows, if set, are the only times in range whose rows are wanted.
	Windows *Windows `cbor:"9,keyasint,omitempty"`
	// PageRows, if set, asks for pages shorter than Limits.PageRows.
	PageRows int64 `cbor:"10,keyasint,omitempty"`
	// Floor is the earliest time that may be seen. No lead-in is taken from before it.
	Floor int64 `cbor:"11,keyasint,omitempty"`
	// Cut asks for a TooLongError in place of a series that is longer than a page, unless the selection has only one time.
	Cut bool `cbor:"12,keyasint,omitempty"`
	// MayPostpone allows ErrSlow.
	MayPostpone bool `cbor:"13,keyasint,omitempty"`
	// Subset, if set, leaves out the series that are not in it.
	Subset *Subset `cbor:"20,keyasint,omitempty"`
	// Only, if set, lets the series be left out whose keys end in none of these, which are in order.
	Only []uint64 `cbor:"30,keyasint,omitempty"`
	// Arrivals asks for Page.Arrived.
	Arrivals bool `cbor:"31,keyasint,omitempty"`
	// Deleted has the deletions of series whose rows are left out.
	Deleted tenant.Scopes `cbor:"40,keyasint,omitempty"`
}

// Keys returns where matching series can lie: in the metrics that the matchers
// name, or else anywhere in the tenant.
func (s *Selection) Keys() extent.Ranges {
	if s.Tenant == rows.EveryAnnex {
		return extent.Ranges{extent.All}
	}
	keys := extent.Ranges{rows.TenantRange(s.Tenant)}
	for _, m := range s.Matchers {
		if names := metricsNamed(m); len(names) > 0 {
			metrics := make([]extent.Range, len(names))
			for i, name := range names {
				metrics[i] = rows.MetricRange(s.Tenant, name)
			}
			keys = keys.Intersect(extent.RangesOf(metrics...))
		}
	}
	return keys
}

// metricsNamed returns the only metric names that m matches, or none if it cannot list them.
func metricsNamed(m *labels.Matcher) []string {
	switch {
	case m.Name == rows.MetricName && m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Name == rows.MetricName && m.Type == labels.MatchRegexp && len(m.SetMatches()) <= maxMetrics:
		return m.SetMatches()
	}
	return nil
}

// earliest returns the time of the first row that may be read.
func (s *Selection) earliest() int64 {
	if s.LeadIn {
		return min(s.MinTime, s.MinTime-leadInMillis) // which may wrap
	}
	return s.MinTime
}

func (s *Selection) readsRows() bool { return s.Yield == YieldRows }

func (s *Selection) needs(key extent.Key) bool {
	_, listed := slices.BinarySearch(s.Only, key.Lo)
	return listed || len(s.Only) == 0
}

// covers checks a series by its identity, since keys are only hashes. It leaves out the matchers.
func (s *Selection) covers(series *rows.Series) bool {
	return (series.Tenant == s.Tenant || s.Tenant == rows.EveryAnnex && rows.IsAnnex(series.Tenant)) && s.Subset.has(series.Labels)
}

// Overlaps reports whether the selection has any of the given times.
func (s *Selection) Overlaps(minT, maxT int64) bool {
	return minT <= s.MaxTime && s.MinTime <= maxT && s.Windows.touch(minT, maxT)
}

// Raw returns the selection of the rows that s would evaluate.
func (s *Selection) Raw() *Selection {
	if s.Plan == nil {
		return s
	}
	raw := *s
	raw.Plan = nil
	return &raw
}

// Share estimates how many of the selected rows of some writes are in a part of them, from 0 to 1.
// Days count by their selected time, since one backfill may have more rows than a day of live writes.
func (s *Selection) Share(part, whole extent.ByDay) float64 {
	if len(part) == 0 {
		return 0
	}
	var some, all float64
	for _, d := range whole {
		millis := float64(min(s.MaxTime, d.Day.End()) - max(s.MinTime, d.Day.Start()) + 1)
		some += millis * area(part.On(d.Day)) / area(d.Extent)
		all += millis
	}
	return some / all
}

// area measures an extent, in writes times keys.
func area(e extent.Extent) (sum float64) {
	for _, span := range e.Spans() {
		sum += span.Keys.Fraction() * float64(span.IDs.Count())
	}
	return sum
}

// SubsetHashes is the number of hashes that subsets divide.
const SubsetHashes = 4096

// Subset is the series whose hashes lie from First up to, but not including, End. Unlike a range of keys,
// it keeps together twins, and series that differ only in their name, type or unit.
type Subset struct {
	First        int    `cbor:"1,keyasint"`
	End          int    `cbor:"2,keyasint"`
	ReplicaLabel string `cbor:"3,keyasint,omitempty"`
}

func (s *Subset) has(labels string) bool {
	if s == nil {
		return true
	}
	var sum uint64
	for name, value, rest, ok := rows.CutLabel(labels); ok; name, value, rest, ok = rows.CutLabel(rest) {
		if name != s.ReplicaLabel && !schema.IsMetadataLabel(name) {
			sum = xxh3.HashStringSeed(value, sum)
		}
	}
	hash := int(sum % SubsetHashes)
	return s.First <= hash && hash < s.End
}
