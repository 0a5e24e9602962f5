package node

import (
	"cmp"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// formationLook is how often a node that has no records looks whether it has some. It hears of its own at once.
	formationLook = time.Second
	// listingLook is how often one that started without its bucket looks whether the store has listed that.
	listingLook = 100 * time.Millisecond
)

var (
	errRefilling = errors.New("the node started on an empty, old or damaged disk, and the rows that it lost are not restored yet; " +
		"see `stemma status`")
	errMayBeOld = errors.New("control has lost its count of this disk's commits, and the node has yet to see that it lacks no rows")
	errRetiring = errors.New("the node is stopping")
	errUnlisted = errors.New("the node started while S3 was away, and has yet to see that its parts are there")
)

// NotServing says why a load balancer should send the node no requests, or returns nil.
func (n *Node) NotServing() error {
	if err := cmp.Or(n.outOfService(), n.Vitals.Unready()); err != nil {
		return err
	}
	if n.isTooColdForClients() {
		return errCold
	}
	return nil
}

// Retire has the node's probes fail, because it is about to stop. It serves as before.
func (n *Node) Retire() { n.retiring.Store(true) }

func (n *Node) outOfService() error {
	if n.retiring.Load() {
		return errRetiring
	}
	return n.View.Unready()
}

// Unready says why the node is not ready, or returns nil. A rolling operation waits for readiness before it
// takes the next node away, so a node is not ready until it has seen its parts, rows that it lost have all their copies, and it is warm.
// It serves whatever reaches it all the same.
func (n *Node) Unready() error {
	if err := n.outOfService(); err != nil {
		return err
	}
	switch disk := n.Session.Disk(); {
	case disk.Loss == member.LostRows:
		return errRefilling
	case disk.Loss == member.MayBeOld:
		return errMayBeOld
	case disk.Check == member.Unlisted:
		return errUnlisted
	case disk.Check == member.Unsampled:
		return errUnchecked
	case !n.warmed.Load():
		return errCold
	}
	return cmp.Or(n.Vitals.Unready(), n.Vitals.Alone())
}

// UnreadyButForS3 is Unready, but does not wait for an S3 that is away, as it may be for every node at once.
// It is for Kubernetes, where one probe decides both who gets requests and who may be evicted.
func (n *Node) UnreadyButForS3() error {
	if disk := n.Session.Disk(); disk.Check == member.Unlisted && disk.Loss != member.LostRows {
		return n.NotServing()
	}
	return n.Unready()
}

func (n *Node) refilling() bool { return n.Session.Disk().Loss != member.NoLoss }

func (n *Node) unsampled() bool { return n.Session.Disk().Check != member.Sampled }

func (n *Node) mayHaveLostRows() bool {
	disk := n.Session.Disk()
	return disk.Check == member.Unlisted || disk.Loss != member.NoLoss
}

// awaitRefill makes the node ready once the rows that it lost with its disk are restored.
func (n *Node) awaitRefill() {
	n.tasks.Go(n.stayCold)
	n.tasks.Go(n.rejoin)
	for changed := n.View.Changed(); !n.View.Ready(); changed = n.View.Changed() {
		if n.rt.Wait(n.life, changed, formationLook); n.life.Err() != nil {
			return
		}
	}
	if !n.firstRefill() {
		return
	}
	n.awaitWarmth()
	// A rebuild of control begins another, if it finds that the disk may be an old copy.
	for changed := n.View.Changed(); n.life.Err() == nil; changed = n.View.Changed() {
		if !n.refilling() {
			n.rt.Wait(n.life, changed, sched.Forever)
		} else if !n.refill() {
			return
		}
	}
}

// firstRefill is refill, after the checks of a start.
func (n *Node) firstRefill() bool {
	return (n.Session.Disk().Check != member.Unlisted || n.awaitListing()) && n.checkParts() && n.refill()
}

// refill ends a refill once its rows are restored, and reports whether the node still runs.
func (n *Node) refill() bool {
	switch disk := n.Session.Disk(); disk.Loss {
	case member.NoLoss:
	case member.MayBeOld:
		if _, err := n.Census.AwaitRestored(n.life, disk.Refilling, disk.Unchecked); err != nil {
			return false
		}
	case member.LostRows:
		n.Session.Log.Warn("started on an empty, old or damaged disk, and is not ready until its rows are restored")
		away, err := n.Census.AwaitRestored(n.life, disk.Refilling, nil)
		if err != nil {
			return false
		}
		n.Session.Log.Info("the rows that the disk had lost are restored", "not_waited_for", away)
		if n.onRestored != nil {
			n.onRestored(away)
		}
	}
	n.Session.Refilled()
	return true
}

// awaitListing waits for a bucket that was away at the start, and reports whether it came back.
func (n *Node) awaitListing() bool {
	for n.Store.Unlisted() {
		if !sched.Sleep(n.life, n.rt, listingLook) {
			return false
		}
	}
	n.Session.Listed()
	return true
}
