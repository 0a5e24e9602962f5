package pairs

import "slices"

// A window is covered by runs. The twin with the most rows gives the first. Each stretch of time that it leaves, before its
// rows, after them or in a gap, then goes to the twin with the most rows there, if those are more than phase and jitter explain.

// run is the rows of one twin, from one index up to, but not including, another.
type run struct {
	*twin
	from, to int
}

func (r run) len() int     { return r.to - r.from }
func (r run) first() int64 { return r.time(r.from) }
func (r run) last() int64  { return r.time(r.to - 1) }

// inner returns those of some sorted indexes that are a run's, but for its first.
func (r run) inner(indexes []int) []int {
	from, _ := slices.BinarySearch(indexes, r.from+1)
	to, _ := slices.BinarySearch(indexes, r.to)
	return indexes[from:max(from, to)]
}

// stretch is the times after one and before another. Each is that of a row which is taken, or lies just outside the window.
type stretch struct {
	after, before       int64
	afterRow, beforeRow bool
}

// gapBefore returns the stretch between a row and the one before it.
func (tw *twin) gapBefore(i int) stretch { return stretch{tw.time(i - 1), tw.time(i), true, true} }

// fullest returns the rows of the first twin that has the most in a stretch.
func (j *Joined) fullest(s stretch) (best run) {
	for i := range j.twins {
		if r := j.twins[i].between(s.after, s.before); r.len() > best.len() {
			best = r
		}
	}
	return best
}

// missed returns the rows of a run in a stretch that stand for scrapes which the rows around it lack, and whether there are at least two.
// The row that is nearest to those, if within a step, is the same scrape at another phase. Twins that are in phase can have one at each end.
func (r run) missed(s stretch) (_ run, enough bool) {
	if r.len() < 2 {
		return r, false
	}
	left, right := r.first()-s.after, s.before-r.last()
	firstStep, lastStep := r.time(r.from+1)-r.first(), r.last()-r.time(r.to-2)
	switch {
	case s.afterRow && s.beforeRow && 2*(left+right) < firstStep:
		r.from, r.to = r.from+1, r.to-1
	case s.afterRow && (!s.beforeRow || left <= right):
		if left < firstStep {
			r.from++
		}
	case right < lastStep:
		r.to--
	}
	return r, r.len() >= 2
}

// gaps returns the rows of a run before which another twin has scrapes that it missed.
func (r run) gaps() []int {
	if r.allGaps == nil {
		r.allGaps = []int{}
		for n := range r.joined.twins {
			other, times, next := &r.joined.twins[n], r.joined.twins[n].live.Times, 0
			for i := 1; other != r.twin && i < r.live.Len() && next+1 < len(times); i++ {
				for next < len(times) && times[next] <= r.time(i-1) {
					next++
				}
				if next+1 < len(times) && times[next+1] < r.time(i) {
					if _, enough := other.between(r.time(i-1), r.time(i)).missed(r.gapBefore(i)); enough {
						r.allGaps = append(r.allGaps, i)
					}
				}
			}
		}
		slices.Sort(r.allGaps)
		r.allGaps = slices.Compact(r.allGaps)
	}
	return r.inner(r.allGaps)
}

// purpose is what a window's runs are for.
type purpose struct {
	// change says that the rise or fall of the series is measured, and counter that a fall is a reset.
	change, counter bool
	// whole says that only the change over the whole window matters, and not when it came.
	whole bool
}

// cover returns the runs of the current window, in the order of time. They are valid until the next call.
func (j *Joined) cover(p purpose) []run {
	window := stretch{after: max(j.after, j.MinTime-1), before: j.until + 1}
	j.purpose, j.runs = p, j.runs[:0]
	switch r := j.fullest(window); r.len() {
	case 0:
	case 1:
		j.runs = append(j.runs, r)
	default:
		j.step = float64(r.last()-r.first()) / float64(r.len()-1)
		// A twin that spans the window knows the change exactly, however few its rows.
		for i := 0; p.whole && !j.spans(r) && i < len(j.twins); i++ {
			if other := j.twins[i].whole(); j.spans(other) {
				r = other
			}
		}
		j.take(r, window)
		for i := 1; p.whole && p.counter && i < len(j.runs); i++ {
			j.runs[i-1], j.runs[i] = j.quieter(j.runs[i-1], j.runs[i])
		}
	}
	return j.runs
}

// spans reports whether a run reaches both edges of the window.
func (j *Joined) spans(r run) bool {
	return r.len() > 1 && j.reaches(r.first()-j.after) && j.reaches(j.until-r.last())
}

// take adds a run of a stretch, and fills what it leaves.
func (j *Joined) take(r run, s stretch) {
	j.fill(stretch{s.after, r.first(), s.afterRow, true})
	for _, i := range r.gaps() {
		// A twin knows by how much the series changed across its own gap, unless a counter was reset there.
		if gap := r.gapBefore(i); !j.purpose.whole || j.purpose.counter && j.fallsIn(gap) {
			j.runs = append(j.runs, run{r.twin, r.from, i})
			j.fill(gap)
			r.from = i
		}
	}
	j.runs = append(j.runs, r)
	j.fill(stretch{r.last(), s.before, true, s.beforeRow})
}

// fill takes the fullest of the runs in a stretch that add to the rows beside it.
func (j *Joined) fill(s stretch) {
	var best, taken run
	for i := range j.twins {
		r := j.twins[i].between(s.after, s.before)
		if r.len() <= best.len() {
			continue
		}
		if missed, enough := r.missed(s); enough || j.goesBeyond(r, s) || j.purpose.change && j.mendsAnEdge(r, s) {
			best, taken = r, missed
		}
	}
	if j.purpose.change {
		taken = best // a step that it saw is better than a share of one
	}
	if taken.len() > 0 {
		j.take(taken, s)
	}
}

// goesBeyond reports whether a run at an edge of the window goes two steps further toward that than the rows beside its stretch.
func (j *Joined) goesBeyond(r run, s stretch) bool {
	return !s.afterRow && float64(s.before-r.first()) >= 2*j.step || !s.beforeRow && float64(r.last()-s.after) >= 2*j.step
}

// mendsAnEdge reports whether a run reaches an edge of the window that the rows beside its stretch do not.
func (j *Joined) mendsAnEdge(r run, s stretch) bool {
	return !s.afterRow && j.reaches(r.first()-j.after) && !j.reaches(s.before-j.after) ||
		!s.beforeRow && j.reaches(j.until-r.last()) && !j.reaches(j.until-s.after)
}

// reachSteps is how far PromQL carries a change beyond the first and the last row, in mean steps.
const reachSteps = 1.1

func (j *Joined) reaches(millis int64) bool { return float64(millis) < reachSteps*j.step }

// fallsIn reports whether any twin shows a reset that may have come in a stretch.
func (j *Joined) fallsIn(s stretch) bool {
	for i := range j.twins {
		r := j.twins[i].between(s.after, s.before)
		if r.from, r.to = max(r.from-1, r.twin.from), min(r.to+1, r.twin.to); len(r.falls()) > 0 {
			return true
		}
	}
	return false
}
