package control

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

// loopAfter is how many returns in a row must each end soon for a node to be in a loop.
const loopAfter = 2

// comebacks adds up the absences of a node whose returns do not last, as in a crash loop or behind a link
// that flickers. Each would otherwise end its quiet time, and it would never be stood in for or replaced.
type comebacks struct {
	// The last return has lasted once the node has been heard at the uptime steadyAt, which is patience after it.
	steadyAt, patience time.Duration
	// short counts the returns before it that did not, and absent is the time away since the node was last steady.
	short  int
	absent time.Duration
	// inherited says that there was no return, but a takeover, and that absent is from the term before.
	inherited bool
}

// note takes in a new start or the end of a silence, given when the node was last heard before it. A clean stop is no absence.
func (c *comebacks) note(now, heard, patience time.Duration, stopped bool) {
	if heard < c.steadyAt && (!stopped || !c.inherited) {
		c.short++
	} else {
		c.short, c.absent = 0, 0
	}
	if !stopped || c.short > 0 {
		c.absent += now - heard
	}
	c.steadyAt, c.patience, c.inherited = now+patience, patience, false
}

// isUnsteady reports whether the node's last return has yet to last.
func (p *presence) isUnsteady() bool { return p.heard < p.comebacks.steadyAt }

// quiet returns for how long the node has been out of touch. If it has gone again since a return that did not last, that includes its
// absences before. It is looping if those of several add up to a reason for stand-ins. It then counts as away until a return does last.
func (p *presence) quiet(now time.Duration) (quiet time.Duration, looping bool) {
	c, quiet := p.comebacks, now-p.heard
	looping = p.isUnsteady() && c.short >= loopAfter && c.absent+quiet >= c.patience
	if looping || p.isUnsteady() && quiet >= c.patience {
		quiet += c.absent
	}
	return quiet, looping
}

// excuse takes some time, in which control could not have heard the node, off its silence.
// One that was already away keeps what it had, and any other begins afresh.
func (p *presence) excuse(now, passed, patience time.Duration) {
	if quiet, _ := p.quiet(now - passed); quiet < patience || p.live(now) || p.heard > now-passed {
		p.heard = now
		return
	}
	p.heard, p.comebacks.steadyAt = p.heard+passed, p.comebacks.steadyAt+passed
}

// longestProbation returns the longest that a node must be back for a welcome. One that has kept its shelves for that long starts afresh.
func longestProbation(p placement.Policy) time.Duration {
	return max(20*p.StandInAfter, p.ReplaceAfter)
}

// returnee follows a node through its rebuilds. Each welcome makes its successors delete what they have copied,
// so one that has left again soon after the last must stay longer for the next.
type returnee struct {
	givenUp bool
	// These are the uptimes at which it last got its shelves back, and at which it was last not back.
	welcomed, away time.Duration
	// stayed is for how long it has worked since a welcome. It is zero while it is given up, and once that is long enough.
	stayed time.Duration
	// probation is how long it must be back.
	probation time.Duration
}

// observe takes in whether the node is given up and whether it is back, and reports whether it has passed its probation.
func (r *returnee) observe(now, quiet, longest time.Duration, givenUp, back bool) bool {
	if r.givenUp && !givenUp {
		r.welcomed, r.stayed = now, time.Nanosecond
	}
	if r.stayed > 0 {
		if !givenUp { // otherwise it has been away, even if it is back by now
			r.stayed = max(r.stayed, now-quiet-r.welcomed)
		}
		switch {
		case r.stayed >= longest:
			r.stayed, r.probation = 0, 0
		case givenUp:
			r.stayed, r.probation = 0, min(2*(r.probation+r.stayed), longest)
		}
	}
	if r.givenUp = givenUp; !givenUp || !back {
		r.away = now
		return false
	}
	return now-r.away >= r.probation
}
