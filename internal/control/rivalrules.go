package control

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Control machines that were replaced can go on changing the tenants' rules, so the table with the highest version
// may lack changes that an operator was told of. In one history it lacks none, and nothing here alters it.

// joinBranches returns the newest table with what only the state or another witness has.
// A disk that may be from a copy of the cluster adds nothing.
func (s *state) joinBranches(newest tenant.Rules, witnesses []*Testimony) tenant.Rules {
	joined, seen := newest, map[quorum.Epoch]bool{newest.Version: true}
	for _, w := range witnesses {
		if w.Tenants != nil && w.current() && !seen[w.Tenants.Version] {
			seen[w.Tenants.Version] = true
			joined = joinRules(joined, *w.Tenants, w.Tenants.Version)
		}
	}
	// This tenure changed a rule only once it had compared half the shards. No other can have had its own change confirmed since.
	return joinRules(joined, s.tenants, max(s.Inherited, s.tenants.Base))
}

// joinRules takes each tenant's later rule, or that of other if its version is above prevailsAbove. No purge is taken back.
func joinRules(rules, other tenant.Rules, prevailsAbove quorum.Epoch) tenant.Rules {
	if other.Version < rules.Base {
		return rules // a rebuild has overruled it
	}
	var joined []*tenant.Rule
	for _, lost := range other.List {
		won := rules.Of(lost.Name)
		if lost.Version > min(won.Version, prevailsAbove) {
			won, lost = lost, won
		}
		r := won.Clone()
		if lost.Floor > r.Floor && lost.DeletedForGood() {
			r.Deletion = lost.Deletion
		}
		r.RaiseFloor(lost.Floor)
		r.Purged = max(r.Purged, lost.Purged)
		joined = append(joined, r)
	}
	return rules.With(rules.Version, joined)
}
