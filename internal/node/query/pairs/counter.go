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

// piece is a run that is shifted to begin at a level, until its counter is reset. Without a hint it is not shifted.
type piece struct {
	run
	level amount
	hint  histogram.CounterResetHint
	// shiftedTo is the first row that is not shifted, and end the point for the last row.
	shiftedTo int
	end       amount
	// floatFalls has the rows at which it is reset, if no twin has a histogram.
	floatFalls []int
}

// counter returns the pieces of the current window, for a function that takes a fall for a reset. One that extrapolates measures from
// the first point to the last, and carries that on to the window's edges. They are joined unless one twin saw the whole window.
func (j *Joined) counter(extrapolates bool) (_ []piece, joined bool) {
	j.counting = true
	defer func() { j.counting = false }()
	choose := j.filled
	if extrapolates {
		choose = func(leader *twin) []run { return j.toEdges(j.filled(leader)) }
	}
	j.pieces = j.pieces[:0]
	if tw := j.soleWitness(choose); tw != nil {
		j.addPiece(tw.whole(), amount{}, histogram.UnknownCounterReset)
		return j.pieces, false
	}
	j.passages.begin(j)
	for _, r := range choose(nil) {
		level, hint := amount{}, histogram.UnknownCounterReset
		if len(j.pieces) > 0 {
			previous := &j.pieces[len(j.pieces)-1]
			if p := j.passages.between(j, previous.run, r); p.plain {
				level, hint = p.levelBy(previous.end, p.increase)
			} else if p.catchUp(); p.first < r.to {
				r.from = p.first
				level, hint = p.level(previous.end)
			} else {
				continue
			}
		}
		j.addPiece(r, level, hint)
	}
	return j.pieces, true
}

func (j *Joined) addPiece(r run, level amount, hint histogram.CounterResetHint) {
	j.pieces = append(j.pieces, piece{run: r, level: level, hint: hint, shiftedTo: r.from})
	if p := &j.pieces[len(j.pieces)-1]; j.floats {
		p.finishFloats()
	} else {
		p.finish()
	}
}

// finish works out how far a piece is shifted, and where it ends.
func (p *piece) finish() {
	if p.hint != histogram.UnknownCounterReset {
		p.shiftedTo++
		for p.shiftedTo < p.to && !p.falls(p.shiftedTo) {
			p.shiftedTo++
		}
	}
	p.end = p.point(p.to - 1)
}

// addCounter adds the points of the current window. Unless they must all be exact, a histogram that PromQL only passes over is not shifted.
func (j *Joined) addCounter(extrapolates, exact bool) {
	pieces, joined := j.counter(extrapolates)
	thinning := extrapolates && joined && j.needsThinning(pieces)
	j.levelled = j.levelled[:0]
	for i := range pieces {
		switch p := &pieces[i]; {
		case j.floats || !joined && p.hasOnlyFloats():
			j.points.Floats = p.appendFloats(j.points.Floats)
		case exact || thinning:
			for row := p.from; row < p.to; row++ {
				j.levelled = append(j.levelled, point{p.time(row), p.point(row)})
			}
		default:
			j.addNeeded(p, i == len(pieces)-1)
		}
	}
	if thinning {
		j.points.Floats = thin(j, j.points.Floats, func(p promql.FPoint) point { return point{p.T, amount{f: p.F}} })
		j.levelled = thin(j, j.levelled, func(p point) point { return p })
	}
	for _, p := range j.levelled {
		j.add(p.t, p.amount)
	}
}

// addNeeded adds a piece's points. Of those that are no reset and come before none, rate and resets look only at the hint, and irate at the last two.
func (j *Joined) addNeeded(p *piece, last bool) {
	passable := p.shiftedTo == p.from || p.level.goesWith(p.at(p.from))
	for i := p.from; i < p.to; i++ {
		var h *histogram.FloatHistogram
		if passable && i > p.from && !p.hasOnlyFloats() {
			h = p.following(i)
		}
		switch shifted := i < p.shiftedTo; {
		case h != nil && shifted && i < p.shiftedTo-1 && (!last || i < p.to-2), h != nil && !shifted && p.decode(i).h.CounterResetHint != histogram.GaugeType:
			j.points.Histograms = append(j.points.Histograms, promql.HPoint{T: p.time(i), H: h})
		case i == p.to-1:
			j.add(p.time(i), p.end)
		default:
			j.add(p.time(i), p.point(i))
		}
	}
}

// extentOf returns the number of some pieces' rows, and the times of the first and the last.
func extentOf(pieces []piece) (count int, first, last int64) {
	for i := range pieces {
		count += pieces[i].to - pieces[i].from
	}
	end := &pieces[len(pieces)-1]
	return count, pieces[0].time(pieces[0].from), end.time(end.to - 1)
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

// stopsShort reports whether the short steps at switches would make rate take so many points to end within the window.
func (j *Joined) stopsShort(count int, first, last int64) bool {
	short := func(toEdge, t int64) bool {
		return !reaches(toEdge, (last-first)/int64(count-1)) && reaches(toEdge, j.intervalAt(t))
	}
	return count > 2 && (short(first-j.after, first) || short(j.until-last, last))
}

func (j *Joined) needsThinning(pieces []piece) bool {
	return len(pieces) > 0 && j.stopsShort(extentOf(pieces))
}

// thin drops points between the first and the last while they stop short. Only those beside a reset matter to rate.
func thin[P any](j *Joined, points []P, read func(P) point) []P {
	if len(points) == 0 {
		return points
	}
	first, last := read(points[0]).t, read(points[len(points)-1]).t
	falls := func(i int) bool { return read(points[i]).fellFrom(read(points[i-1]).amount) }
	for i := len(points) - 2; i > 0 && j.stopsShort(len(points), first, last); i-- {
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
		if tw := &j.twins[i]; tw.to-tw.from > 1 && j.lacksNoScrape(tw, interval) {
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

// lacksNoScrape reports whether a twin's rows have no gap, and reach both edges of the window. It must have one.
func (j *Joined) lacksNoScrape(tw *twin, interval int64) bool {
	return reaches(max(tw.view.first-j.after, j.until-tw.view.last), interval) && (tw.to-tw.from == 1 || !overdue(tw.longestStep(), interval))
}

// point returns the point for a row.
func (p *piece) point(i int) amount {
	switch v := p.at(i); {
	case i > p.shiftedTo || p.shiftedTo == p.from:
		return v
	case i == p.from:
		return p.level.hinted(p.hint)
	case i == p.shiftedTo:
		return v.hinted(histogram.CounterReset)
	case i == p.to-1:
		return p.level.plus(p.change(p.from, i)).hinted(histogram.NotCounterReset)
	default:
		return p.level.plus(v.minus(p.at(p.from))).hinted(histogram.NotCounterReset)
	}
}

// appendFloats appends the points of a twin with no histogram.
func (p *piece) appendFloats(points []promql.FPoint) []promql.FPoint {
	times, values := p.live.Times[p.from:p.to], p.live.Values[p.from:p.to]
	points = slices.Grow(points, len(times))
	added := points[len(points) : len(points)+len(times)]
	for i, bits := range values {
		added[i] = promql.FPoint{T: times[i], F: math.Float64frombits(bits)}
	}
	for i := p.from; i < p.shiftedTo; i++ {
		added[i-p.from].F = p.float(i)
	}
	return points[:len(points)+len(times)]
}
