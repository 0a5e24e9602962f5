package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// lostIn returns what the accepted losses cover, and the marks of rows that are not to come. It is never nil.
// It also reports whether rows of the cluster's own backup are still to come.
func lostIn(table quorum.Table, own quorum.ClusterID) (_ *[]place.Region, restoring bool) {
	regions := []place.Region{}
	for _, rec := range table {
		for _, loss := range rec.Losses {
			keys := keysOf(loss.Extent, rec.Keys)
			var of place.ID
			if loss.IsMark() && loss.Unrestored.Restore.Source == own {
				of, restoring = place.ID(strings.TrimSuffix(loss.Unrestored.Restore.Backup, andOthers)), restoring || loss.Unrestored.Pending
			}
			if loss.IsMark() && (loss.Unrestored.Pending || len(loss.Unrestored.Keys) == 0) {
				continue
			} else if loss.IsMark() {
				keys = extent.Ranges{loss.Unrestored.Keys.Hull()} // as in its gap
			}
			for _, times := range loss.Covers() {
				regions = append(regions, place.Region{Keys: keys, Times: times, At: loss.RecordedAt(), Backup: of})
			}
		}
	}
	return &regions, restoring
}

// awaitedIn returns the latest of a cluster's own backups whose rows are still to come, as their marks name it.
func awaitedIn(table quorum.Table, own quorum.ClusterID) (latest string) {
	for _, rec := range table {
		for _, loss := range rec.Losses {
			if u := loss.Unrestored; loss.IsMark() && u.Pending && u.Restore.Source == own {
				latest = max(latest, u.Restore.Backup)
			}
		}
	}
	return latest
}

// erasOf returns those that led to a table.
func erasOf(tenure wire.Tenure, table quorum.Table) place.Eras {
	eras := place.Eras{{ID: tenure.Era}}
	for _, rec := range table {
		eras[0].Until = max(eras[0].Until, rec.Epoch)
	}
	for _, past := range tenure.Past {
		eras = append(eras, place.Era{ID: past.Era, Until: past.Until})
	}
	return eras
}

// keysOf returns those of some lost writes, or all of their shard's if the writes are not known.
func keysOf(writes extent.Extent, shard extent.Range) extent.Ranges {
	if writes.IsEmpty() {
		return extent.Ranges{shard}
	}
	return writes.Keys()
}

// forgottenMarks returns marks for the losses that the backup's own cluster had recorded, and has forgotten by being put back.
func (r *restoration) forgottenMarks() []quorum.Loss {
	m, why := r.newMarker(), fmt.Sprintf("backup %s lists their loss", r.manifest.ID)
	m.maxTime = math.MaxInt64 // the next backup takes a doubt for settled if only its rows are marked
	for _, gap := range r.manifest.Gaps {
		if !r.mayHaveForgotten(gap) {
			continue
		}
		u := quorum.Unrestored{Keys: keysOf(gap.Writes, gap.Keys)}
		for _, p := range r.manifest.TimesOf(gap, math.MinInt64) {
			for _, mark := range m.markFiles(u, p.MinTime, p.MaxTime, why) {
				marks := []quorum.Loss{mark}
				// All doubts cover the same times of rule groups and limits, so only those of the rows tell this one from another.
				if gap.IsAcceptedLoss() && gap.Writes.IsEmpty() && !gap.Settled && !mark.IsLasting() && r.manifest.ID.MayHaveLasting() {
					marks = append(marks, m.mark(u, quorum.Lasting.MinTime, quorum.Lasting.MaxTime, why)...)
				}
				m.lacking = append(m.lacking, clipped(marks, r.unrecorded(gap, mark))...)
			}
		}
	}
	return m.lacking
}

// mayHaveForgotten reports whether only the records of the backup's own cluster can say if a gap stands.
// Unless it is behind, a mark that it lacks has been lifted. One that names its writes is judged by those.
func (r *restoration) mayHaveForgotten(gap place.Gap) bool {
	return gap.IsAcceptedLoss() || gap.IsMark() && r.behind && gap.Writes.IsEmpty()
}

// unrecorded returns the selected keys on which the cluster has no loss for all the times that a gap and its mark share.
func (r *restoration) unrecorded(gap place.Gap, mark quorum.Loss) extent.Ranges {
	keys := extent.Ranges{r.selection(extent.DayOf(mark.MinTime)).keys()}
	return gap.Unrecorded(keys, extent.Period{MinTime: max(gap.MinTime, mark.MinTime), MaxTime: min(gap.MaxTime, mark.MaxTime)}, *r.target.Lost)
}

// isBehind reports whether a cluster does not know of some files' writes, on the days that it has not purged. A shard that nobody vouches for counts too, since nothing shows it once the rows are given.
func isBehind(ctx context.Context, rt sched.Runtime, c Cluster, outline *Outline, files []place.File) (bool, error) {
	var behind atomic.Bool
	var failure sched.FirstError
	first := min(outline.PurgeLine, outline.Horizon)
	writes := place.Held(slices.DeleteFunc(slices.Clone(files), func(f place.File) bool { return f.Day < first }))
	err := failure.Each(rt, len(outline.Shards), slicesAtOnce, func(i int) error {
		keys := outline.Shards[i]
		needs, err := insist(ctx, rt, c.Survey, &Holdings{Keys: keys, Horizon: first})
		if err == nil && len(writes.Clip(keys).Subtract(writesOf(needs.Cells))) > 0 {
			behind.Store(true)
		}
		return err
	})
	return behind.Load(), err
}

func isOwnMark(l place.Region) bool { return l.Backup != "" }

// findIfBehind notes whether the backup's own site has been put back. It no longer looks so once a restore has begun, but has its marks.
func (r *restoration) findIfBehind(ctx context.Context) (err error) {
	if !r.manifest.MayBeAhead(r.target.Tenure) {
		return nil
	}
	// Another's marks say nothing of a later backup. That may have gone to another place since, and have none of the rows that are to come.
	later := r.target.Awaits != "" && r.target.Awaits < string(r.manifest.ID) && r.manifest.Tenure != 0 && !r.manifest.Ahead
	r.behind = r.target.Restoring && !later || r.manifest.Eras.UndoneIn(r.target.Eras) ||
		slices.ContainsFunc(*r.target.Lost, func(l place.Region) bool { return l.Backup == r.manifest.ID })
	if !r.behind {
		r.behind, err = isBehind(ctx, r.rt, r.to, r.target, r.manifest.Files)
	}
	return err
}

// rank returns the name under which a restore marks and lifts. A backup that names no tenure may not have handed on what its site
// had forgotten, and so must sort before those whose marks stand there.
func (r *restoration) rank() string {
	id := string(r.manifest.ID)
	if r.behind && r.manifest.Tenure == 0 {
		for _, of := range r.markedBy {
			if of < r.manifest.ID {
				id = min(id, string(of[:len(of)-1]))
			}
		}
	}
	return id
}

// markUnended notes what other restores had yet to give to this site when the backup was made. The marks bear the latest of their backups,
// so that one can end them, and no earlier one. If the gaps do not name it, only this backup's id is known to be late enough.
func (r *restoration) markUnended(m *marker) {
	gaps := slices.DeleteFunc(slices.Clone(r.manifest.Gaps), func(g place.Gap) bool { return !r.sameCluster() || !g.IsPending() })
	unended, id := *m, string(r.manifest.ID)
	unended.restore.Backup = ""
	for _, gap := range gaps {
		unended.restore.Backup = max(unended.restore.Backup, cmp.Or(gap.Awaits, id))
	}
	why := fmt.Sprintf("backup %s was made during another restore; run that again, or end it with `stemma restore --abandon`", id)
	if unended.restore.Backup == id {
		why = fmt.Sprintf("backup %s was made during another restore; run that again, and then `stemma restore --abandon`", id)
	}
	var marks []quorum.Loss
	for _, gap := range gaps {
		marks = append(marks, unended.mark(quorum.Unrestored{Pending: true, Keys: extent.Ranges{gap.Keys}}, gap.MinTime, gap.MaxTime, why)...)
	}
	m.lacking = append(m.lacking, fewer(marks, r.target.Shards, maxGapMarks)...)
}

// markOwn marks what the backup's own cluster has forgotten. One that is behind cannot tell what it lacks, and so is marked as another is.
func (r *restoration) markOwn(ctx context.Context, days []dayPlan) error {
	if r.target.Lost == nil {
		if err := r.surveyMarks(ctx); err != nil || !r.target.Restoring {
			return err
		}
	}
	if err := r.findIfBehind(ctx); err != nil {
		return err
	}
	if r.behind {
		for _, l := range *r.target.Lost {
			if isOwnMark(l) {
				r.markedBy = append(r.markedBy, l.Backup)
			}
		}
		r.target.Lost = new(slices.DeleteFunc(slices.Clone(*r.target.Lost), isOwnMark)) // this restore may lift those
		return r.markAll(ctx, days)
	}
	if slices.ContainsFunc(*r.target.Lost, isOwnMark) {
		r.marker = r.newMarker()
		r.marker.restore.Backup = "" // as one older than all, it lifts only the marks whose very writes it gives
	}
	marks := fewer(r.forgottenMarks(), r.target.Shards, maxGapMarks)
	if len(marks) == 0 {
		return nil
	}
	_, err := insist(ctx, r.rt, r.to.Mark, &wire.MarkRequest{Add: marks})
	return err
}
