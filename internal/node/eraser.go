package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// eraseRest is the least time between two passes over the parts, and hurriedRest that during a hurried deletion.
	eraseRest, hurriedRest = 10 * time.Second, time.Second
	// maxEraseRest is as long as failures stretch it.
	maxEraseRest = 10 * time.Minute
	// hurriedFor is how long a deletion stays hurried. After that, logs lose its rows as soon by themselves.
	hurriedFor = time.Hour
)

// eraser takes the rows that control has purged off this node's disk, and again whenever a fetch or a salvage brings some.
type eraser struct {
	rt     sched.Runtime
	log    *slog.Logger
	view   *member.View
	store  *store.Store
	parts  *compact.Eraser
	budget *pace.Budget
	// cleared has the hurried purges for which this start has looked at its log.
	cleared map[tenant.Purge]bool
	// searched has the purges as of its last search of the log.
	searched tenant.Purges
	// remembered returns the policies that the last start had stored.
	remembered func() tenant.Policies
	// forgetResults empties the cache of results, which has labels.
	forgetResults func()
}

// run makes a pass when the policies or the store have changed, and so costs an idle node nothing.
func (e *eraser) run(ctx context.Context) {
	var backoff sched.Backoff
	for ctx.Err() == nil {
		told, grown, policies := e.view.TenantsChanged(), e.store.Changes(), e.view.ToldTenants()
		purges := policies.Purges()
		if len(purges) == 0 {
			e.rt.Wait(ctx, told, sched.Forever)
			continue
		}
		if slices.ContainsFunc(purges, func(p tenant.Purge) bool { return p.Series != nil && !e.searched.Has(p) }) {
			e.forgetResults()
		}
		e.clearLogOfOpen(ctx, policies, purges, nil) // first, since a pass over the parts may take long
		found, err := e.parts.Erase(ctx, purges)
		rest := eraseRest
		e.clearLogOfOpen(ctx, policies, purges, found)
		for _, p := range purges {
			if e.logHasRows(policies, p, found) {
				e.store.DropLog()
			}
			if e.hurried(policies, p) {
				rest = hurriedRest
			}
		}
		if err != nil && ctx.Err() == nil {
			e.log.Warn("could not erase all purged rows, and will try again", "error", err)
			e.rt.Wait(ctx, told, backoff.Next(rest, maxEraseRest))
			continue
		}
		backoff = 0
		sched.Sleep(ctx, e.rt, hurriedRest)
		e.rt.Wait(ctx, told, rest-hurriedRest)
		e.rt.Wait(ctx, grown, sched.Forever) // storing new policies counts too
	}
}

// hurried reports whether a purge is that of a deletion which has lately skipped its grace. The name may have been
// reopened since: a retention's purges are never so recent.
func (e *eraser) hurried(policies tenant.Policies, p tenant.Purge) bool {
	deletion := policies.Of(p.Tenant).Deletion
	lately := e.view.Clock.Committed().Add(-hurriedFor).UnixMilli()
	if rows.IsAnnex(p.Tenant) {
		lately = extent.LastingTime(lately)
	}
	return (deletion == nil || deletion.Stage == tenant.Hurried) && p.Before > lately
}

// logHasRows reports whether the log may have rows of a purge that should not wait for it to age: those
// of a deleted tenant in a head, and for a hurried deletion any. Rows just found in a part may have come through it.
func (e *eraser) logHasRows(policies tenant.Policies, p tenant.Purge, found tenant.Purges) bool {
	if policies.Of(p.Tenant).DeletedForGood() && slices.Contains(e.store.UnflushedTenants(p.Keys()), p.Tenant) {
		return true
	}
	if !e.hurried(policies, p) {
		return false
	}
	first := !e.cleared[p]
	e.cleared[p] = true
	return slices.Contains(found, p) || (first && slices.Contains(e.store.Tenants(p.Keys()), p.Tenant))
}

// clearLogOfOpen searches the log for the purges of the tenants that take new rows, whose heads therefore prove nothing, and drops it if it has any.
// The segments that cannot be searched count only for a deletion of series that is news to this disk, or every start would lose them.
func (e *eraser) clearLogOfOpen(ctx context.Context, policies tenant.Policies, purges, found tenant.Purges) {
	var fresh, news tenant.Purges
	for _, p := range purges {
		switch searched := e.searched.Has(p); {
		case policies.Of(p.Tenant).DeletedForGood() || searched && !slices.Contains(found, p):
		case !searched && p.Series != nil && e.remembered().Of(p.Tenant).Series.Find(p.Series.ID).Stage != tenant.Purged:
			news = append(news, p)
		default:
			fresh = append(fresh, p)
		}
	}
	e.searched = purges
	has := func(some tenant.Purges, unopened bool) bool {
		if len(some) == 0 {
			return false
		}
		remnants, _ := e.store.LoggedRemnants(e.budget.For(ctx, pace.Merge), some, unopened) // it fails only if the node is stopping
		return len(remnants) > 0
	}
	if has(news, true) || has(fresh, false) {
		e.store.DropLog()
	}
}
