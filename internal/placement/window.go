package placement

import "slices"

// MaxWindow is the largest Fleet.Window, and the first.
const MaxWindow = 256

// The least Fleet.Window, and how much it grows with each plan.
const minWindow, windowGain = 16, 4

const tookTooLong = "the move took too long"

// NextWindow returns the window for the plan after the one that gave steps. Moves that
// time out are a sign of overload, to which more moves would add, so they halve it.
func NextWindow(window int, steps []Step) int {
	if slices.ContainsFunc(steps, func(s Step) bool { return s.Why == tookTooLong }) {
		return max(window/2, minWindow)
	}
	return min(window+windowGain, MaxWindow)
}

// hasRoom reports whether a move that can wait may begin.
func (p *planner) hasRoom() bool { return p.moving < p.window }
