package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

var hidden, purged = &tenant.Deletion{Stage: tenant.InGrace}, &tenant.Deletion{Stage: tenant.Hurried}

// rulesAt returns a table without a History, in which only acme has a rule.
func rulesAt(version quorum.Epoch, acme tenant.Rule) tenant.Rules {
	acme.Name = "acme"
	return tenant.Rules{Version: version, List: []*tenant.Rule{&acme}}
}

// rebuiltRule returns acme's rule after a rebuild from one witness.
func rebuiltRule(own, witness tenant.Rules) tenant.Rule {
	return rebuiltRuleFrom(own, &wire.Testimony{Tenants: &witness, Sealed: true})
}

func rebuiltRuleFrom(own tenant.Rules, witness *wire.Testimony) tenant.Rule {
	s := &state{tenants: own}
	r := *s.newestRules(testimonies{"n": witness}, verdict{}).Of("acme")
	r.Name, r.Version, r.By = "", 0, tenant.Stamp{}
	return r
}

func TestARebuildConfirmsNothingOnWhichOldTablesDiffer(t *testing.T) {
	type rule = tenant.Rule
	gone := rule{Version: 12, Deletion: purged, Floor: 7, Purged: 7}
	claimed := func(c tenant.Claim) rule { return rule{Unconfirmed: &c} }
	for name, c := range map[string]struct {
		a, b tenant.Rules
		want rule
	}{
		"the same deletion":    {rulesAt(8, rule{Version: 5, Deletion: hidden}), rulesAt(9, rule{Version: 5, Deletion: hidden}), rule{Deletion: hidden}},
		"the same purge":       {rulesAt(12, gone), rulesAt(20, gone), rule{Deletion: purged, Floor: 7, Purged: 7}},
		"a purge and no table": {rulesAt(12, gone), tenant.Rules{}, rule{Deletion: purged, Floor: 7, Purged: 7}},
		"an undo in the lower version": {
			rulesAt(12, rule{Version: 12}), rulesAt(20, rule{Version: 5, Deletion: hidden}), claimed(tenant.Claim{Deletion: hidden}),
		},
		"an undo in the same version": {
			rulesAt(8, rule{Version: 8}), rulesAt(8, rule{Version: 5, Deletion: hidden}), claimed(tenant.Claim{Deletion: hidden}),
		},
		"a deletion that only the lower version has": {
			rulesAt(12, rule{Version: 12, Deletion: hidden}), tenant.Rules{Version: 20}, claimed(tenant.Claim{Deletion: hidden}),
		},
		"an undo, and a purge that never began": {
			rulesAt(12, rule{Version: 12}), rulesAt(20, rule{Version: 20, Deletion: purged, Floor: 7}), claimed(tenant.Claim{Deletion: purged, Floor: 7}),
		},
		"a retention": {rulesAt(12, rule{Version: 12}), rulesAt(20, rule{Version: 20, Retention: 3}), claimed(tenant.Claim{Retention: 3})},
	} {
		require.Equal(t, c.want, rebuiltRule(c.a, c.b), name)
		require.Equal(t, c.want, rebuiltRule(c.b, c.a), name)
	}
	require.Equal(t, rule{Floor: 7, Purged: 7, Unconfirmed: &tenant.Claim{Deletion: purged}},
		rebuiltRule(rulesAt(20, rule{Version: 20}), rulesAt(12, gone)), "what a node has purged stays purged")
}

func TestARebuildFromOldTablesSpreadsNoPurgeThatMayHaveBeenLeftBehind(t *testing.T) {
	gone := rulesAt(12, tenant.Rule{Version: 12, Deletion: purged, Floor: 7, Purged: 7})
	kept := tenant.Rule{Unconfirmed: &tenant.Claim{Deletion: purged, Floor: 7}}
	require.Equal(t, kept, rebuiltRule(tenant.Rules{Version: 30, Base: 30}, gone), "a rebuild has overruled it")
	require.Equal(t, kept, rebuiltRuleFrom(tenant.Rules{Version: 20}, &wire.Testimony{Tenants: &gone}), "its disk may be old or foreign")
}

func TestAStoredEarlyUndoHidesNoLaterRules(t *testing.T) {
	s := &state{tenants: rulesAt(12, tenant.Rule{Version: 12})}
	s.Epoch, s.TenantsVersion, s.UndoneAfter, s.Tenure.ID = 12, 12, new(quorum.Epoch(8)), 1
	d := s.draft(undated)
	d.raiseOutdated()
	require.Nil(t, d.UndoneAfter)
	require.True(t, d.tenants.Covers(tenant.Rules{Version: 8}))

	absent := rulesAt(10, tenant.Rule{Version: 5, Deletion: hidden}).With(10, []*tenant.Rule{{Name: "other", Version: 10, Deletion: hidden}})
	require.False(t, d.tenants.Covers(absent))
	joined := tenant.Join(absent, d.tenants)
	require.Equal(t, hidden, joined.Of("other").Deletion)
	require.Nil(t, joined.Of("acme").Deletion)
	require.Nil(t, joined.Of("acme").Unconfirmed)
}
