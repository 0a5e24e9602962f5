package repair

import "time"

const (
	// The least time between two cuts for one partner grows by cutGapFactor with each, from firstCutGap
	// to lastCutGap. Each cut makes a part of every head, so a flapping link must cause few.
	firstCutGap, lastCutGap = 10 * time.Second, 10 * time.Minute
	cutGapFactor            = 8
	// steadyAfter is how long after a gap an outage must begin to be a new one, and not more of the same flapping.
	steadyAfter = 2 * time.Minute
)

// nextCutGap returns the gap that follows a cut, given the one before and the time since that cut.
func nextCutGap(last, sinceCut time.Duration) time.Duration {
	if last == 0 || sinceCut >= last+steadyAfter {
		return firstCutGap
	}
	return min(cutGapFactor*last, lastCutGap)
}
