package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

var hidden, purged = &tenant.Deletion{Stage: tenant.InGrace}, &tenant.Deletion{Stage: tenant.Hurried}

// rulesAt returns a table in which only acme has a rule.
func rulesAt(version quorum.Epoch, acme tenant.Rule) tenant.Rules {
	acme.Name = "acme"
	return tenant.Rules{Version: version, List: []*tenant.Rule{&acme}}
}

// rebuiltRule returns acme's rule after a rebuild from one witness, by a tenure that began at epoch 10.
func rebuiltRule(own, witness tenant.Rules, running bool) tenant.Rule {
	s, w := &state{tenants: own, head: head{Inherited: 10}}, &wire.Testimony{Tenants: &witness}
	if running {
		w.Start = 1
	}
	r := *s.newestRulesV6([]*wire.Testimony{w}).Of("acme")
	r.Name, r.Version = "", 0
	return r
}

func TestARebuildKeepsTheChangesOfRulesOnBothBranches(t *testing.T) {
	type rule = tenant.Rule
	gone := rule{Version: 12, Deletion: purged, Floor: 7, Purged: 7}
	rebuilt := tenant.Rules{Version: 30, Base: 30}
	for name, c := range map[string]struct {
		own, witness tenant.Rules
		unsealed     bool
		want         rule
	}{
		"its own undo":       {own: rulesAt(12, rule{Version: 12}), witness: rulesAt(20, rule{Version: 5, Deletion: hidden})},
		"the witness's undo": {own: rulesAt(20, rule{Version: 5, Deletion: hidden}), witness: rulesAt(12, rule{Version: 12})},
		"its own purge":      {own: rulesAt(12, gone), witness: tenant.Rules{Version: 20}, want: rule{Deletion: purged, Floor: 7, Purged: 7}},
		"its undo, beside a change of the same rule": {
			own: rulesAt(12, rule{Version: 12}), witness: rulesAt(20, rule{Version: 20, Deletion: hidden, Retention: 3}),
		},
		"its deletion, beside a change of the same rule": {
			own: rulesAt(12, rule{Version: 12, Deletion: hidden}), witness: rulesAt(20, rule{Version: 20}), want: rule{Deletion: hidden},
		},
		"the witness's purge, beside its own change": {
			own: rulesAt(20, rule{Version: 20}), witness: rulesAt(12, gone), want: rule{Deletion: purged, Floor: 7, Purged: 7},
		},
		"its purge, beside a change of the same rule": {
			own: rulesAt(12, gone), witness: rulesAt(20, rule{Version: 20}), want: rule{Deletion: purged, Floor: 7, Purged: 7},
		},
		"a deletion that an old copy lacks": {
			own: rulesAt(8, rule{Version: 8}), witness: rulesAt(20, rule{Version: 20, Deletion: hidden}), want: rule{Deletion: hidden},
		},
		"a deletion that a witness has missed": {
			own: rulesAt(20, rule{Version: 20, Deletion: hidden}), witness: rulesAt(15, rule{Version: 15}), want: rule{Deletion: hidden},
		},
		"a reopening that a witness has missed": {
			own: rulesAt(20, rule{Version: 20, Floor: 7, Purged: 7}), witness: rulesAt(12, gone), want: rule{Floor: 7, Purged: 7},
		},
		"its undo, beside a purge that never began": {
			own: rulesAt(12, rule{Version: 12}), witness: rulesAt(20, rule{Version: 20, Deletion: purged, Floor: 7}),
		},
		"its undo, beside an earlier purge and one that never began": {
			own: rulesAt(12, rule{Version: 12}), witness: rulesAt(20, rule{Version: 20, Deletion: purged, Floor: 7, Purged: 3}), want: rule{Floor: 3, Purged: 3},
		},
		"its undo, after a rebuild that it had not heard of": {
			own: rulesAt(12, rule{Version: 12}), witness: rebuilt.With(30, []*rule{{Name: "acme", Version: 30, Deletion: hidden}}),
		},
		"an undo of the same version":            {own: rulesAt(8, rule{Version: 5, Deletion: hidden}), witness: rulesAt(8, rule{Version: 8})},
		"no purge that a rebuild has overruled":  {own: rebuilt, witness: rulesAt(12, gone)},
		"no purge of a disk that may be foreign": {own: tenant.Rules{Version: 20}, witness: rulesAt(12, gone), unsealed: true},
	} {
		require.Equal(t, c.want, rebuiltRule(c.own, c.witness, !c.unsealed), name)
	}
}
