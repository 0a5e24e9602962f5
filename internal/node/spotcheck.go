package node

import (
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// checkAgainAfter is the pause after a check that could not read everything.
const checkAgainAfter = time.Second

// maxScrubs is how many attempts in a row may get a scrub no further before the sample alone decides.
const maxScrubs = 3

var errUnchecked = errors.New("the node has just started, and has yet to see that its parts can be read")

// checkParts looks for a bucket that was damaged as a whole while the node was down, and reports whether the node still runs.
// Such a start has lost rows. None of its copies counts until it has found them all.
// The parts include those that the start has adopted, by their footers alone.
func (n *Node) checkParts() bool {
	var pass store.ScrubPass
	for fruitless := 0; n.life.Err() == nil; {
		// The sample comes first, for it waits out a bucket that is away.
		found := n.awaitSpotCheck()
		if n.life.Err() != nil {
			break
		}
		if found.Damaged || n.Session.Disk().OwesScrub {
			n.Session.NoteDamage()
		}
		if !n.Session.Disk().OwesScrub {
			break
		}
		n.Session.Log.Error("several parts are damaged or cannot be read, so all are being checked")
		_, err := n.Store.ResumeScrub(n.life, &pass)
		if err != nil && !sched.Sleep(n.life, n.rt, checkAgainAfter) {
			break
		}
		if fruitless++; pass.Advanced() {
			fruitless = 0
		}
		if err == nil || fruitless >= maxScrubs && n.Store.BucketAway() == nil {
			n.Session.Scrubbed()
			pass, fruitless = store.ScrubPass{}, 0
		}
	}
	if n.life.Err() != nil {
		return false
	}
	n.Session.Sampled()
	return true
}

// awaitSpotCheck waits, as for a listing, for a bucket that has stopped answering since that.
func (n *Node) awaitSpotCheck() store.Spots {
	for {
		var found store.Spots
		if n.Store.CountParts() > 1 {
			found = n.Store.SpotCheck(n.life)
		}
		if !found.Unanswered || !sched.Sleep(n.life, n.rt, checkAgainAfter) {
			return found
		}
	}
}
