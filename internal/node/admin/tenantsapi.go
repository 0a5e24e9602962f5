package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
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
