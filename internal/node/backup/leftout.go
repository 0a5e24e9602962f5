package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// cutOf returns the time before which cuts hide a tenant's rows.
func cutOf(cuts []place.Cut, tenant string) int64 {
	if i := slices.IndexFunc(cuts, func(c place.Cut) bool { return c.Tenant == tenant && c.Series == nil }); i >= 0 {
		return cuts[i].Before
	}
	return math.MinInt64
}

// findCuts finds the source's deletions that the restore must apply. A cluster applies its own to whatever it is given.
func (r *restoration) findCuts(ctx context.Context) error {
	req := r.req
	hidesAll := func(cuts []place.Cut) bool {
		before := cutOf(cuts, req.Tenant)
		return before > req.MaxTime || before == math.MaxInt64
	}
	switch {
	case hidesAll(r.target.Cuts):
		return errHidden(req.Tenant)
	case r.sameCluster() && req.IncludeDeleted:
		return errors.New("a cluster hides the rows that it has deleted; restore them into another")
	case r.sameCluster() || req.IncludeDeleted:
		return nil
	}
	latest, err := r.from.LatestCuts(ctx)
	if errors.Is(err, place.ErrDamaged) {
		return fmt.Errorf("the newest record of deleted tenants cannot be read: %w; "+
			"to restore all the same, and any such tenants too, add --include-deleted", err)
	} else if err != nil {
		return err
	}
	if err := r.checkUndisputed(ctx, latest); err != nil {
		return err
	}
	if r.cuts = latest.Cuts; hidesAll(r.cuts) {
		return errDeleted(req.Tenant)
	}
	r.lastWord = r.hasLastWord(latest)
	r.report.Cuts, r.report.DeletionsAsOf = r.worthReporting(ctx, r.cuts), time.UnixMilli(latest.Began).UTC()
	own := tenant.Group(r.target.Cuts)
	r.report.Unrepeated = len(slices.DeleteFunc(slices.Clone(r.report.Cuts), func(c place.Cut) bool { return c.Series == nil || own[c.Tenant].Has(c) }))
	return nil
}

// checkUndisputed refuses to leave out rows on the word of an earlier backup, if the restored one does not call them deleted.
// Either its node was cut off and had not heard of the deletion, or a rollback has taken that back. Nothing shows which.
func (r *restoration) checkUndisputed(ctx context.Context, latest *place.Manifest) error {
	if !slices.Contains(r.manifest.Follows, latest.ID) {
		return nil
	}
	own := tenant.Group(r.manifest.Cuts)
	disputed := r.worthReporting(ctx, slices.DeleteFunc(slices.Clone(latest.Cuts), func(c place.Cut) bool {
		return c.Bounds().MaxTime < own[c.Tenant].Floor() || own[c.Tenant].Has(c)
	}))
	if len(disputed) == 0 {
		return nil
	}
	return fmt.Errorf("backup %s could not confirm the cluster's deletions, and lacks one of tenant %q that the earlier backup %s has (%d in all); "+
		"a rollback may have taken that back, so it is not safe to leave the rows out: "+
		"add --include-deleted to have them, or restore the earlier backup with --backup", r.manifest.ID, disputed[0].Tenant, latest.ID, len(disputed))
}

// worthReporting returns those of some cuts that delete a selected tenant, or that take selected rows of the backup.
func (r *restoration) worthReporting(ctx context.Context, cuts []place.Cut) []place.Cut {
	cuts = slices.DeleteFunc(slices.Clone(cuts), func(c place.Cut) bool {
		return rows.IsAnnex(c.Tenant) || r.req.Tenant != "" && c.Tenant != r.req.Tenant
	})
	from, latest, lines := r.minTime(), int64(math.MinInt64), map[string]int64{}
	var tenants []extent.Range
	for _, c := range cuts {
		if !isDeletion(c) && c.Series == nil {
			lines[c.Tenant], latest, tenants = min(c.Before-1, r.req.MaxTime), max(latest, c.Before), append(tenants, rows.TenantRange(c.Tenant))
		}
	}
	keys := extent.RangesOf(tenants...)
	files := slices.DeleteFunc(slices.Clone(r.manifest.Files), func(f place.File) bool {
		return f.MinTime >= latest || f.MaxTime < from || !keys.Overlaps(f.Extent.Hull())
	})
	taken := r.tenantsWithRows(ctx, files, false, func(tenant string) (extent.Period, bool) {
		last, isCut := lines[tenant]
		return extent.Period{MinTime: from, MaxTime: last}, isCut && from <= last
	})
	return slices.DeleteFunc(cuts, func(c place.Cut) bool {
		_, takes := slices.BinarySearch(taken, c.Tenant)
		if c.Series != nil { // to be sure would take reading them all
			takes = slices.ContainsFunc(r.manifest.Files, func(f place.File) bool {
				minT, maxT := max(f.MinTime, from), min(f.MaxTime, r.req.MaxTime)
				return minT <= maxT && c.MayLieIn(f.Extent.Hull(), minT, maxT)
			})
		}
		return !takes && !isDeletion(c)
	})
}

// tenantsWithRows returns, sorted, the tenants of which some files have rows at the times that are wanted of each.
// A block that cannot be read has them if inDoubt is set.
func (r *restoration) tenantsWithRows(ctx context.Context, files []place.File, inDoubt bool, wanted func(string) (extent.Period, bool)) []string {
	found := make([][]string, len(files))
	_ = sched.Each(r.rt, len(files), slicesAtOnce, func(i int) error {
		_ = r.from.Peek(ctx, files[i], func(reader *part.Reader) error { // giving the file reports any damage
			for _, tenant := range reader.Footer().Tenants {
				if times, ok := wanted(tenant); ok {
					if has, err := reader.HasRows(tenant, times.MinTime, times.MaxTime); has || err != nil && inDoubt {
						found[i] = append(found[i], rows.OwnerOf(tenant))
					}
				}
			}
			return nil
		})
		return ctx.Err()
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(found...))))
}

// findUndone finds the purges that the sources' files have been through, and the cuts that leave out rows of those files.
// Another backup may be from after either was undone. Only the purges that their own site still has do not count.
func (r *restoration) findUndone(ctx context.Context) {
	now := r.target.lines()
	if !r.sameCluster() {
		now.Cuts, now.Purges = r.cuts, nil
	}
	latestFirst := func(all []place.Undone) []place.Undone {
		return slices.SortedStableFunc(slices.Values(all), func(a, b place.Undone) int { return cmp.Compare(b.Before, a.Before) })
	}
	r.undone, r.unanswered = map[place.ID][]place.Undone{}, map[place.ID][]place.Undone{}
	for _, m := range r.sources {
		r.undone[m.ID] = latestFirst(append(m.Undone(now), r.leftOutOf(ctx, m)...))
		if r.unanswered[m.ID] = r.undone[m.ID]; r.lastWord {
			r.unanswered[m.ID] = latestFirst(m.Undone(place.Lines{PurgeLine: now.PurgeLine, Cuts: r.cuts, Purges: r.cuts}))
		}
	}
}

// leftOutOf returns the cuts that take rows of a source's files, at the times that its purges have left.
func (r *restoration) leftOutOf(ctx context.Context, m *place.Manifest) []place.Undone {
	cuts := place.Lines{PurgeLine: r.target.PurgeLine, Purges: m.Purges}.Lacks(r.cuts)
	times, all := map[string]extent.Period{}, extent.Period{MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	var tenants []extent.Range
	for _, c := range cuts {
		cut := extent.Period{MinTime: c.From, MaxTime: c.Before - 1}
		if other, has := times[c.Tenant]; has {
			cut = extent.Period{MinTime: min(cut.MinTime, other.MinTime), MaxTime: max(cut.MaxTime, other.MaxTime)}
		}
		times[c.Tenant], tenants = cut, append(tenants, rows.TenantRange(c.Tenant))
		all.MinTime, all.MaxTime = min(all.MinTime, c.From), max(all.MaxTime, c.Before-1)
	}
	keys := extent.RangesOf(tenants...)
	files := slices.DeleteFunc(slices.Clone(m.Files), func(f place.File) bool {
		return f.MaxTime < all.MinTime || all.MaxTime < f.MinTime || !keys.Overlaps(f.Extent.Hull())
	})
	taken := r.tenantsWithRows(ctx, files, true, func(tenant string) (extent.Period, bool) {
		cut, isCut := times[tenant]
		return cut, isCut
	})
	return slices.DeleteFunc(cuts, func(c place.Undone) bool {
		_, takes := slices.BinarySearch(taken, rows.OwnerOf(c.Tenant))
		return !takes
	})
}

// leaveOutDeleted adds to the cuts the tenants that another cluster has deleted: its purge may not reach the times of these rows.
// The source itself needs its hidden rows to fill a hole and to undo the deletion. It is spared only the purged ones (give).
func (r *restoration) leaveOutDeleted() {
	if r.sameCluster() || r.req.Tenant != "" {
		return
	}
	r.sourceCuts = slices.Clone(r.cuts)
	sources := make(map[string]int, len(r.cuts))
	for i, c := range r.cuts {
		if c.Series == nil {
			sources[c.Tenant] = i
		}
	}
	for _, c := range r.target.Cuts {
		if !isDeletion(c) {
			continue
		}
		if i, ok := sources[c.Tenant]; ok {
			r.cuts[i] = c
		} else {
			r.cuts = append(r.cuts, c)
		}
		if !rows.IsAnnex(c.Tenant) {
			r.report.Deleted = append(r.report.Deleted, c.Tenant)
		}
	}
}

// leaveOutReopened is for a site that was put back to between a tenant's purge and its reopening. It would hide the rows from
// after that, and could not be reopened until they were purged too. The tenant's keys are not claimed, so a later restore gives them.
func (r *restoration) leaveOutReopened(ctx context.Context) {
	if !r.sameCluster() || len(r.target.Closed) == 0 {
		return
	}
	for _, tenant := range r.findReopened(ctx) {
		r.report.Deleted = append(r.report.Deleted, tenant)
		for _, name := range []string{tenant, rows.AnnexOf(tenant)} {
			r.purges[name] = []place.Cut{{Tenant: name, Before: math.MaxInt64}}
		}
		floor := cutOf(r.target.Closed, tenant)
		for i, f := range r.manifest.Files {
			if f.Day.End() >= floor {
				r.manifest.Files[i].Extent, f.Extent = f.Extent.Without(rows.TenantRange(tenant)), f.Extent.Clip(rows.TenantRange(tenant))
				r.withheld = append(r.withheld, f)
			}
		}
	}
}

// findReopened returns the tenants that the cluster has deleted for good, and of which the files have rows from after that.
// The backup's policies do not tell: it may have been made since the site was put back.
func (r *restoration) findReopened(ctx context.Context) (tenants []string) {
	floors, first := make(map[string]int64, len(r.target.Closed)), int64(math.MaxInt64)
	for _, c := range r.target.Closed {
		floors[c.Tenant], first = c.Before, min(first, c.Before)
	}
	files := slices.DeleteFunc(slices.Clone(r.manifest.Files), func(f place.File) bool {
		return f.MaxTime < first || f.Day != extent.LastingDay && (f.Day.End() < r.req.MinTime || r.req.MaxTime < f.Day.Start())
	})
	return r.tenantsWithRows(ctx, files, false, func(tenant string) (extent.Period, bool) {
		floor, closed := floors[tenant]
		return extent.Period{MinTime: floor, MaxTime: math.MaxInt64}, closed
	})
}

func isDeletion(c place.Cut) bool { return c.Before == math.MaxInt64 }

func errHidden(tenant string) error {
	return fmt.Errorf("this cluster has deleted those rows of %q, or they are past its retention, and would hide them; "+
		"see `stemma tenants`, or restore them into another cluster", tenant)
}

func errDeleted(tenant string) error {
	return fmt.Errorf("those rows of %q were deleted; to have them all the same, add --include-deleted", tenant)
}
