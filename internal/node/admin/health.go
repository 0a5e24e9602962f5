package admin

import (
	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// setHealth gives a node control's verdict. Where that finds nothing wrong, or control
// is away, what the node itself has just answered decides.
func setHealth(n *adminapi.NodeStatus, v health.Verdict) {
	switch {
	case v.State != health.OK && (!n.Down() || v.State == health.Unreachable):
	case n.Late:
		v.State, v.Reason = health.Slow, n.Error
	case !n.Up:
		v.State, v.Reason = health.Unreachable, n.Error
	case n.DiskError != "":
		v.State, v.Reason = health.Failed, "it cannot write to its disk: "+n.DiskError
	}
	n.Health, n.HealthReason, n.Evicted = v.State.String(), v.Reason, v.Evicted
}
