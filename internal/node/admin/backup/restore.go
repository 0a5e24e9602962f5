package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Request says what to restore.
type Request struct {
	// Backup is empty for the newest, and Tenant for all.
	Backup, Tenant string
	// MinTime and MaxTime are inclusive Unix milliseconds.
	MinTime, MaxTime int64
	// IncludeDeleted asks for the rows that the backed-up cluster had deleted too.
	IncludeDeleted bool
}

// Restored is the report of a restore.
type Restored struct {
	// Backup is the one that was read. Its Damage is what the restore met, and had to leave out.
	Backup place.Summary `json:"backup"`
	// Bytes is the size of the blocks that the cluster was given.
	Bytes int64 `json:"bytes"`
	// Days were restored, or the cluster had them. Expired are older than it keeps.
	Days    []extent.Day `json:"days"`
	Expired []extent.Day `json:"days_expired"`
	// Cuts are the deletions whose rows were left out.
	Cuts []place.Cut `json:"left_out,omitempty"`
}

// restoration is one restore under way.
type restoration struct {
	rt       sched.Runtime
	from     place.Place
	to       Cluster
	progress Progress
	// turns is held by each file that is being given.
	turns   *sched.Semaphore
	failure sched.FirstError

	mu     sync.Mutex
	report Restored
	// rows counts those that were given, and had says that the cluster had some of the selected writes already.
	rows int64
	had  bool
}

// Restore gives a cluster what it lacks of a backup, the newest days first. It can be run again after any failure.
func Restore(ctx context.Context, from place.Place, to Cluster, req Request, progress Progress) (Restored, error) {
	summary, manifest, err := from.Choose(ctx, req.Backup)
	if err != nil {
		return Restored{}, err
	}
	outline, err := to.Outline(ctx, &Inquiry{Confirm: true})
	if err != nil {
		return Restored{}, err
	}
	sameCluster := outline.Cluster == manifest.Cluster
	cuts, err := req.cuts(ctx, from, outline, sameCluster)
	if err != nil {
		return Restored{}, err
	}
	summary.Damage = nil
	rt := from.Runtime
	r := &restoration{rt: rt, from: from, to: to, progress: progress, turns: sched.NewSemaphore(rt, slicesAtOnce)}
	r.report = Restored{Backup: summary, Days: []extent.Day{}, Expired: []extent.Day{}, Cuts: cuts}
	days := sched.NewGroup(rt)
	for _, files := range slices.Backward(place.ByDay(manifest.Files)) {
		day := files[0].Day
		sel := newSelection(req, day, sameCluster, cuts, manifest)
		switch files = sel.among(files); {
		case len(files) == 0 || r.failure.Err() != nil:
		case day < outline.Horizon:
			r.report.Expired = append(r.report.Expired, day)
		default:
			r.report.Days = append(r.report.Days, day)
			r.failure.Set(r.startDay(ctx, days, sel, files))
		}
	}
	days.Wait()
	if err := r.failure.Err(); err != nil {
		return r.report, fmt.Errorf("the restore stopped, and resumes if it is run again: %w", err)
	}
	if len(r.report.Backup.Damage) > 0 {
		r.report.Backup.State = place.Damaged
	} else if req.Tenant != "" && r.rows == 0 && !r.had && len(r.report.Expired) == 0 {
		return r.report, fmt.Errorf("backup %s has no rows of the tenant %q at those times", summary.ID, req.Tenant)
	}
	return r.report, nil
}

// cuts returns the deletions that the restore must apply. A cluster applies its own to whatever it is given.
func (req Request) cuts(ctx context.Context, from place.Place, to *Outline, sameCluster bool) ([]place.Cut, error) {
	hidesAll := func(c place.Cut) bool {
		return c.Tenant == req.Tenant && (c.Before > req.MaxTime || c.Before == math.MaxInt64)
	}
	switch {
	case slices.ContainsFunc(to.Cuts, hidesAll):
		return nil, fmt.Errorf("this cluster has deleted those rows of %q, and would hide them; see `stemma tenants`", req.Tenant)
	case sameCluster && req.IncludeDeleted:
		return nil, errors.New("a cluster hides the rows that it has deleted; restore them into another")
	case sameCluster || req.IncludeDeleted:
		return nil, nil
	}
	cuts, err := from.Cuts(ctx)
	if errors.Is(err, place.ErrDamaged) {
		return nil, fmt.Errorf("the newest record of deleted tenants cannot be read: %w; "+
			"to restore all the same, and any such tenants too, add --include-deleted", err)
	}
	if slices.ContainsFunc(cuts, hidesAll) {
		return nil, fmt.Errorf("those rows of %q were deleted; to have them all the same, add --include-deleted", req.Tenant)
	}
	return slices.DeleteFunc(cuts, func(c place.Cut) bool { return req.Tenant != "" && c.Tenant != req.Tenant }), err
}

// among returns the files that may have selected rows. One that has no rows at all still has writes, which a hole may need.
func (s selection) among(files []place.File) []place.File {
	return slices.DeleteFunc(slices.Clone(files), func(f place.File) bool {
		outside := s.salt != 0 && (f.MaxTime < s.minTime || s.maxTime < f.MinTime)
		return outside || s.minTime > s.maxTime || !f.Extent.Keys().Overlaps(s.keys())
	})
}

// startDay returns once each file that the cluster lacks of a day is under way, so that the next day's follow at once.
func (r *restoration) startDay(ctx context.Context, days *sched.Group, sel selection, files []place.File) error {
	day, renamed := files[0].Day, slices.Clone(files)
	original := make(map[string]place.File, len(files))
	for i, f := range files {
		original[f.Name], renamed[i].Extent = f, sel.writes(f.Extent)
	}
	all := place.ExtentOf(renamed)
	shortfall, err := insist(ctx, r.rt, r.to.Compare, &salvage.Inventory{Day: day, Known: all, Restoring: true})
	if err != nil {
		return err
	}
	had := all.Subtract(shortfall.Lacking)
	r.locked(func() { r.had = r.had || !had.IsEmpty() })
	picks := place.Cover(shortfall.Lacking, renamed)
	given, tasks := make([]extent.Extent, len(picks)), sched.NewGroup(r.rt)
	for i, pick := range picks {
		if r.failure.Set(r.turns.Acquire(ctx)); r.failure.Err() != nil {
			break
		}
		tasks.Go(func() {
			defer r.turns.Release()
			var err error
			given[i], err = r.giveFile(ctx, sel, original[pick.Name], pick.Extent.Clip(pick.Keys.Hull()))
			r.failure.Set(err)
		})
	}
	days.Go(func() {
		if tasks.Wait(); r.failure.Err() == nil {
			_, err := insist(ctx, r.rt, r.to.Announce, &salvage.Inventory{Day: day, Known: had.Union(extent.UnionAll(given...))})
			r.failure.Set(err)
		}
	})
	return nil
}

// giveFile gives some of a file's writes, and returns them less any on the keys of a damaged block.
func (r *restoration) giveFile(ctx context.Context, sel selection, f place.File, writes extent.Extent) (given extent.Extent, err error) {
	buf := rpc.NewBuffer(int(f.Size))
	reader, err := r.from.Read(ctx, f, buf)
	if errors.Is(err, place.ErrDamaged) {
		r.noteDamage(err)
	} else if err != nil {
		return given, err
	}
	if reader == nil {
		return given, nil
	}
	intact := err == nil
	footer := reader.Footer()
	tenants := sel.kept(footer.Tenants)
	if len(tenants) == 0 && sel.salt != 0 {
		return given, nil
	}
	runs := [][]part.Block{footer.BlocksIn(writes.Hull())}
	if !intact {
		runs = intactRuns(reader, runs[0])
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
			return given, err
		}
		given = given.Union(inRun)
	}
	return given, nil
}

// intactRuns cuts some of a file's blocks at those that are damaged.
func intactRuns(reader *part.Reader, blocks []part.Block) (runs [][]part.Block) {
	first := 0
	for i, b := range blocks {
		if reader.ReadRaw(blocks[i:i+1], make([]byte, b.Size)) != nil {
			runs, first = append(runs, blocks[first:i]), i+1
		}
	}
	return slices.DeleteFunc(append(runs, blocks[first:]), func(run []part.Block) bool { return len(run) == 0 })
}

func (r *restoration) give(ctx context.Context, s place.Slice, raw []byte) error {
	id := lineage.PartID(max(r.rt.Uint64(), 1))
	_, err := insist(ctx, r.rt, r.to.Give, &salvage.Rows{
		Payload: rpc.Payload{Bytes: raw},
		Part:    store.OfferedPart{Info: part.Info{ID: id, Day: s.Day, Extent: s.Extent}, Tenants: s.Tenants, Blocks: s.Blocks},
		Chain:   []lineage.Claim{place.RootClaim(id, s.Extent, "backup "+string(r.report.Backup.ID))},
		Times:   extent.AllDay(s.Extent).Times, Restoring: true,
	})
	if err != nil {
		return err
	}
	var total int64
	r.locked(func() {
		for _, b := range s.Blocks {
			r.rows += b.Rows
		}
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
	if n := len(r.Expired); n > 0 {
		fmt.Fprintf(w, "Left out the days from %v to %v, which are older than the cluster's --retention.\n", r.Expired[n-1], r.Expired[0])
	}
	if len(r.Cuts) > 0 {
		fmt.Fprintf(w, "Left out the rows that were deleted, or past their tenant's retention. Tenants with such rows: %d (see --json).\n", len(r.Cuts))
	}
	r.Backup.PrintFaults(w)
}
