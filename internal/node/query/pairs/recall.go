package pairs

import (
	"math"
	"slices"
)

// The next window of a graph has nearly the same rows, and a long one has hundreds of switches. So what was
// worked out for one window is taken over by the next, wherever the rows that decided it are the same in both.

// longRows is the number of rows from which that is worth while.
const longRows = 64

// span is the times from one up to, but not including, another.
type span struct{ from, to int64 }

var always = span{math.MinInt64, math.MaxInt64}

// view is the rows of one twin that a window has: those of all from one index up to another, and the times of the first and last live one.
type view struct {
	from, to        int
	first, last     int64
	hasLive, exists bool
}

// narrow leaves of a span the times around which a twin shows the same in two windows.
func (tw *twin) narrow(same span, a, b view) span {
	switch times := tw.all.Times; {
	case !a.exists:
		return span{}
	case a.from == b.from && a.to == b.to:
	case min(a.to-a.from, b.to-b.from) <= 2*nearbySteps || !a.hasLive || !b.hasLive:
		return span{}
	default:
		if a.from != b.from {
			same.from = max(same.from, times[max(a.from, b.from)+nearbySteps]+1, a.first, b.first)
		}
		if a.to != b.to {
			same.to = min(same.to, times[min(a.to, b.to)-1-nearbySteps], a.last, b.last)
		}
	}
	return same
}

// since returns the times at which the current window is like one of a number.
func (j *Joined) since(window int) span {
	switch window {
	case j.window:
		return always
	case j.window - 1:
		return j.same
	}
	return span{}
}

// patching is the patches that a spare twin had for all of a leader's rows in a window.
type patching struct {
	window         int
	spare          *twin
	counting       bool
	patches, older []patch
}

// recallPatches is findPatches for all of a leader's rows. The result is valid until it is next asked for.
func (j *Joined) recallPatches(leader, spare *twin, shortest int64) []patch {
	known, all := &leader.patching, leader.whole()
	same := j.since(known.window)
	// Rows from one up to another lie in the span, as does the row before each.
	from, to := all.from+1, all.to
	if same.from > leader.time(all.from) {
		from = leader.firstAfter(same.from-1) + 1
	}
	if same.to <= leader.time(all.to-1) {
		to = leader.firstAfter(same.to - 1)
	}
	patches := known.older[:0]
	if known.spare != spare || known.counting != j.counting || same.from >= same.to || from >= to {
		patches = j.findPatches(patches, all, all.from, leader.time(all.from), spare, shortest)
	} else {
		find := func(row int) int {
			i, _ := slices.BinarySearchFunc(known.patches, row, func(p patch, row int) int { return p.before - row })
			return i
		}
		patches = j.findPatches(patches, run{leader, all.from, from}, all.from, leader.time(all.from), spare, shortest)
		patches = append(patches, known.patches[find(from):find(to)]...)
		patches = j.findPatches(patches, all, to, leader.time(to-1), spare, shortest)
	}
	*known = patching{j.window, spare, j.counting, patches, known.patches}
	return patches
}

// passage is a handover, and its increase if that is plain.
type passage struct {
	handover
	increase amount
	plain    bool
}

// passages has those of a window in order, and those of an earlier one that are still to come.
type passages struct {
	window     int
	now, older []passage
	same       span
	next       int
}

func (p *passages) begin(j *Joined) {
	p.now, p.older, p.same, p.next, p.window = p.older[:0], p.now, j.since(p.window), 0, j.window
}

// between returns the passage from one run to the next. They are asked for in order.
func (p *passages) between(j *Joined, out, in run) *passage {
	at := in.time(in.from)
	for p.next < len(p.older) && p.older[p.next].in.time(p.older[p.next].first) < at {
		p.next++
	}
	h := handover{out: out.twin, in: in.twin, last: out.to - 1, first: in.from}
	if p.next < len(p.older) && p.same.from <= at && at < p.same.to {
		known := &p.older[p.next]
		if h.slack = known.slack; known.plain && known.handover == h && h.isInner() {
			p.now = append(p.now, *known)
			return &p.now[len(p.now)-1]
		}
	}
	h.slack = slackIntervals * j.intervalAt(at)
	increase, plain := h.plainIncrease()
	p.now = append(p.now, passage{h, increase, plain})
	return &p.now[len(p.now)-1]
}

// longestStep is a row that comes as long after the one before as any from one index up to another.
type longestStep struct{ row, from, to int }

// longestStep returns the longest time between two live rows of the current window, which has two or more.
func (tw *twin) longestStep() int64 {
	known := &tw.longest
	if tw.from < known.from || tw.to < known.to || known.row <= tw.from {
		*known = longestStep{tw.from + 1, tw.from, tw.from + 2}
	}
	times := tw.live.Times
	longest := times[known.row] - times[known.row-1]
	for i := known.to; i < tw.to; i++ {
		if step := times[i] - times[i-1]; step >= longest {
			known.row, longest = i, step
		}
	}
	known.from, known.to = tw.from, tw.to
	return longest
}
