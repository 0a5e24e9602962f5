package backup

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// What a cluster lacks of a backup, and the ids under which marks name that.

// findGaps finds those that the restore must mark. The backup's own site needs none that its records answer for.
func (r *restoration) findGaps() {
	backup, from := r.sources[0], r.minTime()
	ended, lost := r.target.Ended.With(backup.EndedIn(r.target.Tenure), math.MaxInt), r.target.Lost
	if !r.sameCluster() {
		ended, lost = nil, nil
	}
	held := place.Held(place.Checked(backup.Files))
	for _, g := range backup.AllGaps() {
		g.MinTime = max(g.MinTime, from)
		if g, missing := g.Without(held); missing {
			r.gaps = append(r.gaps, g.Open(ended, lost, extent.MinDay)...)
		}
	}
	r.report.Backup.Earlier = slices.DeleteFunc(slices.Clone(r.gaps), func(g place.Gap) bool { return g.ID == backup.ID.Gaps() })
}

// missing returns those of the source's writes whose selected rows the cluster's answers would skip unawares.
// It may have them from a restore of everything, and their own site may know that it lacks them.
func (r *restoration) missing(ctx context.Context, day extent.Day, sel selection, cuts []place.Cut, writes extent.Extent) (extent.Extent, error) {
	all := Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: r.req.IncludeDeleted}
	everything := newSelection(all, day, r.sameCluster(), cuts, r.manifest)
	writes = writes.Clip(sel.keys())
	for i, under := range []selection{sel, everything} {
		if writes.IsEmpty() || (i > 0 && under.salt == sel.salt) {
			break
		}
		renamed := under.writes(writes)
		shortfall, err := insist(ctx, r.rt, r.to.Compare, &salvage.Inventory{Day: day, Known: renamed, Restoring: true})
		if err != nil {
			return writes, err
		}
		// A restore that was interrupted may have given rows, and not told the members.
		if held := renamed.Subtract(shortfall.Lacking); !held.IsEmpty() {
			if _, err := insist(ctx, r.rt, r.to.Announce, &salvage.Inventory{Day: day, Known: held}); err != nil {
				return writes, err
			}
		}
		writes = under.sourceOf(shortfall.Lacking, writes)
	}
	if writes.IsEmpty() || !r.sameCluster() {
		return writes, nil
	}
	known, err := r.survey(ctx)
	return writes.Subtract(known.On(day)), err
}

// survey returns the writes that the members know on the selected keys. It asks them once.
func (r *restoration) survey(ctx context.Context) (extent.ByDay, error) {
	if err := r.surveying.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.surveying.Release()
	if r.known != nil {
		return *r.known, nil
	}
	keys := selection{tenant: r.req.Tenant}.keys()
	shards := slices.DeleteFunc(slices.Clone(r.target.Shards), func(shard extent.Range) bool { return !shard.Overlaps(keys) })
	each := make([]extent.ByDay, len(shards))
	var failure sched.FirstError
	err := failure.Each(r.rt, len(shards), slicesAtOnce, func(i int) error {
		needs, err := insist(ctx, r.rt, r.to.Survey, &Holdings{Keys: shards[i], Horizon: extent.DayOf(r.minTime())})
		if err == nil && !needs.Unvouched { // what one member holds, a later query may not hear of
			each[i] = writesOf(needs.Cells)
		}
		return err
	})
	r.known = new(extent.UnionByDay(each...))
	return *r.known, err
}

// A write's id stands for all of its rows. Two kinds of restore mean something else by it, and so name it differently in their marks.
// One that includes deleted rows means those of one backup, since a later one may be from after their purge.
// One whose files a purge has erased, and whose target has no such purge, means only what the purge has left. So does one that leaves out deleted rows.
// If its place has the last word on those (readback.go), what it gives is evidence under the source's ids too.

// leftByPurge is the salt of the second kind.
const leftByPurge place.Salt = 1

func deletedIn(m *place.Manifest) place.Salt { return place.Salt(xxh3.HashString(string(m.ID))) }

// maxLackingTenants is how many tenants a day's marks tell apart, since each adds spans to them.
// If more lack rows, the day's writes get a name of that one backup, and so end no other backup's marks of those rows.
const maxLackingTenants = 256

func leftIn(id place.ID) place.Salt {
	return place.Salt(xxh3.HashSeed([]byte(id), uint64(leftByPurge)))
}

func isCrowded(undone []place.Undone, times extent.Period) bool {
	lacking := map[string]bool{}
	for _, u := range undone {
		if u.From <= times.MaxTime && times.MinTime < u.Before {
			if lacking[rows.OwnerOf(u.Tenant)] = true; len(lacking) > maxLackingTenants {
				return true
			}
		}
	}
	return false
}

// share is the rows of some writes between two times.
type share struct {
	writes extent.Extent
	times  extent.Period
}

// sharesOf divides one source's files of a day into what they have in full, under the source's ids, and what a purge has left.
func sharesOf(m *place.Manifest, undone []place.Undone, day extent.Day, files []place.File) []share {
	whole := extent.Period{MinTime: day.Start(), MaxTime: day.End()}
	sure := place.ExtentOf(place.Checked(files))
	shares := []share{{leftByPurge.Rename(place.ExtentOf(files).Subtract(sure)), whole}}
	if isCrowded(undone, whole) {
		shares, sure = append(shares, share{leftIn(m.ID).Rename(sure), whole}), extent.Extent{}
	}
	// Two backups may lack different series of the same times, so what a deletion of series has left is named after this one too.
	// So is what a purge has left of only some of its files, since the others have more than any later backup.
	for _, u := range undone {
		if (u.Series || m.Uneven) && u.From <= whole.MaxTime && whole.MinTime < u.Before {
			erased := sure.Clip(rows.TenantRange(u.Tenant))
			shares, sure = append(shares, share{leftIn(m.ID).Rename(erased), whole}), sure.Subtract(erased)
		}
	}
	for keys, floor := range floorsIn(undone, whole) {
		erased := sure.ClipTo(keys)
		sure = sure.Subtract(erased)
		shares = append(shares,
			share{leftByPurge.Rename(erased), extent.Period{MinTime: day.Start(), MaxTime: floor - 1}},
			share{erased, extent.Period{MinTime: floor, MaxTime: day.End()}})
	}
	return slices.DeleteFunc(append(shares, share{sure, whole}), func(s share) bool { return s.writes.IsEmpty() || s.times.MinTime > s.times.MaxTime })
}

// floorsIn yields the keys of the tenants that lack rows in some times, and the time from which they have them. The latest come first, as in undone.
func floorsIn(undone []place.Undone, times extent.Period) iter.Seq2[extent.Ranges, int64] {
	return func(yield func(extent.Ranges, int64) bool) {
		for len(undone) > 0 && undone[0].Before > times.MinTime {
			floor := min(undone[0].Before, times.MaxTime+1)
			var tenants []extent.Range
			for ; len(undone) > 0 && undone[0].Before >= floor; undone = undone[1:] {
				if undone[0].From <= times.MaxTime {
					tenants = append(tenants, rows.TenantRange(undone[0].Tenant))
				}
			}
			if !yield(extent.RangesOf(tenants...), floor) {
				return
			}
		}
	}
}

// filesOf returns one source's share of some files.
func filesOf(m *place.Manifest, files []place.File) []place.File {
	return slices.DeleteFunc(slices.Clone(files), func(f place.File) bool { return f.History() != m.ID.History() })
}

// narrowed returns files as if they had only some of their writes.
func narrowed(files []place.File, to func(extent.Extent) extent.Extent) (left []place.File) {
	for _, f := range files {
		if f.Extent = to(f.Extent); !f.Extent.IsEmpty() {
			left = append(left, f)
		}
	}
	return left
}
