package pairs

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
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
	for _, r := range choose(nil) {
		level, hint := r.at(r.from), histogram.UnknownCounterReset
		if previous.twin != nil {
			h := handover{joined: j, out: previous.twin, in: r.twin, last: previous.to - 1, first: r.from}
			h.slack = slackIntervals * j.intervalAt(r.time(r.from))
			if h.catchUp(); h.first >= r.to {
				continue
			}
			r.from = h.first
			level, hint = h.level(j.levelled[len(j.levelled)-1].amount)
		}
		previous, j.levelled = r, r.appendLevelled(j.levelled, level, hint)
	}
	if extrapolates {
		j.thin()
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
func (j *Joined) thin() {
	points := j.levelled
	if len(points) < 3 {
		return
	}
	first, last := points[0].t, points[len(points)-1].t
	stopsShort := func(toEdge, t int64) bool {
		return !reaches(toEdge, (last-first)/int64(len(points)-1)) && reaches(toEdge, j.intervalAt(t))
	}
	for i := len(points) - 2; i > 0 && (stopsShort(first-j.after, first) || stopsShort(j.until-last, last)); i-- {
		if !points[i].fellFrom(points[i-1].amount) && !points[i+1].fellFrom(points[i].amount) {
			points = slices.Delete(points, i, i+1)
		}
	}
	j.levelled = points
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
	for ; len(times) > 1; times = times[1:] {
		if overdue(times[1]-times[0], interval) {
			return false
		}
	}
	return true
}

// appendLevelled appends a run that is shifted to begin at a level, until its counter is reset. Without a hint it is not shifted.
func (r run) appendLevelled(points []point, level amount, hint histogram.CounterResetHint) []point {
	first, shifted := r.at(r.from), hint != histogram.UnknownCounterReset
	if len(r.live.Extras) == 0 && level.h == nil {
		return r.appendLevelledFloats(points, level.f, shifted)
	}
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

// appendLevelledFloats is appendLevelled for a twin with no histogram, in a fraction of the time.
func (r run) appendLevelledFloats(points []point, level float64, shifted bool) []point {
	first := math.Float64frombits(r.live.Values[r.from])
	previous := first
	for i, bits := range r.live.Values[r.from:r.to] {
		v := math.Float64frombits(bits)
		if shifted, previous = shifted && !(v < previous), v; shifted {
			v = level + (v - first)
		}
		points = append(points, point{r.time(r.from + i), amount{f: v}})
	}
	return points
}
