package calendar

import "time"

// maxPace is how many times faster than real time the committed time may run. It has to exceed 1
// to catch up after an outage. Clocks that are a year ahead for ten seconds gain ten seconds.
const maxPace = 2

// Pacer limits how far the committed time may move. It follows the cluster's time in every round, and not
// only at a commit, because the rounds before a jump of the clocks must not count towards catching up with it.
type Pacer struct {
	// reached is the limit, and said the cluster's time at the last round, in Unix milliseconds.
	reached, said int64
}

// Reached returns the latest time that may be committed.
func (p *Pacer) Reached() int64 { return p.reached }

// Round notes the cluster's time after a round, of which most machines confirmed the given length.
func (p *Pacer) Round(committed, now int64, confirmed time.Duration) {
	from := max(p.reached, committed)
	// A jump may have come at the very end of the round, so it counts only from the next.
	withoutJump := min(now, p.said+confirmed.Milliseconds())
	p.reached = max(from, min(withoutJump, from+maxPace*confirmed.Milliseconds()))
	p.said = now
}
