package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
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
			apart = append(apart, dayPlan{day: d.day, sel: d.sel.apart(nil, r.manifest.ID.Unchecked()), files: files})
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
