package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// An operator's changes to tenants' policies. What time does to them is in tenant_floors.go.

// maxTenantPolicies bounds the table, which every node holds and stores whole.
const maxTenantPolicies = 100_000

func (t *term) changeTenants(ctx context.Context, c *wire.TenantChange) (*wire.TenantsChanged, error) {
	var policies []*tenant.Policy
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 {
			return wire.ErrBehind // it may have lost its data, and not have noticed yet
		}
		unheard := d.checkPolicies()
		if unheard != nil && c.Action != wire.UndoDeletion && c.Action != wire.UndoSeries {
			return unheard
		}
		for _, name := range c.Names {
			policy := d.tenants.Of(name).Clone()
			if !c.DryRun && max(policy.Version, d.TenantsBase) > c.Basis {
				if !c.HoldsIn(policy) {
					return wire.ErrPolicyChanged
				}
			} else if err := t.act(d, c, policy); err != nil {
				return err
			}
			if decideUnconfirmed(c, policy) {
				if err := t.checkNoRivalPurges(d, policy); err != nil {
					return err
				}
			}
			policy.By = tenant.Unstamped
			policies = append(policies, policy)
		}
		if added := len(slices.DeleteFunc(slices.Clone(policies), isStored)); len(d.tenants.List)+added > maxTenantPolicies {
			return fmt.Errorf("%w: at most %d tenants can have a retention of their own, or have been deleted", wire.ErrRefused, maxTenantPolicies)
		}
		if c.DryRun {
			return nil
		}
		if d.putPolicies(policies); unheard != nil {
			d.makeFirm() // the nodes that have stored it may be on old disks
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &wire.TenantsChanged{Policies: policies, Version: s.tenants.Version, Generation: s.Generation, Grace: t.PurgeAfter}, nil
}

func isStored(r *tenant.Policy) bool { return r.Version != 0 }

// act changes a copy of a policy. The caller holds t.mu.
func (t *term) act(d *draft, c *wire.TenantChange, r *tenant.Policy) error {
	switch c.Action {
	case wire.DeleteTenant, wire.DeleteTenantNow:
		if r.Deletion == nil {
			at := t.clock.Now(t.Runtime.Uptime())
			r.Deletion = &tenant.Deletion{Stage: tenant.InGrace, Reason: c.Reason, At: at, Since: t.waited(d)}
		}
		if c.Action == wire.DeleteTenantNow {
			return d.endGrace(r, tenant.Hurried)
		}
	case wire.UndoDeletion:
		if r.DeletedForGood() {
			return fmt.Errorf("%w: the rows of tenant %q are purged; `stemma tenants reopen` lets the name take new ones", wire.ErrRefused, r.Name)
		}
		if r.Deletion != nil {
			r.Undone = r.Version
		}
		r.Deletion = nil
	case wire.ReopenTenant:
		if r.Unconfirmed != nil && r.Unconfirmed.Deletion != nil {
			return fmt.Errorf("%w: the deletion of tenant %q is unconfirmed; undo it, or run `stemma tenants confirm`", wire.ErrRefused, r.Name)
		}
		if r.Deletion != nil && !r.DeletedForGood() {
			return fmt.Errorf("%w: tenant %q still has its rows; undo the deletion, or finish it with --now", wire.ErrRefused, r.Name)
		}
		if r.Deletion != nil {
			r.Reopen()
		}
	case wire.RepeatPurge:
		if c.RepeatsFloor(r) {
			if err := d.repeatPurge(r, c.Floor, c.AnnexFloor); err != nil || len(c.Series) == 0 {
				return err
			}
		}
		return t.actOnSeries(d, c, r)
	case wire.SetTenantRetention:
		if c.Retention != 0 && (c.Retention < calendar.MinRetention || c.Retention > d.Retention) {
			return fmt.Errorf("%w: a tenant's retention must be from a day to the cluster's --retention of %v, not %v",
				wire.ErrRefused, model.Duration(d.Retention), model.Duration(c.Retention))
		}
		r.Retention = c.Retention
		r.MoveHorizon(r.HorizonAt(t.expiryTime(d)), t.waited(d))
	case wire.ConfirmPolicy:
		r.Confirm(t.waited(d))
	case wire.DeleteSeries, wire.UndoSeries, wire.PurgeSeries:
		return t.actOnSeries(d, c, r)
	default:
		return fmt.Errorf("%w: unknown action %d", wire.ErrRefused, c.Action)
	}
	return nil
}

// decideUnconfirmed takes from an unconfirmed policy the part that an action has decided.
// It reports whether that spares rows which a rival had given up.
func decideUnconfirmed(c *wire.TenantChange, r *tenant.Policy) (spares bool) {
	if r.Unconfirmed == nil {
		return false
	}
	unconfirmed, left := *r.Unconfirmed, *r.Unconfirmed
	switch c.Action {
	case wire.UndoDeletion:
		left.Deletion = nil
	case wire.SetTenantRetention:
		left.Retention, left.Horizon = 0, 0
	case wire.UndoSeries:
		left.Series = left.Series.Without(func(s tenant.SeriesDeletion) bool { return slices.Contains(c.IDs, s.ID) })
		spares = slices.ContainsFunc(c.IDs, func(id tenant.DeletionID) bool { return unconfirmed.Series.Find(id).Stage == tenant.GivenUp })
	default: // the policy only hides more
	}
	if left.Deletion == nil && (unconfirmed.Deletion != nil || c.Action == wire.SetTenantRetention) && left.Floor > r.Floor {
		left.Floor, spares = 0, true
	}
	r.Unconfirmed = nil
	r.AddUnconfirmed(left)
	return spares
}

// putPolicies gives policies, which the draft then owns, a new version. Every node is told.
func (d *draft) putPolicies(policies []*tenant.Policy) {
	d.TenantsVersion = d.nextEpoch()
	d.tenants = d.tenants.StampedBy(d.Tenure.ID, d.TenantsVersion)
	d.TenantsAncestry = d.tenants.Ancestry
	for _, r := range policies {
		if r.By = r.Commanded(); r.By == tenant.Unstamped {
			r.By = d.tenants.Stamp()
		}
		r.Version, d.writes[tenantPrefix+r.Name] = d.TenantsVersion, r
	}
	d.tenants = d.tenants.With(d.TenantsVersion, policies)
	for _, id := range d.ids {
		d.told[id] = true
	}
}

func (t *term) tenantSpread(_ context.Context, c *wire.TenantsChanged) (*wire.TenantSpread, error) {
	s := t.state.Load()
	if s.Rebuilding || s.Generation != c.Generation {
		return &wire.TenantSpread{Lost: true}, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	stored := s.storesPolicies(c.Version)
	unheard := func(r *tenant.Policy) bool {
		shards := s.table.Overlapping(rows.TenantRange(r.Name))
		return t.shardsWithTwo(shards, stored) < len(shards)
	}
	return &wire.TenantSpread{
		Safe: t.survivesRebuild(s, stored) && !slices.ContainsFunc(c.Policies, unheard),
		Everywhere: !slices.ContainsFunc(s.ids, func(id quorum.NodeID) bool {
			p := t.presence(id)
			return p.live(t.Runtime.Uptime()) && p.beat != nil && !stored(p.beat)
		}),
	}, nil
}

func (t *term) presentTenants(ctx context.Context, since *quorum.Epoch) (**tenant.News, error) {
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 || *since > d.Epoch {
			return wire.ErrBehind // it may have lost its data, and not have noticed yet
		}
		d.Serial += 2 // a deposed controller cannot commit this
		return nil
	})
	if err != nil {
		return nil, err
	}
	news := s.tenants.After(*since)
	if news == nil && s.tenants.Stamped() { // the asker can tell from this whether its table is of another branch
		news = &tenant.News{Policies: s.tenants.Mark(), Since: s.tenants.Version}
	}
	return &news, nil
}
