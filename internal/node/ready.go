package node

import "errors"

var errRefilling = errors.New("the node started on an empty or old disk, and the rows that it lost are not restored yet; " +
	"see `stemma status`")

// Unready says why the node is not ready, or returns nil. A rolling operation waits for readiness before it
// takes the next node away, so a node is not ready while rows that it lost are short of a copy.
// It serves whatever reaches it all the same.
func (n *Node) Unready() error {
	if err := n.View.Unready(); err != nil {
		return err
	}
	if len(n.Session.Refilling()) > 0 {
		return errRefilling
	}
	return n.Vitals.Unready()
}

// awaitRefill makes the node ready once the rows that it lost with its disk are restored.
func (n *Node) awaitRefill() {
	keys := n.Session.Refilling()
	if len(keys) == 0 {
		return
	}
	n.Session.Log.Warn("started on an empty or old disk, and is not ready until its rows are restored")
	if n.Repairer.AwaitRestored(n.life, keys) == nil {
		n.Session.Refilled()
		n.Session.Log.Info("the rows that the disk had lost are restored")
	}
}
