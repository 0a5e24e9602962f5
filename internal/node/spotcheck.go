package node

import (
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// checkAgainAfter is the pause after a scrub that could not check everything.
const checkAgainAfter = time.Second

var errUnchecked = errors.New("the node has just started, and has yet to see that its parts can be read")

// checkParts looks for a bucket that was damaged as a whole while the node was down, and reports whether the node still runs.
// Such a start has lost rows. It finds all of them, since until then they would be counted as copies.
func (n *Node) checkParts() bool {
	for n.unchecked.Load() && n.Store.SpotCheck(n.life) > 1 && n.life.Err() == nil {
		n.Session.Log.Error("several parts are damaged or cannot be read, so all are being checked")
		n.Session.NoteDamage()
		if _, err := n.Store.Scrub(n.life); err != nil {
			sched.Sleep(n.life, n.rt, checkAgainAfter)
		}
	}
	if n.life.Err() != nil {
		return false
	}
	n.unchecked.Store(false)
	return true
}
