package pairs

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// slackIntervals is how far apart two twins' rows of one moment may be, for their phases and their clocks.
const slackIntervals = 2

// burstShare, by its denominator, is how near twins of a counter that at times stands still must be to be taken for one.
const burstShare = 32

// handover is a switch between twins within a counter's window. What the counter did meanwhile is
// measured on the rows of one of them, since the difference between the two may be anything.
type handover struct {
	// last is the last row that is taken of the outgoing twin, and first the first of the incoming one.
	out, in     *twin
	last, first int
	// slack is slackIntervals in milliseconds.
	slack int64
}

// falls reports whether the counter is reset at a row of the current window, which is not its first.
func (tw *twin) falls(i int) bool {
	return (tw.hasOnlyFloats() || tw.following(i) == nil) && tw.at(i).fellFrom(tw.at(i-1))
}

// fallUpTo returns the latest reset at a row up to i that is later than t, or -1.
func (tw *twin) fallUpTo(i int, t int64) int {
	for ; i > tw.from && tw.time(i) > t; i-- {
		if tw.falls(i) {
			return i
		}
	}
	return -1
}

// fallAfter returns the first reset after row i that may have come before t, or -1.
func (tw *twin) fallAfter(i int, t int64) int {
	for ; i+1 < tw.to && tw.time(i) < t; i++ {
		if tw.falls(i + 1) {
			return i + 1
		}
	}
	return -1
}

// increase returns what was counted from one row to another.
func (tw *twin) increase(from, to int) amount {
	sum := tw.at(to).minus(tw.at(from))
	for i := from + 1; i <= to; i++ {
		if tw.falls(i) {
			sum = sum.plus(tw.at(i - 1))
		}
	}
	return sum
}

func (h *handover) times() (from, to int64) { return h.out.time(h.last), h.in.time(h.first) }

// catchUp passes over the incoming rows that are from before a reset which the outgoing twin has shown.
func (h *handover) catchUp() {
	from, to := h.times()
	shown, next := h.out.fallUpTo(h.last, from-h.slack), h.in.fallAfter(h.first, from+h.slack)
	if shown < 0 || next < 0 || to > from+h.slack || h.in.fallUpTo(h.first, h.out.time(shown-1)-h.slack) >= 0 {
		return
	}
	if before, after := h.out.at(shown-1).size(), h.out.at(h.last).size(); h.in.at(h.first).size() > (before+after)/2 {
		h.first = next
	}
}

// level returns the point for the incoming twin's first row, given the one before, and whether it follows a reset.
// If that is unknown, the point is the row itself.
func (h *handover) level(previous amount) (amount, histogram.CounterResetHint) {
	if since, ok := h.reset(); ok {
		return since, histogram.CounterReset
	}
	return h.levelBy(previous, h.increase())
}

// levelBy is level for a handover with no reset.
func (h *handover) levelBy(previous, increase amount) (amount, histogram.CounterResetHint) {
	stored, level := h.in.at(h.first), previous.plus(increase)
	if !level.goesWith(stored) || stored.h != nil && stored.h.CounterResetHint == histogram.GaugeType {
		return stored, histogram.UnknownCounterReset
	}
	return level, histogram.NotCounterReset
}

// isInner reports whether both twins have rows in the window far to either side.
func (h *handover) isInner() bool {
	from, to := h.times()
	return max(h.out.view.first, h.in.view.first) <= from-2*h.slack && min(h.out.view.last, h.in.view.last) > to+2*h.slack
}

// plainIncrease returns the increase of an inner handover that one twin saw, with no fall nearby. That is the same in each window.
func (h *handover) plainIncrease() (increase amount, plain bool) {
	from, _ := h.times()
	_, seenIn := h.incomingWitness()
	_, seenOut := h.outgoingWitness()
	if !h.isInner() || !seenIn && !seenOut || h.in.at(h.first).fellFrom(h.out.at(h.last)) || h.out.fallUpTo(h.last, from-h.slack) >= 0 {
		return amount{}, false
	}
	return h.increase(), true
}

// reset reports whether the counter was reset at the handover, and what it has counted since.
func (h *handover) reset() (since amount, _ bool) {
	from, to := h.times()
	old, now := h.out.at(h.last), h.in.at(h.first)
	if !now.fellFrom(old) {
		return now, false
	}
	if fall := h.out.fallAfter(h.last, to+h.slack); fall >= 0 && h.out.time(fall) <= to+h.slack && h.in.fallAfter(h.first, h.out.time(fall)+h.slack) < 0 {
		if most := h.out.at(min(max(fall, h.out.firstAfter(to-1)), h.out.to-1)); most.size() < now.size() {
			return most, true
		}
		return now, true
	}
	if fall := h.in.fallUpTo(h.first, from-h.slack); fall >= 0 && h.in.time(fall-1) >= from-2*h.slack {
		return now, !h.isShown(fall)
	}
	// Neither twin was watching. A counter that was reset is nearer to zero than to where it stood.
	_, seenIn := h.incomingWitness()
	_, seenOut := h.outgoingWitness()
	return now, !seenIn && !seenOut && now.size() < old.size()/2 && h.isLikely(now.size())
}

// isShown reports whether a reset of the incoming twin is among the outgoing one's points.
func (h *handover) isShown(fall int) bool {
	shown := h.out.fallUpTo(h.last, h.in.time(fall-1)-h.slack)
	if shown < 0 {
		return false
	}
	// In a row of resets, the incoming twin must not be one ahead.
	since := h.out.time(shown-1) - h.slack
	return h.in.fallUpTo(fall-1, since) < 0 || h.out.fallUpTo(shown-1, since-h.slack) >= 0
}

// incomingWitness returns the incoming twin's row from just before the handover, if it has one.
func (h *handover) incomingWitness() (row int, _ bool) {
	from, _ := h.times()
	row = h.in.firstAfter(from) - 1
	return row, row >= h.in.from && h.in.time(row) >= from-h.slack
}

// outgoingWitness returns the outgoing twin's row from just after the handover, if it has one.
func (h *handover) outgoingWitness() (row int, _ bool) {
	_, to := h.times()
	row = h.out.firstAfter(to - 1)
	return row, row < h.out.to && h.out.time(row) <= to+h.slack
}

// increase returns what was counted during the handover.
func (h *handover) increase() amount {
	from, to := h.times()
	old, now := h.out.at(h.last), h.in.at(h.first)
	apparent, rose := now.minus(old), !now.fellFrom(old)
	var witness run // from a row up to and including another
	if row, ok := h.incomingWitness(); ok {
		witness = run{h.in, row, h.first}
	} else if row, ok := h.outgoingWitness(); ok {
		witness = run{h.out, h.last, row}
	}
	switch {
	case witness.twin != nil:
		if rose && h.interleave() && apparent.size() <= witness.increase(witness.from, witness.to).size() {
			return apparent // twins that agree tell it exactly
		}
	case rose && h.isLikely(apparent.size()):
		return apparent
	// A short time that neither saw is taken to be like the next step, or the last, as at the edges of a window.
	case to-from <= h.slack && h.first+1 < h.in.to:
		witness = run{h.in, h.first, h.first + 1}
	case to-from <= h.slack && h.last > h.out.from:
		witness = run{h.out, h.last - 1, h.last}
	default:
		return now.times(0)
	}
	return witness.increase(witness.from, witness.to).times(float64(to-from) / float64(witness.time(witness.to)-witness.time(witness.from)))
}

// interleave reports whether both twins' rows around the handover, in the order of their times, could be of one counter.
// So they are if they have no more resets than those of one twin.
func (h *handover) interleave() bool {
	from, to := h.times()
	var merged []point
	resets := 0
	for _, tw := range [...]*twin{h.out, h.in} {
		own := 0
		for i := tw.firstAfter(from - 2*h.slack); i < tw.firstAfter(to+2*h.slack); i++ {
			if merged = append(merged, point{tw.time(i), tw.at(i)}); i > tw.from && tw.time(i-1) > from-2*h.slack && tw.falls(i) {
				own++
			}
		}
		resets = max(resets, own)
	}
	// Of two values at one time the larger goes first, so that they show as a fall.
	slices.SortFunc(merged, func(a, b point) int { return cmp.Or(cmp.Compare(a.t, b.t), cmp.Compare(b.size(), a.size())) })
	for i := 1; i < len(merged); i++ {
		if merged[i].fellFrom(merged[i-1].amount) {
			resets--
		}
	}
	return resets >= 0
}

// isLikely reports whether the counter can be taken to have counted so much during a handover that neither twin saw. That is so
// if the twins had the same count when both last saw it before, or first did after.
func (h *handover) isLikely(count float64) bool {
	from, to := h.times()
	agreed, before := h.in.liesOn(h.in.firstAfter(from)-1, h.out, h.last, h.slack)
	agree, after := h.out.liesOn(h.out.firstAfter(to-1), h.in, h.first, h.slack)
	return agreed || agree || count <= h.mostLikely(!before && !after)
}

// liesOn reports whether a row is in the window, and within what another twin counted around its time. That tells nothing
// if that twin has a reset between there and its row at the handover: any two counters agree just after a restart.
func (tw *twin) liesOn(i int, other *twin, atHandover int, slack int64) (lies, compared bool) {
	if i < tw.from || i >= tw.to {
		return false, false
	}
	low, high := other.firstAfter(tw.time(i)-slack), other.firstAfter(tw.time(i)+slack)-1
	if low > high {
		return false, false
	}
	lies = other.at(low).size() <= tw.at(i).size() && tw.at(i).size() <= other.at(high).size()
	return lies && other.fallUpTo(max(high, atHandover), other.time(min(low, atHandover))) < 0, true
}

// mostLikely returns the most that the counter is taken to have counted during a handover that neither twin
// saw: twice what the fastest step that either did see would give, or a small share if it moves in bursts
// and the twins could not be compared.
func (h *handover) mostLikely(mayBurst bool) (most float64) {
	from, to := h.times()
	for _, tw := range [...]*twin{h.out, h.in} {
		for i := tw.from + 1; i < tw.to; i++ {
			likely := 2 * (tw.at(i).size() - tw.at(i-1).size()) * float64(to-from) / float64(tw.time(i)-tw.time(i-1))
			if likely == 0 && mayBurst {
				likely = max(1, h.out.at(h.last).size()/burstShare)
			}
			if likely > most {
				most = likely
			}
		}
	}
	return most
}
