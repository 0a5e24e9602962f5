package control

import "time"

// longestProbation is in units of Policy.StandInAfter. A node that has kept its shelves for that long starts afresh.
const longestProbation = 20

// returnee follows a node through its rebuilds. Each welcome makes its successors delete what they have copied,
// so one that has left again soon after the last must stay longer for the next. Only the active controller knows of it.
type returnee struct {
	givenUp bool
	// These are the uptimes at which it last got its shelves back, or zero, and at which it was last not back.
	welcomed, away time.Duration
	// probation is how long it must be back.
	probation time.Duration
}

// observe takes in whether the node is given up and whether it is back, and reports whether it has passed its probation.
func (r *returnee) observe(now, quiet, standInAfter time.Duration, givenUp, back bool) bool {
	longest := longestProbation * standInAfter
	switch stayed := max(now-quiet-r.welcomed, 0); {
	case givenUp == r.givenUp:
	case !givenUp:
		r.welcomed = now
	case r.welcomed > 0 && stayed < longest:
		r.probation = min(2*(r.probation+stayed), longest)
	default:
		r.probation = 0
	}
	if r.givenUp = givenUp; !givenUp || !back {
		r.away = now
		return false
	}
	return now-r.away >= r.probation
}
