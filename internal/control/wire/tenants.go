package wire

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// SetTenants has the Identity name a table of policies.
func (id *Identity) SetTenants(policies tenant.Policies) {
	id.TenantsVersion, id.TenantsAncestry = policies.Version, policies.Ancestry
}

// TenantsStamp returns the version and the ancestry of the start's policies, without the policies.
func (id *Identity) TenantsStamp() tenant.Policies {
	return tenant.Policies{Version: id.TenantsVersion, Ancestry: id.TenantsAncestry}
}

// ErrPoliciesWanted has a witness repeat its testimony, this time with the tenants' policies in it.
var ErrPoliciesWanted = errors.New("control lacks the witness's rules for tenants")

// ErrPolicyChanged refuses a change to a policy that is newer than the change's Basis.
var ErrPolicyChanged = errors.New("the tenant's rule has changed meanwhile")

var (
	// ChangeTenants changes the policies of some tenants, all or none. It may be repeated.
	ChangeTenants = rpc.NewMethod[TenantChange, TenantsChanged]("control.tenants.change", ErrRefused, ErrPolicyChanged)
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
	// ConfirmPolicy has an unconfirmed policy hide all that it may.
	ConfirmPolicy
	// RepeatPurge is DeleteTenantNow and ReopenTenant, with the floors that those once had. It also gives up its Series, under their old ids.
	RepeatPurge
	// DeleteSeries hides the rows of the change's Series. They are purged after the grace.
	DeleteSeries
	// UndoSeries ends the deletions with the change's IDs during their grace, and PurgeSeries ends their grace.
	UndoSeries
	PurgeSeries
)

// TenantChange is one action on some tenants.
type TenantChange struct {
	Action    TenantAction
	Names     []string
	Reason    string
	Retention time.Duration
	// Floor and AnnexFloor are those of a RepeatPurge.
	Floor, AnnexFloor int64 `cbor:",omitempty"`
	// Series and IDs are the deletions of series that the action is on.
	Series tenant.Scopes       `cbor:",omitempty"`
	IDs    []tenant.DeletionID `cbor:",omitempty"`
	// Endless gives the Series of a DeleteSeries a grace that only an operator ends, since another cluster may yet undo them,
	// or since newer rows have yet to be spared. The same change without it starts the usual grace.
	Endless bool `cbor:",omitempty"`
	// DryRun only says what the policies would be.
	DryRun bool
	// Basis is the Version of a dry run, or the Epoch of an Overview. Without it, a request
	// that was delayed or repeated could overturn what an operator did afterwards.
	Basis quorum.Epoch
}

// TenantsChanged has the policies after a change, and names the table that has them.
type TenantsChanged struct {
	Policies   []*tenant.Policy `cbor:"Rules"`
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

// RepeatsFloor reports whether a RepeatPurge is about the whole tenant, and not only about its Series.
func (c *TenantChange) RepeatsFloor(r *tenant.Policy) bool {
	return len(c.Series) == 0 || c.Floor > r.Floor || c.Floor == r.Floor && r.DeletedForGood()
}

// HoldsIn reports whether a policy is already as the change would have it, as when a request arrives twice.
func (c *TenantChange) HoldsIn(r *tenant.Policy) bool {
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
	case ConfirmPolicy:
		holds = true
	case RepeatPurge:
		holds = (!c.RepeatsFloor(r) || r.Deletion == nil && r.Floor == c.Floor) &&
			!slices.ContainsFunc(c.Series, func(s *tenant.Scope) bool { return r.Series.Find(s.ID).Stage < tenant.GivenUp })
	case DeleteSeries:
		return !slices.ContainsFunc(c.Series, func(s *tenant.Scope) bool { return !r.Confirms(s.ID) || r.Series.Find(s.ID).Held() && !c.Endless })
	case UndoSeries:
		return !slices.ContainsFunc(c.IDs, func(id tenant.DeletionID) bool { return r.AllSeries().Find(id).Stage != 0 })
	case PurgeSeries:
		return !slices.ContainsFunc(c.IDs, func(id tenant.DeletionID) bool { return r.Series.Find(id).Stage == tenant.Hidden })
	}
	return holds && r.Unconfirmed == nil
}

// PresentTenants returns the tenants' policies that are newer than a version, if any. They include every change made before the call.
var PresentTenants = rpc.NewMethod[quorum.Epoch, *tenant.News]("control.tenants.present")
