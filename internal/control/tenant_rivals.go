package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Control machines that were replaced or put back can go on changing the tenants' policies. A node whose table
// control's does not cover therefore has control rebuilt, and the rebuild joins all tables (rule 17).

// lacksPolicies reports whether a node's table has anything that the state's lacks.
func (s *state) lacksPolicies(id wire.Identity) bool {
	return id.TenantsVersion > s.TenantsVersion || !s.tenants.Covers(id.TenantsStamp())
}

// policiesFor returns the policies that a node lacks.
func (s *state) policiesFor(id wire.Identity) *tenant.News {
	if !s.tenants.Stamped() && id.Tenure.ID != s.tenureFor().ID {
		return s.tenants.After(0) // another tenure may have given its version to other policies
	}
	return s.tenants.For(id.TenantsStamp())
}

// storesPolicies returns a test of whether a heartbeat is from a node that has stored the state's policies up to a version.
func (s *state) storesPolicies(version quorum.Epoch) func(*wire.Heartbeat) bool {
	return func(hb *wire.Heartbeat) bool {
		return hb.TenantsStored >= version && hb.TenantsStoredBy == s.TenantsAncestry.Writer
	}
}

// settlingDue returns the step, if any, that takes this tenure's table towards overruling all that it has not heard of.
// The table gets the tenure's stamp, and once enough nodes have stored that it says so. The caller holds t.mu.
func (t *term) settlingDue(s *state) (stamp, settle bool) {
	h := s.TenantsAncestry
	if h.Writer != s.Tenure.ID {
		overhears := func(id quorum.NodeID) bool { return t.presence(id).beat != nil && t.presence(id).beat.OverhearsTenants }
		return s.TenantsVersion > 0 || slices.ContainsFunc(s.ids, overhears), false
	}
	unsettled := h.Settled.Tenure != s.Tenure.ID || h.Settled.Version < s.TenantsBase
	return false, unsettled && s.TenantsVersion > 0 && t.survivesRebuild(s, s.storesPolicies(s.TenantsVersion))
}

// settlePolicies takes that step. The caller holds t.mu, and has passed checkPolicies.
func (t *term) settlePolicies(d *draft) {
	stamp, settle := t.settlingDue(&d.state)
	if settle {
		d.tenants.Ancestry.Settled = d.tenants.Stamp()
	}
	if stamp || settle {
		d.putPolicies(nil)
	}
}

// makeFirm has the last change outlive this tenure's branch, even if a rival overrules that.
func (d *draft) makeFirm() {
	d.tenants.Ancestry.Firm = d.tenants.Stamp()
	d.TenantsAncestry = d.tenants.Ancestry
}

// newestPolicies returns the table that a rebuild is to have. The caller has yet to change the state.
func (s *state) newestPolicies(ts testimonies, v verdict) tenant.Policies {
	tables := tablesOf(ts.witnesses())
	own := s.tenants.WithdrawUnseenPurges(tables)
	tables = append(tables, own)
	joined := tenant.Join(tables...)
	if !slices.ContainsFunc(tables, tenant.Policies.Stamped) {
		current := slices.DeleteFunc(ts.witnesses(), func(w *wire.Testimony) bool { return !w.Current() })
		joined = joined.Disputed(append(tablesOf(current), own), true).Disputed(tables, false)
	}
	joined = ts.withoutDeniedPurges(v, joined, own)
	if !ts.recallEveryCommand(v) {
		joined.List = slices.Clone(joined.List)
		for i, r := range joined.List {
			joined.List[i] = r.Suspended()
		}
	}
	return joined
}

// tablesOf returns the witnesses' tables, each once.
func tablesOf(witnesses []*wire.Testimony) (tables []tenant.Policies) {
	seen := map[*tenant.Policies]bool{nil: true}
	for _, w := range witnesses {
		if !seen[w.Tenants] {
			tables, seen[w.Tenants] = append(tables, *w.Tenants), true
		}
	}
	return tables
}

// recallEveryCommand reports whether some witness has each command that succeeded. Two voters of most shards
// stored it, so it is enough to hear, of half the shards, all the voters or two that are running.
func (ts testimonies) recallEveryCommand(v verdict) bool {
	running := ts.running()
	var recalled int
	for _, r := range v.table {
		forgets := func(id quorum.NodeID) bool { return !ts.remembers(v, id, r) }
		if running.attests(v, r) || !slices.ContainsFunc(r.Involved(), forgets) {
			recalled++
		}
	}
	return 2*recalled >= len(v.table)
}

// heedPolicies takes from the policies of a disk that is alone ahead, which may be nil, what keeps rows. What more they hide is unconfirmed.
func (d *draft) heedPolicies(policies *tenant.Policies) {
	if policies != nil && !d.tenants.Covers(*policies) {
		changed := d.tenants.ChangesToKeepRows(*policies)
		for _, r := range changed {
			r.WaitAgain(d.Waited)
		}
		d.putPolicies(changed)
	}
}

// checkNoRivalPurges fails while a node could still take a rival's purge of rows that an unconfirmed policy has yet to give up.
// One that has stored that policy takes no table without it. The caller holds t.mu.
func (t *term) checkNoRivalPurges(d *draft, r *tenant.Policy) error {
	unheard := slices.DeleteFunc(slices.Clone(d.ids), func(id quorum.NodeID) bool {
		hb := t.presence(id).beat
		return d.nodes[id].Node.Forgotten || d.drained(id) || (hb != nil && d.storesPolicies(r.Version)(hb))
	})
	if len(unheard) == 0 {
		return nil
	}
	return fmt.Errorf("other control machines had begun to purge tenant %q, and may have reached %s; "+
		"start those, or `stemma forget` the ones that are gone for good", r.Name, wire.NameNodes(unheard))
}
