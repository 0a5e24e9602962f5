package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// A tenant's rows go in the same steps as the cluster's days. They are hidden; after PurgeAfter of
// confirmed time the floor rises past them; and once enough nodes have stored that, they are purged.

var errNoTime = errors.New("control does not know the cluster's time yet")

// waited returns the count of confirmed time by which hidden rows wait. The caller holds t.mu.
func (t *term) waited(d *draft) time.Duration { return d.Waited + t.confirmedFor }

// expiryTime returns the time that retentions go by. The caller holds t.mu.
func (t *term) expiryTime(d *draft) int64 {
	if t.clock.Status() != calendar.Confirmed {
		return d.Time
	}
	return min(d.Time, t.clock.Now(t.Runtime.Uptime()))
}

// endGrace gives up a deleted tenant's rows: all that any node can have taken so far. The line is a time,
// and not "everything", so that a node with old news cannot erase the rows of a name that was reopened.
func (d *draft) endGrace(r *tenant.Policy, stage tenant.Stage) error {
	if d.latest == undated {
		return errNoTime
	}
	r.Deletion.Stage = stage
	r.GiveUp(d.lastRowTime() + calendar.Tolerance.Milliseconds())
	r.GiveUpAnnex()
	return nil
}

// repeatPurge gives a policy the floors of a deletion that control has lost, and reopens it.
func (d *draft) repeatPurge(r *tenant.Policy, floor, annexFloor int64) error {
	switch {
	case d.latest == undated:
		return errNoTime
	case floor <= 0 || floor > d.lastRowTime()+2*calendar.Tolerance.Milliseconds() || annexFloor > extent.LastingTime(floor+time.Hour.Milliseconds()):
		return fmt.Errorf("%w: no deletion can have purged up to that time yet", wire.ErrRefused)
	case r.Unconfirmed != nil:
		return fmt.Errorf("%w: the policy of tenant %q is unconfirmed; see `stemma tenants confirm --dry-run`", wire.ErrRefused, r.Name)
	case r.Floor > floor:
		return fmt.Errorf("%w: the rows of tenant %q are already purged up to a later time", wire.ErrRefused, r.Name)
	}
	r.GiveUp(floor)
	r.AnnexFloor = max(r.AnnexFloor, annexFloor)
	r.Reopen()
	return nil
}

// keepTenants moves the lines that are due. Its caller must then
// start t.confirmedFor again. The caller holds t.mu.
func (t *term) keepTenants(d *draft) {
	if d.checkPolicies() != nil {
		return // and no time counts while an operator could not stop it
	}
	if t.settlePolicies(d); len(d.tenants.List) == 0 {
		return
	}
	d.Waited = t.waited(d)
	now, ripe, stored := t.expiryTime(d), d.Waited-t.PurgeAfter, t.floorsStored(&d.state)
	var changed []*tenant.Policy
	var purges bool
	for _, old := range d.tenants.List {
		horizon, floor := old.HorizonAt(now), old.HiddenSince(ripe)
		graceIsOver := old.Deletion != nil && old.Deletion.Stage == tenant.InGrace && old.Deletion.Since <= ripe
		series, seriesDue := d.keptSeries(old, ripe, stored(old))
		if old.Unconfirmed != nil || (horizon == old.Horizon && floor == 0 && !graceIsOver && !seriesDue && !stored(old)) {
			continue
		}
		r := old.Clone()
		if r.Series = series; stored(old) {
			r.Purged, purges = old.Floor, purges || awaitsPurge(old)
			r.AnnexPurged, r.Undoing = old.AnnexFloor, nil
		}
		r.MoveHorizon(horizon, d.Waited)
		r.RaiseFloor(r.HiddenSince(ripe))
		if graceIsOver && d.endGrace(r, tenant.Final) == nil {
			t.Log.Info("the grace of a deleted tenant is over; its rows will be purged", "tenant", r.Name)
		}
		changed = append(changed, r)
	}
	if len(changed) > 0 {
		d.putPolicies(changed)
	}
	if purges {
		d.makeFirm()
	}
}

func awaitsPurge(r *tenant.Policy) bool {
	return r.Purged < r.Floor || r.AnnexPurged < r.AnnexFloor || r.Series.Any(tenant.GivenUp)
}

// floorsStored returns a test of whether a policy has a purge or an undo that waits for nodes to store it, and need wait no longer. The caller holds t.mu.
func (t *term) floorsStored(s *state) func(*tenant.Policy) bool {
	answers := map[quorum.Epoch]bool{} // thousands of policies may share a version
	return func(r *tenant.Policy) bool {
		if r.Unconfirmed != nil || !awaitsPurge(r) && len(r.Undoing) == 0 {
			return false
		}
		if _, asked := answers[r.Version]; !asked {
			answers[r.Version] = t.survivesRebuild(s, s.storesPolicies(r.Version))
		}
		return answers[r.Version]
	}
}

// tenantsDue reports whether a purge, or the settling of the policies, need wait no longer. The caller holds t.mu.
func (t *term) tenantsDue(s *state) bool {
	if stamp, settle := t.settlingDue(s); stamp || settle {
		return (&draft{state: *s, term: t}).checkPolicies() == nil
	}
	return slices.ContainsFunc(s.tenants.List, t.floorsStored(s))
}

// completePolicies gives a testimony its table of policies, from another witness of its tenure if it can.
// Every node has the table, and it may be large, so a node sends it only when asked.
func (ts testimonies) completePolicies(t *wire.Testimony) error {
	if t.TenantsVersion == 0 || t.Tenants != nil {
		return nil
	}
	for _, w := range ts.witnesses() {
		if w.Cluster == t.Cluster && w.Tenure.ID == t.Tenure.ID && w.TenantsStamp().Stamp() == t.TenantsStamp().Stamp() {
			t.Tenants = w.Tenants
			return nil
		}
	}
	return wire.ErrPoliciesWanted
}

// recoverTenants gives a rebuilt control the newest table of policies, whole: it has every change that an operator was
// told of or a node acted on. Its new version overrules whatever a silent node remembers. Hidden rows wait again.
func (d *draft) recoverTenants(newest tenant.Policies) {
	for _, r := range d.tenants.List {
		d.writes[tenantPrefix+r.Name] = nil
	}
	var policies []*tenant.Policy
	for _, r := range newest.List {
		r = r.Clone()
		r.WaitAgain(d.Waited)
		policies = append(policies, r)
	}
	d.tenants = newest.Mark()
	if d.putPolicies(policies); newest.Ancestry.Firm == tenant.Unstamped {
		d.makeFirm()
	}
	d.TenantsBase, d.tenants.Base = d.TenantsVersion, d.TenantsVersion
}
