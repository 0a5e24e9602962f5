package pairs

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
)

// Twins' counters disagree where the agents' clocks do, where a scrape was slow, and where each agent counts for
// itself. So a window is taken from one twin if it can be. Otherwise each twin goes on where the one before it ended.

// point is a counter at one time.
type point struct {
	t int64
	amount
}

// addCounter adds the points of the current window, for a function that takes a fall for a reset.
// One that extrapolates measures from the first to the last, and carries that on to the window's edges.
func (j *Joined) addCounter(extrapolates bool) {
	j.counting = true
	defer func() { j.counting = false }()
	choose := j.filled
	if extrapolates {
		choose = func(leader *twin) []run { return j.toEdges(j.filled(leader)) }
	}
	if tw := j.soleWitness(choose); tw != nil {
		j.addRun(tw.whole())
		return
	}
	j.levelled = j.levelled[:0]
	var previous run
	var reached amount
	// Floats go straight to the result, in a fraction of the time.
	floats := !slices.ContainsFunc(j.twins, func(tw twin) bool { return !tw.hasOnlyFloats() })
	for _, r := range choose(nil) {
		level, hint := r.at(r.from), histogram.UnknownCounterReset
		if previous.twin != nil {
			h := handover{joined: j, out: previous.twin, in: r.twin, last: previous.to - 1, first: r.from}
			h.slack = slackIntervals * j.intervalAt(r.time(r.from))
			if increase, plain := h.plainIncrease(); plain {
				level, hint = h.levelBy(reached, increase)
			} else if h.catchUp(); h.first < r.to {
				r.from = h.first
				level, hint = h.level(reached)
			} else {
				continue
			}
		}
		if previous = r; floats {
			j.points.Floats = r.appendFloats(j.points.Floats, level.f, hint != histogram.UnknownCounterReset)
			reached = amount{f: j.points.Floats[len(j.points.Floats)-1].F}
		} else {
			j.levelled = r.appendLevelled(j.levelled, level, hint)
			reached = j.levelled[len(j.levelled)-1].amount
		}
	}
	if extrapolates {
		j.points.Floats = thin(j, j.points.Floats, func(p promql.FPoint) point { return point{p.T, amount{f: p.F}} })
		j.levelled = thin(j, j.levelled, func(p point) point { return p })
	}
	for _, p := range j.levelled {
		j.add(p.t, p.amount)
	}
}

// reaches reports whether rate carries a point all the way to an edge, given the mean step between the points.
func reaches(toEdge, step int64) bool { return toEdge < step+step/10 }

// toEdges adds rows of the other twins where runs fall short of an edge of the window, however near those rows are.
func (j *Joined) toEdges(runs []run) []run {
	for i := range j.twins {
		tw := &j.twins[i]
		if tw.from == tw.to {
			continue
		}
		first, last := runs[0].time(runs[0].from), runs[len(runs)-1].time(runs[len(runs)-1].to-1)
		if interval := j.intervalAt(first); !reaches(first-j.after, interval) && reaches(tw.time(tw.from)-j.after, interval) {
			runs = slices.Insert(runs, 0, run{tw, tw.from, tw.firstAfter(first - 1)})
		}
		if interval := j.intervalAt(last); !reaches(j.until-last, interval) && reaches(j.until-tw.time(tw.to-1), interval) {
			runs = append(runs, run{tw, tw.firstAfter(last), tw.to})
		}
	}
	return runs
}

// thin drops points between the first and the last while the short steps at switches would make rate take
// the series to end within the window. Only those beside a reset matter to it.
func thin[P any](j *Joined, points []P, read func(P) point) []P {
	if len(points) < 3 {
		return points
	}
	first, last := read(points[0]).t, read(points[len(points)-1]).t
	stopsShort := func(toEdge, t int64) bool {
		return !reaches(toEdge, (last-first)/int64(len(points)-1)) && reaches(toEdge, j.intervalAt(t))
	}
	falls := func(i int) bool { return read(points[i]).fellFrom(read(points[i-1]).amount) }
	for i := len(points) - 2; i > 0 && (stopsShort(first-j.after, first) || stopsShort(j.until-last, last)); i-- {
		if !falls(i) && !falls(i+1) {
			points = slices.Delete(points, i, i+1)
		}
	}
	return points
}

// soleWitness returns the first twin that spans the window without a gap, or else the first to which the others add nothing.
func (j *Joined) soleWitness(choose func(leader *twin) []run) *twin {
	interval := j.intervalAt(j.after)
	for i := range j.twins {
		interval = min(interval, meanStep(j.twins[i].times()))
	}
	for i := range j.twins {
		if tw := &j.twins[i]; j.spans(tw.times(), interval) {
			return tw
		}
	}
	j.firstGapOnly = true
	defer func() { j.firstGapOnly = false }()
	for i := range j.twins {
		if tw := &j.twins[i]; tw.to-tw.from > 1 && len(choose(tw)) == 1 {
			return tw
		}
	}
	return nil
}

func meanStep(times []int64) int64 {
	if len(times) < 2 {
		return unknownInterval
	}
	return (times[len(times)-1] - times[0]) / int64(len(times)-1)
}

// spans reports whether times lack no scrape, and reach both edges of the window.
func (j *Joined) spans(times []int64, interval int64) bool {
	if len(times) < 2 || !reaches(max(times[0]-j.after, j.until-times[len(times)-1]), interval) {
		return false
	}
	return nextOverdue(times[1:], times[0], interval) == len(times)-1
}

// appendLevelled appends a run that is shifted to begin at a level, until its counter is reset. Without a hint it is not shifted.
func (r run) appendLevelled(points []point, level amount, hint histogram.CounterResetHint) []point {
	first, shifted := r.at(r.from), hint != histogram.UnknownCounterReset
	for i := r.from; i < r.to; i++ {
		v := r.at(i)
		switch {
		case !shifted:
		case i == r.from:
			v = level.hinted(hint)
		case r.falls(i):
			v, shifted = v.hinted(histogram.CounterReset), false
		default:
			v = level.plus(v.minus(first)).hinted(histogram.NotCounterReset)
		}
		points = append(points, point{r.time(i), v})
	}
	return points
}

// appendFloats is appendLevelled for a twin with no histogram.
func (r run) appendFloats(points []promql.FPoint, level float64, shifted bool) []promql.FPoint {
	times, values := r.live.Times[r.from:r.to], r.live.Values[r.from:r.to]
	points = slices.Grow(points, len(times))
	added, first := points[len(points):len(points)+len(times)], math.Float64frombits(values[0])
	previous := first
	for i, bits := range values {
		v := math.Float64frombits(bits)
		if shifted, previous = shifted && !(v < previous), v; shifted {
			v = level + (v - first)
		}
		added[i] = promql.FPoint{T: times[i], F: v}
	}
	return points[:len(points)+len(times)]
}
