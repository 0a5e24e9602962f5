package pairs

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Joined reads twins as one series, a window at a time. A window is the times after one, up to and including another.
// It is not safe for concurrent use.
type Joined struct {
	// WithoutBuckets says that only histograms' counts and sums are asked for.
	WithoutBuckets bool
	// MinTime is the earliest that a window shows. An earlier row only tells whether the next is a reset.
	MinTime int64
	// Unseen is set once a window has deserved ErrUnseen.
	Unseen bool

	twins []twin
	// after and until are the current window.
	after, until int64
	// runs cover it for a purpose, and step is the mean time between the rows of its fullest twin.
	runs    []run
	purpose purpose
	step    float64
	// points is the latest result of Points.
	points promql.Series
}

// Join returns settled twins as one series. It does not change their rows, and fails if PromQL cannot take them.
func (t Twins) Join() (*Joined, error) {
	j := &Joined{twins: make([]twin, len(t.Members)), MinTime: math.MinInt64 + 1}
	for i, s := range t.Members {
		j.twins[i] = twin{joined: j, all: s.Samples, live: withoutMarkers(s.Samples)}
		for row, encoded := range s.Extras {
			if !rows.IsHistogram(encoded) {
				continue
			}
			j.twins[i].histograms = true
			if _, err := rows.DecodeForQuery(encoded); err != nil {
				return nil, fmt.Errorf("%s at %d ms: %w", rows.DecodeLabels(s.Labels), s.Times[row], err)
			}
		}
	}
	return j, nil
}

// Times returns the times at which any twin has a value.
func (j *Joined) Times() (times []int64) {
	for _, tw := range j.twins {
		times = append(times, tw.live.Times[firstAfter(tw.live.Times, j.MinTime-1):]...)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// Forget frees what was kept for the next window.
func (j *Joined) Forget() {
	j.points, j.runs = promql.Series{}, nil
	for i := range j.twins {
		j.twins[i].kept = kept{}
	}
}

// enter makes a window the current one.
func (j *Joined) enter(after, until int64) {
	j.after, j.until = after, until
	for i := range j.twins {
		j.twins[i].enter(max(after, j.MinTime-1), until)
	}
}

// Rows returns the rows of a window, as they are stored.
func (j *Joined) Rows(after, until int64) *rows.Samples {
	j.enter(after, until)
	joined := new(rows.Samples)
	for _, r := range j.cover(purpose{}) {
		for i := r.from; i < r.to; i++ {
			joined.Append(r.time(i), r.live.Values[i], r.live.Extra(i))
		}
	}
	return joined
}

// Hints returns what each of the latest Rows says of a reset within its twin.
func (j *Joined) Hints() (hints []histogram.CounterResetHint) {
	for _, r := range j.runs {
		for i := r.from; i < r.to; i++ {
			if v := r.stored(i); v.h == nil || v.isGauge() {
				hints = append(hints, v.hint())
			} else {
				hints = append(hints, r.hint(i))
			}
		}
	}
	return hints
}

// purposes has the functions of PromQL that measure a change over many rows. The others see the stored values.
var purposes = map[string]purpose{
	"rate":                         {change: true, counter: true, whole: true},
	"increase":                     {change: true, counter: true, whole: true},
	"resets":                       {change: true, counter: true},
	"delta":                        {change: true, whole: true},
	"deriv":                        {change: true},
	"predict_linear":               {change: true},
	"double_exponential_smoothing": {change: true},
}

// Points returns a window as a function of PromQL is to see it. The result is valid until the next call.
func (j *Joined) Points(function string, after, until int64) promql.Series {
	return j.pointsOf(function, purposes[function], after, until)
}

// PointsAround is Points for an anchored or smoothed range. The window has the rows around that too.
func (j *Joined) PointsAround(function string, after, until int64) promql.Series {
	p := purposes[function]
	p.whole = false
	return j.pointsOf(function, p, after, until)
}

func (j *Joined) pointsOf(function string, p purpose, after, until int64) promql.Series {
	j.enter(after, until)
	j.points.Floats, j.points.Histograms = j.points.Floats[:0], j.points.Histograms[:0]
	switch function {
	case "last_over_time", "ts_of_last_over_time":
		last, _ := j.latest()
		j.addStored(last)
		return j.points
	case "irate", "idelta":
		j.addStored(j.lastStep())
		return j.points
	}
	switch runs := j.cover(p); {
	case len(runs) < 2 || !p.change:
		j.addStored(runs...)
	case function == "resets":
		j.addResets(runs)
	case p.whole:
		j.addExtrapolated(runs)
	default:
		j.addLevelled(runs)
	}
	if sign, ok := peakSigns[function]; ok {
		j.preferPeak(sign)
	}
	return j.points
}

func (j *Joined) addStored(runs ...run) {
	for _, r := range runs {
		if r.len() > 0 && !r.histograms {
			floats, values := slices.Grow(j.points.Floats, r.len()), r.live.Values[r.from:r.to]
			for i, t := range r.live.Times[r.from:r.to] {
				floats = append(floats, promql.FPoint{T: t, F: math.Float64frombits(values[i])})
			}
			j.points.Floats = floats
			continue
		}
		for i := r.from; i < r.to; i++ {
			j.add(r.time(i), r.at(i))
		}
	}
}

func (j *Joined) add(t int64, v amount) {
	if v.h == nil {
		j.points.Floats = append(j.points.Floats, promql.FPoint{T: t, F: v.f})
	} else {
		j.points.Histograms = append(j.points.Histograms, promql.HPoint{T: t, H: v.h})
	}
}

// peakSigns has the functions that look for the greatest or the least value. No repeat changes that, so every twin's rows count.
var peakSigns = map[string]float64{"max_over_time": 1, "ts_of_max_over_time": 1, "min_over_time": -1, "ts_of_min_over_time": -1}

// preferPeak replaces the window's floats with the latest peak of all twins, if that is beyond them. Otherwise the answer stays one twin's.
func (j *Joined) preferPeak(sign float64) {
	peak, found := promql.FPoint{F: math.NaN()}, false
	isBeyond := func(v float64) bool { return sign*v > sign*peak.F || math.IsNaN(peak.F) && !math.IsNaN(v) }
	for _, p := range j.points.Floats {
		if isBeyond(p.F) {
			peak = p
		}
	}
	for n := range j.twins {
		tw := &j.twins[n]
		for i := tw.from; i < tw.to; i++ {
			v := math.Float64frombits(tw.live.Values[i])
			if (isBeyond(v) || found && v == peak.F && tw.time(i) > peak.T) && !rows.IsHistogram(tw.live.Extra(i)) {
				peak, found = promql.FPoint{T: tw.time(i), F: v}, true
			}
		}
	}
	if found {
		j.points.Floats = append(j.points.Floats[:0], peak)
	}
}
