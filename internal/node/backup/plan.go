package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// dayPlan is the files of one day that may have selected rows.
type dayPlan struct {
	day   extent.Day
	sel   selection
	files []place.File
}

func (r *restoration) sameCluster() bool { return r.target.Cluster == r.manifest.Cluster }

// minTime returns that of the earliest row that the restore answers for. Of a day that was hidden the backup may
// have only some rows. They can still fill a hole in their own cluster.
func (r *restoration) minTime() int64 {
	first := min(r.target.PurgeLine, r.target.Horizon)
	if !r.sameCluster() {
		first = max(first, r.manifest.Horizon)
	}
	return max(first.Start(), r.req.MinTime)
}

func (r *restoration) selection(day extent.Day) selection {
	return newSelection(r.req, day, r.sameCluster(), r.cuts, r.manifest)
}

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
	r.report.Cuts = r.worthReporting(ctx, r.cuts)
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
	r.undone = map[place.ID][]place.Undone{}
	for _, m := range r.sources {
		r.undone[m.ID] = append(m.Undone(now), r.leftOutOf(ctx, m)...)
		slices.SortStableFunc(r.undone[m.ID], func(a, b place.Undone) int { return cmp.Compare(b.Before, a.Before) })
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

// plan returns the days to restore, the newest first, and enters in the report those that have selected rows.
func (r *restoration) plan(ctx context.Context) (days []dayPlan) {
	for _, files := range slices.Backward(place.ByDay(r.manifest.Files)) {
		d := dayPlan{day: files[0].Day, sel: r.selection(files[0].Day)}
		if d.day == extent.LastingDay {
			days = append(days, r.planLasting(ctx, d, files)...)
			continue
		}
		kept := r.sameCluster() && d.day.End() >= r.minTime()
		if d.files = d.sel.among(files); len(d.files) == 0 || d.day < r.manifest.Horizon && !kept {
			continue
		}
		tenant := r.req.Tenant
		from, shown := d.sel.from(tenant), cutOf(r.target.Cuts, tenant)
		if d.day < r.target.Horizon && !kept {
			if r.hasRows(ctx, d, from, d.sel.maxTime) {
				r.report.Expired, r.leftOut = append(r.report.Expired, d.day), append(r.leftOut, d)
			}
			continue
		}
		if days = append(days, d); r.hasRows(ctx, d, max(from, shown), d.sel.maxTime) {
			r.report.Days = append(r.report.Days, d.day)
		}
		if r.sameCluster() { // what it hid already when the backup was made is not asked for
			from = max(from, cutOf(r.manifest.Cuts, tenant))
		}
		if from < shown && r.hasRows(ctx, d, from, min(shown-1, d.sel.maxTime)) {
			r.report.Hidden = append(r.report.Hidden, d.day)
		}
	}
	if len(days) > 0 {
		oldest := days[len(days)-1].sel.minTime
		r.report.Hides = r.worthReporting(ctx, slices.DeleteFunc(slices.Clone(r.target.Cuts), func(c place.Cut) bool {
			return c.Bounds().MaxTime < oldest || (isDeletion(c) && !r.sameCluster()) || (r.req.Tenant != "" && c.Series == nil)
		}))
	}
	return days
}

// span adds to the newest backup the writes that only the place's other histories have.
func (r *restoration) span(ctx context.Context) error {
	newest := r.manifest
	if r.sameCluster() {
		newest = newest.WithHiddenDays()
	}
	others, damage, err := r.from.Beyond(ctx, newest)
	for _, fault := range damage {
		r.noteDamage(fault)
	}
	for _, m := range others {
		r.sources, r.report.Also = append(r.sources, m), append(r.report.Also, m.ID)
		r.manifest.Files, r.manifest.Cuts = append(r.manifest.Files, m.Files...), append(r.manifest.Cuts, m.Cuts...)
	}
	return err
}

// withoutErased keeps a site that was put back from taking erased files for whole: it would never ask for those rows again.
// On the days that an undone purge reached, whatever the files have of its tenant is given under new ids, and fills no hole.
func (r *restoration) withoutErased(days []dayPlan) []dayPlan {
	for _, m := range r.sources {
		for i, d := range days {
			var reached []extent.Range
			for _, u := range r.undone[m.ID] {
				if u.From <= d.day.End() && d.day.Start() < u.Before {
					reached = append(reached, rows.TenantRange(u.Tenant))
				}
			}
			keys, erased := extent.RangesOf(reached...), []place.File(nil)
			for j, f := range d.files {
				if in := f.Extent.ClipTo(keys); f.History() == m.ID.History() && !in.IsEmpty() {
					d.files[j].Extent, f.Extent = f.Extent.Subtract(in), in
					erased = append(erased, f)
				}
			}
			if len(erased) > 0 {
				sel := d.sel.apart(keys, m.ID)
				days[i].files = d.sel.among(d.files)
				days = append(days, dayPlan{day: d.day, sel: sel, files: sel.among(erased)})
			}
		}
	}
	return slices.DeleteFunc(days, func(d dayPlan) bool { return len(d.files) == 0 })
}

func onlyChecked(days []dayPlan) []dayPlan {
	days = slices.Clone(days)
	for i, d := range days {
		days[i].files = place.Checked(d.files)
	}
	return days
}

// uncheckedApart plans the files from which any tenant may have been erased. They too are given under new ids.
func (r *restoration) uncheckedApart(days []dayPlan) (apart []dayPlan) {
	for _, d := range days {
		if files := slices.DeleteFunc(slices.Clone(d.files), func(f place.File) bool { return !f.Unchecked() }); len(files) > 0 {
			apart = append(apart, dayPlan{day: d.day, sel: d.sel.apart(nil, r.manifest.ID+" unchecked"), files: files})
		}
	}
	return apart
}

// shortcoming says why a restore of one tenant cannot give what it was asked for, if that is so.
func (r *restoration) shortcoming(ctx context.Context, days []dayPlan) error {
	tenant, hidden := r.req.Tenant, r.report.Hidden
	anyBefore := func(cuts []place.Cut) bool {
		before := cutOf(cuts, tenant)
		return slices.ContainsFunc(days, func(d dayPlan) bool {
			return d.sel.minTime < before && r.hasRows(ctx, d, d.sel.minTime, min(before-1, d.sel.maxTime))
		})
	}
	switch {
	case tenant == "" || (len(hidden) == 0 && (len(r.report.Days)+len(r.report.Expired) > 0 || r.report.RuleGroups)):
		return nil
	case len(r.report.Days) > 0:
		return fmt.Errorf("only the later rows were restored. From %v to %v, %w", hidden[len(hidden)-1], hidden[0], errHidden(tenant))
	case anyBefore(r.target.Cuts):
		return errHidden(tenant)
	case anyBefore(r.cuts):
		return errDeleted(tenant)
	case slices.ContainsFunc(r.gaps, r.isSelected):
		return fmt.Errorf("backup %s has no rows of the tenant %q at those times, and has a gap that any would lie in; "+
			"see `stemma backup list` and `stemma holes`", r.manifest.ID, tenant)
	}
	return fmt.Errorf("backup %s has no rows of the tenant %q at those times; names are case-sensitive", r.manifest.ID, tenant)
}

// isSelected reports whether a gap could have selected rows.
func (r *restoration) isSelected(gap place.Gap) bool {
	return gap.MinTime <= r.req.MaxTime && r.req.MinTime <= gap.MaxTime && gap.Keys.Overlaps(r.selection(extent.DayOf(gap.MinTime)).keys())
}

// hasRows reports whether a day may have rows of the selected tenant between two times. Writes are no
// evidence of that: they span a shard's keys, and outlive a purge. A file that cannot be read may have any.
func (r *restoration) hasRows(ctx context.Context, d dayPlan, minTime, maxTime int64) bool {
	if r.req.Tenant == "" {
		return true
	}
	tenant := r.req.Tenant
	if d.day == extent.LastingDay {
		tenant = rows.AnnexOf(tenant)
	}
	return minTime <= maxTime &&
		r.anyHasRows(ctx, d.files, func(name string) bool { return name == tenant }, func(string) int64 { return minTime }, maxTime)
}

// anyHasRows reports whether some file may have rows of a wanted tenant, from that tenant's own time up to maxTime.
func (r *restoration) anyHasRows(ctx context.Context, files []place.File, wanted func(string) bool, from func(string) int64, maxTime int64) bool {
	return slices.ContainsFunc(files, func(f place.File) (has bool) {
		err := r.from.Peek(ctx, f, func(reader *part.Reader) (err error) {
			for _, tenant := range reader.Footer().Tenants {
				if !has && err == nil && wanted(tenant) && from(tenant) <= maxTime {
					has, err = reader.HasRows(tenant, from(tenant), maxTime)
				}
			}
			return err
		})
		return has || err != nil
	})
}

// among returns the files that may have selected rows. One that has no rows at all still has writes, which a hole may need.
func (s selection) among(files []place.File) []place.File {
	return slices.DeleteFunc(slices.Clone(files), func(f place.File) bool {
		outside := s.salt != 0 && (f.MaxTime < s.minTime || s.maxTime < f.MinTime)
		return outside || s.minTime > s.maxTime || !f.Extent.Keys().Overlaps(s.keys())
	})
}
