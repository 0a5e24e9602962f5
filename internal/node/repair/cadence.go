package repair

import "time"

const (
	// surveyGap is the least time between two surveys of one partner.
	surveyGap = 5 * time.Millisecond
	// Once surveyBurst have come in a row, the next come busyGap apart.
	surveyBurst = 20
	busyGap     = 100 * time.Millisecond
)

// cadence spaces the surveys of one partner. Each write that a node refuses calls for one, so a
// node with a full disk would otherwise survey its partners hundreds of times a second, to no end.
type cadence struct {
	// ended is the uptime at which the last survey did, and paidAt that at which a whole burst is allowed again.
	ended, paidAt time.Duration
}

// wait returns how long the next survey must be put off. New records cannot wait, since a move does.
func (c *cadence) wait(now time.Duration, newRecords bool) time.Duration {
	if newRecords {
		return c.ended + surveyGap - now
	}
	c.paidAt = max(c.paidAt, now) + busyGap
	return max(c.ended+surveyGap, c.paidAt-surveyBurst*busyGap) - now
}
