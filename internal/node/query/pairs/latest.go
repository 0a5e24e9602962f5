package pairs

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// Row is a row of one twin.
type Row struct {
	Time  int64
	Value uint64
	Extra string
	// Hint says whether a histogram is a reset within its twin.
	Hint histogram.CounterResetHint
}

// Latest returns the row that an instant selector sees at the end of a window, if there is one. A later window never has an
// older one. A stale marker speaks only for its own twin, since the other's rows may merely be late.
func (j *Joined) Latest(after, until int64) (_ Row, found bool) {
	j.enter(after, until)
	r, alive := j.latest()
	if !alive {
		return Row{}, false
	}
	return Row{r.last(), r.live.Values[r.from], r.live.Extra(r.from), r.at(r.from).hint()}, true
}

// latest returns the last row of the first twin that has the series, and that no other is two rows ahead of.
// The last value of a twin with a marker may have been shown, so it stands until such a twin has one as new.
func (j *Joined) latest() (newest run, alive bool) {
	for i := range j.twins {
		if tw := &j.twins[i]; tw.from < tw.to && tw.hasEnded() && (newest.twin == nil || tw.time(tw.to-1) > newest.last()) {
			newest = run{tw, tw.to - 1, tw.to}
		}
	}
	for i := range j.twins {
		tw := &j.twins[i]
		if tw.from == tw.to || tw.hasEnded() {
			continue
		}
		alive = true
		if t := tw.time(tw.to - 1); (newest.twin == nil || t >= newest.last()) && !j.hasTwoRows(t, math.MaxInt64) {
			return run{tw, tw.to - 1, tw.to}, true
		}
	}
	return newest, alive
}

// hasEnded reports whether a twin's last row in the current window is a stale marker. It must have a row there.
func (tw *twin) hasEnded() bool {
	return tw.all != tw.live && tw.all.Values[firstAfter(tw.all.Times, tw.joined.until)-1] == value.StaleNaN
}

// hasTwoRows reports whether any twin has two rows in the current window after one time and before another.
func (j *Joined) hasTwoRows(after, before int64) bool {
	return j.fullest(stretch{after: after, before: min(before, j.until+1)}).len() >= 2
}

// lastStep returns the last two rows of the first twin such that no other has two between or after them.
func (j *Joined) lastStep() run {
	for i := range j.twins {
		tw := &j.twins[i]
		if r := (run{tw, tw.to - 2, tw.to}); r.from >= tw.from && !j.hasTwoRows(r.first(), r.last()) && !j.hasTwoRows(r.last(), math.MaxInt64) {
			return r
		}
	}
	return run{}
}

// Around returns the window in which a smoothed instant selector finds its value at a time. It is that of the first twin whose
// rows around that time have no two of another between them, or else of the one with the latest row up to it.
func (j *Joined) Around(t, after, until int64) promql.Series {
	j.enter(after, until)
	var chosen run
	newest := int64(math.MinInt64)
	for i := range j.twins {
		tw := &j.twins[i]
		next, before := min(firstAfter(tw.live.Times, t), tw.to), int64(math.MaxInt64)
		if next <= tw.from {
			continue
		} else if next < tw.to {
			before = tw.time(next)
		}
		if last := tw.time(next - 1); !j.hasTwoRows(last, before) {
			chosen = tw.whole()
			break
		} else if last > newest {
			chosen, newest = tw.whole(), last
		}
	}
	j.points.Floats, j.points.Histograms = j.points.Floats[:0], j.points.Histograms[:0]
	j.addStored(chosen)
	return j.points
}
