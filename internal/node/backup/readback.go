package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A restore reads the cluster's marks before it begins, to know which of them its place can answer for.
// When it has ended it reads back what the cluster does with its rows, and succeeds only if those are shown and unmarked.

// readBackPatience is how long a node may take to hear of a lifting that went through another.
const readBackPatience = 3 * time.Second

// Marks stands for all those of one restore that are pending, or all that are not, on either the days or the lasting day.
type Marks struct {
	Restore quorum.Restore
	Pending bool
	Times   extent.Period
}

func marksIn(table quorum.Table) []Marks {
	type kind struct {
		restore          quorum.Restore
		pending, lasting bool
	}
	all, index := []Marks{}, map[kind]int{}
	for _, rec := range table {
		for _, l := range rec.Losses {
			if !l.IsMark() {
				continue
			}
			of := kind{l.Unrestored.Restore, l.Unrestored.Pending, l.IsLasting()}
			if _, seen := index[of]; !seen {
				index[of], all = len(all), append(all, Marks{of.restore, of.pending, extent.Period{MinTime: l.MinTime, MaxTime: l.MaxTime}})
			}
			times := &all[index[of]].Times
			times.MinTime, times.MaxTime = min(times.MinTime, l.MinTime), max(times.MaxTime, l.MaxTime)
		}
	}
	return all
}

// backup returns the one that the marks are named after.
func (m Marks) backup() place.ID {
	name := m.Restore.Backup
	if i := strings.IndexAny(name, " /+"); i >= 0 {
		name = name[:i]
	}
	return place.ID(name)
}

// marksOfSource returns the cluster's marks of the source's rows, less those of restores that included deleted ones.
func (r *restoration) marksOfSource() []Marks {
	return slices.DeleteFunc(slices.Clone(r.target.Marks), func(m Marks) bool { return m.Restore.Source != r.manifest.Cluster || m.Restore.Deleted })
}

// hasLastWord reports whether the backup that says what the source has deleted came after all those that the cluster has marks of.
// If so, no mark waits for those rows. If not, a mark may be of a later backup in another place, made after an undo.
func (r *restoration) hasLastWord(latest *place.Manifest) bool {
	known := latest.Known()
	return r.target.Marks != nil && latest.Confirmed && !slices.ContainsFunc(r.marksOfSource(), func(m Marks) bool { return !known[m.backup()] })
}

// othersMarked returns the other backups whose files the cluster has marks of.
func (r *restoration) othersMarked() (ids []place.ID) {
	for _, m := range r.marksOfSource() {
		if id := m.backup(); m.Restore.Backup == string(id) && id != r.manifest.ID && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// readBack says why the cluster's answers are not the backup's, though it has been given all that it lacked.
func (r *restoration) readBack(ctx context.Context) (why string, err error) {
	for deadline := r.rt.Uptime() + readBackPatience; ; {
		now, err := insist(ctx, r.rt, r.to.Outline, &Inquiry{})
		if err != nil {
			return "", fmt.Errorf("the rows were restored, but the cluster did not say whether it shows them: %w", err)
		}
		i := slices.IndexFunc(now.Marks, r.shouldHaveEnded)
		if i < 0 {
			return r.hiddenHere(ctx, now.Cuts)
		}
		if r.rt.Uptime() >= deadline || !sched.Sleep(ctx, r.rt, pause) {
			remedy := "see `stemma holes`"
			if now.Marks[i].Times.MinTime >= quorum.Lasting.MinTime {
				remedy = fmt.Sprintf("for its rule groups, restore with --from %v, or else run `stemma restore --abandon`", extent.LastingDay)
			}
			return fmt.Sprintf("the cluster is still marked for rows of backup %s; %s", now.Marks[i].backup(), remedy), ctx.Err()
		}
	}
}

// shouldHaveEnded reports whether some marks lie within the restore, and are of gaps that its backup has ended, or of rows to come that an earlier one had.
func (r *restoration) shouldHaveEnded(m Marks) bool {
	backup := r.sources[0]
	from, ended := backup.Ended.Of(m.Restore.Backup)
	switch {
	case r.selects() || r.report.Unlifted || m.Restore.Source != backup.Cluster || m.Restore.Deleted:
		return false
	case m.Pending:
		name, _, _ := strings.Cut(m.Restore.Backup, inBulk)
		from, ended = backup.Horizon, slices.Contains(backup.Follows, place.ID(name)) || r.oldGroups && m.backup() == backup.ID
	case m.Times.MinTime >= quorum.Lasting.MinTime: // they may have been settled
		return false
	}
	return ended && m.Times.MaxTime >= max(from.Start(), r.minTime())
}

// hiddenHere says so if another cluster has a deletion of series of its own, which takes rows that the source shows.
// Corrected rows are exempt only from the source's deletion, so that is what comes of calling delete_series in both.
func (r *restoration) hiddenHere(ctx context.Context, cuts []place.Cut) (why string, _ error) {
	if r.sameCluster() {
		return "", nil
	}
	deleted, from := tenant.Group(r.cuts), r.minTime()
	for _, c := range cuts {
		if c.Series == nil || r.req.Tenant != "" && r.req.Tenant != c.Tenant || deleted[c.Tenant].Has(c) {
			continue
		}
		times := extent.Period{MinTime: max(from, cutOf(cuts, c.Tenant)), MaxTime: r.req.MaxTime}
		hides := make([]bool, len(r.manifest.Files))
		err := sched.Each(r.rt, len(hides), slicesAtOnce, func(i int) error {
			if f := r.manifest.Files[i]; c.MayLieIn(f.Extent.Hull(), f.MinTime, f.MaxTime) {
				err := r.from.Peek(ctx, f, func(reader *part.Reader) (err error) {
					hides[i], err = reader.HasPurgedOnlyBy(c, deleted[c.Tenant], times)
					return err
				})
				hides[i] = hides[i] || err != nil
			}
			return ctx.Err()
		})
		if err != nil || slices.Contains(hides, true) {
			remedy := fmt.Sprintf("run `stemma series repeat PLACE` and `stemma series undo %v`", c.Series.ID)
			if r.purges[c.Tenant].Has(c) {
				remedy = "send them again, since it is purged"
			}
			return fmt.Sprintf("all was restored, but this cluster's own deletion %v of series of %q hides rows that the backup shows. "+
				"If you want those, as you would corrected ones, %s", c.Series.ID, c.Tenant, remedy), err
		}
	}
	return "", nil
}
