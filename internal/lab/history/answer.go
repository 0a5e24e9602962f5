package history

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// wrong is the first thing found wrong with an answer.
type wrong struct {
	promise Promise
	detail  string
}

func wrongf(promise Promise, format string, args ...any) *wrong {
	return &wrong{promise, fmt.Sprintf(format, args...)}
}

func missing(id seriesID, r row) *wrong {
	return wrongf(NeverShort, "series %v lacks %v at %d, which %s said was saved at %v", id, r.value, r.Time, r.via, r.saved)
}

// point is a time and a value of an answer.
type point struct {
	time  int64
	value float64
}

// judge checks a successful read's answer against the rows that it may and must have.
func judge(run string, r *Read, rows map[seriesID][]row) *wrong {
	if r.Kind == JobNames || r.Kind == LabelNames {
		return judgeNames(run, r, rows)
	}
	got, w := identify(run, r, rows)
	switch {
	case w != nil:
		return w
	case r.Kind == Count || r.Kind == Sum:
		return judgeTotals(r, rows, got)
	}
	for id, rows := range rows {
		points, listed := got[id]
		switch r.Kind {
		case Export, Range:
			w = judgeRows(id, rows, points, r.Kind == Range)
		case Instant:
			w = judgeLatest(id, rows, points)
		case SeriesList:
			if i := slices.IndexFunc(rows, func(r row) bool { return r.due }); i >= 0 && !listed {
				w = missing(id, rows[i])
			}
		}
		if w != nil {
			return w
		}
	}
	return nil
}

// identify returns an answer's points by series. Each series must be one that the
// query selects, with exactly the labels that it should have.
func identify(run string, r *Read, rows map[seriesID][]row) (map[seriesID][]point, *wrong) {
	got, hasHistograms := map[seriesID][]point{}, map[int]bool{}
	for id, rows := range rows {
		hasHistograms[id.job] = rows[0].Histogram && r.Kind != Count && r.Kind != SeriesList
	}
	for _, s := range r.Series {
		// A label that is not a number fails the comparison below.
		job, _ := strconv.Atoi(s.Labels["job"])
		index, _ := strconv.Atoi(s.Labels["index"])
		id, want := seriesID{job, index}, labelsOf(run, job, index)
		_, selected := rows[id]
		switch {
		case r.ByJob: // judgeTotals finds a job that was not selected
			id.index, selected = wholeJob, true
			want = map[string]string{"job": want["job"]}
		case r.Kind == Count || r.Kind == Sum:
			delete(want, "__name__")
		}
		if !selected || !maps.Equal(s.Labels, want) {
			return nil, wrongf(NothingInvented, "the query selects no row that this tenant sent to %v", s.Labels)
		}
		if s.Histograms != hasHistograms[job] {
			return nil, wrongf(NothingInvented, "series %v has histograms for floats, or floats for histograms", id)
		}
		points, again := got[id]
		if again && r.Kind != Export { // which may spread a series over lines
			return nil, wrongf(NeverTwice, "series %v is listed twice", id)
		}
		for i, time := range s.Times {
			points = append(points, point{time, s.Values[i]})
		}
		got[id] = points
	}
	return got, nil
}

// judgeRows checks raw rows. PromQL sees one value at a time: the largest, as all are positive.
func judgeRows(id seriesID, rows []row, points []point, onePerTime bool) *wrong {
	seen, largest := make(map[point]bool, len(rows)), map[int64]float64{}
	for _, r := range rows {
		seen[point{r.Time, r.value}] = false
	}
	for _, p := range points {
		again, sent := seen[p]
		switch {
		case !sent:
			return wrongf(NothingInvented, "series %v has %v at %d, which was not sent or not asked for", id, p.value, p.time)
		case again, largest[p.time] != 0:
			return wrongf(NeverTwice, "series %v has time %d twice", id, p.time)
		case onePerTime:
			largest[p.time] = p.value
		}
		seen[p] = true
	}
	for _, r := range rows {
		if r.due && !seen[point{r.Time, r.value}] && largest[r.Time] < r.value {
			return missing(id, r)
		}
	}
	return nil
}

// judgeLatest checks an instant selector, whose value must be that of a row which no due row supersedes.
func judgeLatest(id seriesID, rows []row, points []point) *wrong {
	var shown point
	for _, p := range points {
		for _, r := range rows {
			if r.value == p.value {
				shown = point{r.Time, r.value}
			}
		}
		if shown.value == 0 {
			return wrongf(NothingInvented, "series %v has %v, which was not sent or not asked for", id, p.value)
		}
	}
	for _, r := range rows {
		if r.due && (r.Time > shown.time || r.Time == shown.time && r.value > shown.value) {
			return missing(id, r)
		}
	}
	return nil
}

// judgeTotals checks that each count or sum lies between that of the due rows and that of all.
// The two are equal unless a write is in flight or failed.
func judgeTotals(r *Read, rows map[seriesID][]row, got map[seriesID][]point) *wrong {
	type cell struct {
		id   seriesID
		time int64 // at which PromQL evaluates it
	}
	least, most, totals := map[cell]float64{}, map[cell]float64{}, map[cell]float64{}
	for id, rows := range rows {
		if r.ByJob {
			id.index = wholeJob
		}
		var low, high float64 // what the current timestamp has added
		for i, row := range rows {
			if i > 0 && row.Time != rows[i-1].Time {
				low, high = 0, 0
			}
			if r.Kind == Count {
				row.value = 1
			}
			c := cell{id, r.To - (r.To-row.Time)/r.window()*r.window() + r.Offset}
			if row.due && row.value > low {
				least[c], low = least[c]+row.value-low, row.value
			}
			if row.value > high {
				most[c], high = most[c]+row.value-high, row.value
			}
		}
	}
	for id, points := range got {
		for _, p := range points {
			c := cell{id, p.time}
			if totals[c] += p.value; totals[c] > most[c] {
				return wrongf(NeverTwice, "series %v has %v at %d, but all that was sent makes %v", id, totals[c], p.time, most[c])
			}
		}
	}
	for c, want := range least {
		if totals[c] < want {
			return wrongf(NeverShort, "series %v has %v at %d, but what was saved makes %v", c.id, totals[c], c.time, want)
		}
	}
	return nil
}

// judgeNames checks a label call.
func judgeNames(run string, r *Read, rows map[seriesID][]row) *wrong {
	listed, possible := map[string]bool{}, map[string]bool{}
	for _, name := range r.Names {
		if listed[name] {
			return wrongf(NeverTwice, "%q is listed twice", name)
		}
		listed[name] = true
	}
	labelNames := slices.Collect(maps.Keys(labelsOf(run, 0, 0)))
	for id, rows := range rows {
		names := labelNames
		if r.Kind == JobNames {
			names = []string{strconv.Itoa(id.job)}
		}
		due := slices.IndexFunc(rows, func(r row) bool { return r.due })
		for _, name := range names {
			if possible[name] = true; due >= 0 && !listed[name] {
				return missing(id, rows[due])
			}
		}
	}
	for _, name := range r.Names {
		if !possible[name] {
			return wrongf(NothingInvented, "%q is on no series that this tenant sent and the query selects", name)
		}
	}
	return nil
}
