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
	// floats says that none of them has a histogram.
	floats bool
	// after and until are the current window, and window its number. It is like the one before at the times in same.
	after, until int64
	window       int
	same         span
	// points is the latest result of Points.
	points promql.Series
	// Scratch space for a counter.
	pieces      []piece
	levelled    []point
	beforeFalls []float64
	// intervals has those at times so far within a window that its edges had no part in them.
	intervals map[int64]int64
	passages  passages
	// firstGapOnly ends a fill once it has added anything.
	firstGapOnly bool
	// counting says that the window is read as a counter.
	counting bool
}

// twin is one agent's rows.
type twin struct {
	joined *Joined
	// all has the stale markers too, and live does not.
	all, live  *rows.Samples
	histograms bool
	// from and to bound the live rows of the current window, and scrapes is all its rows.
	from, to int
	scrapes  rows.Samples
	view     view
	// shortest is the least time between two of all its rows, or 0 until that is needed.
	shortest int64
	kept
}

// kept is what a twin keeps for the next window.
type kept struct {
	// decoded has the histograms that were needed of the live rows from an index on.
	decoded     []decoded
	decodedFrom int
	// allFalls has the live rows at which a twin with no histogram is reset, if fallsKnown.
	allFalls   []int
	fallsKnown bool
	patching   patching
	longest    longestStep
}

// decoded is the histogram of a row.
type decoded struct {
	h *histogram.FloatHistogram
	// compared says that it has been compared with the row before. If it is no reset, following is h with a hint that says so.
	compared  bool
	following *histogram.FloatHistogram
	// change, if set, is h less the row at changeFrom.
	change     *histogram.FloatHistogram
	changeFrom int
}

// Join returns settled twins as one series. It does not change their rows, and fails if PromQL cannot take them.
func (t Twins) Join() (*Joined, error) {
	j := &Joined{twins: make([]twin, len(t.Members)), floats: true}
	for i, s := range t.Members {
		j.twins[i] = twin{joined: j, all: s.Samples, live: withoutMarkers(s.Samples)}
		for row, encoded := range s.Extras {
			if !rows.IsHistogram(encoded) {
				continue
			}
			j.floats, j.twins[i].histograms = false, true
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
	j.points, j.pieces, j.levelled, j.beforeFalls, j.intervals, j.passages = promql.Series{}, nil, nil, nil, nil, passages{}
	for i := range j.twins {
		j.twins[i].kept = kept{}
	}
}

// enter makes a window the current one.
func (j *Joined) enter(after, until int64) {
	j.after, j.until, j.window, j.same = after, until, j.window+1, always
	for i := range j.twins {
		tw := &j.twins[i]
		tw.from, tw.to = firstAfter(tw.live.Times, after), firstAfter(tw.live.Times, until)
		now := view{from: tw.from, to: tw.to, hasLive: tw.from < tw.to, exists: true}
		if tw.all != tw.live {
			now.from, now.to = firstAfter(tw.all.Times, after), firstAfter(tw.all.Times, until)
		}
		if now.hasLive {
			now.first, now.last = tw.time(tw.from), tw.time(tw.to-1)
		}
		j.same = tw.narrow(j.same, tw.view, now)
		tw.view, tw.scrapes = now, slice(tw.all, now.from, now.to)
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
		j.addCounter(!around, around)
	case "irate", "resets":
		j.addCounter(false, around)
	case "delta", "idelta", "deriv", "predict_linear":
		if !around {
			j.addGauge(function)
			break
		}
		fallthrough
	default:
		for _, r := range j.runs() {
			j.addRun(r)
		}
	}
	return j.points
}

func (j *Joined) addRun(r run) {
	if r.hasOnlyFloats() {
		j.points.Floats = (&piece{run: r}).appendFloats(j.points.Floats)
		return
	}
	for i := r.from; i < r.to; i++ {
		j.add(r.time(i), r.shown(i))
	}
}

// shown is at, but without buckets it also says whether a counter's histogram is a reset, as the engine does.
func (tw *twin) shown(i int) amount {
	v := tw.at(i)
	if !tw.joined.WithoutBuckets || v.h == nil || v.h.CounterResetHint == histogram.GaugeType || i == tw.from || tw.at(i-1).h == nil {
		return v
	}
	if h := tw.following(i); h != nil {
		return amount{h: h}
	}
	return v.hinted(histogram.CounterReset)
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

func (tw *twin) hasOnlyFloats() bool { return !tw.histograms }

// times returns those of the live rows in the current window.
func (tw *twin) times() []int64 { return tw.live.Times[tw.from:tw.to] }

// firstAfter returns the index of the current window's first live row after t, or else its end.
func (tw *twin) firstAfter(t int64) int { return tw.from + firstAfter(tw.times(), t) }

// at returns the value of a live row in the current window. A histogram must not be changed.
func (tw *twin) at(i int) amount {
	if tw.hasOnlyFloats() || !rows.IsHistogram(tw.live.Extra(i)) {
		return amount{f: math.Float64frombits(tw.live.Values[i])}
	}
	return amount{h: tw.decode(i).h}
}

// decode returns the histogram of a live row in the current window. It is valid until the next call.
func (tw *twin) decode(i int) *decoded {
	for len(tw.decoded) <= i-tw.decodedFrom {
		tw.decoded = append(tw.decoded, decoded{})
	}
	row := &tw.decoded[i-tw.decodedFrom]
	h := &row.h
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
	return row
}

// following returns a row's histogram with the hint that it is no reset, or nil if it is one or has none. The row before must be in the window.
func (tw *twin) following(i int) *histogram.FloatHistogram {
	if at := i - tw.decodedFrom; at < len(tw.decoded) && tw.decoded[at].compared {
		return tw.decoded[at].following
	}
	before, now := tw.at(i-1), tw.at(i)
	if now.h == nil {
		return nil
	}
	row := tw.decode(i)
	if row.compared = true; !now.fellFrom(before) {
		row.following = now.hinted(histogram.NotCounterReset).h
	}
	return row.following
}

// change returns a row's value less that of an earlier one. The next window is likely to ask for the same.
func (tw *twin) change(from, to int) amount {
	if tw.at(to).h == nil {
		return tw.at(to).minus(tw.at(from))
	}
	if row := tw.decode(to); row.change != nil && row.changeFrom == from {
		return amount{h: row.change}
	}
	change := tw.at(to).minus(tw.at(from))
	row := tw.decode(to)
	row.change, row.changeFrom = change.h, from
	return change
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
