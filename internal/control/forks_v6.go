package control

import (
	"reflect"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// A table of cluster version 6 has no History, but its holder follows a tenure, whose Past says where two tables part.
// If both have changed a tenant's rule since, the higher version may be that of a command which failed.

// branchV6 is a table, and the tenure that gave it out.
type branchV6 struct {
	tenant.Rules
	tenure wire.Tenure
	// control is set if the table is control's own, and all its changes were made once half the shards had been compared.
	control *state
}

// knowsUpTo returns the version up to which the changes of o have led to b, or were overruled by its rebuild.
func (b branchV6) knowsUpTo(o branchV6) quorum.Epoch {
	known := min(b.tenure.Parting(o.tenure), b.Version)
	if o.Version >= b.Base {
		return known
	} else if b.tenure.Knows(o.tenure.ID) {
		return o.Version
	}
	for _, p := range o.tenure.Past {
		if b.tenure.Knows(p.Era) {
			known = max(known, p.Until)
		}
	}
	return known
}

// prevails reports whether b made a rule so late that no change of o which it lacks can have succeeded.
func (b branchV6) prevails(r *tenant.Rule, o branchV6) bool {
	left := func(p wire.PastEra) bool { return p.Era == o.tenure.Era }
	return b.control != nil && (r.Version > max(b.control.Inherited, b.Base) || slices.ContainsFunc(b.tenure.Past, left))
}

// settleForks corrects the joined table for each tenant whose rule two branches have changed. Unless one
// of them prevails, the rule keeps the rows, and what either would hide is unconfirmed. Release 0.6 ignores that claim.
func (s *state) settleForks(joined tenant.Rules, witnesses []*wire.Testimony) tenant.Rules {
	own := branchV6{Rules: s.tenants, tenure: s.Tenure}
	if s.UndoneAfter == nil {
		own.control = s
	}
	branches, seen := []branchV6{own}, map[*tenant.Rules]bool{nil: true}
	for _, w := range witnesses {
		if !seen[w.Tenants] {
			branches, seen[w.Tenants] = append(branches, branchV6{Rules: *w.Tenants, tenure: w.Tenure}), true
		}
	}
	var changed []*tenant.Rule
	for _, r := range joined.List {
		last, forked := lastRules(branches, r.Name)
		if !forked {
			continue
		}
		settled := keepPurge(last[0], r, r.Purged)
		for _, rival := range last[1:] {
			settled = settled.DisputedV6(keepPurge(rival, r, r.Purged))
		}
		changed = append(changed, settled)
	}
	return joined.With(joined.Version, changed)
}

// lastRules returns the rules of a tenant that may be of its last command that succeeded, and whether the branches fork on it.
func lastRules(branches []branchV6, name string) (last []*tenant.Rule, forked bool) {
	differ := func(a, b branchV6) bool { return !reflect.DeepEqual(a.Of(name), b.Of(name)) }
	ends := slices.DeleteFunc(slices.Clone(branches), func(b branchV6) bool {
		version := b.Of(name).Version
		return version == 0 || slices.ContainsFunc(branches, func(o branchV6) bool {
			return max(o.Of(name).Version, o.Base) > version && version <= o.knowsUpTo(b)
		})
	})
	for _, b := range ends {
		forked = forked || differ(b, ends[0])
		if !slices.ContainsFunc(ends, func(o branchV6) bool { return o.prevails(o.Of(name), b) && differ(o, b) }) {
			last = append(last, b.Of(name))
		}
	}
	return slices.CompactFunc(last, func(a, b *tenant.Rule) bool { return reflect.DeepEqual(a, b) }), forked
}
