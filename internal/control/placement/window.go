package placement

import "slices"

// MaxWindow is the largest Fleet.Window, and the first. It lets a lightly loaded zone move back at once,
// which costs the least: a node stores its records, reports them and surveys each partner
// once for all its shards, where a trickle has it do so for each.
const MaxWindow = 4096

const (
	minWindow = 16
	// windowGain: the window grows by 1/windowGain with each plan.
	windowGain = 8
	// Moves that bring bulk copying may fill only 1/share of the window.
	evictShare, balanceShare = 16, 64
)

const tookTooLong = "the move took too long"

// NextWindow returns the window for the plan after the one that gave steps. Moves that
// time out are a sign of overload, to which more moves would add, so they halve it.
func NextWindow(window int, steps []Step) int {
	if slices.ContainsFunc(steps, func(s Step) bool { return s.Why == tookTooLong }) {
		return max(window/2, minWindow)
	}
	return min(window+window/windowGain, MaxWindow)
}

// hasRoom reports whether a move that may use 1/share of the window can begin.
func (p *planner) hasRoom(share int) bool { return p.moving*share < p.window }
