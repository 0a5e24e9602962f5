package pairs

// No twin has rows at both ends of a switch, unless they are in phase. So the change across it is a share of a longer step, and
// is wrong by up to all that a counter rose by in that step. Where the twins overlap, a switch is moved away from a burst.

// moves are the numbers of rows by which a switch may be later or earlier, in the order of preference.
var moves = []int{1, -1, 2, -2}

// spanningStep returns the shorter step in which one of two runs' twins spans the time between them.
func spanningStep(out, in run) (step run, seen bool) {
	if in.from > in.twin.from && in.time(in.from-1) <= out.last() {
		step = run{in.twin, in.from - 1, in.from + 1}
	}
	if own := (run{out.twin, out.to - 1, out.to + 1}); out.to < out.twin.to && own.last() >= in.first() &&
		(step.twin == nil || own.millis() < step.millis()) {
		step = own
	}
	return step, step.twin != nil
}

// acrossSwitch returns the change between two runs, as its share of the step that spans that time.
func acrossSwitch(out, in run) (share total, seen bool) {
	step, seen := spanningStep(out, in)
	if seen {
		share.addScaled(step.change(), float64(in.first()-out.last())/step.millis())
	}
	return share, seen
}

// rise returns the difference between a run's last row and its first.
func (r run) rise() float64 { return r.at(r.to-1).size() - r.at(r.from).size() }

// quieter returns two runs of a counter with their switch moved, if its step then rises by less than half as much. It passes no reset.
func (j *Joined) quieter(out, in run) (_, _ run) {
	step, seen := spanningStep(out, in)
	if !seen || out.twin == in.twin {
		return out, in
	}
	bestOut, bestIn, least := out, in, step.rise()
	for _, by := range moves {
		o, i, possible := moved(out, in, by)
		if !possible || j.fallsIn(stretch{after: min(out.last(), o.last()), before: max(in.first(), i.first())}) {
			continue
		}
		if step, seen := spanningStep(o, i); seen && 2*step.rise() < least {
			bestOut, bestIn, least = o, i, step.rise()
		}
	}
	return bestOut, bestIn
}

// moved returns two runs with some more rows of the first, or of the second if that number is negative. The other one must keep a row.
func moved(out, in run, by int) (_, _ run, possible bool) {
	switch {
	case by > 0 && out.to+by <= out.twin.to:
		out.to += by
		in.from = max(in.from, firstAfter(in.live.Times, out.last()))
	case by < 0 && in.from+by >= in.twin.from:
		in.from += by
		out.to = min(out.to, firstAfter(out.live.Times, in.first()-1))
	default:
		return out, in, false
	}
	return out, in, out.len() > 0 && in.len() > 0
}
