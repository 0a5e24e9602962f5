package pairs

import "slices"

// A switch between twins makes a step of another length, which a function that measures a gauge's change would take for the scrapes' own.
// So, like a counter, its window is taken from one twin if it can be.

// addGauge adds the stored values of the current window, for such a function.
func (j *Joined) addGauge(function string) {
	choose := func(leader *twin) []run { return j.toEdges(j.filled(leader)) }
	if tw := j.soleWitness(choose); tw != nil {
		j.addRun(tw.whole())
		return
	}
	runs := choose(nil)
	if function == "idelta" && len(runs) > 0 {
		last := runs[len(runs)-1]
		if i := last.to - 1; i > last.twin.from && !overdue(last.time(i)-last.time(i-1), j.intervalAt(last.time(i))) {
			runs = []run{{last.twin, i - 1, i + 1}}
		}
	}
	for _, r := range runs {
		j.addRun(r)
	}
	if function != "delta" || len(runs) == 0 {
		return
	}
	// Only the ends matter to delta, and the number of points between them.
	last := runs[len(runs)-1]
	from, to := runs[0].time(runs[0].from), last.time(last.to-1)
	if len(j.points.Histograms) == 0 {
		j.points.Floats = dropInner(j, j.points.Floats, from, to)
	} else if len(j.points.Floats) == 0 {
		j.points.Histograms = dropInner(j, j.points.Histograms, from, to)
	}
}

// dropInner is thin for points among which no reset matters. They last from one time to another.
func dropInner[P any](j *Joined, points []P, first, last int64) []P {
	for j.stopsShort(len(points), first, last) {
		points = slices.Delete(points, len(points)-2, len(points)-1)
	}
	return points
}
