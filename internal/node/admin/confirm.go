package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// A rebuild of control leaves a policy unconfirmed if it cannot tell what an operator last ordered for that tenant.

// ConfirmPolicies lets the unconfirmed policies of the named tenants, or with no names of all, hide and purge all that they would.
func (a *Admin) ConfirmPolicies(ctx context.Context, names []string, dryRun bool) (adminapi.Tenants, error) {
	if err := cmp.Or(checkTenantNames(names), a.cfg.View.Unready()); err != nil {
		return adminapi.Tenants{}, err
	}
	policies, err := a.presentPolicies(ctx)
	if err != nil {
		return adminapi.Tenants{}, err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return policies.Of(name).Version == 0 }); i >= 0 {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusNotFound, "no tenant named %q has a policy; names are case-sensitive", names[i])
	}
	if len(names) == 0 {
		names = policies.Unconfirmed()
	}
	var effects []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if effect := describeUnconfirmed(policies.Of(name)); effect != "" {
			effects = append(effects, fmt.Sprintf("\n  %s: %s", name, adminapi.Printable(effect)))
		}
	}
	if len(names) == 0 {
		return adminapi.Tenants{Message: "Every policy is confirmed.", Tenants: []adminapi.Tenant{}, Uncounted: []string{}}, nil
	}
	// A policy that is confirmed already goes too, since an earlier attempt may have failed before enough nodes had it.
	reply, err := a.changeTenants(ctx, wire.TenantChange{Action: wire.ConfirmPolicy, Names: names, DryRun: dryRun})
	reply.Message += strings.Join(effects, "")
	return reply, err
}

// describeUnconfirmed says what confirming a policy would do, or returns "" if it is confirmed.
func describeUnconfirmed(r *tenant.Policy) string {
	c := r.Unconfirmed
	if c == nil {
		return ""
	}
	var parts []string
	if d := c.Deletion; d != nil {
		parts = append(parts, fmt.Sprintf("its deletion of %s (%s)", adminapi.TimeAt(d.At).Format(time.RFC3339), strings.TrimSpace(d.Reason)))
	}
	if c.Retention != 0 {
		parts = append(parts, fmt.Sprintf("a retention of %s, which hides its rows before %s",
			adminapi.FormatPeriod(c.Retention), adminapi.TimeAt(c.Horizon).Format(time.DateOnly)))
	}
	if c.Floor != 0 {
		parts = append(parts, "an immediate purge of its rows before "+adminapi.TimeAt(c.Floor).Format(time.RFC3339))
	}
	for _, d := range c.Series {
		parts = append(parts, fmt.Sprintf("the %s %v of series", phrase.Choose(d.Stage == tenant.Hidden, "deletion", "immediate purge"), d.ID))
	}
	if c.Deletion != nil && r.Floor != 0 {
		return strings.Join(parts, ", and ") + "; no undo brings back its rows before " + adminapi.TimeAt(r.Floor).Format(time.RFC3339)
	}
	return strings.Join(parts, ", and ")
}

// unconfirmedPolicies is status's warning of them.
func unconfirmedPolicies(policies tenant.Policies) []string {
	names := policies.Unconfirmed()
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the deletion or retention of %s is unconfirmed (%s), so the rows in question get a 503 and none is purged: "+
		"see `stemma tenants confirm --dry-run`", phrase.Count(len(names), "tenant"), phrase.Inline(names, phrase.MaxInline))}
}
