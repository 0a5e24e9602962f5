package control

import "time"

// loopStarts is how many starts in a row must each end soon for a node to be in a crash loop.
const loopStarts = 2

// crashLoop adds up the absences of a node whose starts do not last. Each registration would otherwise end its quiet time.
type crashLoop struct {
	// A start has lasted once it has been heard at the uptime steadyAt, which is patience after it registered.
	steadyAt, patience time.Duration
	// shortStarts counts the starts before it that did not, and absent is the time between those.
	shortStarts int
	absent      time.Duration
}

// restart notes a registration, given when the start before it was last heard.
func (l *crashLoop) restart(now, heard, patience time.Duration) {
	if heard < l.steadyAt {
		l.shortStarts, l.absent = l.shortStarts+1, l.absent+now-heard
	} else {
		l.shortStarts, l.absent = 0, 0
	}
	l.steadyAt, l.patience = now+patience, patience
}

// quiet returns for how long the node has been out of touch. It is looping if that adds up, over
// starts that did not last, to a reason for stand-ins. It then counts as away until one does last.
func (p *presence) quiet(now time.Duration) (quiet time.Duration, looping bool) {
	quiet = now - p.heard
	if l := p.loop; l.shortStarts >= loopStarts && p.heard < l.steadyAt && l.absent+quiet >= l.patience {
		return l.absent + quiet, true
	}
	return quiet, false
}
