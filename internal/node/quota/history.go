package quota

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A stored series may pass from one origin to another any number of times, but two may not take turns.
// Only the times of the rows decide which of those is happening. journal/relabelling.md has the cases.

const (
	// historyBytes is about what a history takes in its map, and runBytes what each of its runs does.
	historyBytes, runBytes = 80, 32
	// A history keeps keptRuns, and has up to maxRuns while one request is judged.
	keptRuns, maxRuns = 16, 64

	// A row goes on from the one before if it is late by no more than half a step, or by jitterMillis.
	jitterMillis = 2_000
	// An origin's rows may arrive so much later than another's of the same time.
	lagMillis = 10_000
	// unknownStepMillis stands for the step of an origin that has sent one row. Prometheus scrapes at least so often.
	unknownStepMillis = 120_000
	minStepMillis     = 1_000
	// maxPauseMillis is the most that a long refusal adds to the pause that it outlasts.
	maxPauseMillis = 300_000
)

// history is who has sent one stored series, and for which times.
type history struct {
	// runs is sorted by first. Those that are not refused never overlap, and neither do those of one origin.
	runs []run
	// step is the last that any origin has shown.
	step int32
	seen tick
}

// run is rows that one origin has sent without a pause, and that were all taken or all refused. Its times are Unix milliseconds.
type run struct {
	first, last int64
	origin      uint32
	// step is about the time between its origin's rows, or 0 if that is unknown.
	step    int32
	refused bool
	// ended says that no row is to follow, as after a stale marker.
	ended bool
}

// goesOn reports whether a row at t could be the run's next, given a step and the least slack.
func (r *run) goesOn(t int64, step int32, slack int64) bool {
	usual := int64(cmp.Or(step, unknownStepMillis))
	return !r.ended && t-r.last <= usual+max(usual/2, slack)
}

// staysRival reports whether a refused run's origin has only missed some scrapes by t. A failed one leaves a stale marker, so that does not count.
// It may miss about as many as were refused, so that a short overlap at a failover does not cost the failback a row.
func (r *run) staysRival(t int64, step int32) bool {
	usual := int64(cmp.Or(step, unknownStepMillis))
	return r.refused && t-r.last <= min(r.last-r.first, maxPauseMillis)+2*usual+max(usual/2, jitterMillis)
}

// stepAt returns the origin's step once it has a row at t. One pause, or one early row, changes it by no more than a factor of two.
func (r *run) stepAt(t int64) int32 {
	if r == nil {
		return 0
	}
	gap := t - r.last
	if r.step != 0 {
		gap = min(max(gap, int64(r.step)/2), int64(r.step)*2)
	}
	return int32(min(max(gap, minStepMillis), math.MaxInt32))
}

// judge takes or refuses the rows of some claims. A stale marker is refused if, after them all, the series is another origin's at its time.
func (h *history) judge(claims []claim, refuse func(row int)) {
	markers, guess := false, int32(0)
	if len(claims) > 1 {
		h.order(claims)
		guess = shortestStep(claims)
	}
	for _, c := range claims {
		for row := range c.each {
			if row.marker {
				markers = true
				h.end(c.origin, row.time)
			} else if !h.take(c.origin, row.time, guess) {
				refuse(row.number)
			}
		}
	}
	for i := 0; i < len(claims) && markers; i++ {
		for row := range claims[i].each {
			if _, holder := h.at(claims[i].origin, row.time); row.marker && holder != nil && holder.origin != claims[i].origin {
				refuse(row.number)
			}
		}
	}
	if cap(h.runs) > keptRuns {
		for len(h.runs) >= keptRuns {
			h.forgetOne(len(h.runs) - 1)
		}
		h.runs = append(make([]run, 0, keptRuns), h.runs...)
	}
}

// order puts all of an origin's claims together, and first those of the series' latest holder. So of two that overlap in one request, one is kept whole.
func (h *history) order(claims []claim) {
	place := map[uint32]int{}
	for i, c := range slices.Backward(claims) {
		place[c.origin] = i
	}
	if _, holder := h.at(0, math.MaxInt64); holder != nil {
		place[holder.origin] = -1
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return place[a.origin] - place[b.origin] })
}

// shortestStep returns the least time between two rows of one origin, or 0.
func shortestStep(ordered []claim) (step int32) {
	var before *run
	for _, c := range ordered {
		for row := range c.each {
			if before == nil {
				before = new(run)
			} else if next := before.stepAt(row.time); before.origin == c.origin && (step == 0 || next < step) {
				step = next
			}
			before.origin, before.last = c.origin, row.time
		}
	}
	return step
}

// at returns, of the runs that have begun by t, an origin's last one and the last that was taken.
func (h *history) at(origin uint32, t int64) (own, holder *run) {
	for i := 0; i < len(h.runs) && h.runs[i].first <= t; i++ {
		if h.runs[i].origin == origin {
			own = &h.runs[i]
		}
		if !h.runs[i].refused {
			holder = &h.runs[i]
		}
	}
	return own, holder
}

func (h *history) end(origin uint32, t int64) {
	if own, _ := h.at(origin, t); own != nil && t >= own.last {
		own.ended = true
	}
}

// take records a row, and reports whether it may be stored. One that is sent again meets the same fate.
// guess, if set, stands for the step of an origin that has sent one row.
func (h *history) take(origin uint32, t int64, guess int32) bool {
	own, holder := h.at(origin, t)
	if own != nil && t <= own.last {
		return !own.refused
	}
	refused := holder != nil && holder.origin != origin && (t <= holder.last || h.takesTurns(own, holder, t))
	step := own.stepAt(t)
	h.step = cmp.Or(step, h.step)
	if own != nil && refused && own.staysRival(t, cmp.Or(own.step, guess, holder.step)) {
		own.last, own.step, own.ended = t, step, false
		return false
	}
	if own != nil && own == holder && own.goesOn(t, cmp.Or(own.step, guess), jitterMillis) {
		own.last, own.step = t, step
		return true
	}
	if own != nil && own.refused {
		own.ended = true
	}
	h.insert(run{first: t, last: t, origin: origin, step: step, refused: refused})
	return !refused
}

// takesTurns reports whether a row that is later than the holder's last comes from beside it, and not from its successor.
// That is so while the holder may go on, if the row's origin or some other has been sending all along.
func (h *history) takesTurns(own, holder *run, t int64) bool {
	step := own.stepAt(t)
	if !holder.goesOn(t, min(cmp.Or(holder.step, step, h.step), cmp.Or(step, holder.step, h.step)), lagMillis) {
		return false
	}
	if own != nil {
		if usual := cmp.Or(own.step, holder.step, step); own.goesOn(t, usual, jitterMillis) || own.staysRival(t, usual) {
			return true
		}
	}
	return slices.ContainsFunc(h.runs, func(r run) bool {
		return r.refused && r.first <= t+lagMillis && r.goesOn(t, cmp.Or(r.step, holder.step, h.step), jitterMillis)
	})
}

func (h *history) insert(r run) {
	at := len(h.runs)
	for at > 0 && h.runs[at-1].first > r.first {
		at--
	}
	if h.runs = slices.Insert(h.runs, at, r); len(h.runs) >= maxRuns {
		h.forgetOne(at)
	}
}

// forgetOne spares one run, the holder at its start, and the last to be refused. It forgets one that is long before, or else the shortest
// pause of an origin, or else the latest run that it can. The earlier ones are kept so that, of many origins that take turns, some are known again.
func (h *history) forgetOne(spared int) {
	r := h.runs[spared]
	_, holder := h.at(r.origin, r.first)
	rival, past, paused, latest := -1, -1, -1, -1
	for i, old := range h.runs {
		if old.refused && !old.ended && (rival < 0 || old.last >= h.runs[rival].last) {
			rival = i
		}
	}
	pauseBefore := func(i int) int64 { return h.runs[i].first - h.runs[i-1].last }
	for i := range h.runs {
		old := &h.runs[i]
		if i == spared || i == rival || old == holder {
			continue
		}
		if latest = i; past < 0 && r.first-old.last > int64(ActiveFor/time.Millisecond) {
			past = i
		}
		if i > 0 && h.runs[i-1].origin == old.origin && h.runs[i-1].refused == old.refused && (paused < 0 || pauseBefore(i) < pauseBefore(paused)) {
			paused = i
		}
	}
	switch {
	case past >= 0:
		h.runs = slices.Delete(h.runs, past, past+1)
	case paused >= 0:
		h.runs[paused].first = h.runs[paused-1].first
		h.runs = slices.Delete(h.runs, paused-1, paused)
	default:
		h.runs = slices.Delete(h.runs, latest, latest+1)
	}
}
