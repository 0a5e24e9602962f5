package engine

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A function that adds up a window's histograms gives one with the buckets of them all. So does a sum of series.

// addingFunctions may do that. Those of a counter add the histogram before each reset.
var addingFunctions = []string{"sum_over_time", "avg_over_time", "rate", "increase", "delta", "irate", "idelta"}

// bucketRun is the buckets from one index up to, but not including, another.
type bucketRun struct {
	// kind tells their schema and their sign.
	kind, from, to int64
}

// bucketSet is the buckets that any of some histograms has.
type bucketSet struct {
	runs []bucketRun
	// merged is how many runs there were after the last merge.
	merged int
}

func (s *bucketSet) addRows(samples *rows.Samples) {
	var last string
	for _, encoded := range samples.Extras {
		if layout := rows.HistogramLayout(encoded); layout != "" && layout != last {
			if extra, err := rows.DecodeExtra(encoded); err == nil {
				s.add(asFloat(extra, nil))
			}
			last = layout
		}
	}
}

func (s *bucketSet) add(h *histogram.FloatHistogram) {
	for side, spans := range [...][]histogram.Span{h.PositiveSpans, h.NegativeSpans} {
		var at int64
		for _, span := range spans {
			from := at + int64(span.Offset)
			at = from + int64(span.Length)
			s.runs = append(s.runs, bucketRun{2*int64(h.Schema) + int64(side), from, at})
		}
	}
	s.tidy()
}

func (s *bucketSet) addSet(other *bucketSet) {
	s.runs = append(s.runs, other.runs...)
	s.tidy()
}

func (s *bucketSet) tidy() {
	if len(s.runs) > 2*s.merged+1024 {
		s.merge()
	}
}

func (s *bucketSet) merge() {
	slices.SortFunc(s.runs, func(a, b bucketRun) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.from, b.from)) })
	kept := s.runs[:0]
	for _, r := range s.runs {
		if last := len(kept) - 1; last >= 0 && kept[last].kind == r.kind && r.from <= kept[last].to {
			kept[last].to = max(kept[last].to, r.to)
		} else {
			kept = append(kept, r)
		}
	}
	s.runs, s.merged = kept, len(kept)
}

// bytes returns the memory of the spans and counts of a histogram that has them all.
func (s *bucketSet) bytes() (bytes float64) {
	const countBytes, spanBytes = 8, 8
	s.merge()
	for _, r := range s.runs {
		bytes += spanBytes + countBytes*float64(r.to-r.from)
	}
	return 1.25 * bytes // its slices are rounded up
}

// noteHistograms sizes the histograms of a series, which are those of some rows, and adds their buckets to those of its selection.
func (s *series) noteHistograms(selection *bucketSet, all ...*rows.Samples) {
	var buckets bucketSet
	for _, samples := range all {
		s.histogramBytes = max(s.histogramBytes, histogramBytes(samples))
		buckets.addRows(samples)
	}
	s.allBucketsBytes = buckets.bytes()
	selection.addSet(&buckets)
}

// histogramBytes returns the memory of the largest histogram among some rows, decoded, or 0.
func histogramBytes(s *rows.Samples) float64 {
	if len(s.Extras) == 0 {
		return 0
	}
	longest := slices.MaxFunc(s.Extras, func(a, b string) int { return len(a) - len(b) })
	extra, err := rows.DecodeExtra(longest)
	if err != nil || !rows.IsHistogram(longest) {
		return 0
	}
	return 1.25 * float64(asFloat(extra, nil).Size()) // its slices are rounded up
}

// trimmedBytes returns the memory of a histogram that the engine has made, having freed its spare room.
// The engine drops empty buckets in place, so a quiet series' rate has room for many times those that it counts.
func trimmedBytes(h *histogram.FloatHistogram) int64 {
	h.PositiveSpans, h.PositiveBuckets = trimmed(h.PositiveSpans), trimmed(h.PositiveBuckets)
	h.NegativeSpans, h.NegativeBuckets = trimmed(h.NegativeSpans), trimmed(h.NegativeBuckets)
	return int64(h.Size())
}

func trimmed[T any](s []T) []T {
	if cap(s) == len(s) {
		return s
	}
	return append(make([]T, 0, len(s)), s...)
}
