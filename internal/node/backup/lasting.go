package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// Lasting says what became of a backup's rule groups and limits, which are of no day. All is false for those that it lacks.
type Lasting struct {
	// RuleGroups says that the selection has rule groups, or changes of them, and that the cluster has those now. Limits says the same of limits.
	RuleGroups bool `json:"rule_groups,omitempty"`
	Limits     bool `json:"limits,omitempty"`
	// These say that the backup has some, which the selection leaves out. Other tenants' groups do not count.
	RuleGroupsLeftOut bool `json:"rule_groups_left_out,omitempty"`
	LimitsLeftOut     bool `json:"limits_left_out,omitempty"`
	// Records and RecordsLeftOut say the same of usage and audit.
	Records        bool `json:"records,omitempty"`
	RecordsLeftOut bool `json:"records_left_out,omitempty"`
}

// bringsGroups reports whether the tenants' rule groups are among what was asked for. Another cluster gets them only by themselves:
// it would run them at once, on rows that end at the backup, and keep what they record.
func (r *restoration) bringsGroups() bool {
	return r.sameCluster() || r.req.MinTime >= extent.LastingDay.Start()
}

// ownKeys are those of the cluster's limits and records.
func ownKeys() extent.Range { return rows.TenantRange(rows.ClusterTenant) }

// leaveOutGroups takes the groups' writes that the cluster lacks out of a restore that has been planned without them, so that they end no mark.
func (r *restoration) leaveOutGroups(ctx context.Context) error {
	const day = extent.LastingDay
	days, sel := place.ByDay(r.manifest.Files), r.selection(day)
	if r.bringsGroups() || sel.minTime > sel.maxTime || len(days) == 0 || days[len(days)-1][0].Day != day {
		return nil
	}
	lasting := days[len(days)-1]
	groups := place.ExtentOf(lasting).Without(ownKeys()).Clip(sel.keys())
	lacking, err := r.missing(ctx, day, sel, r.cuts, groups)
	lasting = narrowed(lasting, func(writes extent.Extent) extent.Extent { return writes.Subtract(lacking) })
	r.manifest.Files = slices.Concat(append(days[:len(days)-1], lasting)...)
	r.oldGroups = !lacking.IsEmpty() && !lacking.Contains(groups)
	return err
}

// planLasting returns the plan of the lasting day, if any of its files is selected, and enters in the report what they have.
func (r *restoration) planLasting(ctx context.Context, d dayPlan, files []place.File) []dayPlan {
	has := func(keys extent.Range, wanted func(annex string) bool, from, to int64) bool {
		onKeys := slices.DeleteFunc(slices.Clone(files), func(f place.File) bool { return !f.Extent.Keys().Overlaps(keys) })
		undeleted := func(annex string) int64 { return max(from, cutOf(r.cuts, annex), cutOf(r.target.Cuts, annex)) }
		return r.anyHasRows(ctx, onKeys, wanted, undeleted, to)
	}
	ofLimits := func(annex string) bool { return rows.OwnerOf(annex) == rows.ClusterTenant }
	ofGroups := func(annex string) bool {
		return !ofLimits(annex) && (r.req.Tenant == "" || r.req.Tenant == rows.OwnerOf(annex))
	}
	report, selected := &r.report.Lasting, d.sel.minTime <= d.sel.maxTime
	if has(d.sel.keys(), ofGroups, d.day.Start(), d.day.End()) {
		report.RuleGroups = selected && r.bringsGroups()
		report.RuleGroupsLeftOut = !report.RuleGroups
	}
	own := ownKeys()
	if selected = selected && r.req.Tenant == ""; has(own, ofLimits, d.day.Start(), extent.LastingRecords-1) {
		report.Limits, report.LimitsLeftOut = selected, !selected
	}
	if has(own, ofLimits, extent.LastingRecords, d.day.End()) {
		report.Records, report.RecordsLeftOut = selected, !selected
	}
	if !r.bringsGroups() {
		d.sel.within, files = extent.Ranges{own}, narrowed(files, func(writes extent.Extent) extent.Extent { return writes.Clip(own) })
	}
	if d.files = d.sel.among(files); len(d.files) == 0 {
		return nil
	}
	return []dayPlan{d}
}

func (l Lasting) print(w io.Writer) {
	for _, item := range []struct {
		name, how         string
		restored, leftOut bool
	}{{"rule groups", "no --to", l.RuleGroups, l.RuleGroupsLeftOut}, {"limits", "neither --to nor --tenant", l.Limits, l.LimitsLeftOut}} {
		if item.restored {
			fmt.Fprintf(w, "The cluster has the %s of the backup, except where it has a later change of one.\n", item.name)
		} else if item.leftOut {
			fmt.Fprintf(w, "Left out the %s. To have them, restore with --from %v, and %s.\n", item.name, extent.LastingDay, item.how)
		}
	}
	if l.Records {
		fmt.Fprintln(w, "The cluster has the backup's records of usage and audit, beside its own.")
	} else if l.RecordsLeftOut {
		fmt.Fprintf(w, "Left out the records of usage and audit. To have them, restore with --from %v, and neither --to nor --tenant.\n", extent.LastingDay)
	}
}
