package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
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

// Before a restore gives a row, it has control mark the backup's gaps, and the writes that the cluster neither holds nor knows.
// A mark names what is missing, and ends only on evidence about that very thing: its writes have come, or the backup has ended its gaps.
// Nothing asks which backup is later, or whether the site has been put back.

const (
	// liftEvery is the least time between two liftings while a restore runs. Each gives the shards a new epoch.
	liftEvery = time.Minute
	// cellsAtOnce bounds the shards times the days of one request, since control stores all the records that it changes at once.
	cellsAtOnce = 16384
)

// marker keeps the marks of one restore.
type marker struct {
	// untold is what control has yet to hear, beside the writes that have come. toldAt is the uptime when it last did.
	untold wire.MarkRequest
	held   extent.ByDay
	toldAt time.Duration
	// come has all the writes that have come in full.
	come extent.ByDay
	// undoable has the marks of deleted tenants. The writes that come without their rows would lift them, so each lifting adds them again.
	undoable []quorum.Loss
	// bulk has the days that are marked in bulk.
	bulk map[extent.Day]*bulkDay
	// needless says that the backup's own site needs no mark. The restore can then do without control.
	needless bool
}

// markAll marks what the cluster lacks of the selected rows. In the same step it ends the marks that those replace.
func (r *restoration) markAll(ctx context.Context, days []dayPlan) error {
	m := &r.marker
	all := slices.Concat(days, r.leftOut)
	for _, files := range place.ByDay(r.withheld) {
		all = append(all, dayPlan{day: files[0].Day, sel: r.selection(files[0].Day), files: files})
	}
	marks := make([][]quorum.Loss, len(all))
	err := r.failure.Each(r.rt, len(all), slicesAtOnce, func(i int) (err error) {
		u, why := quorum.Unrestored{Restore: r.scope()}, ""
		switch {
		case i < len(days):
			u.Pending = true // its record is spared the reason
		case i < len(days)+len(r.leftOut):
			why = r.leftOutSince("the retention was shorter; run it again")
		default:
			why = r.leftOutSince("their tenant was not reopened; run it again once it is")
		}
		marks[i], err = r.markFiles(ctx, r.lessEmpty(ctx, all[i]), r.cuts, u, why)
		return err
	})
	if err == nil {
		m.undoable, err = r.markUndoable(ctx, days)
	}
	if err == nil {
		m.untold.Add, err = r.markGaps(ctx)
	}
	if err != nil {
		return err
	}
	m.untold.Add = slices.Concat(m.untold.Add, r.withinRoom(days, slices.Concat(marks[:len(days)]...)), slices.Concat(marks[len(days):]...))
	r.noteUnplanned(all)
	ended := r.endReplaced()
	m.toldAt = r.rt.Uptime()
	if marking := len(m.untold.Add)+len(m.undoable) > 0; !marking {
		m.needless = r.sameCluster()
	} else if err := r.tellControl(ctx); err != nil {
		return err
	}
	noteEnded(ctx, r.to, r.target, ended)
	return nil
}

// markOnlyGaps is markAll for a restore that gives nothing.
func (r *restoration) markOnlyGaps(ctx context.Context) (err error) {
	if r.marker.untold.Add, err = r.markGaps(ctx); err != nil {
		return err
	}
	return r.tellControl(ctx)
}

// scope returns whose rows the restore gives.
func (r *restoration) scope() quorum.Restore {
	return quorum.Restore{Source: r.manifest.Cluster, Tenant: r.req.Tenant}
}

// nameOf returns that of the marks of a source's files.
func (r *restoration) nameOf(source *place.Manifest) string {
	if r.req.IncludeDeleted {
		return string(source.ID) + " --include-deleted"
	}
	return string(source.ID)
}

func (r *restoration) leftOutSince(why string) string {
	return fmt.Sprintf("the restore of backup %s left them out, since %s", r.manifest.ID, why)
}

// mark returns a mark of the selected share of some times, if there is any.
func (r *restoration) mark(u quorum.Unrestored, minTime, maxTime int64, why string) []quorum.Loss {
	minTime, maxTime = max(minTime, r.minTime()), min(maxTime, r.req.MaxTime)
	if len(u.Keys) == 0 || minTime > maxTime {
		return nil
	}
	return []quorum.Loss{{MinTime: minTime, MaxTime: maxTime, Reason: why, Unrestored: &u}}
}

// markFiles returns marks like u for the writes that the cluster lacks of a day's files.
func (r *restoration) markFiles(ctx context.Context, d dayPlan, cuts []place.Cut, u quorum.Unrestored, why string) (marks []quorum.Loss, err error) {
	if d.day.End() < r.minTime() {
		return nil, nil
	}
	missing, err := r.missing(ctx, d.day, d.sel, cuts, place.ExtentOf(d.files))
	if err != nil {
		return nil, err
	}
	// Whole days join in what an operator sees. Rows that are saved after the backup's newest must not be marked.
	first, last := d.day.Start(), d.day.End()
	if d.day != extent.LastingDay {
		last = min(last, r.manifest.NewestRow())
	}
	if u.Unaccepted {
		first, last = d.day.End(), d.day.Start()
		for _, f := range d.files {
			first, last = min(first, f.MinTime), max(last, f.MaxTime)
		}
	}
	for _, source := range r.sources {
		files := narrowed(filesOf(source, d.files), missing.Intersect)
		shares := sharesOf(source, r.undone[source.ID], d.day, files)
		if r.req.IncludeDeleted {
			shares = []share{{deletedIn(source).Rename(place.ExtentOf(files)), extent.Period{MinTime: first, MaxTime: last}}}
		}
		for _, s := range shares {
			u.Restore.Backup, u.Keys, u.Writes = r.nameOf(source), s.writes.Keys(), s.writes
			marks = append(marks, r.mark(u, max(first, s.times.MinTime), min(last, s.times.MaxTime), why)...)
		}
	}
	return marks, nil
}

// lessEmpty leaves out the files of other histories that have no selected row. An expiry does not keep those, and nothing would end their marks.
func (r *restoration) lessEmpty(ctx context.Context, d dayPlan) dayPlan {
	from := func(tenant string) int64 {
		if purges := r.purges[tenant]; len(purges) > 0 && purges.Floor() != math.MaxInt64 {
			return max(d.sel.from(tenant), purges.Floor())
		}
		return d.sel.from(tenant)
	}
	d.files = slices.DeleteFunc(slices.Clone(d.files), func(f place.File) bool {
		return f.History() != r.manifest.ID.History() && !r.anyHasRows(ctx, []place.File{f}, func(string) bool { return true }, from, d.sel.maxTime)
	})
	return d
}

// markUndoable marks the rows that are left out because another cluster has deleted their tenant, as long as an undo can show it again.
func (r *restoration) markUndoable(ctx context.Context, days []dayPlan) (all []quorum.Loss, err error) {
	for _, tenant := range r.report.Deleted {
		if cutOf(r.target.Closed, tenant) != math.MinInt64 {
			continue
		}
		req, u := r.req, quorum.Unrestored{Restore: r.scope()}
		req.Tenant, u.Restore.Tenant = tenant, tenant
		for _, d := range slices.Concat(days, r.leftOut) {
			d.sel = newSelection(req, d.day, false, r.sourceCuts, r.manifest)
			d.files = d.sel.among(d.files)
			if !r.anyHasRows(ctx, d.files, func(name string) bool { return rows.OwnerOf(name) == tenant }, d.sel.from, d.sel.maxTime) {
				continue
			}
			marks, err := r.markFiles(ctx, d, r.sourceCuts, u, r.leftOutSince("their tenant was deleted; after an undo, restore it with --tenant"))
			if err != nil {
				return nil, err
			}
			all = append(all, marks...)
		}
	}
	return all, nil
}

// markGaps marks the backup's gaps under their ids, less the writes that the cluster is known to have.
func (r *restoration) markGaps(ctx context.Context) (all []quorum.Loss, err error) {
	marks := make([][]quorum.Loss, len(r.gaps))
	err = r.failure.Each(r.rt, len(r.gaps), slicesAtOnce, func(i int) (err error) {
		gap := r.gaps[i]
		if !r.isSelected(gap) {
			return nil
		}
		u := quorum.Unrestored{Restore: r.scope(), Unaccepted: !gap.Accepted, Entire: !r.selects()}
		u.Restore.Backup, u.Restore.Deleted = gap.ID, r.req.IncludeDeleted
		u.Keys = extent.Ranges{gap.Keys}.Intersect(extent.Ranges{selection{tenant: r.req.Tenant}.keys()})
		if day := extent.DayOf(gap.MinTime); !gap.Writes.IsEmpty() {
			u.Writes, err = r.missing(ctx, day, r.selection(day), r.cuts, gap.Writes)
			u.Keys = u.Writes.Keys()
		}
		why := fmt.Sprintf("backup %s lacks them", gap.Lister())
		if u.Pending = r.sameCluster() && gap.IsPending(); u.Pending {
			why = fmt.Sprintf("backup %s was made during another restore; run that again, and if these stay, `stemma restore --abandon`", gap.Lister())
		}
		marks[i] = r.mark(u, gap.MinTime, gap.MaxTime, why)
		return err
	})
	alike := map[string][]quorum.Loss{}
	for _, mark := range slices.Concat(marks...) {
		kind := mark.Unrestored.Restore.Backup + mark.Reason
		alike[kind] = append(alike[kind], mark)
	}
	for _, kind := range slices.Sorted(maps.Keys(alike)) {
		all = append(all, fewer(alike[kind], r.target.Shards, maxGapMarks)...)
	}
	return all, err
}

// evidence returns some about the selected share of some times.
func (r *restoration) evidence(minTime, maxTime int64) quorum.Restored {
	done := quorum.Restored{Restore: r.scope(), MinTime: max(minTime, r.minTime()), MaxTime: min(maxTime, r.req.MaxTime)}
	done.Restore.Deleted = r.req.IncludeDeleted
	return done
}

// endReplaced ends the marks that the restore's own replace: those of the backup itself, and of the gaps that it has ended.
// It returns the gaps for which the backup's own site answers from then on.
func (r *restoration) endReplaced() (ended quorum.Endings) {
	backup, end := r.sources[0], func(minTime, maxTime int64, keys extent.Ranges, names ...string) {
		done := r.evidence(minTime, maxTime)
		done.Ended, done.Keys = slices.Sorted(slices.Values(names)), keys
		if lasting := done; r.oldGroups && done.MaxTime >= quorum.Lasting.MinTime { // the marks of those stay
			lasting.MinTime, lasting.Keys = max(done.MinTime, quorum.Lasting.MinTime), keys.Intersect(extent.Ranges{ownKeys()})
			r.marker.untold.Lift, done.MaxTime = append(r.marker.untold.Lift, lasting), quorum.Lasting.MinTime-1
		}
		r.marker.untold.Lift = append(r.marker.untold.Lift, done)
	}
	own := []string{string(backup.ID), r.nameOf(backup), string(backup.ID) + inBulk, r.bulkName()}
	if r.req.Backup == "" {
		own = append(own, string(backup.ID)+"+") // as release 0.7.1 named a restore of several histories
	}
	end(math.MinInt64, math.MaxInt64, extent.Ranges{extent.All}, own...)
	// Rows that may have been erased, or that are left out, are no evidence about a gap.
	var unchecked []extent.Range
	for _, f := range backup.Files {
		if f.Unchecked() && f.Day >= backup.Horizon {
			unchecked = append(unchecked, f.Extent.Hull())
		}
	}
	since := map[extent.Day][]string{}
	for _, e := range backup.Ended {
		since[e.From] = append(since[e.From], e.Gaps)
	}
	for _, m := range r.marksOfSource() {
		if r.isEarlierBulk(m) {
			since[backup.Horizon] = append(since[backup.Horizon], m.Restore.Backup)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(since)) {
		for _, times := range []extent.Period{{MinTime: from.Start(), MaxTime: quorum.Lasting.MinTime - 1}, quorum.Lasting} {
			rest := extent.Ranges{extent.All}.Subtract(extent.RangesOf(unchecked...))
			for keys, floor := range floorsIn(r.unanswered[backup.ID], times) {
				end(floor, times.MaxTime, rest.Intersect(keys), since[from]...)
				rest = rest.Subtract(keys)
			}
			end(times.MinTime, times.MaxTime, rest, since[from]...)
		}
	}
	if r.selects() || len(unchecked)+len(r.undone[backup.ID]) > 0 || !r.sameCluster() {
		return nil
	}
	return backup.Ended
}

// selects reports whether the restore is of only one tenant, or only some times.
func (r *restoration) selects() bool {
	return r.req.Tenant != "" || r.req.MinTime != math.MinInt64 || r.req.MaxTime != math.MaxInt64
}

// noteUnplanned notes the writes that no plan has. They have no selected row, so nothing of them is to come.
func (r *restoration) noteUnplanned(plans []dayPlan) {
	planned := map[extent.Day]extent.Extent{}
	for _, d := range plans {
		planned[d.day] = planned[d.day].Union(place.ExtentOf(d.files))
	}
	for _, files := range place.ByDay(r.manifest.Files) {
		day := files[0].Day
		r.noteHeld(day, narrowed(files, func(writes extent.Extent) extent.Extent { return writes.Subtract(planned[day]) }))
	}
}

// noteHeld notes that the selected rows of some files need no mark, under every name that theirs may have.
func (r *restoration) noteHeld(day extent.Day, files []place.File) {
	m, keys := &r.marker, selection{tenant: r.req.Tenant}.keys()
	if day.End() < r.minTime() || r.req.MaxTime < day.Start() {
		return
	}
	files = narrowed(files, func(writes extent.Extent) extent.Extent { return writes.Clip(keys) })
	held := []extent.Extent{leftByPurge.Rename(place.ExtentOf(files))}
	for _, source := range r.sources {
		own := filesOf(source, files)
		if r.req.IncludeDeleted {
			held = append(held, deletedIn(source).Rename(place.ExtentOf(own)))
		}
		shares := sharesOf(source, r.undone[source.ID], day, own)
		if unanswered := r.unanswered[source.ID]; !slices.Equal(unanswered, r.undone[source.ID]) {
			shares = append(shares, sharesOf(source, unanswered, day, own)...)
		}
		for _, s := range shares {
			if s.times.MinTime == day.Start() {
				held = append(held, s.writes)
				for _, id := range r.othersMarked() { // their marks may be of only some of these rows
					held = append(held, leftIn(id).Rename(s.writes))
				}
				continue
			}
			done := r.evidence(s.times.MinTime, s.times.MaxTime)
			done.Held = done.Held.With(day, s.writes)
			m.untold.Lift = append(m.untold.Lift, done)
		}
	}
	added := extent.ByDay{}.With(day, extent.UnionAll(held...))
	m.held, m.come = extent.UnionByDay(m.held, added), extent.UnionByDay(m.come, added)
}

// endDay notes that a day is there, but for some files' writes that are damaged. Those get marks of their own. It may lift marks.
func (r *restoration) endDay(ctx context.Context, d dayPlan, damaged []place.File) error {
	u := quorum.Unrestored{Restore: r.scope(), Unaccepted: true}
	marks, err := r.markFiles(ctx, dayPlan{d.day, d.sel, damaged}, r.cuts, u, fmt.Sprintf("backup %s is damaged", r.manifest.ID))
	if err != nil {
		return err
	}
	m, due := &r.marker, false
	r.locked(func() {
		r.noteHeld(d.day, d.files)
		r.endInBulk(d.day)
		m.untold.Add = append(m.untold.Add, marks...)
		if due = r.rt.Uptime()-m.toldAt >= liftEvery; due {
			m.toldAt = r.rt.Uptime()
		}
	})
	if !due {
		return nil
	}
	return r.tellControl(ctx)
}

// tellControl sends what has been noted. Each shard's marks are lifted and added in one step.
func (r *restoration) tellControl(ctx context.Context) error {
	if err := r.lifting.Acquire(ctx); err != nil {
		return err
	}
	defer r.lifting.Release()
	m, all, days := &r.marker, wire.MarkRequest{}, map[extent.Day]bool{}
	r.locked(func() {
		done := r.evidence(math.MinInt64, math.MaxInt64)
		done.Held = m.held
		all.Lift, all.Add = append(slices.Clip(m.untold.Lift), done), slices.Concat(m.untold.Add, m.undoable)
		m.untold, m.held = wire.MarkRequest{}, nil
	})
	for _, f := range r.manifest.Files {
		days[f.Day] = true
	}
	for shards := range slices.Chunk(r.target.Shards, max(cellsAtOnce/(len(days)+1), 1)) {
		switch req := within(all, extent.RangesOf(shards...)); {
		case len(req.Lift)+len(req.Add) == 0:
		case m.needless && len(all.Add) == 0:
			if _, err := r.to.Mark(ctx, req); err != nil {
				r.locked(func() { r.report.Unlifted = true })
				return ctx.Err()
			}
		default:
			if _, err := insist(ctx, r.rt, r.to.Mark, req); err != nil {
				return err
			}
		}
	}
	return nil
}

// within returns the share of a request that is about some keys.
func within(all wire.MarkRequest, keys extent.Ranges) *wire.MarkRequest {
	req := &wire.MarkRequest{Add: clipped(all.Add, keys), Within: keys}
	for _, done := range all.Lift {
		done.Held, done.Keys = done.Held.ClipTo(keys), done.Keys.Intersect(keys)
		if done.MinTime <= done.MaxTime && len(done.Held)+len(done.Keys) > 0 {
			req.Lift = append(req.Lift, done)
		}
	}
	return req
}

// Abandoned is the report of Abandon.
type Abandoned salvage.Marked

// Abandon lifts the marks of restores that have not ended, or of those of just one tenant. The rows that have come stay.
// With gaps set, it also lifts the marks of what the backups lack.
func Abandon(ctx context.Context, in Cluster, tenant string, gaps bool) (Abandoned, error) {
	marked, err := in.Mark(ctx, &wire.MarkRequest{Abandon: true, Tenant: tenant, Gaps: gaps})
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
