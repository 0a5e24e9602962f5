package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// formatV6 is the format of control's values while the cluster is at version 6.
const formatV6 = 3

// The rest is for tables of rules that have no History. Undoing a deletion only keeps rows, so
// it does not wait until the rules are confirmed (rule 15). If they came from old
// disks, its version could hide later ones that only an absent node has. So each of those is compared with the version before.

// noteEarlyUndo is called before rules that are not confirmed get a new version. The caller holds t.mu.
func (d *draft) noteEarlyUndo() {
	if d.UndoneAfter == nil {
		d.UndoneAfter = new(d.TenantsVersion)
	}
	for _, id := range d.ids {
		if entry := d.nodes[id]; entry.RulesAtMost == nil && !entry.Node.Forgotten && !d.term.presence(id).compared {
			d.editNode(id).RulesAtMost = new(d.TenantsVersion)
		}
	}
}

// hidesRules reports whether a node has rules that an early undo has taken the place of.
func (s *state) hidesRules(id wire.Identity) bool {
	entry := s.nodes[id.Node]
	return entry != nil && entry.RulesAtMost != nil && id.TenantsVersion > *entry.RulesAtMost
}

// awaitsRules reports whether a node has yet to be compared with the rules from before an early undo.
func (s *state) awaitsRules(id quorum.NodeID) bool {
	return s.nodes[id] != nil && s.nodes[id].RulesAtMost != nil
}

// passRules ends that wait for a node that has nothing later.
func (t *term) passRules(ctx context.Context, id wire.Identity) (*state, error) {
	return t.amend(ctx, func(d *draft) error {
		if d.awaitsRules(id.Node) && !d.hidesRules(id) {
			d.editNode(id.Node).RulesAtMost = nil
		}
		return nil
	})
}

// newestRulesV6 returns the table that a rebuild is to have.
func (s *state) newestRulesV6(witnesses []*wire.Testimony) tenant.Rules {
	return s.settleForks(s.highestRules(witnesses), witnesses)
}

// highestRules returns the latest table that a witness or the state has. One that early undos have hidden is later than theirs.
func (s *state) highestRules(witnesses []*wire.Testimony) tenant.Rules {
	newest := s.tenants
	hidden := slices.DeleteFunc(slices.Clone(witnesses), func(w *wire.Testimony) bool { return !s.hidesRules(w.Identity) })
	early := s.UndoneAfter != nil && len(hidden) > 0
	if early {
		newest, witnesses = tenant.Rules{}, hidden
	}
	for _, w := range witnesses {
		if w.Tenants != nil && w.Tenants.Version > newest.Version {
			newest = *w.Tenants
		}
	}
	if !early {
		return s.joinBranches(newest, witnesses)
	}
	var undone []*tenant.Rule
	for _, own := range s.tenants.List {
		if r := newest.Of(own.Name).Clone(); own.Version > *s.UndoneAfter && r.Deletion != nil && !r.DeletedForGood() {
			r.Deletion, undone = nil, append(undone, r)
		}
	}
	return newest.With(newest.Version, undone)
}

// Control machines that were replaced can go on changing the tenants' rules, so the table with the highest version
// may lack changes that an operator was told of. In one history it lacks none, and nothing here alters it.

// joinBranches returns the newest table with what only the state or another witness has.
// A disk that may be from a copy of the cluster adds nothing.
func (s *state) joinBranches(newest tenant.Rules, witnesses []*wire.Testimony) tenant.Rules {
	joined, seen := newest, map[*tenant.Rules]bool{}
	for _, w := range witnesses {
		if w.Tenants != nil && w.Current() && !seen[w.Tenants] {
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

// keepUndone undoes the deletions that a disk's newer rules have undone. Its word is enough to keep rows.
func (d *draft) keepUndone(rules *tenant.Rules) {
	var undone []*tenant.Rule
	for _, own := range d.tenants.List {
		if theirs := rules.Of(own.Name); theirs.Version > own.Version && theirs.Deletion == nil && own.Deletion != nil && !own.DeletedForGood() {
			undone = append(undone, own.Clone())
			undone[len(undone)-1].Deletion = nil
		}
	}
	if len(undone) > 0 {
		d.putRules(undone)
	}
}
