package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// An operator's changes to tenants' rules. What time does to them is in tenantlines.go.

// maxTenantRules bounds the table, which every node holds and stores whole.
const maxTenantRules = 100_000

// ErrRuleChanged refuses a change to a rule that is newer than the change's Basis.
var ErrRuleChanged = errors.New("the tenant's rule has changed meanwhile")

var (
	// ChangeTenants changes the rules of some tenants, all or none. It may be repeated.
	ChangeTenants = rpc.NewMethod[TenantChange, TenantsChanged]("control.tenants.change", ErrRefused, ErrRuleChanged)
	// GetTenantSpread says how far a change has spread among the nodes.
	GetTenantSpread = rpc.NewMethod[TenantsChanged, TenantSpread]("control.tenants.spread")
)

// TenantAction is something that an operator does to a tenant.
type TenantAction uint8

// The actions.
const (
	// DeleteTenant hides its rows and refuses its writes. The rows are purged after the grace.
	DeleteTenant TenantAction = iota + 1
	// DeleteTenantNow is DeleteTenant without the grace.
	DeleteTenantNow
	// UndoDeletion ends a deletion during its grace.
	UndoDeletion
	// ReopenTenant lets the name of a tenant that is deleted for good take new rows.
	ReopenTenant
	// SetTenantRetention gives it a retention of its own, or with 0 the cluster's.
	SetTenantRetention
	// ConfirmRule has an unconfirmed rule hide all that it may.
	ConfirmRule
	// RepeatPurge is DeleteTenantNow and ReopenTenant, with the floors that those once had. A control of 0.7.0 refuses it.
	RepeatPurge
)

// TenantChange is one action on some tenants.
type TenantChange struct {
	Action    TenantAction
	Names     []string
	Reason    string
	Retention time.Duration
	// Floor and AnnexFloor are those of a RepeatPurge.
	Floor, AnnexFloor int64 `cbor:",omitempty"`
	// DryRun only says what the rules would be.
	DryRun bool
	// Basis is the Version of a dry run, or the Epoch of an Overview. Without it, a request
	// that was delayed or repeated could overturn what an operator did afterwards.
	Basis quorum.Epoch
}

// TenantsChanged has the rules after a change, and names the table that has them.
type TenantsChanged struct {
	Rules      []*tenant.Rule
	Version    quorum.Epoch
	Generation uint64
	// Grace is how long rows stay hidden before they are purged.
	Grace time.Duration
}

// TenantSpread says how far a change has spread.
type TenantSpread struct {
	// Lost says that control has been rebuilt since, and may not have the change.
	Lost bool
	// Safe says that every query of the tenants will hear of it, and so would a rebuilt control.
	Safe bool
	// Everywhere says that every node which control hears has stored it.
	Everywhere bool
}

func (t *term) changeTenants(ctx context.Context, c *TenantChange) (*TenantsChanged, error) {
	var rules []*tenant.Rule
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 {
			return ErrBehind // it may have lost its data, and not have noticed yet
		}
		unheard := d.checkRules()
		if unheard != nil && c.Action != UndoDeletion {
			return unheard
		}
		for _, name := range c.Names {
			rule := d.tenants.Of(name).Clone()
			if !c.DryRun && max(rule.Version, d.TenantsBase) > c.Basis {
				if !c.holdsIn(rule) {
					return ErrRuleChanged
				}
			} else if err := t.act(d, c, rule); err != nil {
				return err
			}
			if answerClaim(c.Action, rule) {
				if err := t.checkNoRivalPurges(d, rule); err != nil {
					return err
				}
			}
			if d.stampsRules() {
				rule.By = tenant.Unstamped
			}
			rules = append(rules, rule)
		}
		if added := len(slices.DeleteFunc(slices.Clone(rules), isStored)); len(d.tenants.List)+added > maxTenantRules {
			return fmt.Errorf("%w: at most %d tenants can have a retention of their own, or have been deleted", ErrRefused, maxTenantRules)
		}
		if c.DryRun {
			return nil
		}
		if unheard == nil {
			d.UndoneAfter = nil
		} else if !d.stampsRules() {
			d.noteEarlyUndo()
		}
		if d.putRules(rules); unheard != nil {
			d.makeFirm() // the nodes that have stored it may be on old disks
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &TenantsChanged{Rules: rules, Version: s.tenants.Version, Generation: s.Generation, Grace: t.PurgeAfter}, nil
}

// holdsIn reports whether a rule is already as the change would have it, as when a request arrives twice.
func (c *TenantChange) holdsIn(r *tenant.Rule) bool {
	holds := false
	switch c.Action {
	case DeleteTenant:
		holds = r.Deletion != nil
	case DeleteTenantNow:
		holds = r.Deletion != nil && r.Deletion.Stage == tenant.Hurried
	case UndoDeletion, ReopenTenant:
		holds = r.Deletion == nil
	case SetTenantRetention:
		holds = r.Retention == c.Retention
	case ConfirmRule:
		holds = true
	case RepeatPurge:
		holds = r.Deletion == nil && r.Floor == c.Floor
	}
	return holds && r.Unconfirmed == nil
}

func isStored(r *tenant.Rule) bool { return r.Version != 0 }

// act changes a copy of a rule. The caller holds t.mu.
func (t *term) act(d *draft, c *TenantChange, r *tenant.Rule) error {
	switch c.Action {
	case DeleteTenant, DeleteTenantNow:
		if r.Deletion == nil {
			at := t.clock.Now(t.Runtime.Uptime())
			r.Deletion = &tenant.Deletion{Stage: tenant.InGrace, Reason: c.Reason, At: at, Since: t.waited(d)}
		}
		if c.Action == DeleteTenantNow {
			return d.endGrace(r, tenant.Hurried)
		}
	case UndoDeletion:
		if r.DeletedForGood() {
			return fmt.Errorf("%w: the rows of tenant %q are purged; `stemma tenants reopen` lets the name take new ones", ErrRefused, r.Name)
		}
		if r.Deletion != nil && d.stampsRules() { // version 6 keeps no metadata or exemplars
			r.Undone = r.Version
		}
		r.Deletion = nil
	case ReopenTenant:
		if r.Unconfirmed != nil && r.Unconfirmed.Deletion != nil {
			return fmt.Errorf("%w: the deletion of tenant %q is unconfirmed; undo it, or run `stemma tenants confirm`", ErrRefused, r.Name)
		}
		if r.Deletion != nil && !r.DeletedForGood() {
			return fmt.Errorf("%w: tenant %q still has its rows; undo the deletion, or finish it with --now", ErrRefused, r.Name)
		}
		if r.Deletion != nil {
			r.Reopen()
		}
	case RepeatPurge:
		return d.repeatPurge(r, c.Floor, c.AnnexFloor)
	case SetTenantRetention:
		if c.Retention != 0 && (c.Retention < calendar.MinRetention || c.Retention > d.Retention) {
			return fmt.Errorf("%w: a tenant's retention must be from a day to the cluster's --retention of %v, not %v",
				ErrRefused, model.Duration(d.Retention), model.Duration(c.Retention))
		}
		r.Retention = c.Retention
		r.MoveHorizon(r.HorizonAt(t.expiryTime(d)), t.waited(d))
	case ConfirmRule:
		r.Confirm(t.waited(d))
	default:
		return fmt.Errorf("%w: unknown action %d", ErrRefused, c.Action)
	}
	return nil
}

// answerClaim takes from an unconfirmed rule the part of its claim that an action has decided.
// It reports whether that spares rows which a rival had given up.
func answerClaim(action TenantAction, r *tenant.Rule) (spares bool) {
	if r.Unconfirmed == nil {
		return false
	}
	claimed, left := *r.Unconfirmed, *r.Unconfirmed
	switch action {
	case UndoDeletion:
		left.Deletion = nil
	case SetTenantRetention:
		left.Retention, left.Horizon = 0, 0
	case DeleteTenant, DeleteTenantNow, ReopenTenant, ConfirmRule, RepeatPurge: // the rule only hides more
	}
	if left.Deletion == nil && (claimed.Deletion != nil || action == SetTenantRetention) && left.Floor > r.Floor {
		left.Floor, spares = 0, true
	}
	r.Unconfirmed = nil
	r.Claim(left)
	return spares
}

// putRules gives rules, which the draft then owns, a new version. Every node is told.
func (d *draft) putRules(rules []*tenant.Rule) {
	d.TenantsVersion = d.nextEpoch()
	if d.stampsRules() {
		d.tenants = d.tenants.StampedBy(d.Tenure.ID, d.TenantsVersion)
		d.TenantsHistory = d.tenants.History
		for _, r := range rules {
			if r.By = r.Commanded(); r.By == tenant.Unstamped {
				r.By = d.tenants.Stamp()
			}
		}
	}
	for _, r := range rules {
		r.Version, d.writes[tenantPrefix+r.Name] = d.TenantsVersion, r
	}
	d.tenants = d.tenants.With(d.TenantsVersion, rules)
	for _, id := range d.ids {
		d.told[id] = true
	}
}

func (t *term) tenantSpread(_ context.Context, c *TenantsChanged) (*TenantSpread, error) {
	s := t.state.Load()
	if s.Rebuilding || s.Generation != c.Generation {
		return &TenantSpread{Lost: true}, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	stored := s.storesRules(c.Version)
	unheard := func(r *tenant.Rule) bool {
		shards := s.table.Overlapping(rows.TenantRange(r.Name))
		return t.shardsWithTwo(shards, stored) < len(shards)
	}
	return &TenantSpread{
		Safe: t.survivesRebuild(s, stored) && !slices.ContainsFunc(c.Rules, unheard),
		Everywhere: !slices.ContainsFunc(s.ids, func(id quorum.NodeID) bool {
			p := t.presence(id)
			return p.live(t.Runtime.Uptime()) && p.beat != nil && !stored(p.beat)
		}),
	}, nil
}
