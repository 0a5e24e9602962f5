package pairs

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// unknownInterval stands for the scrape interval where no twin has two rows. It is PromQL's lookback.
	unknownInterval = 5 * 60 * 1000
	// nearbySteps is how many steps between rows decide the interval at one place.
	nearbySteps = 5
)

// span is twins' rows over an unbroken stretch of time.
type span struct {
	Reading
	// all has each twin's rows, and live those that are not stale markers.
	all, live []*rows.Samples
}

// run is the live rows of one twin, from one index up to, but not including, another.
type run struct{ twin, from, to int }

func newSpan(twins []*rows.Samples, r Reading) *span {
	sp := &span{Reading: r, all: twins, live: slices.Clone(twins)}
	for i, s := range twins {
		if !slices.Contains(s.Values, value.StaleNaN) {
			continue
		}
		sp.live[i] = new(rows.Samples)
		for j, v := range s.Values {
			if v != value.StaleNaN {
				sp.live[i].Append(s.Times[j], v, s.Extra(j))
			}
		}
	}
	return sp
}

// appendTo appends the rows of the joined series.
func (sp *span) appendTo(joined *rows.Samples) {
	var runs []run
	for twin := range sp.live {
		runs = sp.fill(runs, twin)
	}
	var chosen rows.Samples
	if sp.Counter {
		chosen = sp.counter(runs)
	} else {
		for _, r := range runs {
			part := slice(sp.live[r.twin], r.from, r.to)
			chosen.AppendAll(&part)
		}
	}
	if ends := sp.ends(); ends.Len() > 0 {
		chosen.Merge(&ends)
		chosen.OnePerTime()
	}
	if joined.Len() == 0 {
		*joined = chosen
		return
	}
	joined.AppendAll(&chosen)
}

// fill returns runs with their gaps filled by a further twin. Its rows keep half an interval away from
// those that were there, so a gap gets as many rows as it lacks.
func (sp *span) fill(runs []run, twin int) (filled []run) {
	spare := sp.live[twin].Times
	if len(spare) == 0 {
		return runs
	}
	if len(runs) == 0 {
		return []run{{twin, 0, len(spare)}}
	}
	add := func(r run) {
		if r.from < r.to {
			filled = append(filled, r)
		}
	}
	var last int64
	next := 0 // the first spare row after last
	for n, r := range runs {
		times := sp.live[r.twin].Times
		for i := r.from; i < r.to; i++ {
			t := times[i]
			if next < len(spare) && spare[next] < t {
				interval := intervalAt(times, i, spare, next)
				gap := run{twin: twin}
				if n == 0 && i == r.from {
					if goesBeyond(t-spare[0], t-sp.MinTime, interval) {
						gap.to = firstAfter(spare, t-interval/2-1)
					}
				} else if overdue(t-last, interval) {
					gap.from, gap.to = firstAfter(spare, last+interval/2), firstAfter(spare, t-max(interval/2, 1))
				}
				if gap.from < gap.to {
					add(run{r.twin, r.from, i})
					add(gap)
					r.from = i
				}
			}
			for last = t; next < len(spare) && spare[next] <= t; {
				next++
			}
		}
		add(r)
	}
	r := runs[len(runs)-1]
	interval := intervalAt(sp.live[r.twin].Times, r.to-1, spare, next)
	if goesBeyond(spare[len(spare)-1]-last, sp.MaxTime-last, interval) {
		add(run{twin, firstAfter(spare, last+interval/2), len(spare)})
	}
	return filled
}

// overdue reports whether so long a time without a row means that a scrape is missing.
func overdue(silence, interval int64) bool { return silence > interval+interval/2 }

// goesBeyond reports whether a spare twin has scrapes beyond the first or last chosen row. It takes the distances from
// that row to the twin's furthest, and to the edge of what was read. A tenth of an interval is allowed for jitter.
func goesBeyond(toSpare, toEdge, interval int64) bool {
	return toSpare >= interval-interval/10 && toEdge > interval+interval/10
}

// intervalAt estimates the scrape interval near a row of each of two twins.
func intervalAt(a []int64, i int, b []int64, j int) int64 {
	switch {
	case len(a) < 2 && len(b) < 2:
		return unknownInterval
	case len(a) < 2:
		return usualStep(b, j)
	case len(b) < 2:
		return usualStep(a, i)
	}
	return min(usualStep(a, i), usualStep(b, j))
}

// usualStep returns the median step between the times around an index. There must be two times.
func usualStep(times []int64, i int) int64 {
	var steps [nearbySteps]int64
	n := min(nearbySteps, len(times)-1)
	from := min(max(i-nearbySteps/2-1, 0), len(times)-1-n)
	for k := range n {
		steps[k] = times[from+k+1] - times[from+k]
	}
	slices.Sort(steps[:n])
	return steps[(n-1)/2]
}

// ends returns the stale markers that end the joined series: those at which no twin still sees it.
func (sp *span) ends() (markers rows.Samples) {
	for twin, s := range sp.all {
		if s.Len() == sp.live[twin].Len() {
			continue
		}
		for i, v := range s.Values {
			if v == value.StaleNaN && !sp.seenAt(s.Times[i], twin) {
				markers.Append(s.Times[i], v, s.Extra(i))
			}
		}
	}
	markers.Normalize()
	return markers
}

// seenAt reports whether any twin was still being scraped when one of them got a stale marker.
func (sp *span) seenAt(t int64, marked int) bool {
	for twin, s := range sp.all {
		next := firstAfter(s.Times, t)
		if next == 0 || s.Values[next-1] == value.StaleNaN {
			continue
		}
		until := sp.MaxTime
		if next < s.Len() {
			until = s.Times[next]
		}
		own, other := sp.live[twin].Times, sp.live[marked].Times
		if !overdue(until-s.Times[next-1], intervalAt(own, firstAfter(own, t), other, firstAfter(other, t))) {
			return true
		}
	}
	return false
}
