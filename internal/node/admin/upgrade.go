package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// upgrade goes by the nodes' own word, and for those that are down by control's.
func (c censusView) upgrade(heard, newest compat.Version, controls []wire.Process) adminapi.Upgrade {
	u := adminapi.Upgrade{ClusterVersion: heard, Newest: newest, WaitingFor: []string{}}
	if c.Overview != nil {
		u.ClusterVersion = max(heard, c.Overview.Version)
	}
	if u.Finished() {
		return u
	}
	if !c.Table.Complete() {
		u.WaitingFor = append(u.WaitingFor, "the cluster has not formed, or this node has not heard from control")
		return u
	}
	if c.Overview == nil || c.Overview.Rebuilding {
		u.WaitingFor = append(u.WaitingFor, "control is down, or is being rebuilt")
	}
	builds, nodes := c.builds(), make([]wire.NodeOverview, len(c.Nodes))
	for i, w := range c.Nodes {
		nodes[i] = wire.NodeOverview{Node: w.Node, Live: w.Err == nil, Build: builds[w.ID]}
	}
	u.WaitingFor = append(u.WaitingFor, wire.Awaited(newest, controls, nodes)...)
	return u
}

// builds returns what each node runs, or ran last.
func (c censusView) builds() map[quorum.NodeID]compat.Build {
	builds := make(map[quorum.NodeID]compat.Build, len(c.Nodes))
	if c.Overview != nil {
		for _, n := range c.Overview.Nodes {
			builds[n.Node.ID] = n.Build
		}
	}
	for _, w := range c.Nodes {
		if w.Err == nil {
			builds[w.ID] = compat.Build{Release: w.Report.Version, Supports: w.Report.Supports}
		}
	}
	return builds
}

// FinishUpgrade raises the cluster to the newest version. After that no process can go back to the previous release.
func (a *Admin) FinishUpgrade(ctx context.Context) (adminapi.Done, error) {
	finished, err := tell(ctx, a, wire.FinishUpgrade, &wire.Empty{})
	if err == nil && finished.Version < a.cfg.Endpoint.Build.Supports {
		err = fmt.Errorf("control supports only cluster version %d", finished.Version)
	}
	if _, refused := errors.AsType[*adminapi.Error](err); err != nil && !refused { // control could not say why
		if reasons := a.Status(ctx).Upgrade.WaitingFor; len(reasons) > 0 {
			err = adminapi.Refuse(http.StatusConflict, "%v: %s", wire.ErrRefused, strings.Join(reasons, "; "))
		}
	}
	if err != nil {
		return adminapi.Done{}, err
	}
	done := adminapi.Done{Message: fmt.Sprintf("the upgrade is finished, and the cluster is at version %d", finished.Version), Provisional: finished.Provisional}
	if done.Provisional {
		done.Message += ProvisionalNote
	}
	a.cfg.Log.Info("carried out an operator's request", "result", done.Message)
	return done, nil
}
