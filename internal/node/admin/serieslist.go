package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
)

func describeSeries(r *tenant.Policy, d tenant.SeriesDeletion) adminapi.SeriesDeletion {
	within := func(ms int64) (t time.Time) {
		if at := adminapi.TimeAt(ms); ms >= 0 && at.Year() < 2300 {
			t = at
		}
		return t
	}
	state := phrase.Choose(d.Stage == tenant.Hidden, "hidden", "purged")
	if r.Series.Find(d.ID).Stage != d.Stage {
		state = "unconfirmed"
	}
	return adminapi.SeriesDeletion{
		ID: d.ID, Tenant: r.Name, State: state, Selectors: d.Selectors, Start: within(d.MinTime), End: within(d.MaxTime),
		Blocks: d.Blocks, Redacted: d.Salt != 0, DeletedAt: adminapi.TimeAt(d.At), Held: d.Held(),
	}
}

// SeriesDeletions returns the deletions of series of one tenant, or with no name of all.
func (a *Admin) SeriesDeletions(ctx context.Context, name string) (adminapi.SeriesDeletions, error) {
	list := adminapi.SeriesDeletions{Deletions: []adminapi.SeriesDeletion{}}
	policies, err := a.readyPolicies(ctx)
	if err != nil {
		return list, err
	}
	for _, r := range policies.All() {
		if name != "" && r.Name != name {
			continue
		}
		byAge := func(a, b tenant.SeriesDeletion) int { return cmp.Compare(a.At, b.At) }
		for _, d := range slices.SortedStableFunc(slices.Values(r.AllSeries()), byAge) {
			list.Deletions = append(list.Deletions, describeSeries(r, d))
		}
	}
	if len(list.Deletions) == 0 {
		list.Message = "There is no deletion of series."
	}
	return list, nil
}

// readyPolicies is presentPolicies on a node that has joined its cluster.
func (a *Admin) readyPolicies(ctx context.Context) (tenant.Policies, error) {
	if err := a.cfg.View.Unready(); err != nil {
		return tenant.Policies{}, err
	}
	return a.presentPolicies(ctx)
}

// policyWith returns the policy that has a deletion of series, or has lately undone it.
func (a *Admin) policyWith(ctx context.Context, id tenant.DeletionID) (*tenant.Policy, error) {
	policies, err := a.readyPolicies(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range policies.All() {
		if r.AllSeries().Find(id).Stage != 0 || slices.Contains(r.UndoneSeries, id) {
			return r, nil
		}
	}
	return nil, adminapi.Refuse(http.StatusNotFound, "no deletion of series has the id %v; see `stemma series list`", id)
}

// ShowSeriesDeletion describes a deletion. If it is purged, every node searches for what is left of it.
func (a *Admin) ShowSeriesDeletion(ctx context.Context, id tenant.DeletionID) (adminapi.SeriesDeletions, error) {
	shown := adminapi.SeriesDeletions{Deletions: []adminapi.SeriesDeletion{}}
	policy, err := a.policyWith(ctx, id)
	if err != nil {
		return shown, err
	}
	d := policy.AllSeries().Find(id)
	if d.Stage == 0 {
		shown.Message = fmt.Sprintf("The deletion %v was undone.", id)
		return shown, nil
	}
	shown.Deletions = append(shown.Deletions, describeSeries(policy, d))
	switch shown.Deletions[0].State {
	case "hidden":
		shown.Message = "Its rows are hidden and still stored. `stemma series undo` brings them back."
	case "unconfirmed":
		shown.Message = "Its rows are still stored, and queries of them may be refused. Undo it, or run `stemma tenants confirm`."
	default:
		silent, left := a.Usage.SearchSeries(ctx, tenant.Purges{tenant.PurgeOf(policy.Name, d.Scope)})
		if shown.Left, shown.Message = slices.Concat(silent, left), "Its rows are not shown to be erased yet:"; len(shown.Left) == 0 {
			shown.Deletions[0].State, shown.Message = "erased", "No node has any of its rows. Backups from before the purge keep them until they expire."
		}
	}
	return shown, nil
}

// UndoSeries brings back the rows of a deletion during its grace.
func (a *Admin) UndoSeries(ctx context.Context, id tenant.DeletionID) (adminapi.SeriesDeletions, error) {
	policy, err := a.policyWith(ctx, id)
	message := fmt.Sprintf("The deletion %v is undone. Its rows are back, unless another deletion covers them, and rows that were sent since stay.", id)
	if err == nil {
		if policy.AllSeries().Find(id).Stage > tenant.Hidden {
			message += " But its purge had begun. Rows whose every copy was erased do not come back, and no answer says so."
		}
		audit.Note(ctx, "tenant", policy.Name)
		_, err = a.openTenant(ctx, wire.TenantChange{Action: wire.UndoSeries, Names: []string{policy.Name}, IDs: []tenant.DeletionID{id}})
	}
	return adminapi.SeriesDeletions{Message: message, Deletions: []adminapi.SeriesDeletion{}}, err
}

func (a *Admin) routeSeries(mux *http.ServeMux) {
	byID := func(serve func(context.Context, tenant.DeletionID) (adminapi.SeriesDeletions, error)) func(context.Context, *form) (any, error) {
		return func(ctx context.Context, f *form) (any, error) {
			var id tenant.DeletionID
			if err := id.UnmarshalText([]byte(f.Form.Get("id"))); err != nil {
				return nil, adminapi.Refuse(http.StatusBadRequest, "parameter id: %v", err)
			}
			return serve(ctx, id)
		}
	}
	mux.Handle("GET "+adminapi.Prefix+"series", serveJSON(func(ctx context.Context, f *form) (any, error) { return a.SeriesDeletions(ctx, f.Form.Get("tenant")) }))
	mux.Handle("GET "+adminapi.Prefix+"series/show", serveJSON(byID(a.ShowSeriesDeletion)))
	routeCommand(mux, "series/repeat", a.prepareControl, a.postRepeatSeries)
	routeCommand(mux, "series/undo", a.prepareControl, byID(a.UndoSeries))
}
