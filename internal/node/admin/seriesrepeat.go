package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
)

// RepeatSeries gives the cluster a deletion of series that a backup records. It keeps its id, so the rows that were corrected after it stay.
func (a *Admin) RepeatSeries(ctx context.Context, req adminapi.RepeatRequest) (adminapi.SeriesDeletions, error) {
	if err := cmp.Or(checkTenantNames([]string{req.Tenant}), a.cfg.View.Unready()); err != nil {
		return adminapi.SeriesDeletions{}, err
	} else if !req.Scope.Valid() {
		return adminapi.SeriesDeletions{}, adminapi.Refuse(http.StatusBadRequest, "the deletion is malformed")
	}
	audit.Note(ctx, "id", req.Scope.ID.String())
	change := wire.TenantChange{Action: wire.RepeatPurge, Names: []string{req.Tenant}, Series: tenant.Scopes{req.Scope}, DryRun: req.DryRun}
	if !req.Purged {
		change.Action, change.Endless = wire.DeleteSeries, req.Held || req.Cluster != a.cfg.Endpoint.Cluster().String()
	}
	changed, err := a.tellChange(ctx, change)
	if err == nil && !req.DryRun {
		a.cfg.Log.Warn("repeated a deletion of series", "tenant", req.Tenant, "deletion", req.Scope.ID, "purged", req.Purged)
		err = a.awaitSpread(ctx, changed)
	}
	if err != nil {
		return adminapi.SeriesDeletions{}, err
	}
	policy := changed.Policies[0]
	return adminapi.SeriesDeletions{
		Message:   fmt.Sprintf("Repeated the deletion %v.", req.Scope.ID),
		Deletions: []adminapi.SeriesDeletion{describeSeries(policy, policy.Series.Find(req.Scope.ID))},
	}, nil
}

func (a *Admin) postRepeatSeries(ctx context.Context, f *form) (any, error) {
	req := adminapi.RepeatRequest{
		Tenant: f.tenant(), Cluster: f.Form.Get("cluster"), Held: optional(f, "held", strconv.ParseBool),
		Purged: optional(f, "purged", strconv.ParseBool), DryRun: optional(f, "dry_run", strconv.ParseBool),
		Scope: optional(f, "series", func(text string) (scope *tenant.Scope, err error) {
			err = json.Unmarshal([]byte(text), &scope)
			return scope, err
		}),
	}
	if f.err != nil {
		return nil, f.err
	}
	return a.RepeatSeries(ctx, req)
}
