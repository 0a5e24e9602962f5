package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

const lacksRepeatPurge = "runs an earlier release; upgrade it first. Do not repeat `delete --now`, which purges the tenant's later rows too"

// RepeatPurge purges and reopens a tenant as a backup records it, in a site that has been put back to before that.
func (a *Admin) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (Tenants, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return Tenants{}, err
	}
	if own := a.cfg.Endpoint.Cluster().String(); as.Cluster != own {
		return Tenants{}, refuse(http.StatusConflict, "the backups are of the cluster with the identity %.40q, and this one has %s", as.Cluster, own)
	}
	change := wire.TenantChange{Action: wire.RepeatPurge, Names: []string{name}, Floor: as.Floor, AnnexFloor: as.AnnexFloor, DryRun: dryRun}
	reply, err := a.openTenant(ctx, change)
	if err != nil && strings.Contains(err.Error(), "unknown action") {
		err = refuse(http.StatusConflict, "control %s", lacksRepeatPurge)
	}
	return reply, err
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
	reply, err := command[Tenants](ctx, c, "tenants/repeat-purge", url.Values{
		"tenant": {name}, "cluster": {as.Cluster}, "dry_run": {strconv.FormatBool(dryRun)},
		"floor": {strconv.FormatInt(as.Floor, 10)}, "annex_floor": {strconv.FormatInt(as.AnnexFloor, 10)},
	})
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == http.StatusNotFound {
		err = errors.New("the node " + lacksRepeatPurge)
	}
	return reply, err
}
