package control

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// A purge is issued only once two voters of most shards have stored that its rows are given up. So if the witnesses of a
// rebuild know nothing of one, it comes from a history that the site has left, as by a rollback. It then erases nothing more.

// withoutDeniedPurges returns the join of the witnesses' tables and control's own, with each such purge unconfirmed.
func (ts testimonies) withoutDeniedPurges(v verdict, joined, own tenant.Policies) tenant.Policies {
	witnesses, ordered := ts.witnesses(), own.Purges()
	tables := append(tablesOf(witnesses), own, tenant.Policies{})
	instead := map[string]*tenant.Policies{} // thousands of purges may divide the witnesses in the same way
	var changed []*tenant.Policy
	for _, r := range joined.List {
		kept := r
		for _, p := range (tenant.Policies{List: []*tenant.Policy{r}}).Purges() {
			if ordered.Has(p) {
				continue
			}
			var unaware []tenant.Policies
			var division []int
			for i, t := range tables {
				if !t.GivesUp(p) {
					unaware, division = append(unaware, t), append(division, i)
				}
			}
			key := fmt.Sprint(division)
			if _, judged := instead[key]; !judged {
				if instead[key] = nil; ts.deny(v, p) {
					instead[key] = new(tenant.Join(unaware...))
				}
			}
			if theirs := instead[key]; theirs != nil {
				kept = theirs.Of(r.Name).WithUnconfirmed(kept)
			}
		}
		if kept != r {
			changed = append(changed, kept)
		}
	}
	return joined.With(joined.Version, changed)
}

// deny reports whether two voters of half the shards have not given up a purge's rows, or just one disk has and another has not.
func (ts testimonies) deny(v verdict, p tenant.Purge) bool {
	unaware := func(id quorum.NodeID) bool { return ts[id].Tenants == nil || !ts[id].Tenants.GivesUp(p) }
	var aware []quorum.NodeID
	var disputed bool
	for id, t := range ts {
		if !unaware(id) {
			aware = append(aware, id)
		} else if t.Formed {
			disputed = true
		}
	}
	if disputed && len(aware) == 1 && !ts[aware[0]].Current() {
		return true
	}
	var shards int
	for _, r := range v.table {
		against := slices.DeleteFunc(r.Voters(), func(id quorum.NodeID) bool { return !ts.remembers(v, id, r) || !unaware(id) })
		if len(against) >= quorum.Replicas-1 {
			shards++
		}
	}
	return shards > 0 && 2*shards >= len(v.table)
}
