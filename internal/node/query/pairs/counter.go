package pairs

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Twins' counters disagree where the agents' clocks do, where a scrape was slow, and where each agent counts
// for itself. A switch between them must then look like neither a reset nor a leap.

// maxLag is how many of a twin's histograms may be passed over while it catches up with the other's.
const maxLag = 3

// counter returns the rows of runs, each run's values shifted so that it goes on where the one before it ended.
func (sp *span) counter(runs []run) (chosen rows.Samples) {
	var shift, last float64 // last is the latest value as it is stored
	for n, r := range runs {
		s := sp.live[r.twin]
		if end := chosen.Len() - 1; n > 0 && rows.IsHistogram(chosen.Extra(end)) {
			r.from += lag(chosen.Extra(end), s, r)
			shift = 0
		} else if n > 0 {
			last, shift = level(s, r.from, chosen.Times[end], last), shift+last
			if shift -= last; math.IsNaN(shift) || math.IsInf(shift, 0) {
				shift = 0
			}
		}
		begin, part := chosen.Len(), slice(s, r.from, r.to)
		chosen.AppendAll(&part)
		for i, bits := range part.Values {
			v := math.Float64frombits(bits)
			if v < last || shift != 0 && rows.IsHistogram(part.Extra(i)) {
				shift = 0 // after a true reset, a counter counts from zero
			}
			if last = v; shift != 0 {
				chosen.Values[begin+i] = math.Float64bits(v + shift)
			}
		}
	}
	return chosen
}

// level returns what a twin's counter stood at when the other's, at time t, stood at v. The twin takes over at row i.
// If the twin's rows allow it, that is v itself.
func level(s *rows.Samples, i int, t int64, v float64) float64 {
	after := math.Float64frombits(s.Values[i])
	j := max(firstAfter(s.Times, t)-1, 0)
	if j == i {
		// Nothing shows whether the twin was reset. One that was is nearer to zero than to v.
		if after < v && after > v/2 {
			return after
		}
		return v
	}
	before := math.Float64frombits(s.Values[j])
	for k := j; k < i; k++ {
		if math.Float64frombits(s.Values[k+1]) < math.Float64frombits(s.Values[k]) {
			return v
		}
	}
	if v <= after && (before <= v || s.Times[j] > t && before-v <= 2*(after-before)) {
		return v
	}
	return before + (after-before)*float64(t-s.Times[j])/float64(s.Times[i]-s.Times[j])
}

// lag returns how many of a run's first histograms are behind the last chosen one, if the twin then catches up.
func lag(last string, s *rows.Samples, r run) int {
	ahead := decode(last)
	var previous *histogram.FloatHistogram
	if r.from > 0 {
		previous = decode(s.Extra(r.from - 1))
	}
	for i := r.from; ahead != nil && i-r.from <= maxLag; i++ {
		if i == r.to {
			return i - r.from
		}
		h := decode(s.Extra(i))
		if h == nil || previous != nil && h.DetectReset(previous) {
			return 0
		}
		if !h.DetectReset(ahead) {
			return i - r.from
		}
		previous = h
	}
	return 0
}

// decode returns a row's histogram, or nil if it has none that is a counter. Its sender's hint spoke of another neighbour.
func decode(encoded string) *histogram.FloatHistogram {
	extra, err := rows.DecodeExtra(encoded)
	h := extra.FloatHistogram
	if extra.Histogram != nil {
		h = extra.Histogram.ToFloat(nil)
	}
	if err != nil || h == nil || h.CounterResetHint == histogram.GaugeType {
		return nil
	}
	h.CounterResetHint = histogram.UnknownCounterReset
	return h
}

// TakesCounter reports whether a function of PromQL takes a fall for a reset.
func TakesCounter(function string) bool {
	return function == "rate" || function == "increase" || function == "irate" || function == "resets"
}
