package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tellTimeout bounds a change made through control.
const tellTimeout = 15 * time.Second

// Drain starts moving every shard and shelf off a node, or with undo lets it take shards again.
func (a *Admin) Drain(ctx context.Context, node quorum.NodeID, undo bool) (adminapi.Done, error) {
	done := adminapi.Done{Node: node, Message: fmt.Sprintf("%s is draining", node)}
	if undo {
		done.Message = fmt.Sprintf("%s takes shards again", node)
	}
	return order(ctx, a, wire.Drain, &wire.DrainRequest{Node: node, Undo: undo, Basis: epochOf(ctx)}, done)
}

// ForgetBasis is the first call of a forget.
func (a *Admin) ForgetBasis(ctx context.Context, node quorum.NodeID) (adminapi.Basis, error) {
	overview, err := tell(ctx, a, wire.GetOverview, &wire.Empty{})
	if err != nil {
		return 0, err
	}
	for _, n := range overview.Nodes {
		if n.Node.ID == node {
			return adminapi.Basis(n.Changes), nil
		}
	}
	return 0, nil
}

// Forget declares a node that is down gone for good. Without force it is refused if that could lose saved rows.
func (a *Admin) Forget(ctx context.Context, node quorum.NodeID, force bool) (adminapi.Done, error) {
	if !force {
		if err := a.CheckForget(ctx, node); err != nil {
			return adminapi.Done{}, err
		}
	}
	done := adminapi.Done{Node: node, Message: fmt.Sprintf("%s is forgotten. Other nodes take over its shards, and its id can be used again only on an empty disk", node)}
	return order(ctx, a, wire.Forget, &wire.ForgetRequest{Node: node, Basis: (*uint64)(basisOf(ctx))}, done)
}

// Throttle sets the fleet's rate of bulk copying. Zero restores the default.
func (a *Admin) Throttle(ctx context.Context, bytesPerSecond int64) (adminapi.Done, error) {
	if bytesPerSecond < 0 {
		return adminapi.Done{}, adminapi.Refuse(http.StatusBadRequest, "a rate cannot be negative")
	}
	done := adminapi.Done{Message: "bulk copying runs at its default rate"}
	if bytesPerSecond > 0 {
		done.Message = fmt.Sprintf("bulk copying is limited to %s/s across the cluster", humanize.Bytes(uint64(bytesPerSecond)))
	}
	return order(ctx, a, wire.Throttle, &wire.ThrottleRequest{BytesPerSecond: bytesPerSecond, Basis: epochOf(ctx)}, done)
}

// ProvisionalNote ends the message of a request that is provisional.
const ProvisionalNote = ". Too few nodes have stored that yet: repeat it if control loses all its disks first"

// order has control carry out a request, and logs that it did.
func order[Req any](ctx context.Context, a *Admin, m rpc.Method[Req, wire.Ordered], req *Req, done adminapi.Done) (adminapi.Done, error) {
	ordered, err := tell(ctx, a, m, req)
	if err != nil {
		return adminapi.Done{}, err
	}
	if done.Provisional = ordered.Provisional; done.Provisional {
		done.Message += ProvisionalNote
	}
	a.cfg.Log.Info("carried out an operator's request", "result", done.Message)
	return done, nil
}

// tell asks control for a change.
func tell[Req, Reply any](ctx context.Context, a *Admin, m rpc.Method[Req, Reply], req *Req) (*Reply, error) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, tellTimeout)
	defer cancel()
	defer a.cfg.Census.ExpireOverview()
	reply, err := member.CallControl(ctx, a.cfg.Session, m, req)
	switch {
	case errors.Is(err, wire.ErrRefused):
		return nil, adminapi.Refuse(http.StatusConflict, "%v", err)
	case errors.Is(err, wire.ErrLate), errors.Is(err, wire.ErrPolicyChanged):
		return nil, adminapi.ErrOvertaken
	case err != nil:
		return nil, fmt.Errorf("control did not confirm the change, which is safe to repeat: %w", err)
	}
	return reply, nil
}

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
