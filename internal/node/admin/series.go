package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// This file has the calls with which a tenant deletes series. An operator's commands about them are in serieslist.go.

// scopeOf returns a request's Scope, under a new id. The call has begun by now, so no row that was saved before it is exempt.
func (a *Admin) scopeOf(req adminapi.SeriesRequest) (*tenant.Scope, error) {
	if err := cmp.Or(checkTenantNames([]string{req.Tenant}), a.cfg.View.Unready()); err != nil {
		return nil, err
	}
	id := tenant.DeletionID(max(a.cfg.Runtime.Uint64(), 1))
	scope := &tenant.Scope{ID: id, MinTime: req.MinTime, MaxTime: req.MaxTime, Blocks: req.Block}
	if req.Redact {
		scope.Salt = uint64(id)
		for _, d := range a.cfg.View.Tenant(req.Tenant).Series {
			scope.Salt = cmp.Or(d.Salt, scope.Salt)
		}
	}
	if req.UntilNow {
		now, doubt := a.cfg.View.Clock.Now()
		if doubt != nil {
			return nil, doubt
		}
		scope.MaxTime = now.UnixMilli()
	}
	if scope.MaxTime = min(scope.MaxTime, extent.LastingDay.Start()-1); scope.MaxTime < scope.MinTime {
		return nil, adminapi.Refuse(http.StatusBadRequest, "the end must not be before the start")
	}
	if err := scope.Select(req.Selectors); err != nil {
		return nil, adminapi.Refuse(http.StatusBadRequest, "%v", err)
	}
	return scope, nil
}

// CountSeries counts the rows that DeleteSeries would hide, and their series.
func (a *Admin) CountSeries(ctx context.Context, req adminapi.SeriesRequest) (count adminapi.SeriesCount, _ error) {
	scope, err := a.scopeOf(req)
	if err != nil {
		return count, err
	}
	ctx = query.AsOneRead(ctx)
	for i, matchers := range req.Selectors {
		var last *rows.Series
		read := query.Request{Tenant: req.Tenant, Matchers: matchers, MinTime: scope.MinTime, MaxTime: scope.MaxTime}
		_, err := a.cfg.Reader.Stream(ctx, read, func(s query.Series) error {
			if slices.ContainsFunc(req.Selectors[:i], func(earlier []*labels.Matcher) bool { return scan.Match(earlier, s.Labels) }) {
				return nil
			}
			if count.Rows += int64(s.Len()); last == nil || !rows.Same(last, s.Series) {
				count.Series, last = count.Series+1, s.Series
			}
			return nil
		})
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// DeleteSeries hides some of a tenant's rows, and returns once no query can miss that. They are purged after the grace.
// If it fails and returns an id, that deletion may apply all the same.
func (a *Admin) DeleteSeries(ctx context.Context, req adminapi.SeriesRequest) (tenant.DeletionID, error) {
	scope, err := a.scopeOf(req)
	if err != nil {
		return 0, err
	}
	audit.Note(ctx, "labels", labelNames(req.Selectors)...)
	change := wire.TenantChange{Action: wire.DeleteSeries, Names: []string{req.Tenant}, Series: tenant.Scopes{scope}, DryRun: true}
	would, err := a.tellChange(ctx, change)
	if err != nil {
		return 0, err
	}
	change.Series, change.DryRun = tenant.Scopes{would.Policies[0].Series.Find(scope.ID).Scope}, false // with its end cut
	changed, err := a.tellWhileAwaited(ctx, change)
	if refusal, ok := errors.AsType[*adminapi.Error](err); ok && refusal.Code == http.StatusConflict {
		return 0, err
	} else if err == nil {
		a.cfg.Log.Warn("deleted series", "tenant", req.Tenant, "deletion", scope.ID)
		err = a.awaitSpread(ctx, changed)
	}
	if err != nil {
		return scope.ID, fmt.Errorf("the deletion %v may or may not apply: %w", scope.ID, err)
	}
	return scope.ID, nil
}

// labelNames returns those that some selectors test, which is all that the audit keeps of them.
func labelNames(selectors [][]*labels.Matcher) (names []string) {
	for _, m := range slices.Concat(selectors...) {
		names = append(names, m.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// tellWhileAwaited makes a change that comes in one call. While its client waits it may take a later basis, so that calls can overlap.
func (a *Admin) tellWhileAwaited(ctx context.Context, change wire.TenantChange) (*wire.TenantsChanged, error) {
	rt, awaited := a.cfg.Runtime, hangup.WithOneCall(ctx)
	for began := rt.Uptime(); ; {
		basis, err := a.ControlBasis(ctx)
		if err = cmp.Or(err, hangup.Check(awaited)); err != nil {
			return nil, err
		}
		changed, err := a.tellChange(WithBasis(ctx, basis), change)
		if !errors.Is(err, adminapi.ErrOvertaken) {
			return changed, err
		}
		if rt.Uptime()-began > spreadTimeout || !sched.Sleep(ctx, rt, spreadPoll) {
			return nil, errors.New("the tenant's policy keeps changing; repeat the call")
		}
	}
}

// CleanSeries ends the grace of a tenant's deletions of series. It fails unless every node then shows that their rows are gone.
func (a *Admin) CleanSeries(ctx context.Context, name string) error {
	if err := cmp.Or(checkTenantNames([]string{name}), a.cfg.View.Unready()); err != nil {
		return err
	}
	policies, err := a.presentPolicies(ctx)
	if err != nil {
		return err
	}
	policy := a.cfg.View.Tenant(name)
	change := wire.TenantChange{Action: wire.PurgeSeries, Names: []string{name}}
	for _, d := range policies.Of(name).AllSeries() {
		change.IDs = append(change.IDs, d.ID)
	}
	switch {
	case len(change.IDs) == 0:
		audit.Unchanged(ctx)
		return nil
	case policy.Unconfirmed != nil:
		return adminapi.Refuse(http.StatusConflict, "no rows of tenant %q are purged while its policy is unconfirmed; see `stemma tenants confirm --dry-run`", name)
	}
	changed, err := a.tellWhileAwaited(ctx, change)
	if err != nil {
		return err
	}
	a.cfg.Log.Warn("ended the grace of deleted series", "tenant", name, "deletions", change.IDs)
	purges := slices.DeleteFunc(changed.Policies[0].SeriesPurges(tenant.GivenUp), func(p tenant.Purge) bool { return !slices.Contains(change.IDs, p.Series.ID) })
	if err := a.awaitSeriesPurge(ctx, name, change.IDs); err != nil {
		return err
	}
	left := a.searchUntilGone(ctx, func(ctx context.Context) (silent, left []string) { return a.Usage.SearchSeries(ctx, purges) })
	if len(left) > 0 {
		return fmt.Errorf("the rows are purged, but not every node has shown that they are erased; repeat the call later: %s", strings.Join(phrase.Shortened(left), "; "))
	}
	return nil
}

// searchUntilGone repeats a search for up to erasePatience, and returns what it then says is left.
// The nodes keep their verdicts, so the next call goes on where one was cut short.
func (a *Admin) searchUntilGone(ctx context.Context, search func(context.Context) (silent, left []string)) (last []string) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, erasePatience)
	defer cancel()
	for {
		silent, left := search(ctx)
		if left = append(silent, left...); len(left) > 0 && len(last) > 0 && ctx.Err() != nil {
			return last // it names files
		}
		if last = left; len(left) == 0 || len(silent) > 0 || !sched.Sleep(ctx, a.cfg.Runtime, searchEvery) {
			return left
		}
	}
}

// awaitSeriesPurge is awaitPurge for some deletions of series that are given up.
func (a *Admin) awaitSeriesPurge(ctx context.Context, name string, ids []tenant.DeletionID) error {
	return a.awaitPolicy(ctx, name, func(r *tenant.Policy) bool {
		return !slices.ContainsFunc(ids, func(id tenant.DeletionID) bool { return r.AllSeries().Find(id).Stage == tenant.GivenUp })
	})
}
