package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// This file carries the calls about tenants over HTTP, and prints their replies.

// clustersRetention stands for a tenant's retention of 0.
const clustersRetention = "default"

func (a *Admin) routeTenants(mux *http.ServeMux) {
	mux.Handle("GET "+Prefix+"tenants", serveJSON(a.getTenants))
	mux.Handle("GET "+Prefix+"traffic", serveJSON(func(ctx context.Context, _ *form) (any, error) { return a.Traffic(ctx) }))
	mux.HandleFunc("GET "+TenantMetricsPath, a.serveTenantMetrics)
	mux.Handle("GET "+Prefix+"tenants/limits", serveJSON(func(ctx context.Context, f *form) (any, error) {
		return a.Limits(ctx, f.tenants()...)
	}))
	routeCommand(mux, "tenants/limits", a.prepareLimits, a.postLimits)
	routeCommand(mux, "tenants/delete", a.prepareControl, a.postDeleteTenant)
	routeCommand(mux, "tenants/reopen", a.prepareControl, a.postReopenTenant)
	routeCommand(mux, "tenants/repeat-purge", a.prepareControl, a.postRepeatPurge)
	routeCommand(mux, "tenants/confirm", a.prepareControl, a.postConfirmRules)
	routeCommand(mux, "tenants/retention", a.prepareControl, a.postRetention)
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
		f.err = refuse(http.StatusBadRequest, "give the parameter tenant exactly once")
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
	req := DeleteRequest{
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

func (a *Admin) postConfirmRules(ctx context.Context, f *form) (any, error) {
	dryRun := optional(f, "dry_run", strconv.ParseBool)
	if f.err != nil {
		return nil, f.err
	}
	return a.ConfirmRules(ctx, f.tenants(), dryRun)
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
	if text == clustersRetention {
		return 0, nil
	}
	retention, err := model.ParseDuration(text)
	if err != nil || retention == 0 {
		return 0, errors.New(strconv.Quote(text) + " is neither a duration like 30d nor " + clustersRetention)
	}
	return time.Duration(retention), nil
}

// Tenants returns the usage and the rules of the named tenants, or with no names of all.
func (c *Client) Tenants(ctx context.Context, names ...string) (Tenants, error) {
	return getByNames(ctx, c, "tenants", names, func(all *Tenants, more Tenants) {
		all.Tenants, all.Uncounted = append(all.Tenants, more.Tenants...), append(all.Uncounted, more.Uncounted...)
		slices.Sort(all.Uncounted)
		all.Uncounted = slices.Compact(all.Uncounted)
	})
}

// namesPerURL is how many of the longest names fit in a URL.
const namesPerURL = 500

// getByNames asks about any number of tenants, in order, and joins the replies.
func getByNames[Reply any](ctx context.Context, c *Client, path string, names []string, join func(all *Reply, more Reply)) (Reply, error) {
	names = sortedSet(names)
	first := min(len(names), namesPerURL)
	all, err := call[Reply](ctx, c, http.MethodGet, path, url.Values{"tenant": names[:first]})
	if err != nil {
		return all, err
	}
	for some := range slices.Chunk(names[first:], namesPerURL) {
		more, err := call[Reply](ctx, c, http.MethodGet, path, url.Values{"tenant": some})
		if err != nil {
			return more, err
		}
		join(&all, more)
	}
	return all, nil
}

// DeleteTenant deletes a tenant, or undoes that.
func (c *Client) DeleteTenant(ctx context.Context, req DeleteRequest) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/delete", url.Values{
		"tenant": {req.Name}, "reason": {req.Reason},
		"now": {strconv.FormatBool(req.Now)}, "undo": {strconv.FormatBool(req.Undo)}, "dry_run": {strconv.FormatBool(req.DryRun)},
	})
}

// ReopenTenant lets the name of a tenant that is deleted for good take new rows.
func (c *Client) ReopenTenant(ctx context.Context, name string) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/reopen", url.Values{"tenant": {name}})
}

// ConfirmRules confirms the unconfirmed rules of the named tenants, or with no names of all.
func (c *Client) ConfirmRules(ctx context.Context, names []string, dryRun bool) (Tenants, error) {
	form := url.Values{"dry_run": {strconv.FormatBool(dryRun)}}
	if len(names) > 0 {
		form.Set("tenant", strings.Join(names, ","))
	}
	return command[Tenants](ctx, c, "tenants/confirm", form)
}

// SetRetention gives tenants a retention of their own, or with 0 the cluster's.
func (c *Client) SetRetention(ctx context.Context, names []string, retention time.Duration, dryRun bool) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/retention", url.Values{
		"tenant": {strings.Join(names, ",")}, "dry_run": {strconv.FormatBool(dryRun)},
		"retention": {choose(retention == 0, clustersRetention, model.Duration(retention).String())},
	})
}

// Print writes what a change has done, and a table of the tenants whose usage was counted.
func (ts Tenants) Print(w io.Writer) {
	if ts.Message != "" {
		fmt.Fprintln(w, ts.Message)
		if len(ts.Tenants) == 0 || ts.Tenants[0].Usage == nil {
			return
		}
		fmt.Fprintln(w)
	}
	table := newTable(w, "TENANT", "ROWS/S", "ACTIVE SERIES", "STORED", "REJECTED/MIN", "ERRORS/MIN", "RETENTION", "STATE")
	for _, t := range ts.Tenants {
		rate := strconv.FormatFloat(t.RowsPerSecond, 'f', 1, 64)
		table.row(t.Name, rate, t.ActiveSeries, size(t.StoredBytes), t.LastMinute.RejectedRows, t.LastMinute.Refused+t.LastMinute.Failed,
			cmp.Or(t.Retention, clustersRetention), t.stateLine())
	}
	table.flush()
	for _, line := range ts.Uncounted {
		fmt.Fprintf(w, "warning: not counted: %s\n", printable(line))
	}
}

func (t Tenant) stateLine() string {
	if t.Unconfirmed != "" {
		return t.State + ": " + t.Unconfirmed
	}
	if t.Reason == "" {
		return t.State
	}
	return fmt.Sprintf("%s since %s: %s", t.State, t.DeletedAt.Format(time.RFC3339), strings.TrimSpace(t.Reason))
}
