package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A change to tenants is waited for until it is safe, for at most spreadTimeout.
	// Nodes that it does not need are given spreadCourtesy.
	spreadTimeout, spreadCourtesy = 15 * time.Second, 2 * time.Second
	spreadPoll                    = 25 * time.Millisecond
	// A reopening searches every searchEvery while nodes erase the tenant. erasePatience outlasts a transfer's hold on a file.
	searchEvery, erasePatience = 2 * time.Second, 45 * time.Second
)

func describeTenant(r *tenant.Policy) adminapi.Tenant {
	t := adminapi.Tenant{Name: r.Name, State: "active", Unconfirmed: describeUnconfirmed(r)}
	if r.Retention != 0 {
		t.Retention = adminapi.FormatPeriod(r.Retention)
	}
	if r.Floor != 0 {
		t.PurgedBefore = adminapi.TimeAt(r.Floor)
	}
	if d := r.Deletion; d != nil {
		t.State, t.Reason, t.DeletedAt = phrase.Choose(r.DeletedForGood(), "deleted", "hidden"), d.Reason, adminapi.TimeAt(d.At)
	} else if r.From() > 0 {
		t.RowsFrom, t.Reopened = adminapi.TimeAt(r.From()), r.HeldBackByDeletion()
	}
	if r.Unconfirmed != nil {
		t.State = "unconfirmed"
	}
	return t
}

// Tenants returns the usage and the policies of the named tenants, or with no names of all.
func (a *Admin) Tenants(ctx context.Context, names ...string) (adminapi.Tenants, error) {
	if err := cmp.Or(checkTenantNames(names), a.cfg.View.Unready()); err != nil {
		return adminapi.Tenants{}, err
	}
	policies := a.cfg.View.Tenants()
	totals, uncounted := a.Usage.Count(ctx, policies, names...)
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(totals))
		for _, r := range policies.All() {
			names = append(names, r.Name)
		}
	}
	list := adminapi.Tenants{Tenants: []adminapi.Tenant{}, Uncounted: phrase.Shortened(uncounted)}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if used, hasRows := totals[name]; hasRows || policies.Of(name).Version != 0 {
			t := describeTenant(a.cfg.View.Tenant(name))
			t.Usage = &used
			list.Tenants = append(list.Tenants, t)
		}
	}
	return list, nil
}

func checkTenantNames(names []string) error {
	for _, name := range names {
		if err := tenant.Check(name); err != nil {
			return adminapi.Refuse(http.StatusBadRequest, "%v", err)
		}
	}
	return nil
}

// DeleteTenant hides a tenant's rows and refuses its writes. The rows are purged after the grace, or with Now at once.
func (a *Admin) DeleteTenant(ctx context.Context, req adminapi.DeleteRequest) (adminapi.Tenants, error) {
	change := wire.TenantChange{Action: wire.DeleteTenant, Names: []string{req.Name}, Reason: req.Reason, DryRun: req.DryRun}
	switch {
	case req.Undo && req.Now:
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusBadRequest, "give undo or now, not both")
	case req.Undo:
		change.Action = wire.UndoDeletion
		return a.endDeletion(ctx, change)
	case strings.TrimSpace(req.Reason) == "":
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusBadRequest, "give a reason; it is kept, and shown in the list of tenants")
	case len(req.Reason) > maxReasonBytes:
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusBadRequest, "the reason has %d bytes, and the limit is %d", len(req.Reason), maxReasonBytes)
	case req.Now:
		change.Action = wire.DeleteTenantNow
	}
	before, err := a.Tenants(ctx, req.Name)
	if err != nil {
		return adminapi.Tenants{}, err
	}
	// A misspelt name must not pass for a deletion.
	if len(before.Tenants) == 0 {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusNotFound, "no node %shas rows of a tenant named %q; names are case-sensitive",
			phrase.Choose(len(before.Uncounted) > 0, "that answered ", ""), req.Name)
	}
	after, err := a.changeTenants(ctx, change)
	if err != nil {
		return adminapi.Tenants{}, err
	}
	if req.DryRun {
		after.Tenants = before.Tenants
	} else {
		after.Tenants[0].Usage = before.Tenants[0].Usage
	}
	after.Uncounted = before.Uncounted
	return after, nil
}

// ReopenTenant lets the name of a tenant that is deleted for good take new rows.
func (a *Admin) ReopenTenant(ctx context.Context, name string) (adminapi.Tenants, error) {
	return a.endDeletion(ctx, wire.TenantChange{Action: wire.ReopenTenant, Names: []string{name}})
}

// endDeletion is changeTenants for one that has a policy, as it still has when the command is repeated. A misspelt name has none.
func (a *Admin) endDeletion(ctx context.Context, change wire.TenantChange) (adminapi.Tenants, error) {
	if err := checkTenantNames(change.Names); err != nil {
		return adminapi.Tenants{}, err
	}
	rehearsal := change
	rehearsal.DryRun = true
	would, err := a.tellChange(ctx, rehearsal)
	if err != nil {
		return adminapi.Tenants{}, err
	} else if would.Policies[0].Version == 0 {
		return adminapi.Tenants{}, cmp.Or(a.forestallDeletion(ctx, change),
			adminapi.Refuse(http.StatusNotFound, "no tenant named %q has been deleted; names are case-sensitive", change.Names[0]))
	}
	if change.Action == wire.ReopenTenant {
		if err := a.awaitErased(ctx, change.Names[0]); err != nil {
			return adminapi.Tenants{}, err
		}
	}
	return a.openTenant(ctx, change)
}

// forestallDeletion stores the undo of a tenant that has rows and no policy. Its deletion may still be on its way.
func (a *Admin) forestallDeletion(ctx context.Context, change wire.TenantChange) error {
	if change.Action != wire.UndoDeletion || change.DryRun {
		return nil
	}
	listed, err := a.Tenants(ctx, change.Names...)
	if err == nil && len(listed.Tenants) > 0 {
		_, err = a.tellChange(ctx, change)
	}
	return err
}

// openTenant is changeTenants, and then waits until no node refuses the tenant's writes.
func (a *Admin) openTenant(ctx context.Context, change wire.TenantChange) (adminapi.Tenants, error) {
	ended, err := a.changeTenants(ctx, change)
	if err == nil && !change.DryRun && !sched.Sleep(ctx, a.cfg.Runtime, member.DeletionLease) {
		err = ctx.Err()
	}
	return ended, err
}

// awaitErased fails unless every node has searched for a deleted tenant's rows, and found none. Any that are later than its
// purge would be shown once the name is reopened, and any others would no longer be looked for.
func (a *Admin) awaitErased(ctx context.Context, name string) error {
	policies, err := a.presentPolicies(ctx)
	if err != nil || !policies.Of(name).DeletedForGood() {
		return err
	}
	left := a.searchUntilGone(ctx, func(ctx context.Context) (silent, left []string) { return a.Usage.Search(ctx, policies, name) })
	if len(left) > 0 {
		return adminapi.Refuse(http.StatusConflict, "tenant %q cannot be reopened until every node has shown that its rows are gone: %s. "+
			"Start or forget any node that is down, and repeat `stemma tenants delete --now` if rows stay", name, strings.Join(phrase.Shortened(left), "; "))
	}
	return nil
}

// presentPolicies returns the policies after asking control for any that this node lacks.
func (a *Admin) presentPolicies(ctx context.Context) (tenant.Policies, error) {
	news, err := a.cfg.Session.PresentTenants(ctx, a.cfg.View.Tenants())
	if err != nil {
		return tenant.Policies{}, fmt.Errorf("ask control for the tenants' policies: %w", err)
	}
	a.cfg.View.OverhearTenants(news)
	return a.cfg.View.Tenants(), nil
}

// SetRetention gives tenants a retention of their own, or with 0 the cluster's. They need not have rows yet.
func (a *Admin) SetRetention(ctx context.Context, names []string, retention time.Duration, dryRun bool) (adminapi.Tenants, error) {
	return a.openTenant(ctx, wire.TenantChange{Action: wire.SetTenantRetention, Names: names, Retention: retention, DryRun: dryRun})
}

// changeTenants has control make a change, and returns once it is safe.
func (a *Admin) changeTenants(ctx context.Context, change wire.TenantChange) (adminapi.Tenants, error) {
	change.Names = slices.Compact(slices.Sorted(slices.Values(change.Names)))
	if len(change.Names) == 0 {
		return adminapi.Tenants{}, adminapi.Refuse(http.StatusBadRequest, "name a tenant")
	}
	if err := checkTenantNames(change.Names); err != nil {
		return adminapi.Tenants{}, err
	}
	changed, err := a.tellChange(ctx, change)
	if err != nil {
		return adminapi.Tenants{}, err
	}
	reply := adminapi.Tenants{Message: outcomeOf(change, changed), Uncounted: []string{}}
	if slices.ContainsFunc(changed.Policies, func(r *tenant.Policy) bool { return r.Unconfirmed != nil }) {
		reply.Message += " Part of the policy is still unconfirmed; see `stemma tenants confirm --dry-run`."
	}
	for _, r := range changed.Policies {
		reply.Tenants = append(reply.Tenants, describeTenant(r))
	}
	if change.DryRun {
		reply.Message = "Dry run, so nothing has changed. Otherwise: " + reply.Message
		return reply, nil
	}
	a.cfg.Log.Warn("changed the policies of tenants", "result", reply.Message, "reason", change.Reason)
	if err = a.awaitSpread(ctx, changed); err == nil && (change.Action == wire.DeleteTenantNow || change.Action == wire.RepeatPurge) {
		err = a.awaitPurge(ctx, changed)
	}
	return reply, err
}

// awaitPurge waits until control has purged up to a deletion's floor, and every query hears of that. A backup then copies none of the rows.
func (a *Admin) awaitPurge(ctx context.Context, changed *wire.TenantsChanged) error {
	policy := changed.Policies[0]
	if policy.Unconfirmed != nil {
		return adminapi.Refuse(http.StatusConflict, "tenant %q is deleted for good, but none of its rows is purged while part of its policy is unconfirmed; "+
			"run `stemma tenants confirm` for it", policy.Name)
	}
	return a.awaitPolicy(ctx, policy.Name, func(r *tenant.Policy) bool { return r.Purged >= policy.Floor && !r.Series.Any(tenant.GivenUp) })
}

// awaitPolicy waits until control's policy of a tenant shows a purge, and every query hears of that.
func (a *Admin) awaitPolicy(ctx context.Context, name string, purged func(*tenant.Policy) bool) error {
	rt, look := a.cfg.Runtime, wire.TenantChange{Action: wire.DeleteTenant, Names: []string{name}, DryRun: true}
	for began := rt.Uptime(); sched.Sleep(ctx, rt, spreadPoll); {
		if now, err := a.tellChange(ctx, look); err == nil && purged(now.Policies[0]) {
			return a.awaitSpread(ctx, now)
		} else if rt.Uptime()-began > spreadTimeout {
			return errors.New("the deletion can no longer be undone, but control has yet to purge its rows; see `stemma status`, and repeat the command")
		}
	}
	return ctx.Err()
}

// tellChange makes a change on the command's basis, or else on that of a rehearsal. It never tries again on a later one.
func (a *Admin) tellChange(ctx context.Context, change wire.TenantChange) (*wire.TenantsChanged, error) {
	rehearsal := change
	rehearsal.DryRun = true
	would, err := tell(ctx, a, wire.ChangeTenants, &rehearsal)
	if err != nil || change.DryRun {
		return would, err
	}
	change.Basis = *cmp.Or(epochOf(ctx), &would.Version)
	return tell(ctx, a, wire.ChangeTenants, &change)
}

// awaitSpread waits until no query can miss a change, and no loss of control's data can undo it.
func (a *Admin) awaitSpread(ctx context.Context, changed *wire.TenantsChanged) error {
	rt := a.cfg.Runtime
	for began := rt.Uptime(); sched.Sleep(ctx, rt, spreadPoll); {
		spread, err := member.CallControl(ctx, a.cfg.Session, wire.GetTenantSpread, changed)
		switch waited := rt.Uptime() - began; {
		case err == nil && spread.Lost:
			return errors.New("control lost its data just after the change, and may not have it; repeat the command")
		case err == nil && spread.Safe && (spread.Everywhere || waited > spreadCourtesy):
			return nil
		case waited > spreadTimeout:
			return errors.New("control has made the change, but too few nodes have stored it for it to be certain; " +
				"see `stemma status`, and repeat the command")
		}
	}
	return ctx.Err()
}

// outcomeOf says what a change has done.
func outcomeOf(change wire.TenantChange, changed *wire.TenantsChanged) string {
	r, grace := changed.Policies[0], adminapi.FormatPeriod(changed.Grace)
	who := phrase.Choose(len(changed.Policies) == 1, r.Name, phrase.Count(len(changed.Policies), "tenant"))
	switch {
	case change.Action == wire.ConfirmPolicy:
		return fmt.Sprintf("Confirmed the policies of %s. Rows that they hide are purged after %s, or at once if that had begun.", who, grace)
	case change.Action == wire.SetTenantRetention && r.Retention == 0:
		return fmt.Sprintf("The cluster's retention applies to %s. Rows that were hidden and not purged are back.", who)
	case change.Action == wire.SetTenantRetention:
		return fmt.Sprintf("A retention of %s applies to %s. Rows before %s are hidden, and are purged once they have been for %s; "+
			"until then a longer one brings them back.", adminapi.FormatPeriod(r.Retention), who, adminapi.TimeAt(r.Horizon).Format(time.DateOnly), grace)
	case change.Action == wire.UndoSeries:
		return fmt.Sprintf("Undid the deletion %v of series of %s.", change.IDs[0], who)
	case change.Action == wire.RepeatPurge && len(change.Series) > 0:
		series := fmt.Sprintf("The rows of %s of series of %s are purged.", phrase.Count(len(change.Series), "deletion"), who)
		if change.Series = nil; change.Floor == 0 {
			return series
		}
		return outcomeOf(change, changed) + " " + series
	case r.DeletedForGood():
		return fmt.Sprintf("%s is deleted for good. Its writes are refused, and nodes are erasing its rows. Backups still have them. "+
			"Even if it is reopened, this name never takes rows from before %s, so it can be given no history.", who, adminapi.TimeAt(r.Floor).Format(time.RFC3339))
	case r.Deletion != nil:
		return fmt.Sprintf("%s is hidden, and its writes are refused. Its rows are purged %s after it was deleted; "+
			"until then --undo brings them back. After that, this name never takes rows from before the purge, even if it is reopened.", who, grace)
	case change.Action == wire.RepeatPurge:
		return fmt.Sprintf("The rows of %s before %s are purged, and it takes rows from then on.", who, adminapi.TimeAt(r.Floor).Format(time.RFC3339))
	case change.Action == wire.ReopenTenant && r.Floor != 0:
		return fmt.Sprintf("%s takes rows with times from %s on.", who, adminapi.TimeAt(r.Floor).Format(time.RFC3339))
	case r.Floor != 0:
		return fmt.Sprintf("%s is not deleted, but its rows before %s were purged and stay gone. It can be read and written from then on.",
			who, adminapi.TimeAt(r.Floor).Format(time.RFC3339))
	}
	return who + " is not deleted: it can be read and written."
}
