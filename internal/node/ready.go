package node

import (
	"errors"
	"time"
)

// formationLook is how often a node that has no records looks whether it has some. It hears of its own at once.
const formationLook = time.Second

var errRefilling = errors.New("the node started on an empty, old or damaged disk, and the rows that it lost are not restored yet; " +
	"see `stemma status`")

// Unready says why the node is not ready, or returns nil. A rolling operation waits for readiness before it
// takes the next node away, so a node is not ready while rows that it lost are short of a copy.
// It serves whatever reaches it all the same.
func (n *Node) Unready() error {
	if err := n.View.Unready(); err != nil {
		return err
	}
	if n.refilling() {
		return errRefilling
	}
	return n.Vitals.Unready()
}

func (n *Node) refilling() bool { return len(n.Session.Refilling()) > 0 }

// awaitRefill makes the node ready once the rows that it lost with its disk are restored.
func (n *Node) awaitRefill() {
	for changed := n.View.Changed(); !n.View.Ready(); changed = n.View.Changed() {
		if n.rt.Wait(n.life, changed, formationLook); n.life.Err() != nil {
			return
		}
	}
	if keys := n.Session.Refilling(); len(keys) > 0 {
		n.Session.Log.Warn("started on an empty, old or damaged disk, and is not ready until its rows are restored")
		away, err := n.Admin.AwaitRestored(n.life, keys)
		if err != nil {
			return
		}
		n.Session.Log.Info("the rows that the disk had lost are restored", "not_waited_for", away)
		if n.onRestored != nil {
			n.onRestored(away)
		}
	}
	n.Session.Refilled()
}
