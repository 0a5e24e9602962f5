package pairs

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// twin is one agent's rows. Indexes are those of its live rows.
type twin struct {
	joined *Joined
	// all has the stale markers too, and live does not.
	all, live  *rows.Samples
	histograms bool
	// from and to bound the rows of the current window.
	from, to int
	kept
}

// kept is what a twin keeps for the next window.
type kept struct {
	// decoded has the histograms that were needed of the rows from an index on.
	decoded     []*histogram.FloatHistogram
	decodedFrom int
	// allFalls has the rows that are resets, and allGaps those that end a gap which another twin fills. They are nil until needed.
	allFalls, allGaps []int
}

func withoutMarkers(s *rows.Samples) *rows.Samples {
	if !slices.Contains(s.Values, value.StaleNaN) {
		return s
	}
	live := new(rows.Samples)
	for i, v := range s.Values {
		if v != value.StaleNaN {
			live.Append(s.Times[i], v, s.Extra(i))
		}
	}
	return live
}

func (tw *twin) enter(after, until int64) {
	tw.from = firstAfter(tw.live.Times, after)
	tw.to = max(firstAfter(tw.live.Times, until), tw.from)
	if passed := tw.from - tw.decodedFrom; passed >= 0 && passed < len(tw.decoded) {
		clear(tw.decoded[:passed])
		tw.decoded = tw.decoded[passed:]
	} else {
		tw.decoded = nil
	}
	tw.decodedFrom = tw.from
}

func (tw *twin) time(i int) int64 { return tw.live.Times[i] }

// between returns the rows after one time and before another.
func (tw *twin) between(after, before int64) run {
	from := firstAfter(tw.live.Times, after)
	return run{tw, from, max(firstAfter(tw.live.Times, before-1), from)}
}

func (tw *twin) whole() run { return run{tw, tw.from, tw.to} }

// stored returns a row's value. A sender's hint about a reset is dropped, since it spoke of another neighbour.
func (tw *twin) stored(i int) amount {
	if !tw.histograms || !rows.IsHistogram(tw.live.Extra(i)) {
		return amount{f: math.Float64frombits(tw.live.Values[i])}
	}
	extra, _ := rows.DecodeForQuery(tw.live.Extra(i)) // Join has checked it
	v := amount{h: extra.FloatHistogram}
	if v.h == nil {
		v.h = extra.Histogram.ToFloat(nil)
	}
	if !v.isGauge() {
		v.h.CounterResetHint = histogram.UnknownCounterReset
	}
	return v
}

// at returns a row of the current window as the engine would get it from this twin alone. A histogram must not be changed.
func (tw *twin) at(i int) amount {
	if !tw.histograms || !rows.IsHistogram(tw.live.Extra(i)) {
		return tw.stored(i)
	}
	for len(tw.decoded) <= i-tw.decodedFrom {
		tw.decoded = append(tw.decoded, nil)
	}
	h := &tw.decoded[i-tw.decodedFrom]
	if *h == nil {
		v := tw.stored(i)
		if !v.isGauge() {
			v.h.CounterResetHint = tw.hint(i)
		}
		if tw.joined.WithoutBuckets {
			v = v.withoutBuckets()
		}
		*h = v.h
	}
	return amount{h: *h}
}

// hint returns what a counter's histogram says of a reset. The engine marks one as a reset only where it drops the buckets.
func (tw *twin) hint(i int) histogram.CounterResetHint {
	switch {
	case i == 0 || !rows.IsHistogram(tw.live.Extra(i-1)):
		return histogram.UnknownCounterReset
	case !tw.isFall(i):
		return histogram.NotCounterReset
	case tw.joined.WithoutBuckets && tw.time(i-1) >= tw.joined.MinTime:
		return histogram.CounterReset
	}
	return histogram.UnknownCounterReset
}

func (tw *twin) isFall(i int) bool { return len(run{tw, i - 1, i + 1}.falls()) > 0 }

// falls returns the rows, after its first, at which a run's counter is reset.
func (r run) falls() []int {
	if r.allFalls == nil {
		r.allFalls = []int{}
		var before amount
		for i := range r.live.Len() {
			now := r.stored(i)
			a, b := before, now
			if r.joined.WithoutBuckets && now.isGauge() { // the engine then has only their counts to go by
				a, b = a.withoutBuckets(), b.withoutBuckets()
			}
			if before = now; i > 0 && b.fellFrom(a) {
				r.allFalls = append(r.allFalls, i)
			}
		}
	}
	return r.inner(r.allFalls)
}

// firstAfter returns the index of the first time after t. Scrapes are regular, so the search begins where that is likely.
func firstAfter(times []int64, t int64) int {
	last := len(times) - 1
	if last < 0 || t < times[0] {
		return 0
	} else if t >= times[last] {
		return last + 1
	}
	low := min(int(float64(t-times[0])/float64(times[last]-times[0])*float64(last)), last-1)
	high := low + 1
	for reach := 1; times[low] > t; reach *= 2 {
		low, high = max(low-reach, 0), low
	}
	for reach := 1; times[high] <= t; reach *= 2 {
		low, high = high, min(high+reach, last)
	}
	i, _ := slices.BinarySearch(times[low+1:high], t+1)
	return low + 1 + i
}
