package backup

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// A cluster knows which of its own writes it lacks, and nothing of another's. So before a restore into another cluster gives a
// row, it has control mark the backup's gaps, and the days that are to come. It lifts a day's marks once the day is there.
// So does a restore into a site that was put back (forgotten.go).

// liftEvery is the least time between two liftings while a restore runs. Each gives the shards a new epoch.
const liftEvery = time.Minute

// andOthers follows the id of a backup that is restored with other histories. That has more rows than it alone, and so sorts after it.
const andOthers = "+"

// marker keeps the marks of one restore.
type marker struct {
	restore quorum.Restore
	// ownID, if set, is the backup that its lasting marks name, though it lifts under a lower rank.
	ownID string
	// minTime and maxTime bound the rows that the restore answers for. It leaves out those before shown, since the cluster hides their days.
	minTime, shown, maxTime int64
	// filesFrom is minTime, or earlier in the backup's own cluster, which also takes the files of days that were hidden then.
	filesFrom int64
	// early has those days, if they are to be restored.
	early []quorum.Restored
	// lacking has the marks that outlast the restore.
	lacking []quorum.Loss
	// done has the days whose marks have yet to be lifted, and liftedAt is the uptime of the last lifting.
	done     []quorum.Restored
	liftedAt time.Duration
}

func (r *restoration) newMarker() *marker {
	m := &marker{
		restore: quorum.Restore{Source: r.manifest.Cluster, Backup: r.rank(), Tenant: r.req.Tenant, Deleted: r.req.IncludeDeleted},
		minTime: max(r.req.MinTime, max(r.manifest.Horizon, r.target.PurgeLine).Start()), maxTime: r.req.MaxTime, liftedAt: r.rt.Uptime(),
	}
	var suffix string
	if len(r.sources) > 1 && (r.behind || !r.sameCluster()) {
		suffix = andOthers
	}
	if m.restore.Backup += suffix; r.behind {
		m.ownID = string(r.manifest.ID) + suffix
	}
	m.shown, m.filesFrom = max(m.minTime, r.target.Horizon.Start()), m.minTime
	if r.sameCluster() {
		m.filesFrom = max(r.req.MinTime, r.target.PurgeLine.Start())
	}
	return m
}

// markAll marks what the cluster lacks of the selected rows.
func (r *restoration) markAll(ctx context.Context, days []dayPlan) error {
	m, newest := r.newMarker(), r.manifest.NewestRow()
	if r.sameCluster() {
		m.lacking = r.forgottenMarks()
	}
	for _, gap := range r.manifest.Gaps {
		if r.sameCluster() && (r.mayHaveForgotten(gap) || gap.IsPending()) {
			continue
		}
		for _, p := range r.manifest.TimesOf(gap, newest) {
			gap.MinTime, gap.MaxTime = p.MinTime, p.MaxTime
			if err := r.markGap(ctx, m, gap); err != nil {
				return err
			}
		}
	}
	if err := r.markLeftOut(ctx, m); err != nil {
		return err
	}
	m.lacking = fewer(m.lacking, r.target.Shards, maxGapMarks)
	r.markUnended(m)
	if err := r.markUndoable(ctx, m, days, newest); err != nil {
		return err
	}
	for _, d := range days {
		if d.day < r.manifest.Horizon {
			m.early = append(m.early, quorum.Restored{Restore: m.restore, MinTime: d.sel.minTime, MaxTime: d.sel.maxTime})
		}
	}
	pending := make([][]quorum.Loss, len(days))
	err := r.failure.Each(r.rt, len(days), slicesAtOnce, func(i int) error {
		d := days[i]
		last := min(d.day.End(), newest)
		if d.day == extent.LastingDay && (r.report.RuleGroups || r.report.Limits) {
			last = d.day.End()
		} else if !slices.Contains(r.report.Days, d.day) && !slices.Contains(r.report.Hidden, d.day) {
			return nil
		}
		keys, err := r.lackingKeys(ctx, d.day, place.ExtentOf(d.files))
		why := fmt.Sprintf("the restore of backup %s has not ended; run it again, or end it with `stemma restore --abandon`", r.manifest.ID)
		pending[i] = m.markFiles(quorum.Unrestored{Pending: true, Keys: keys}, d.day.Start(), last, why)
		return err
	})
	if add := append(fewer(slices.Concat(pending...), r.target.Shards, maxPendingMarks), m.lacking...); err == nil && len(add) > 0 {
		_, err = insist(ctx, r.rt, r.to.Mark, &wire.MarkRequest{Add: add})
	}
	r.marker = m
	return err
}

// markLeftOut notes the days that the cluster hides, since a longer retention would show them without their rows.
func (r *restoration) markLeftOut(ctx context.Context, m *marker) error {
	marks := make([][]quorum.Loss, len(r.leftOut))
	err := r.failure.Each(r.rt, len(marks), slicesAtOnce, func(i int) error {
		d := r.leftOut[i]
		keys, err := r.lackingKeys(ctx, d.day, place.ExtentOf(d.files))
		why := fmt.Sprintf("the restore of backup %s left them out, since the retention was shorter; run it again", r.manifest.ID)
		u := quorum.Unrestored{Keys: keys}
		if r.sameCluster() { // so any backup that gives them lifts the mark
			u.Writes = place.ExtentOf(d.files).ClipTo(keys)
		}
		marks[i] = m.markFiles(u, d.day.Start(), d.day.End(), why)
		return err
	})
	m.lacking = append(m.lacking, slices.Concat(marks...)...)
	return err
}

// markUndoable notes the rows that are left out because the cluster has deleted their tenant, as long as an undo can show it again.
func (r *restoration) markUndoable(ctx context.Context, m *marker, days []dayPlan, newest int64) error {
	for _, tenant := range r.report.Deleted {
		if cutOf(r.target.Closed, tenant) != math.MinInt64 {
			continue
		}
		req, own := r.req, *m
		req.Tenant, own.restore.Tenant = tenant, tenant
		for _, d := range days {
			sel := newSelection(req, d.day, false, r.sourceCuts, r.manifest)
			files, last := sel.among(d.files), d.day.End()
			if !r.anyHasRows(ctx, files, func(name string) bool { return rows.OwnerOf(name) == tenant }, sel.from, sel.maxTime) {
				continue
			}
			keys, err := r.lackingUnder(ctx, req, r.sourceCuts, d.day, place.ExtentOf(files))
			if err != nil {
				return err
			}
			if d.day != extent.LastingDay {
				last = min(last, newest)
			}
			why := fmt.Sprintf("the restore of backup %s left them out, since their tenant was deleted; after an undo, restore it with --tenant", r.manifest.ID)
			m.lacking = append(m.lacking, own.mark(quorum.Unrestored{Keys: keys}, d.day.Start(), last, why)...)
		}
	}
	return nil
}

// mark returns a mark of the selected share of some times, if there is any.
func (m *marker) mark(u quorum.Unrestored, minTime, maxTime int64, why string) []quorum.Loss {
	return m.markFiles(u, max(minTime, m.minTime), maxTime, why)
}

// markFiles is mark for what the backup knows of hidden days too: its files, and the losses that it hands on.
func (m *marker) markFiles(u quorum.Unrestored, minTime, maxTime int64, why string) []quorum.Loss {
	u.Restore, minTime, maxTime = m.restore, max(minTime, m.filesFrom), min(maxTime, m.maxTime)
	if len(u.Keys) == 0 || minTime > maxTime {
		return nil
	}
	if m.ownID != "" && !u.Pending {
		u.Restore.Backup = m.ownID
	}
	return []quorum.Loss{{MinTime: minTime, MaxTime: maxTime, Reason: why, Unrestored: &u}}
}

// markGap notes a gap of the backup, unless its writes are known to be in the backup's files or in the cluster.
func (r *restoration) markGap(ctx context.Context, m *marker, gap place.Gap) (err error) {
	if gap.MaxTime < m.minTime || m.maxTime < gap.MinTime {
		return nil
	}
	day := extent.DayOf(gap.MinTime)
	u := quorum.Unrestored{Keys: extent.Ranges{gap.Keys}.Intersect(extent.Ranges{r.selection(day).keys()}), Unaccepted: !gap.Accepted}
	if !gap.Writes.IsEmpty() {
		ofDay := slices.DeleteFunc(slices.Clone(r.manifest.Files), func(f place.File) bool { return f.Day != day })
		missing := gap.Writes.Subtract(place.ExtentOf(ofDay))
		u.Keys, err = r.lackingKeys(ctx, day, missing)
		u.Writes = missing.ClipTo(u.Keys)
	}
	m.lacking = append(m.lacking, m.mark(u, gap.MinTime, gap.MaxTime, fmt.Sprintf("backup %s lacks them", r.manifest.ID))...)
	return err
}

// lackingKeys returns where the cluster lacks selected rows of some of the source's writes. It may have them from a restore of everything.
func (r *restoration) lackingKeys(ctx context.Context, day extent.Day, writes extent.Extent) (extent.Ranges, error) {
	return r.lackingUnder(ctx, r.req, r.cuts, day, writes)
}

// lackingUnder is lackingKeys for any request and cuts.
func (r *restoration) lackingUnder(ctx context.Context, req Request, cuts []place.Cut, day extent.Day, writes extent.Extent) (extent.Ranges, error) {
	sel := newSelection(req, day, r.sameCluster(), cuts, r.manifest)
	everything := newSelection(Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: r.req.IncludeDeleted}, day, false, cuts, r.manifest)
	keys := writes.Clip(sel.keys()).Keys()
	for i, under := range []selection{sel, everything} {
		if len(keys) == 0 || (i > 0 && under.salt == sel.salt) {
			break
		}
		shortfall, err := insist(ctx, r.rt, r.to.Compare, &salvage.Inventory{Day: day, Known: under.writes(writes.ClipTo(keys)), Restoring: true})
		if err != nil {
			return nil, err
		}
		keys = shortfall.Lacking.Keys()
	}
	return keys, nil
}

// endDay notes that a day is there, but for some of the source's writes that are damaged. It may lift marks.
func (r *restoration) endDay(ctx context.Context, d dayPlan, damaged []place.File) error {
	m, lost := r.marker, place.ExtentOf(damaged)
	if m == nil {
		return nil
	}
	minTime, maxTime := d.day.End(), d.day.Start()
	for _, f := range damaged {
		minTime, maxTime = min(minTime, f.MinTime), max(maxTime, f.MaxTime)
	}
	keys, err := r.lackingKeys(ctx, d.day, lost)
	if err != nil {
		return err
	}
	u := quorum.Unrestored{Keys: keys, Writes: lost.ClipTo(keys), Unaccepted: true}
	due := false
	r.locked(func() {
		if r.behind || !r.sameCluster() {
			m.lacking = append(m.lacking, m.markFiles(u, minTime, maxTime, fmt.Sprintf("backup %s is damaged", r.manifest.ID))...)
		}
		if r.givenApart[d.day] { // its other plans may be under way
			return
		}
		held := extent.ByDay{}.With(d.day, place.ExtentOf(d.files).Clip(d.sel.keys()).Subtract(lost))
		m.done = append(m.done, quorum.Restored{Restore: m.restore, MinTime: d.sel.minTime, MaxTime: d.sel.maxTime, Held: held})
		if due = r.rt.Uptime()-m.liftedAt >= liftEvery; due {
			m.liftedAt = r.rt.Uptime()
		}
	})
	if !due {
		return nil
	}
	return r.lift(ctx, false)
}

// lift lifts the marks of the days that are there. With all set, that includes those of which the backup has no file.
func (r *restoration) lift(ctx context.Context, all bool) error {
	m, req := r.marker, new(wire.MarkRequest)
	if m == nil {
		return nil
	}
	if err := r.lifting.Acquire(ctx); err != nil {
		return err
	}
	defer r.lifting.Release()
	r.locked(func() { req.Lift, req.Add, m.done = m.done, slices.Clone(m.lacking), nil })
	if all {
		req.Lift = append(req.Lift, m.early...)
	}
	if all && m.shown <= m.maxTime {
		req.Lift = append(req.Lift, quorum.Restored{Restore: m.restore, MinTime: m.shown, MaxTime: m.maxTime})
	}
	_, err := insist(ctx, r.rt, r.to.Mark, req)
	return err
}

// Abandoned is the report of Abandon.
type Abandoned salvage.Marked

// Abandon lifts the marks of restores that have not ended, or of those of just one tenant. The rows that have come stay.
func Abandon(ctx context.Context, in Cluster, tenant string) (Abandoned, error) {
	marked, err := in.Mark(ctx, &wire.MarkRequest{Abandon: true, Tenant: tenant})
	if err != nil {
		return Abandoned{}, err
	}
	return Abandoned(*marked), nil
}

// Print writes the report for a person.
func (a Abandoned) Print(w io.Writer) {
	if a.Shards > 0 {
		fmt.Fprintf(w, "Ended the restore. Answers have the rows that had come, and are no longer marked for the rest. Shards: %d.\n", a.Shards)
	}
}
