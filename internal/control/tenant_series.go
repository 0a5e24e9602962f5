package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// A deletion of series takes the steps of a tenant's: it is hidden, given up after the grace, and purged once enough nodes have stored that.

// maxClusterSeriesBytes bounds the selectors of all deletions, which every node holds and stores.
const maxClusterSeriesBytes = 4 << 20

// actOnSeries is act for the actions on deletions of series.
func (t *term) actOnSeries(d *draft, c *wire.TenantChange, r *tenant.Policy) error {
	switch c.Action {
	case wire.DeleteSeries, wire.RepeatPurge:
		for _, scope := range c.Series {
			if err := t.addSeries(d, c, r, scope); err != nil {
				return err
			}
		}
	case wire.UndoSeries:
		for _, id := range c.IDs {
			if r.Series.Find(id).Stage > tenant.Hidden {
				return fmt.Errorf("%w: the rows of deletion %v are purged, and cannot be brought back", wire.ErrRefused, id)
			}
			r.UndoSeries(id)
		}
	default:
		r.Series = r.Series.Advanced(tenant.GivenUp, func(s tenant.SeriesDeletion) bool { return slices.Contains(c.IDs, s.ID) })
	}
	return nil
}

// addSeries gives a policy a deletion. A rehearsal cuts its end to the latest time that a row can have by now. The change itself
// cuts nothing: two controls may both be given it, and one id must mean the same rows in both.
func (t *term) addSeries(d *draft, c *wire.TenantChange, r *tenant.Policy, scope *tenant.Scope) error {
	switch {
	case !scope.Valid():
		return fmt.Errorf("%w: the deletion is malformed", wire.ErrRefused)
	case d.latest == undated:
		return errNoTime
	}
	added := tenant.SeriesDeletion{Scope: scope, Stage: tenant.Hidden, At: t.clock.Now(t.Runtime.Uptime()), Since: t.waited(d)}
	if c.Action == wire.RepeatPurge {
		added.Stage = tenant.GivenUp
	} else if c.DryRun && !scope.Blocks {
		added.Scope = scope.Until(max(d.lastRowTime()+calendar.Tolerance.Milliseconds(), scope.MinTime))
	}
	if c.Endless {
		added.Since = tenant.Endless
	}
	held := r.Series.Find(scope.ID).Held()
	if held {
		r.Series = r.Series.Without(func(s tenant.SeriesDeletion) bool { return s.ID == scope.ID })
	}
	if r.Series = r.Series.With(added); c.Action == wire.RepeatPurge || c.Endless || held {
		return nil // these were within the limits once
	}
	total := scope.Bytes()
	for _, other := range d.tenants.List {
		total += other.AllSeries().Bytes()
	}
	const until = "A deletion counts until all its times have expired, or it is undone"
	switch all := r.AllSeries(); {
	case len(all) > tenant.MaxSeriesDeletions || all.Bytes() > tenant.MaxSeriesBytes:
		return fmt.Errorf("%w: a tenant can have %d deletions of series, with %d KiB of selectors. %s",
			wire.ErrRefused, tenant.MaxSeriesDeletions, tenant.MaxSeriesBytes>>10, until)
	case scope.Expressions() > 0 && all.Expressions() > tenant.MaxExpressions:
		return fmt.Errorf("%w: a tenant's deletions of series can have %d regular expressions, so name the values instead. %s",
			wire.ErrRefused, tenant.MaxExpressions, until)
	case total > maxClusterSeriesBytes:
		return fmt.Errorf("%w: the cluster's deletions of series can have %d MiB of selectors. %s", wire.ErrRefused, maxClusterSeriesBytes>>20, until)
	}
	return nil
}

// keptSeries returns a policy's deletions after the steps that are due, and whether there are any. stored says that enough nodes have the policy.
func (d *draft) keptSeries(r *tenant.Policy, ripe time.Duration, stored bool) (_ tenant.SeriesDeletions, changed bool) {
	kept := r.Series.Advanced(tenant.Purged, func(s tenant.SeriesDeletion) bool { return s.Stage == tenant.GivenUp && stored })
	kept = kept.Advanced(tenant.GivenUp, func(s tenant.SeriesDeletion) bool { return s.Stage == tenant.Hidden && s.Since <= ripe })
	kept = kept.Without(func(s tenant.SeriesDeletion) bool { return s.MaxTime < max(r.Purged, d.PurgeLine.Start()) })
	return kept, !slices.Equal(kept, r.Series)
}
