package pairs

import (
	"cmp"
	"errors"
	"slices"
)

// Twins' values disagree where the agents' clocks do, where a scrape was slow, and where each agent counts for itself.
// So a change over several runs is added up from steps that each lie within one twin.

// bridgedMillis is the longest time between two twins over which the series is taken to have gone on. It is PromQL's default lookback.
const bridgedMillis = 5 * 60 * 1000

// ErrUnseen is the warning for a window with a time between two twins that neither saw, of any length.
var ErrUnseen = errors.New("replicas: one server's rows end before another's begin, so what the series rose or fell by " +
	"in that time is unknown; it is estimated for up to five minutes, and otherwise left out")

// change returns by how much the series rose from a run's first row to its last.
func (r run) change() (sum total) {
	from := r.from
	if r.joined.purpose.counter {
		for n, fall := range r.falls() {
			if n > 0 {
				sum.add(r.at(fall - 1))
			} else {
				sum = run{r.twin, r.from, fall}.change()
			}
			from = fall
		}
	}
	if r.len() > 1 {
		if sum.add(r.at(r.to - 1)); from == r.from {
			sum.add(r.at(from).times(-1))
		}
	}
	return sum
}

func (r run) millis() float64 { return float64(r.last() - r.first()) }

// measure returns the change that the twins saw over some runs, in how much time, and how much more time between them it is carried over.
func (j *Joined) measure(runs []run) (change total, seenMillis, unseenMillis float64) {
	for i, r := range runs {
		change.addScaled(r.change(), 1)
		if seenMillis += r.millis(); i == 0 {
			continue
		}
		if share, seen := acrossSwitch(runs[i-1], r); seen {
			change.addScaled(share, 1)
			seenMillis += float64(r.first() - runs[i-1].last())
		} else {
			unseenMillis += j.bridge(runs[i-1], r)
		}
	}
	return change, seenMillis, unseenMillis
}

// bridge returns how much of the time between two runs a change is carried over, if neither twin saw it. As at the
// edges of a window, that is all of a short time. Otherwise the series is taken to end and begin half a step beyond its rows.
func (j *Joined) bridge(out, in run) (millis float64) {
	j.Unseen = true
	if hole := in.first() - out.last(); hole <= bridgedMillis || j.reaches(hole/2) {
		return float64(hole)
	}
	return j.step
}

// extrapolate returns the change over the whole of a window of several runs. Its edges are treated as PromQL treats them.
func (j *Joined) extrapolate(runs []run) (whole total) {
	change, seen, unseen := j.measure(runs)
	toEdge := func(millis int64) float64 {
		if j.reaches(millis) {
			return float64(millis)
		}
		return j.step / 2
	}
	before, after := toEdge(runs[0].first()-j.after), toEdge(j.until-runs[len(runs)-1].last())
	if first := runs[0].at(runs[0].from).size(); j.purpose.counter && change.size() > 0 && first >= 0 {
		before = min(before, seen*(first/change.size())) // a counter was never below zero
	}
	whole.addScaled(change, (before+seen+unseen+after)/seen)
	return whole
}

// addExtrapolated adds a point at each edge of the window, so that PromQL has nothing left to extrapolate.
func (j *Joined) addExtrapolated(runs []run) {
	whole, last := j.extrapolate(runs), runs[len(runs)-1]
	if whole.mixed {
		j.addStored(runs...) // PromQL says why there is no result
		return
	}
	zero := amount{}
	if whole.h != nil {
		zero = whole.times(0)
	}
	j.add(j.after, zero.hintedLike(runs[0].at(runs[0].from)))
	j.add(j.until, whole.hintedLike(last.at(last.to-1)))
}

// addLevelled adds a point for each row, such that each run goes on from where the one before it ended.
func (j *Joined) addLevelled(runs []run) {
	change, seenMillis, _ := j.measure(runs)
	var level total
	level.add(runs[0].at(runs[0].from))
	for n, r := range runs {
		for i := r.from; i < r.to; i++ {
			if i > r.from {
				level.addScaled(run{r.twin, i - 1, i + 1}.change(), 1)
			} else if n > 0 {
				share, seen := acrossSwitch(runs[n-1], r)
				if !seen {
					share.addScaled(change, j.bridge(runs[n-1], r)/seenMillis)
				}
				level.addScaled(share, 1)
			}
			j.add(r.time(i), level.times(1).hintedLike(r.at(i)))
		}
	}
	if last, floats := runs[len(runs)-1], j.points.Floats; level.mixed {
		j.points.Floats, j.points.Histograms = floats[:0], j.points.Histograms[:0]
		j.addStored(runs...)
	} else if !j.purpose.counter { // a prediction starts from the value that a gauge has now
		for i := range floats {
			floats[i].F += last.at(last.to-1).f - level.f
		}
	}
}

// addResets adds points that fall once for each reset. A twin shows one as a step within which it came. Steps of different twins
// are of one reset if they overlap or, since clocks differ, are less than a step apart. So the count is at least any twin's own.
func (j *Joined) addResets(runs []run) {
	var steps, same []run
	for i := range j.twins {
		for _, fall := range j.twins[i].whole().falls() {
			steps = append(steps, run{&j.twins[i], fall - 1, fall + 1})
		}
	}
	slices.SortStableFunc(steps, func(a, b run) int { return cmp.Compare(a.last(), b.last()) })
	j.add(j.after, amount{})
	var level float64
	for _, s := range steps {
		if len(same) == 0 || float64(s.first()-same[0].last()) >= min(s.millis(), same[0].millis()) ||
			slices.ContainsFunc(same, func(other run) bool { return other.twin == s.twin }) {
			same, level = same[:0], level-1
			j.add(s.last(), amount{f: level})
		}
		same = append(same, s)
	}
	if last := runs[len(runs)-1].last(); len(same) == 0 || last > same[0].last() {
		j.add(last, amount{f: level})
	}
}

// Rise is all that rate and increase take from a window's points.
type Rise struct {
	Points              int
	FirstTime, LastTime int64
	// First is the value of the first point. Change is the last less that, plus the value before each fall, added in order.
	First, Change float64
}

// Rise returns that of the Points for rate, of twins with no histogram. It visits only the switches and the resets.
func (j *Joined) Rise(after, until int64) Rise {
	j.enter(after, until)
	runs := j.cover(purposes["rate"])
	if len(runs) == 0 {
		return Rise{}
	} else if len(runs) > 1 {
		return Rise{Points: 2, FirstTime: after, LastTime: until, Change: j.extrapolate(runs).f}
	}
	r := runs[0]
	rise := Rise{r.len(), r.first(), r.last(), r.at(r.from).f, r.at(r.to-1).f - r.at(r.from).f}
	for _, fall := range r.falls() {
		rise.Change += r.at(fall - 1).f
	}
	return rise
}
