package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxNamed is how many tenants a report names to a person.
const maxNamed = 10

// Request says what to restore.
type Request struct {
	// Backup is empty for the newest, and Tenant for all.
	Backup, Tenant string
	// MinTime and MaxTime are inclusive Unix milliseconds.
	MinTime, MaxTime int64
	// IncludeDeleted asks for the rows that the backed-up cluster had deleted too.
	IncludeDeleted bool

	// exactBytes, unless it is 0, takes the place of the constant.
	exactBytes int
}

// Restored is the report of a restore.
type Restored struct {
	// Backup is the one that was read. Its Damage is what the restore met, and had to leave out.
	Backup place.Summary `json:"backup"`
	// Also has the backups of other histories that were read too, for writes that it lacks.
	Also []place.ID `json:"also_from,omitempty"`
	// Bytes is the size of the blocks that the cluster was given.
	Bytes int64 `json:"bytes"`
	// Days were restored, or the cluster had them. Expired are older than it keeps.
	Days    []extent.Day `json:"days"`
	Expired []extent.Day `json:"days_expired"`
	Lasting
	// Incomplete, if set, says why the cluster may still lack some of what was asked for.
	Incomplete string `json:"incomplete,omitempty"`
	// Unlifted says that control did not answer, so that any marks of the restored rows stay.
	Unlifted bool `json:"unlifted,omitempty"`
	// Cuts are the deletions whose rows were left out.
	Cuts []place.Cut `json:"left_out,omitempty"`
	// DeletionsAsOf, in another cluster, is the time after which the place knows of no deletion.
	DeletionsAsOf time.Time `json:"deletions_as_of,omitzero"`
	// Unrepeated counts the deletions of series among the Cuts that this cluster lacks.
	Unrepeated int `json:"deletions_not_repeated,omitempty"`
	// Deleted has the tenants that were left out because this cluster has deleted them.
	Deleted []string `json:"deleted_here,omitempty"`
	// Hidden has the days on which the cluster hides all rows of the one tenant. Hides has its other deletions that reach the days.
	Hidden []extent.Day `json:"days_hidden,omitempty"`
	Hides  []place.Cut  `json:"hidden,omitempty"`
}

// restoration is one restore under way.
type restoration struct {
	rt       sched.Runtime
	from     place.Place
	to       Cluster
	progress Progress
	req      Request
	manifest *place.Manifest
	// sources are the backups that its files are from, one of each history.
	sources []*place.Manifest
	target  *Outline
	// cuts are the deletions that apply, of all tenants. purges are the rows that the target erases.
	cuts   []place.Cut
	purges tenant.ByTenant
	// sourceCuts are the cuts before the target's deletions were added.
	sourceCuts []place.Cut
	// leftOut has the days with selected rows that are older than the cluster's retention.
	leftOut []dayPlan
	// withheld has the shares of files that are left out until the site reopens their tenants.
	withheld []place.File
	// gaps are the backup's, less those that the target answers for.
	gaps []place.Gap
	// undone has, for each source, the purges that may have erased rows which the restore is to give.
	undone map[place.ID][]place.Undone
	// unanswered has those of them whose rows a mark may still wait for. With the lastWord, that is none which the cuts take.
	unanswered map[place.ID][]place.Undone
	lastWord   bool
	// oldGroups says that the restore leaves out the rule groups, and that an earlier one has given the cluster only some of their changes.
	oldGroups bool
	// known has the writes that the backup's own site knows, once it has been surveyed.
	known *extent.ByDay
	// turns is held by each file that is being given, lifting while marks are lifted, and surveying for known.
	turns, lifting, surveying *sched.Semaphore
	failure                   sched.FirstError

	mu     sync.Mutex
	report Restored
	marker marker
}

// Restore gives a cluster what it lacks of a backup, the newest days first. It can be run again after any failure.
func Restore(ctx context.Context, from place.Place, to Cluster, req Request, progress Progress) (Restored, error) {
	summary, manifest, err := from.Choose(ctx, req.Backup)
	if err != nil {
		return Restored{}, err
	}
	rt := from.Runtime
	r := &restoration{
		rt: rt, from: from, to: to, progress: progress, req: req, manifest: new(*manifest), sources: []*place.Manifest{manifest},
		turns: sched.NewSemaphore(rt, slicesAtOnce), lifting: sched.NewSemaphore(rt, 1), surveying: sched.NewSemaphore(rt, 1),
	}
	r.manifest.Files, summary.Damage = slices.Clone(manifest.Files), nil
	r.report = Restored{Backup: summary, Days: []extent.Day{}, Expired: []extent.Day{}}
	if r.target, err = firstOutline(ctx, to); err != nil {
		return Restored{}, err
	}
	r.purges = tenant.Group(r.target.Purges)
	if req.Backup == "" {
		if err := r.span(ctx); err != nil {
			return Restored{}, err
		}
	}
	if slices.ContainsFunc(r.sources, func(m *place.Manifest) bool { return m.Exemptions }) {
		if err := r.target.Version.Require(compat.V8, "a backup of a cluster at version 8"); err != nil {
			return Restored{}, err
		}
	}
	if err := r.findCuts(ctx); err != nil {
		return Restored{}, err
	}
	r.findUndone(ctx)
	r.findGaps()
	r.leaveOutDeleted()
	r.leaveOutReopened(ctx)
	days := r.plan(ctx)
	if err := r.leaveOutGroups(ctx); err != nil {
		return Restored{}, err
	}
	shortcoming := r.shortcoming(ctx, days)
	// In the same cluster even the writes with no row of the tenant may fill a hole that refuses its queries.
	if shortcoming != nil && len(r.report.Days) == 0 && !r.sameCluster() {
		return r.report, errors.Join(shortcoming, r.markOnlyGaps(ctx)) // the rows may lie in one
	}
	if err := r.giveDays(ctx, days); err != nil {
		return r.report, fmt.Errorf("the restore stopped, and resumes if it is run again: %w", err)
	}
	if len(r.report.Backup.Damage) > 0 {
		r.report.Backup.State = place.Damaged
	}
	if r.report.Incomplete = r.incomplete(); r.report.Incomplete == "" && len(r.report.Backup.Damage) == 0 {
		r.report.Incomplete, err = r.readBack(ctx)
	}
	return r.report, errors.Join(shortcoming, err, r.overrun(ctx))
}

func (r *restoration) giveDays(ctx context.Context, days []dayPlan) error {
	if r.sameCluster() {
		days = append(r.withoutErased(onlyChecked(days)), r.uncheckedApart(days)...)
	}
	r.failure.Set(r.markAll(ctx, days))
	ending := sched.NewGroup(r.rt)
	for _, d := range days {
		if r.failure.Err() == nil {
			r.failure.Set(r.startDay(ctx, ending, d))
		}
	}
	if ending.Wait(); r.failure.Err() != nil {
		return r.failure.Err()
	}
	return r.tellControl(ctx)
}

// startDay returns once each file that the cluster lacks of a day is under way, so that the next day's follow at once.
func (r *restoration) startDay(ctx context.Context, ending *sched.Group, d dayPlan) error {
	renamed := slices.Clone(d.files)
	original := make(map[string]place.File, len(d.files))
	for i, f := range d.files {
		original[f.Name], renamed[i].Extent = f, d.sel.writes(f.Extent)
	}
	all := place.ExtentOf(renamed)
	shortfall, err := insist(ctx, r.rt, r.to.Compare, &salvage.Inventory{Day: d.day, Known: all, Restoring: true})
	if err != nil {
		return err
	}
	picks := place.Cover(shortfall.Lacking, renamed)
	given, damaged, tasks := make([]extent.Extent, len(picks)), make([]place.File, len(picks)), sched.NewGroup(r.rt)
	for i, pick := range picks {
		if r.failure.Set(r.turns.Acquire(ctx)); r.failure.Err() != nil {
			break
		}
		tasks.Go(func() {
			defer r.turns.Release()
			f, writes := original[pick.Name], pick.Extent.Clip(pick.Keys.Hull())
			var intact bool
			var err error
			if given[i], intact, err = r.giveFile(ctx, d.sel, f, writes); !intact {
				f.Extent = f.Extent.ClipTo(writes.Subtract(given[i]).Keys())
				damaged[i] = f
			}
			r.failure.Set(err)
		})
	}
	ending.Go(func() {
		if tasks.Wait(); r.failure.Err() != nil {
			return
		}
		there := extent.UnionAll(append(given, all.Subtract(shortfall.Lacking))...)
		_, err := insist(ctx, r.rt, r.to.Announce, &salvage.Inventory{Day: d.day, Known: there})
		if err == nil {
			err = r.endDay(ctx, d, slices.DeleteFunc(damaged, func(f place.File) bool { return f.Extent.IsEmpty() }))
		}
		r.failure.Set(err)
	})
	return nil
}

// giveFile gives some of a file's writes, and returns them less any on the keys of a damaged block.
func (r *restoration) giveFile(
	ctx context.Context, sel selection, f place.File, writes extent.Extent,
) (given extent.Extent, intact bool, err error) {
	buf := rpc.NewBuffer(int(f.Size))
	reader, err := r.from.Read(ctx, f, buf)
	if intact = err == nil; errors.Is(err, place.ErrDamaged) {
		r.noteDamage(err)
	} else if err != nil {
		return given, false, err
	}
	if reader == nil {
		return given, false, nil
	}
	footer := reader.Footer()
	tenants := sel.kept(footer.Tenants)
	if len(tenants) == 0 && sel.salt != 0 {
		return given, true, nil
	}
	runs := [][]part.Block{footer.BlocksIn(writes.Hull())}
	if !intact {
		runs = place.IntactRuns(reader, runs[0])
	}
	for _, run := range runs {
		inRun := writes.Clip(part.KeysOf(run))
		if inRun.IsEmpty() {
			continue
		}
		blocks, raw, err := sel.cut(f.Name, run, buf[run[0].Offset:][:part.Bytes(run)], footer.Tenants)
		if err == nil {
			err = r.give(ctx, place.Slice{Day: f.Day, Extent: inRun, Tenants: tenants, Blocks: blocks}, raw)
		}
		if err != nil {
			return given, intact, err
		}
		given = given.Union(inRun)
	}
	return given, intact, nil
}

// giftOf returns a slice as a new part, whose rows may lie at any time of its day.
func giftOf(rt sched.Runtime, s place.Slice, raw []byte, from string) *salvage.Rows {
	id := lineage.PartID(max(rt.Uint64(), 1))
	return &salvage.Rows{
		Payload: rpc.Payload{Bytes: raw},
		Part:    store.OfferedPart{Info: part.Info{ID: id, Day: s.Day, Extent: s.Extent}, Tenants: s.Tenants, Blocks: s.Blocks},
		Chain:   []lineage.Claim{place.RootClaim(id, s.Extent, from)},
		Times:   extent.AllDay(s.Extent).Times, Restoring: true,
	}
}

func (r *restoration) give(ctx context.Context, s place.Slice, raw []byte) error {
	s, raw, err := withoutPurged(s, raw, r.purges)
	if err != nil {
		return err
	}
	_, err = insist(ctx, r.rt, r.to.Give, giftOf(r.rt, s, raw, "backup "+string(r.report.Backup.ID)))
	if err != nil {
		return err
	}
	var total int64
	r.locked(func() {
		r.report.Bytes += int64(len(raw))
		total = r.report.Bytes
	})
	r.progress(total)
	return nil
}

func (r *restoration) noteDamage(err error) {
	r.locked(func() { r.report.Backup.Damage = append(r.report.Backup.Damage, err.Error()) })
}

func (r *restoration) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// Print writes the report for a person.
func (r Restored) Print(w io.Writer) {
	switch n := len(r.Days); {
	case n > 0 && r.Bytes == 0 && len(r.Backup.Damage) == 0:
		fmt.Fprintf(w, "The cluster already has the rows of backup %s from %v to %v.\n", r.Backup.ID, r.Days[n-1], r.Days[0])
	case n > 0:
		fmt.Fprintf(w, "Restored %s of backup %s, from %v to %v.\n", humanize.Bytes(uint64(r.Bytes)), r.Backup.ID, r.Days[n-1], r.Days[0])
	}
	r.print(w)
	for _, id := range r.Also {
		fmt.Fprintf(w, "Rows that it lacks were taken from backup %s, of another history.\n", id)
	}
	if n := len(r.Expired); n > 0 {
		fmt.Fprintf(w, "Left out the days from %v to %v, which are older than the cluster's --retention.\n", r.Expired[n-1], r.Expired[0])
	}
	if len(r.Cuts) > 0 {
		fmt.Fprintf(w, "Left out the rows that were deleted, or past their tenant's retention. Tenants with such rows: %d (see --json).\n", len(tenant.Group(r.Cuts)))
	}
	if r.Unrepeated > 0 {
		fmt.Fprintf(w, "This cluster lacks some of the source's deletions of series (%d), and shows any of their rows that it already had. "+
			"`stemma series repeat PLACE` hides those.\n", r.Unrepeated)
	}
	if !r.DeletionsAsOf.IsZero() {
		fmt.Fprintf(w, "The place knows of no deletion after %s. Repeat here any that was ordered since.\n", r.DeletionsAsOf.Format(time.RFC3339))
	}
	if n := len(r.Deleted); n > 0 {
		fmt.Fprintf(w, "Left out the tenants that this cluster has deleted (%d: %s). To have one, undo its deletion or reopen it, and restore it with --tenant.\n",
			n, strings.Join(r.Deleted[:min(n, maxNamed)], ", "))
	}
	if len(r.Hides) > 0 {
		fmt.Fprintf(w, "This cluster hides the rows that it has deleted, or that are past their tenant's retention. Tenants with such rows: %d (see --json).\n",
			len(tenant.Group(r.Hides)))
	}
	if r.Unlifted {
		fmt.Fprintln(w, "Control did not answer. If `stemma holes` lists marks of these rows, run this again once it is back.")
	}
	r.Backup.PrintFaults(w)
}

// overrun fails if the backups have rows that the cluster cannot take, because a repeated deletion has purged their times.
func (r *restoration) overrun(ctx context.Context) (err error) {
	if !r.sameCluster() {
		return nil
	}
	for _, m := range r.sources {
		tenants := slices.DeleteFunc(r.from.Overrun(ctx, m, r.target.lines()), func(t string) bool { return r.req.Tenant != "" && t != r.req.Tenant })
		if n := len(tenants); n > 0 {
			err = errors.Join(err, fmt.Errorf("what some tenants saved after their reopening was not restored (%d: %s), because this cluster "+
				"has purged them again, and has no record of that reopening, as after a rollback. The place keeps it for one retention: "+
				"restore it into another cluster with --backup %s --tenant NAME --include-deleted", n, strings.Join(tenants[:min(n, maxNamed)], ", "), m.ID))
		}
	}
	return err
}

// incomplete says why a restore that has given all it can is not whole, if that is so.
func (r *restoration) incomplete() string {
	stands := func(g place.Gap) bool {
		_, missing := g.Without(r.marker.come)
		return missing && !g.Accepted && r.isSelected(g)
	}
	switch {
	case slices.ContainsFunc(r.manifest.Gaps, stands):
		return fmt.Sprintf("backup %s is partial, and the rows in its gaps were not restored", r.manifest.ID)
	case slices.ContainsFunc(r.report.Backup.Earlier, stands):
		return fmt.Sprintf("backup %s hands on gaps of earlier ones, and nothing shows that the rows in those were restored", r.manifest.ID)
	case r.sameCluster() && len(r.report.Deleted) > 0 && (r.req.Tenant == "" || slices.Contains(r.report.Deleted, r.req.Tenant)):
		return "the backup has rows that tenants saved after their purge, and those tenants are not reopened here"
	}
	return ""
}
