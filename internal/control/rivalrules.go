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
	joined, seen := newest, map[*tenant.Rules]bool{}
	for _, w := range witnesses {
		if w.Tenants != nil && w.current() && !seen[w.Tenants] {
			seen[w.Tenants] = true
			joined = joinRules(joined, *w.Tenants, w.Tenants.Version, false)
		}
	}
	// This tenure changed a rule only once it had compared half the shards. No other can have had its own change confirmed since.
	return joinRules(joined, s.tenants, max(s.Inherited, s.tenants.Base), s.UndoneAfter == nil)
}

// joinRules takes each tenant's later rule, or that of other if its version is above prevailsAbove. No purge is taken back.
// If other was confirmed when it changed, it would have heard of any floor that a purge could follow.
func joinRules(rules, other tenant.Rules, prevailsAbove quorum.Epoch, confirmed bool) tenant.Rules {
	var joined []*tenant.Rule
	for _, theirs := range other.List {
		switch ours := rules.Of(theirs.Name); {
		case theirs.Version > prevailsAbove && confirmed:
			joined = append(joined, keepPurge(theirs, ours, ours.Purged))
		case other.Version < rules.Base: // a rebuild has overruled it
		case theirs.Version > min(ours.Version, prevailsAbove):
			joined = append(joined, keepPurge(theirs, ours, ours.Floor))
		default:
			joined = append(joined, keepPurge(ours, theirs, theirs.Floor))
		}
	}
	return rules.With(rules.Version, joined)
}

// keepPurge returns the rule that won, with what the other has given up below a floor.
func keepPurge(won, lost *tenant.Rule, floor int64) *tenant.Rule {
	r := won.Clone()
	if floor > r.Floor && floor == lost.Floor && lost.DeletedForGood() {
		r.Deletion = lost.Deletion
	}
	r.RaiseFloor(floor)
	r.Purged = max(r.Purged, lost.Purged)
	if floor == lost.Floor {
		r.AnnexFloor = max(r.AnnexFloor, lost.AnnexFloor)
	}
	r.AnnexFloor, r.AnnexPurged = max(r.AnnexFloor, lost.AnnexPurged), max(r.AnnexPurged, lost.AnnexPurged)
	return r
}
