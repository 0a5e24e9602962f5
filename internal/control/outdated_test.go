package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

var hidden, purged = &tenant.Deletion{Stage: tenant.InGrace}, &tenant.Deletion{Stage: tenant.Hurried}

// policiesAt returns a table without an Ancestry, in which only acme has a policy.
func policiesAt(version quorum.Epoch, acme tenant.Policy) tenant.Policies {
	acme.Name = "acme"
	return tenant.Policies{Version: version, List: []*tenant.Policy{&acme}}
}

// rebuiltPolicy returns acme's policy after a rebuild from one witness.
func rebuiltPolicy(own, witness tenant.Policies) tenant.Policy {
	return rebuiltPolicyFrom(own, &wire.Testimony{Tenants: &witness, Sealed: true})
}

func rebuiltPolicyFrom(own tenant.Policies, witness *wire.Testimony) tenant.Policy {
	s := &state{tenants: own}
	r := *s.newestPolicies(testimonies{"n": witness}, verdict{}).Of("acme")
	r.Name, r.Version, r.By = "", 0, tenant.Stamp{}
	return r
}

func TestARebuildConfirmsNothingOnWhichOldTablesDiffer(t *testing.T) {
	type policy = tenant.Policy
	gone := policy{Version: 12, Deletion: purged, Floor: 7, Purged: 7}
	unconfirmed := func(c tenant.Unconfirmed) policy { return policy{Unconfirmed: &c} }
	for name, c := range map[string]struct {
		a, b tenant.Policies
		want policy
	}{
		"the same deletion":    {policiesAt(8, policy{Version: 5, Deletion: hidden}), policiesAt(9, policy{Version: 5, Deletion: hidden}), policy{Deletion: hidden}},
		"the same purge":       {policiesAt(12, gone), policiesAt(20, gone), policy{Deletion: purged, Floor: 7, Purged: 7}},
		"a purge and no table": {policiesAt(12, gone), tenant.Policies{}, policy{Deletion: purged, Floor: 7, Purged: 7}},
		"an undo in the lower version": {
			policiesAt(12, policy{Version: 12}), policiesAt(20, policy{Version: 5, Deletion: hidden}), unconfirmed(tenant.Unconfirmed{Deletion: hidden}),
		},
		"an undo in the same version": {
			policiesAt(8, policy{Version: 8}), policiesAt(8, policy{Version: 5, Deletion: hidden}), unconfirmed(tenant.Unconfirmed{Deletion: hidden}),
		},
		"a deletion that only the lower version has": {
			policiesAt(12, policy{Version: 12, Deletion: hidden}), tenant.Policies{Version: 20}, unconfirmed(tenant.Unconfirmed{Deletion: hidden}),
		},
		"an undo, and a purge that never began": {
			policiesAt(12, policy{Version: 12}), policiesAt(20, policy{Version: 20, Deletion: purged, Floor: 7}), unconfirmed(tenant.Unconfirmed{Deletion: purged, Floor: 7}),
		},
		"a retention": {policiesAt(12, policy{Version: 12}), policiesAt(20, policy{Version: 20, Retention: 3}), unconfirmed(tenant.Unconfirmed{Retention: 3})},
	} {
		require.Equal(t, c.want, rebuiltPolicy(c.a, c.b), name)
		require.Equal(t, c.want, rebuiltPolicy(c.b, c.a), name)
	}
	require.Equal(t, policy{Floor: 7, Purged: 7, Unconfirmed: &tenant.Unconfirmed{Deletion: purged}},
		rebuiltPolicy(policiesAt(20, policy{Version: 20}), policiesAt(12, gone)), "what a node has purged stays purged")
}

func TestARebuildFromOldTablesSpreadsNoPurgeThatMayHaveBeenLeftBehind(t *testing.T) {
	gone := policiesAt(12, tenant.Policy{Version: 12, Deletion: purged, Floor: 7, Purged: 7})
	kept := tenant.Policy{Unconfirmed: &tenant.Unconfirmed{Deletion: purged, Floor: 7}}
	require.Equal(t, kept, rebuiltPolicy(tenant.Policies{Version: 30, Base: 30}, gone), "a rebuild has overruled it")
	require.Equal(t, kept, rebuiltPolicyFrom(tenant.Policies{Version: 20}, &wire.Testimony{Tenants: &gone}), "its disk may be old or foreign")
}

func TestAStoredEarlyUndoHidesNoLaterPolicies(t *testing.T) {
	s := &state{tenants: policiesAt(12, tenant.Policy{Version: 12})}
	s.Epoch, s.TenantsVersion, s.UndoneAfter, s.Tenure.ID = 12, 12, new(quorum.Epoch(8)), 1
	d := s.draft(undated)
	d.raiseOutdated()
	require.Nil(t, d.UndoneAfter)
	require.True(t, d.tenants.Covers(tenant.Policies{Version: 8}))

	absent := policiesAt(10, tenant.Policy{Version: 5, Deletion: hidden}).With(10, []*tenant.Policy{{Name: "other", Version: 10, Deletion: hidden}})
	require.False(t, d.tenants.Covers(absent))
	joined := tenant.Join(absent, d.tenants)
	require.Equal(t, hidden, joined.Of("other").Deletion)
	require.Nil(t, joined.Of("acme").Deletion)
	require.Nil(t, joined.Of("acme").Unconfirmed)
}
