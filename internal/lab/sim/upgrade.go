package sim

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/node/member"
)

// TryFinish asks once, through any node, for the upgrade to be finished.
func (c *Cluster) TryFinish() (finished bool, err error) {
	h := c.anyServing()
	if h == nil {
		return false, nil
	}
	session := h.Node.Session
	h.Process.Do(func() {
		var reply *control.Finished
		reply, err = member.CallControl(context.Background(), session, control.FinishUpgrade, &control.Empty{})
		finished = err == nil && !reply.Provisional
	})
	return finished, err
}

// FinishUpgrade raises a cluster that began at Settings.Version to the newest, and waits until every serving node has heard.
func (c *Cluster) FinishUpgrade() {
	c.note("upgrade finished")
	c.Await("the upgrade is finished", func() bool {
		finished, _ := c.TryFinish() // it is refused while a control process is down
		return finished
	})
	for _, h := range c.Hosts {
		c.Await(h.Addr+" has heard of the finish", func() bool { return !h.Serving() || h.Node.View.ClusterVersion() == compat.Newest })
	}
}
