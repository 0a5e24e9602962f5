package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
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
	rt    sched.Runtime
	log   *slog.Logger
	view  *member.View
	store *store.Store
	parts *compact.Eraser
	// cleared has the hurried purges for which this start has looked at its log.
	cleared map[tenant.Purge]bool
}

// run makes a pass when the rules or the store have changed, and so costs an idle node nothing.
func (e *eraser) run(ctx context.Context) {
	for backoff := time.Duration(0); ctx.Err() == nil; {
		told, grown, rules := e.view.TenantsChanged(), e.store.Changes(), e.view.ToldTenants()
		purges := rules.Purges()
		if len(purges) == 0 {
			e.rt.Wait(ctx, told, sched.Forever)
			continue
		}
		hurried, rest := e.hurried(rules, purges), eraseRest
		if len(hurried) > 0 {
			rest = hurriedRest
		}
		found, err := e.parts.Erase(ctx, purges)
		e.clearLog(hurried, found)
		if err != nil && ctx.Err() == nil {
			e.log.Warn("could not erase all purged rows, and will try again", "error", err)
			backoff = min(max(2*backoff, rest), maxEraseRest)
			e.rt.Wait(ctx, told, backoff)
			continue
		}
		backoff = 0
		sched.Sleep(ctx, e.rt, hurriedRest)
		e.rt.Wait(ctx, told, rest-hurriedRest)
		e.rt.Wait(ctx, grown, sched.Forever) // storing new rules counts too
	}
}

// hurried returns the purges of the deletions that have lately skipped their grace.
func (e *eraser) hurried(rules tenant.Rules, purges tenant.Purges) (hurried []tenant.Purge) {
	since := e.view.Clock.Committed().Add(-hurriedFor).UnixMilli()
	for _, p := range purges {
		if p.Before < since {
			continue
		}
		if d := rules.Of(p.Tenant).Deletion; d != nil && d.Stage == tenant.Hurried {
			hurried = append(hurried, p)
		}
	}
	return hurried
}

// clearLog drops the log if it may have rows of a hurried purge. Rows that were just found in a part may have come through it.
func (e *eraser) clearLog(hurried []tenant.Purge, found tenant.Purges) {
	for _, p := range hurried {
		hadRows := !e.cleared[p] && slices.Contains(e.store.Tenants(p.Keys), p.Tenant)
		e.cleared[p] = true
		if hadRows || slices.Contains(found, p) || slices.Contains(e.store.UnflushedTenants(p.Keys), p.Tenant) {
			e.store.DropLog()
		}
	}
}
