package pairs

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// Rise is all that rate and increase take from a window's points.
type Rise struct {
	Points              int
	FirstTime, LastTime int64
	// First is the value of the first point. Change is the last less that, plus the value before each fall, added in order.
	First, Change float64
}

// Rise returns that of the Points for rate, of twins with no histogram. It visits only the switches and the resets.
func (j *Joined) Rise(after, until int64) (rise Rise) {
	j.enter(after, until)
	pieces, joined := j.counter(true)
	if len(pieces) == 0 {
		return Rise{}
	}
	var last float64
	j.beforeFalls = j.beforeFalls[:0]
	step := func(from, to float64) {
		if to < from {
			j.beforeFalls = append(j.beforeFalls, from)
		}
	}
	rise.Points, rise.FirstTime, rise.LastTime = extentOf(pieces)
	if joined && j.needsThinning(pieces) {
		points := j.Points("rate", after, until).Floats
		for i := 1; i < len(points); i++ {
			step(points[i-1].F, points[i].F)
		}
		rise.Points, rise.First, last = len(points), points[0].F, points[len(points)-1].F
	} else {
		for i := range pieces {
			p := &pieces[i]
			if first := p.float(p.from); i == 0 {
				rise.First = first
			} else {
				step(last, first)
			}
			for _, fall := range p.floatFalls {
				step(p.float(fall-1), p.float(fall))
			}
			last = p.end.f
		}
	}
	rise.Change = last - rise.First
	for _, before := range j.beforeFalls {
		rise.Change += before
	}
	return rise
}

// float returns the point for a row of a twin with no histogram.
func (p *piece) float(i int) float64 {
	v := math.Float64frombits(p.live.Values[i])
	if i < p.shiftedTo {
		return p.level.f + (v - math.Float64frombits(p.live.Values[p.from]))
	}
	return v
}

// finishFloats is finish for twins with no histogram.
func (p *piece) finishFloats() {
	if !p.fallsKnown {
		p.fallsKnown = true
		for i, values := 1, p.live.Values; i < len(values); i++ {
			if math.Float64frombits(values[i]) < math.Float64frombits(values[i-1]) {
				p.allFalls = append(p.allFalls, i)
			}
		}
	}
	if len(p.allFalls) > 0 {
		from, _ := slices.BinarySearch(p.allFalls, p.from+1)
		to := from
		for to < len(p.allFalls) && p.allFalls[to] < p.to {
			to++
		}
		p.floatFalls = p.allFalls[from:to]
	}
	if p.hint != histogram.UnknownCounterReset {
		if p.shiftedTo = p.to; len(p.floatFalls) > 0 {
			p.shiftedTo = p.floatFalls[0]
		}
	}
	p.end = amount{f: p.float(p.to - 1)}
}
