package node

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// checkAgainAfter is the pause after a check that could not read everything.
const checkAgainAfter = time.Second

// maxScrubs is how many scrubs may fail to read some file before the sample alone decides.
const maxScrubs = 3

var errUnchecked = errors.New("the node has just started, and has yet to see that its parts can be read")

// checkParts looks for a bucket that was damaged as a whole while the node was down, and reports whether the node still runs.
// Such a start has lost rows. None of its copies counts until it has found them all.
// The parts include those that the start has adopted, by their footers alone.
func (n *Node) checkParts() bool {
	for scrubs := 0; n.life.Err() == nil; {
		// The sample comes first, for it waits out a bucket that is away.
		if damaged := n.Store.CountParts() > 1 && n.awaitSpotCheck() > 1; !damaged && !n.Session.OwesScrub() || n.life.Err() != nil {
			break
		}
		n.Session.Log.Error("several parts are damaged or cannot be read, so all are being checked")
		n.Session.NoteDamage()
		_, err := n.Store.Scrub(n.life)
		if err != nil && !sched.Sleep(n.life, n.rt, checkAgainAfter) {
			break
		}
		if scrubs++; err == nil || scrubs >= maxScrubs && n.Store.BucketAway() == nil {
			n.Session.Scrubbed()
		}
	}
	if n.life.Err() != nil {
		return false
	}
	n.unchecked.Store(false)
	return true
}

// awaitSpotCheck waits, as for a listing, for a bucket that has stopped answering since that. It returns how many parts were damaged.
func (n *Node) awaitSpotCheck() int {
	damaged, seen := n.Store.SpotCheck(n.life)
	if seen {
		return damaged
	}
	ctx, cancel := context.WithCancel(n.life)
	defer cancel()
	if !n.commonOutage.Load() {
		n.tasks.Go(func() { n.commonOutage.Store(n.Admin.AwaitCommonOutage(ctx) == nil) })
	}
	for !seen && sched.Sleep(ctx, n.rt, checkAgainAfter) {
		damaged, seen = n.Store.SpotCheck(ctx)
	}
	return damaged
}
