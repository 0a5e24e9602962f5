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

// A rebuild of control leaves a rule unconfirmed if it cannot tell what an operator last ordered for that tenant.

// ConfirmRules lets the unconfirmed rules of the named tenants, or with no names of all, hide and purge what they claim.
func (a *Admin) ConfirmRules(ctx context.Context, names []string, dryRun bool) (adminapi.Tenants, error) {
	if err := cmp.Or(checkTenantNames(names), a.cfg.View.Unready()); err != nil {
		return adminapi.Tenants{}, err
	}
	rules, err := a.presentRules(ctx)
	if err != nil {
		return adminapi.Tenants{}, err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return rules.Of(name).Version == 0 }); i >= 0 {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusNotFound, "no tenant named %q has a rule; names are case-sensitive", names[i])
	}
	if len(names) == 0 {
		names = rules.Unconfirmed()
	}
	var claims []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if claim := describeClaim(rules.Of(name)); claim != "" {
			claims = append(claims, fmt.Sprintf("\n  %s: %s", name, adminapi.Printable(claim)))
		}
	}
	if len(names) == 0 {
		return adminapi.Tenants{Message: "Every rule is confirmed.", Tenants: []adminapi.Tenant{}, Uncounted: []string{}}, nil
	}
	// A rule that is confirmed already goes too, since an earlier attempt may have failed before enough nodes had it.
	reply, err := a.changeTenants(ctx, wire.TenantChange{Action: wire.ConfirmRule, Names: names, DryRun: dryRun})
	reply.Message += strings.Join(claims, "")
	return reply, err
}

// describeClaim says what confirming a rule would do, or returns "" if it has no claim.
func describeClaim(r *tenant.Rule) string {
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

// unconfirmedRules is status's warning of them.
func unconfirmedRules(rules tenant.Rules) []string {
	names := rules.Unconfirmed()
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the deletion or retention of %s is unconfirmed (%s), so the rows in question get a 503 and none is purged: "+
		"see `stemma tenants confirm --dry-run`", phrase.Count(len(names), "tenant"), phrase.Inline(names, phrase.MaxInline))}
}
