package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// OkToStop says whether the nodes, and all those of the zone if one is named, can
// stop together. It reserves nothing, so stop one group at a time.
func (a *Admin) OkToStop(ctx context.Context, nodes []quorum.NodeID, zone string) (adminapi.StopCheck, error) {
	if err := a.cfg.View.Unready(); err != nil { // it knows no other node yet
		return adminapi.StopCheck{Nodes: phrase.SortedSet(nodes), Reasons: []string{fmt.Sprintf("%s cannot tell: %v", a.cfg.View.Self(), err)}}, nil
	}
	stopping := slices.Clone(nodes)
	for _, id := range nodes {
		if _, err := a.resolve(id); err != nil {
			return adminapi.StopCheck{}, err
		}
	}
	if zone != "" {
		for _, n := range a.peers.Nodes() {
			if strings.EqualFold(n.Zone, zone) {
				stopping = append(stopping, n.ID)
			}
		}
		if len(stopping) == len(nodes) {
			return adminapi.StopCheck{}, adminapi.Refuse(http.StatusNotFound, "the cluster has no zone %q", zone)
		}
	}
	if len(stopping) == 0 || slices.Contains(stopping, "") {
		return adminapi.StopCheck{}, adminapi.Refuse(http.StatusBadRequest, "name a node or a zone, or a machine")
	}
	return censusView{a.cfg.Census.Take(ctx, stopping...)}.okToStop(phrase.SortedSet(stopping)), nil
}

func (c censusView) okToStop(stopping []quorum.NodeID) adminapi.StopCheck {
	reasons := c.RisksOfStopping(stopping)
	return adminapi.StopCheck{OK: len(reasons) == 0, Nodes: stopping, Reasons: reasons}
}
