package pairs

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Joined reads twins as one series, a window at a time. A window is the times after one, up to and including another.
// It is not safe for concurrent use.
type Joined struct {
	// WithoutBuckets says that only histograms' counts and sums are asked for. The engine then tells a gauge's falls by its count.
	WithoutBuckets bool

	twins []twin
	// after and until are the current window.
	after, until int64
	// points is the latest result of Points.
	points promql.Series
	// levelled is scratch space for a counter that may have histograms.
	levelled []point
	// A long window has hundreds of switches, which the next one has too. These keep what was
	// worked out for those that lie so far within a window that its edges had no part in it.
	intervals map[int64]int64
	increases map[handover]amount
	// firstGapOnly ends a fill once it has added anything.
	firstGapOnly bool
	// counting says that the window is read as a counter.
	counting bool
}

// twin is one agent's rows.
type twin struct {
	joined *Joined
	// all has the stale markers too, and live does not.
	all, live *rows.Samples
	// from and to bound the live rows of the current window, and scrapes is all its rows.
	from, to int
	scrapes  rows.Samples
	// shortest is the least time between two of all its rows, or 0 until that is needed.
	shortest int64
	// decoded has the histograms that were needed of the live rows from an index on.
	decoded     []*histogram.FloatHistogram
	decodedFrom int
}

// Join returns settled twins as one series. It does not change their rows, and fails if PromQL cannot take them.
func (t Twins) Join() (*Joined, error) {
	j := &Joined{twins: make([]twin, len(t.Members))}
	for i, s := range t.Members {
		j.twins[i] = twin{joined: j, all: s.Samples, live: withoutMarkers(s.Samples)}
		for row, encoded := range s.Extras {
			if !rows.IsHistogram(encoded) {
				continue
			}
			if _, err := rows.DecodeForQuery(encoded); err != nil {
				return nil, fmt.Errorf("%s at %d ms: %w", rows.DecodeLabels(s.Labels), s.Times[row], err)
			}
		}
	}
	return j, nil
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

// Times returns the times at which any twin has a value.
func (j *Joined) Times() (times []int64) {
	for _, tw := range j.twins {
		times = append(times, tw.live.Times...)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// Forget frees what was kept for the next window.
func (j *Joined) Forget() {
	j.points, j.levelled, j.intervals, j.increases = promql.Series{}, nil, nil, nil
	for i := range j.twins {
		j.twins[i].decoded = nil
	}
}

// enter makes a window the current one.
func (j *Joined) enter(after, until int64) {
	j.after, j.until = after, until
	for i := range j.twins {
		tw := &j.twins[i]
		tw.from, tw.to = firstAfter(tw.live.Times, after), firstAfter(tw.live.Times, until)
		if tw.scrapes = slice(tw.live, tw.from, tw.to); tw.all != tw.live {
			tw.scrapes = slice(tw.all, firstAfter(tw.all.Times, after), firstAfter(tw.all.Times, until))
		}
		if passed := tw.from - tw.decodedFrom; passed >= 0 && passed < len(tw.decoded) {
			clear(tw.decoded[:passed])
			tw.decoded = tw.decoded[passed:]
		} else {
			tw.decoded = nil
		}
		tw.decodedFrom = tw.from
	}
}

// Rows returns the rows of a window, as they are stored.
func (j *Joined) Rows(after, until int64) *rows.Samples {
	j.enter(after, until)
	joined := new(rows.Samples)
	for _, r := range j.runs() {
		part := slice(r.live, r.from, r.to)
		joined.AppendAll(&part)
	}
	return joined
}

// Points returns a window as a function of PromQL is to see it. The result is valid until the next call.
func (j *Joined) Points(function string, after, until int64) promql.Series {
	return j.pointsOf(function, after, until, false)
}

// PointsAround is Points for an anchored or smoothed range. The window has the rows around that too, and nothing is extrapolated.
func (j *Joined) PointsAround(function string, after, until int64) promql.Series {
	return j.pointsOf(function, after, until, true)
}

func (j *Joined) pointsOf(function string, after, until int64, around bool) promql.Series {
	j.enter(after, until)
	j.points.Floats, j.points.Histograms = j.points.Floats[:0], j.points.Histograms[:0]
	switch function {
	case "rate", "increase":
		j.addCounter(!around)
	case "irate", "resets":
		j.addCounter(false)
	default:
		for _, r := range j.runs() {
			j.addRun(r)
		}
	}
	return j.points
}

func (j *Joined) addRun(r run) {
	if r.hasOnlyFloats() {
		j.points.Floats = r.appendFloats(j.points.Floats, 0, false)
		return
	}
	for i := r.from; i < r.to; i++ {
		j.add(r.time(i), r.at(i))
	}
}

func (j *Joined) add(t int64, v amount) {
	if v.h == nil {
		j.points.Floats = append(j.points.Floats, promql.FPoint{T: t, F: v.f})
	} else {
		j.points.Histograms = append(j.points.Histograms, promql.HPoint{T: t, H: v.h})
	}
}

// Row is a row of one twin.
type Row struct {
	Time  int64
	Value uint64
	Extra string
}

// Latest returns the row that an instant selector sees at the end of a window, if there is one. A stale
// marker speaks only for its own twin, since the other's rows may merely be late.
func (j *Joined) Latest(after, until int64) (latest Row, found bool) {
	j.enter(after, until)
	for i := range j.twins {
		s := &j.twins[i].scrapes
		last := s.Len() - 1
		if last < 0 || s.Values[last] == value.StaleNaN {
			continue
		}
		t := s.Times[last]
		if !found || t > latest.Time && goesBeyond(t-latest.Time, until-latest.Time, j.intervalAt(t)) {
			latest, found = Row{t, s.Values[last], s.Extra(last)}, true
		}
	}
	// A twin that has fallen silent keeps the series, but does not take it back behind the last value of one with a marker.
	for i := range j.twins {
		tw := &j.twins[i]
		if last := tw.to - 1; found && last >= tw.from && tw.time(last) > latest.Time && tw.scrapes.Values[tw.scrapes.Len()-1] == value.StaleNaN {
			latest = Row{tw.time(last), tw.live.Values[last], tw.live.Extra(last)}
		}
	}
	return latest, found
}

func (tw *twin) time(i int) int64 { return tw.live.Times[i] }

func (tw *twin) hasOnlyFloats() bool { return len(tw.live.Extras) == 0 }

// times returns those of the live rows in the current window.
func (tw *twin) times() []int64 { return tw.live.Times[tw.from:tw.to] }

// firstAfter returns the index of the current window's first live row after t, or else its end.
func (tw *twin) firstAfter(t int64) int { return tw.from + firstAfter(tw.times(), t) }

// at returns the value of a live row in the current window. A histogram must not be changed.
func (tw *twin) at(i int) amount {
	if tw.hasOnlyFloats() || !rows.IsHistogram(tw.live.Extras[i]) {
		return amount{f: math.Float64frombits(tw.live.Values[i])}
	}
	return amount{h: tw.histogram(i)}
}

func (tw *twin) histogram(i int) *histogram.FloatHistogram {
	for len(tw.decoded) <= i-tw.decodedFrom {
		tw.decoded = append(tw.decoded, nil)
	}
	h := &tw.decoded[i-tw.decodedFrom]
	if *h == nil {
		extra, _ := rows.DecodeForQuery(tw.live.Extra(i)) // Join has checked it
		if *h = extra.FloatHistogram; *h == nil {
			*h = extra.Histogram.ToFloat(nil)
		}
		if (*h).CounterResetHint != histogram.GaugeType {
			(*h).CounterResetHint = histogram.UnknownCounterReset // its sender's hint spoke of another neighbour
		} else if tw.joined.WithoutBuckets {
			*h = &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: (*h).Schema, Count: (*h).Count, Sum: (*h).Sum}
		}
	}
	return *h
}

func slice(s *rows.Samples, from, to int) rows.Samples {
	part := rows.Samples{Times: s.Times[from:to], Values: s.Values[from:to]}
	if len(s.Extras) > 0 {
		part.Extras = s.Extras[from:to]
	}
	return part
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
