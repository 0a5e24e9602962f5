package admin

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A forget looks up to forgetLooks times, forgetPause apart, so that a move under way does not refuse it.
const (
	forgetLooks = 4
	forgetPause = 500 * time.Millisecond
)

// CheckForget refuses to forget a node unless the cluster is seen to do without it.
// A forgotten node's disk is never read again, even if it turns out to be intact.
func (a *Admin) CheckForget(ctx context.Context, node quorum.NodeID) error {
	for look := 1; ; look++ {
		c := a.cfg.Census.Take(ctx, node)
		if down, listed := c.Down[node]; listed && !down {
			return adminapi.Refuse(http.StatusConflict, "%s is running; drain it and stop it first", node)
		}
		risks := c.RisksOfForgetting(node)
		if len(risks) == 0 {
			return nil
		}
		if look == forgetLooks || !sched.Sleep(ctx, a.cfg.Runtime, forgetPause) {
			return adminapi.Refuse(http.StatusConflict, "forgetting %s could lose saved rows: %s. Start %s or the nodes named here again; "+
				"if its disk is gone for good, use --force", node, strings.Join(risks, "; "), node)
		}
	}
}
