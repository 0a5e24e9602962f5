package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// RepeatPurge purges and reopens a tenant, and purges its deleted series, as a backup records it, in a site that has been put back to before that.
func (a *Admin) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (adminapi.Tenants, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return adminapi.Tenants{}, err
	}
	if own := a.cfg.Endpoint.Cluster().String(); as.Cluster != own {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusConflict, "the backups are of the cluster with the identity %.40q, and this one has %s", as.Cluster, own)
	}
	change := wire.TenantChange{Action: wire.RepeatPurge, Names: []string{name}, Floor: as.Floor, AnnexFloor: as.AnnexFloor, Series: as.Series, DryRun: dryRun}
	if err := a.checkSeriesVersion(); err != nil && len(as.Series) > 0 {
		return adminapi.Tenants{}, err
	}
	return a.openTenant(ctx, change)
}

func (a *Admin) postRepeatPurge(ctx context.Context, f *form) (any, error) {
	f.require("floor")
	as := place.Reopening{Cluster: f.Form.Get("cluster"), Floor: optional(f, "floor", parseInt), AnnexFloor: optional(f, "annex_floor", parseInt)}
	as.Series = optional(f, "series", func(text string) (all tenant.Scopes, err error) {
		err = json.Unmarshal([]byte(text), &all)
		return all, err
	})
	name, dryRun := f.tenant(), optional(f, "dry_run", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.RepeatPurge(ctx, name, as, dryRun)
}
