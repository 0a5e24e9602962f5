package pairs

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

const (
	// unknownInterval is the scrape interval of a window in which no twin has two rows. No row is overdue by it.
	unknownInterval = math.MaxInt64 / 8
	// nearbySteps is how many steps between rows decide the interval at one place.
	nearbySteps = 5
	// mostIntervals is how many are kept before they are all dropped.
	mostIntervals = 1 << 16
)

// run is the live rows of one twin, from one index up to, but not including, another.
type run struct {
	*twin
	from, to int
}

func (tw *twin) whole() run { return run{tw, tw.from, tw.to} }

// runs returns the leader's rows in the current window, with their gaps filled by the others'. Each
// switch can cost half a row, so where many cost over one, a twin that needs fewer leads.
func (j *Joined) runs() []run {
	runs := j.filled(nil)
	for i := range j.twins {
		count := 0
		for _, r := range runs {
			count += r.to - r.from
		}
		if tw := &j.twins[i]; tw.to-tw.from > count+1 && (tw.to-tw.from > count+2 || !j.isComplete(runs)) {
			runs = j.filled(tw)
		}
	}
	return runs
}

// isComplete reports whether runs are of one twin that lacks no scrape. Jitter can still give another a row more at each edge.
func (j *Joined) isComplete(runs []run) bool {
	return len(runs) == 1 && j.lacksNoScrape(runs[0].twin, j.intervalAt(j.after))
}

// filled is runs with another leader, unless that is nil.
func (j *Joined) filled(leader *twin) (runs []run) {
	if leader != nil {
		runs = []run{leader.whole()}
	}
	shortest := j.shortestStep()
	for i := range j.twins {
		switch spare := &j.twins[i]; {
		case spare == leader || spare.from == spare.to:
		case len(runs) == 0:
			runs = []run{spare.whole()}
		default:
			runs = j.fill(runs, spare, shortest)
		}
	}
	return runs
}

// fill returns runs with their gaps filled by a further twin. Its rows keep half an interval away from
// those that were there, so a gap gets as many rows as it lacks. No interval is below shortest.
func (j *Joined) fill(runs []run, spare *twin, shortest int64) (filled []run) {
	add := func(r run) {
		if r.from < r.to {
			filled = append(filled, r)
		}
	}
	last := runs[0].time(runs[0].from)
	if interval := j.intervalAt(last); goesBeyond(last-spare.time(spare.from), last-j.after, interval) {
		add(run{spare, spare.from, spare.firstAfter(last - interval/2 - 1)})
	}
	for _, r := range runs {
		var patches []patch
		if len(runs) == 1 && r == r.whole() && r.to-r.from >= longRows {
			patches = j.recallPatches(r.twin, spare, shortest)
		} else {
			patches = j.findPatches(nil, r, r.from, last, spare, shortest)
		}
		if !j.firstGapOnly {
			filled = slices.Grow(filled, 2*len(patches)+4)
		}
		for _, p := range patches {
			add(run{r.twin, r.from, p.before})
			add(run{spare, p.from, p.to})
			if r.from = p.before; j.firstGapOnly {
				return filled
			}
		}
		add(r)
		last = r.time(r.to - 1)
	}
	if interval := j.intervalAt(last); goesBeyond(spare.time(spare.to-1)-last, j.until-last, interval) {
		add(run{spare, spare.firstAfter(last + interval/2), spare.to})
	}
	return filled
}

// patch is the rows of a spare twin, from one index up to another, that fill the gap before a row.
type patch struct{ before, from, to int }

// findPatches appends those for the rows of a run from an index on. The row before that is at the time last.
func (j *Joined) findPatches(patches []patch, r run, i int, last int64, spare *twin, shortest int64) []patch {
	for ; ; i++ {
		passed := nextOverdue(r.live.Times[i:r.to], last, shortest)
		if i += passed; passed > 0 {
			last = r.time(i - 1)
		}
		if i == r.to {
			return patches
		}
		t := r.time(i)
		if interval := j.intervalAt(t); overdue(t-last, interval) {
			p := patch{i, spare.firstAfter(last + interval/2), spare.firstAfter(t - max(interval/2, 1))}
			if p.from < p.to && spare.sawMissed(last, t, interval, j.counting && i > r.from && r.falls(i)) {
				patches = append(patches, p)
			}
		}
		last = t
	}
}

// sawMissed reports whether a twin shows that the series was there at a scrape which another lacks between two times. If not, it was
// gone for both, and rows near those times differ only by their phase. A restart that both saw is a time when it may have been gone.
func (tw *twin) sawMissed(last, next, interval int64, restarted bool) bool {
	i := tw.firstAfter(last + interval - 1)
	if i < tw.to && tw.time(i) <= next-interval {
		return true
	}
	return i > tw.from && i < tw.to && !overdue(tw.time(i)-tw.time(i-1), interval) && (!restarted || !tw.falls(i))
}

// overdue reports whether so long a time without a row means that a scrape is missing.
func overdue(silence, interval int64) bool { return silence > interval+interval/2 }

// goesBeyond reports whether a spare twin has scrapes beyond the first or last chosen row. It takes the distances from
// that row to the twin's furthest, and to the edge of the window. A tenth of an interval is allowed for jitter.
func goesBeyond(toSpare, toEdge, interval int64) bool {
	return toSpare >= interval-interval/10 && toEdge > interval+interval/10
}

// shortestStep returns a time that no two rows of one twin in the current window are nearer than.
func (j *Joined) shortestStep() int64 {
	shortest := int64(unknownInterval)
	for i := range j.twins {
		shortest = min(shortest, j.twins[i].shortestStep())
	}
	return shortest
}

// shortestStep goes by all the twin's rows if that is near enough, since it is then found only once.
func (tw *twin) shortestStep() int64 {
	if tw.shortest == 0 {
		tw.shortest = leastStep(tw.all.Times)
	}
	if !overdue(meanStep(tw.scrapes.Times), tw.shortest) {
		return tw.shortest
	}
	return leastStep(tw.scrapes.Times)
}

func leastStep(times []int64) int64 {
	least := int64(unknownInterval)
	for ; len(times) > 1; times = times[1:] {
		least = min(least, times[1]-times[0])
	}
	return least
}

// nextOverdue returns the index of the first time that is overdue after the one before it, or else their number.
func nextOverdue(times []int64, before, interval int64) int {
	for i, t := range times {
		if overdue(t-before, interval) {
			return i
		}
		before = t
	}
	return len(times)
}

// intervalAt estimates the scrape interval near a time in the current window.
func (j *Joined) intervalAt(t int64) int64 {
	inner := true
	for i := range j.twins {
		times := j.twins[i].scrapes.Times
		inner = inner && len(times) > 2*nearbySteps && times[nearbySteps] < t && t < times[len(times)-1-nearbySteps]
	}
	if inner {
		if interval, known := j.intervals[t]; known {
			return interval
		}
	}
	interval := int64(unknownInterval)
	for i := range j.twins {
		interval = min(interval, j.twins[i].usualStep(t))
	}
	if inner {
		if j.intervals == nil || len(j.intervals) >= mostIntervals {
			j.intervals = map[int64]int64{}
		}
		j.intervals[t] = interval
	}
	return interval
}

// usualStep returns the median step between the rows around a time. A stale marker is a scrape
// too, but the failed ones after it leave no row, so the step from it tells nothing.
func (tw *twin) usualStep(t int64) int64 {
	s := &tw.scrapes
	n := min(nearbySteps, s.Len()-1)
	from := min(max(firstAfter(s.Times, t-1)-nearbySteps/2-1, 0), s.Len()-1-n)
	steps := make([]int64, 0, nearbySteps)
	for i := from; i < from+n; i++ {
		if s.Values[i] != value.StaleNaN {
			steps = append(steps, s.Times[i+1]-s.Times[i])
		}
	}
	if len(steps) == 0 {
		return unknownInterval
	}
	slices.Sort(steps)
	return steps[(len(steps)-1)/2]
}
