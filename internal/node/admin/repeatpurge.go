package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// RepeatPurge purges and reopens a tenant as a backup records it, in a site that has been put back to before that.
func (a *Admin) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (Tenants, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return Tenants{}, err
	}
	if own := a.cfg.Endpoint.Cluster().String(); as.Cluster != own {
		return Tenants{}, refuse(http.StatusConflict, "the backups are of the cluster with the identity %.40q, and this one has %s", as.Cluster, own)
	}
	return a.openTenant(ctx, control.TenantChange{Action: control.RepeatPurge, Names: []string{name}, Floor: as.Floor, AnnexFloor: as.AnnexFloor, DryRun: dryRun})
}

func (a *Admin) postRepeatPurge(ctx context.Context, f *form) (any, error) {
	f.require("floor")
	as := place.Reopening{Cluster: f.Form.Get("cluster"), Floor: optional(f, "floor", parseInt), AnnexFloor: optional(f, "annex_floor", parseInt)}
	name, dryRun := f.tenant(), optional(f, "dry_run", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.RepeatPurge(ctx, name, as, dryRun)
}

// RepeatPurge purges and reopens a tenant as a backup records it.
func (c *Client) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/repeat-purge", url.Values{
		"tenant": {name}, "cluster": {as.Cluster}, "dry_run": {strconv.FormatBool(dryRun)},
		"floor": {strconv.FormatInt(as.Floor, 10)}, "annex_floor": {strconv.FormatInt(as.AnnexFloor, 10)},
	})
}
