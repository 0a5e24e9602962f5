package ingest

import (
	"fmt"
	"slices"
)

// linkState says what becomes of the writes for a peer. Only a link to a replica ever leaves flowing.
//
//	flowing ⇄ stalled
//	   ⇅     ↙
//	 stopped
type linkState uint8

const (
	// flowing: writes are sent.
	flowing linkState = iota
	// stalled: writes are still queued, but behind calls that do not return, so they will probably
	// be dropped. Repair has been told. The next call to begin ends the stall.
	stalled
	// stopped: the peer is missing writes, and is sent none that another replica can take.
	// Exactly one task probes it, and only that task ends this state.
	stopped
)

func (s linkState) String() string { return [...]string{"flowing", "stalled", "stopped"}[s] }

// mayBecome lists the states that can follow each.
var mayBecome = [...][]linkState{flowing: {stalled, stopped}, stalled: {flowing, stopped}, stopped: {flowing}}

// become changes the link's state. The caller holds l.mu.
func (l *link) become(next linkState) {
	if !slices.Contains(mayBecome[l.state], next) {
		panic(fmt.Sprintf("the link to %s went from %v to %v", l.peer, l.state, next))
	}
	l.state = next
}

// assertInvariants panics if the link has contradicted itself. The caller holds l.mu.
func (l *link) assertInvariants() {
	var broken string
	switch {
	case len(l.sent) > l.senders || l.senders > l.lanes:
		broken = "each call has a task, and each task a lane"
	case len(l.queue) > 0 && l.senders == 0:
		broken = "queued writes have a task that will send them"
	case l.queuedRows < 0 || (len(l.queue) == 0 && l.queuedRows != 0):
		broken = "queuedRows counts the rows of the queue"
	default:
		return
	}
	panic(fmt.Sprintf("the link to %s broke the rule that %s", l.peer, broken))
}

func (l *link) isStopped() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state == stopped
}

// newlyStalled reports, once for each stall, that rows are piling up behind calls that do not return.
func (l *link) newlyStalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	piledUp := l.queuedRows >= l.maxMessageRows() && (len(l.sent) == l.lanes || l.isFullOfBulk())
	if l.state != flowing || !piledUp || l.rt.Uptime()-l.takenAt < stallTime {
		return false
	}
	l.become(stalled)
	return true
}

// newlyStopped stops the link, and reports whether it was not stopped already. If so, the caller must probe it.
func (l *link) newlyStopped() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.state == stopped {
		return false
	}
	l.become(stopped)
	return true
}

// resume ends a stop.
func (l *link) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.become(flowing)
}
