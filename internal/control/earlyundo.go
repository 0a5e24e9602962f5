package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Undoing a deletion only keeps rows, so it does not wait until the rules are confirmed (rule 15). If they came from old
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
func (s *state) hidesRules(id Identity) bool {
	entry := s.nodes[id.Node]
	return entry != nil && entry.RulesAtMost != nil && id.TenantsVersion > *entry.RulesAtMost
}

// awaitsRules reports whether a node has yet to be compared with the rules from before an early undo.
func (s *state) awaitsRules(id quorum.NodeID) bool {
	return s.nodes[id] != nil && s.nodes[id].RulesAtMost != nil
}

// passRules ends that wait for a node that has nothing later.
func (t *term) passRules(ctx context.Context, id Identity) (*state, error) {
	return t.amend(ctx, func(d *draft) error {
		if d.awaitsRules(id.Node) && !d.hidesRules(id) {
			d.editNode(id.Node).RulesAtMost = nil
		}
		return nil
	})
}

// rulesFor returns the rules that a node lacks. It gets none before it has been compared.
func (s *state) rulesFor(id Identity) *tenant.News {
	if s.awaitsRules(id.Node) {
		return nil
	}
	if id.Tenure.ID != s.tenureFor().ID {
		return s.tenants.After(0) // another tenure may have given its version to other rules
	}
	return s.tenants.After(id.TenantsVersion)
}

// newestRules returns the latest table that a witness or the state has. One that early undos have hidden is later than theirs.
func (s *state) newestRules(witnesses []*Testimony) tenant.Rules {
	newest := s.tenants
	hidden := slices.DeleteFunc(slices.Clone(witnesses), func(w *Testimony) bool { return !s.hidesRules(w.Identity) })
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
