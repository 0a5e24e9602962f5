package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// This file carries the calls about tenants over HTTP, and prints their replies.

func (a *Admin) routeTenants(mux *http.ServeMux) {
	mux.Handle("GET "+adminapi.Prefix+"tenants", serveJSON(a.getTenants))
	mux.Handle("GET "+adminapi.Prefix+"traffic", serveJSON(func(ctx context.Context, _ *form) (any, error) { return a.Traffic(ctx) }))
	mux.HandleFunc("GET "+adminapi.TenantMetricsPath, a.serveTenantMetrics)
	mux.Handle("GET "+adminapi.Prefix+"tenants/limits", serveJSON(func(ctx context.Context, f *form) (any, error) {
		return a.Limits(ctx, f.tenants()...)
	}))
	mux.Handle("GET "+adminapi.Prefix+"tenants/usage", serveJSON(a.getUsage))
	routeCommand(mux, "tenants/limits", a.prepareLimits, a.postLimits)
	routeCommand(mux, "tenants/delete", a.prepareControl, a.postDeleteTenant)
	routeCommand(mux, "tenants/reopen", a.prepareControl, a.postReopenTenant)
	routeCommand(mux, "tenants/repeat-purge", a.prepareControl, a.postRepeatPurge)
	routeCommand(mux, "tenants/confirm", a.prepareControl, a.postConfirmPolicies)
	routeCommand(mux, "tenants/retention", a.prepareControl, a.postRetention)
	a.routeSeries(mux)
}

// tenants returns those that a request names. One parameter may list several, with commas, since a form has at most 10,000.
func (f *form) tenants() (names []string) {
	for _, list := range f.Form["tenant"] {
		names = append(names, strings.Split(list, ",")...)
	}
	return names
}

// tenant returns the one tenant that a request must name.
func (f *form) tenant() string {
	if f.err == nil && len(f.Form["tenant"]) != 1 {
		f.err = adminapi.Refuse(http.StatusBadRequest, "give the parameter tenant exactly once")
	}
	return f.Form.Get("tenant")
}

func (a *Admin) getTenants(ctx context.Context, f *form) (any, error) {
	top := optional(f, "top", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 32) })
	if f.err != nil {
		return nil, f.err
	}
	list, err := a.Tenants(ctx, f.tenants()...)
	if err != nil {
		return nil, err
	}
	return list.Top(cmp.Or(f.Form.Get("sort"), "name"), uint(top))
}

func (a *Admin) postDeleteTenant(ctx context.Context, f *form) (any, error) {
	req := adminapi.DeleteRequest{
		Name: f.tenant(), Reason: f.Form.Get("reason"), Now: optional(f, "now", strconv.ParseBool),
		Undo: optional(f, "undo", strconv.ParseBool), DryRun: optional(f, "dry_run", strconv.ParseBool),
	}
	if f.err != nil {
		return nil, f.err
	}
	return a.DeleteTenant(ctx, req)
}

func (a *Admin) postReopenTenant(ctx context.Context, f *form) (any, error) {
	name := f.tenant()
	if f.err != nil {
		return nil, f.err
	}
	return a.ReopenTenant(ctx, name)
}

func (a *Admin) postConfirmPolicies(ctx context.Context, f *form) (any, error) {
	dryRun := optional(f, "dry_run", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.ConfirmPolicies(ctx, f.tenants(), dryRun)
}

func (a *Admin) postRetention(ctx context.Context, f *form) (any, error) {
	f.require("retention")
	retention, dryRun := optional(f, "retention", parseRetention), optional(f, "dry_run", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.SetRetention(ctx, f.tenants(), retention, dryRun)
}

func parseRetention(text string) (time.Duration, error) {
	if text == adminapi.ClustersRetention {
		return 0, nil
	}
	retention, err := model.ParseDuration(text)
	if err != nil || retention == 0 {
		return 0, errors.New(strconv.Quote(text) + " is neither a duration like 30d nor " + adminapi.ClustersRetention)
	}
	return time.Duration(retention), nil
}

// RepeatPurge purges and reopens a tenant, and purges its deleted series, as a backup records it, in a site that has been put back to before that.
func (a *Admin) RepeatPurge(ctx context.Context, name string, as place.Reopening, dryRun bool) (adminapi.Tenants, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return adminapi.Tenants{}, err
	}
	if own := a.cfg.Endpoint.Cluster().String(); as.Cluster != own {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusConflict, "the backups are of the cluster with the identity %.40q, and this one has %s", as.Cluster, own)
	}
	change := wire.TenantChange{Action: wire.RepeatPurge, Names: []string{name}, Floor: as.Floor, AnnexFloor: as.AnnexFloor, Series: as.Series, DryRun: dryRun}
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

func (a *Admin) getUsage(ctx context.Context, f *form) (any, error) {
	req := billing.Request{
		From: optional(f, "from", ParseDay), To: optional(f, "to", ParseDay), Tenants: f.tenants(), Sum: optional(f, "sum", strconv.ParseBool),
	}
	if err := cmp.Or(f.err, checkTenantNames(req.Tenants), a.cfg.View.Unready()); err != nil {
		return nil, err
	}
	report, err := a.Billing.Report(ctx, req)
	if errors.Is(err, billing.ErrBadRequest) {
		return nil, adminapi.Refuse(http.StatusBadRequest, "%v", err)
	}
	return report, err
}

// ParseDay reads a UTC day.
func ParseDay(text string) (*extent.Day, error) {
	t, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return nil, errors.New("usage goes by whole UTC days, so write one as 2027-01-05")
	}
	return new(extent.DayOf(t.UnixMilli())), nil
}
