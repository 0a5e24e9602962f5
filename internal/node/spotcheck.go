package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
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
// If S3 fails reads, it watches for a common outage until ctx ends.
func (n *Node) checkParts(ctx context.Context) bool {
	troubled := sync.OnceFunc(func() { n.tasks.Go(func() { n.watchOutage(ctx) }) })
	for scrubs := 0; n.life.Err() == nil; {
		// The sample comes first, for it waits out a bucket that is away.
		found := n.awaitSpotCheck(troubled)
		if !found.Damaged && !n.Session.OwesScrub() || n.life.Err() != nil {
			break
		}
		if found.Damaged {
			n.onlyRefused.Store(found.Refused && (n.onlyRefused.Load() || !n.refilling()))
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

// awaitSpotCheck waits, as for a listing, for a bucket that has stopped answering since that. It calls troubled if S3 fails reads.
func (n *Node) awaitSpotCheck(troubled func()) store.Spots {
	for {
		var found store.Spots
		if n.Store.CountParts() > 1 {
			found = n.Store.SpotCheck(n.life)
		}
		if found.Unanswered || found.Refused {
			troubled()
		}
		if !found.Unanswered || !sched.Sleep(n.life, n.rt, checkAgainAfter) {
			return found
		}
	}
}

// lacksBucket reports whether the start still waits for parts that S3 has not given.
func (n *Node) lacksBucket() bool { return n.Store.Unseen() || n.onlyRefused.Load() && n.refilling() }

// watchOutage notes if most nodes have started with the same trouble, until ctx ends.
func (n *Node) watchOutage(ctx context.Context) {
	if !n.commonOutage.Load() && n.Admin.AwaitCommonOutage(ctx) == nil {
		n.commonOutage.Store(true)
	}
}
