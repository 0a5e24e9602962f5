package quorum

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Unrestored makes a Loss a mark: of rows that a restore was asked for, and that the cluster may lack.
// A mark names what is missing, by its writes or by the id of a backup's gaps, and ends only on evidence about that very thing.
type Unrestored struct {
	Restore Restore `cbor:"1,keyasint"`
	// Pending says that the rows are still to come. Otherwise the backup lacks them.
	Pending bool          `cbor:"2,keyasint,omitempty"`
	Keys    extent.Ranges `cbor:"3,keyasint"`
	// Writes are the missing ones under the source's ids, if they are known. They are of the day of the loss's MinTime.
	Writes extent.Extent `cbor:"4,keyasint,omitzero"`
	// Unaccepted says that the backup is partial or damaged here: no operator has given the rows up.
	Unaccepted bool `cbor:"5,keyasint,omitempty"`
	// Entire says that all the gaps with this name were marked with it, and not only a selection.
	Entire bool `cbor:"6,keyasint,omitempty"`
}

// Restore is whose rows a restore gives.
type Restore struct {
	Source ClusterID `cbor:"1,keyasint"`
	// Backup, in a mark, names the backup whose files have the writes, or the gaps that hide them. Names are never compared for order.
	Backup string `cbor:"2,keyasint"`
	// Tenant is empty for all.
	Tenant string `cbor:"3,keyasint,omitempty"`
	// Deleted says that it includes the rows which the source had deleted.
	Deleted bool `cbor:"4,keyasint,omitempty"`
}

// includes reports whether r is of all the tenants that o is.
func (r Restore) includes(o Restore) bool {
	return r.Source == o.Source && (r.Tenant == "" || r.Tenant == o.Tenant) && (r.Deleted || !o.Deleted)
}

// Restored is evidence about the rows between two times, of the tenants that its Restore is of.
type Restored struct {
	// Restore names no backup: a control of release 0.7.1 would end the marks of all earlier ones. That release's commands name theirs.
	Restore          Restore
	MinTime, MaxTime int64
	// Held is the writes that have come, under the ids by which marks name them.
	Held extent.ByDay
	// Ended has the sorted names of the marks that others replace on Keys.
	Ended []string      `cbor:",omitempty"`
	Keys  extent.Ranges `cbor:",omitempty"`
}

// Touches reports whether the mark is about any of a tenant's rows on some keys. An empty tenant stands for all.
func (u *Unrestored) Touches(tenant string, keys extent.Ranges) bool {
	return (tenant == "" || u.Restore.Tenant == "" || u.Restore.Tenant == tenant) && len(u.Keys.Intersect(keys)) > 0
}

// IsMark reports whether a restore has recorded the loss.
func (l Loss) IsMark() bool { return l.Unrestored != nil }

// ShownLosses returns the losses as an operator sees them. It leaves out the marks that no answer has unless the horizon
// moves back, and what is left of settled doubts. The days that a restore has yet to give are joined, and given their reason.
func (r *Record) ShownLosses(horizon extent.Day) []Loss {
	shown := Record{Keys: r.Keys}
	for _, l := range r.Losses {
		switch {
		case l.IsMark() && extent.DayOf(l.MaxTime) < horizon, l.Extent.IsEmpty() && len(l.Warns()) == 0:
		case l.IsMark() && l.Reason == "" && l.Unrestored.Pending:
			u := Unrestored{Restore: l.Unrestored.Restore, Pending: true, Keys: extent.Ranges{r.Keys}}
			l.Unrestored = &u
			l.Reason = fmt.Sprintf("the restore of backup %s has not ended; run it again, or end it with `stemma restore --abandon`", u.Restore.Backup)
			shown.Mark(l)
		default:
			shown.Losses = append(shown.Losses, l)
		}
	}
	return shown.Losses
}

// Lift takes out of the marks what some evidence settles, and nothing else.
func (r *Record) Lift(done Restored) {
	var left []Loss
	for _, l := range r.Losses {
		if !l.IsMark() || !done.Restore.includes(l.Unrestored.Restore) || l.MaxTime < done.MinTime || done.MaxTime < l.MinTime {
			left = append(left, l)
			continue
		}
		rest, settled := done.leaves(l, r.Keys)
		if !settled {
			left = append(left, l)
			continue
		}
		if before := l; l.MinTime < done.MinTime {
			before.MaxTime = done.MinTime - 1
			left = append(left, before)
		}
		if during := l; len(rest.Keys) > 0 {
			during.MinTime, during.MaxTime, during.Unrestored = max(l.MinTime, done.MinTime), min(l.MaxTime, done.MaxTime), &rest
			left = append(left, during)
		}
		if after := l; done.MaxTime < l.MaxTime {
			after.MinTime = done.MaxTime + 1
			left = append(left, after)
		}
	}
	r.Losses = left
}

// leaves returns what remains of a mark on a shard's keys, and reports whether that is less than all of it.
func (done Restored) leaves(mark Loss, shard extent.Range) (rest Unrestored, settled bool) {
	rest = *mark.Unrestored
	if done.Restore.Backup != "" && done.Restore.Backup == rest.Restore.Backup {
		return Unrestored{}, true
	}
	if _, ended := slices.BinarySearch(done.Ended, rest.Restore.Backup); ended && len(rest.Keys.Intersect(done.Keys)) > 0 {
		rest.Keys = rest.Keys.Intersect(extent.Ranges{shard}).Subtract(done.Keys)
		rest.Writes = rest.Writes.ClipTo(rest.Keys)
		return rest, true
	}
	held := done.Held.On(extent.DayOf(mark.MinTime))
	if !rest.Writes.Overlaps(held) {
		return rest, false
	}
	rest.Writes = rest.Writes.Clip(shard).Subtract(held)
	rest.Keys = rest.Writes.Keys()
	return rest, true
}

// Mark adds the share of a mark that falls on the record's keys. It joins those that differ only in their times, and meet.
func (r *Record) Mark(mark Loss) {
	u := *mark.Unrestored
	if u.Keys, u.Writes = u.Keys.Intersect(extent.Ranges{r.Keys}), u.Writes.Clip(r.Keys); len(u.Keys) == 0 {
		return
	}
	mark.Unrestored = &u
	meets := func(l Loss) bool {
		return l.IsMark() && l.MinTime-1 <= mark.MaxTime && mark.MinTime-1 <= l.MaxTime && l.Reason == mark.Reason && l.Unrestored.equal(&u) &&
			(u.Writes.IsEmpty() || extent.DayOf(l.MinTime) == extent.DayOf(mark.MinTime))
	}
	first := slices.IndexFunc(r.Losses, meets)
	if first < 0 {
		r.Losses = append(r.Losses, mark)
		return
	}
	joined := r.Losses[first]
	joined.MinTime, joined.MaxTime = mark.MinTime, mark.MaxTime
	for _, l := range r.Losses {
		if meets(l) {
			joined.MinTime, joined.MaxTime = min(joined.MinTime, l.MinTime), max(joined.MaxTime, l.MaxTime)
		}
	}
	r.Losses = slices.Insert(slices.DeleteFunc(r.Losses, meets), first, joined)
}

// JoinMarks returns one mark for some of one restore. It names the missing writes only if each does, and all are of one day.
func JoinMarks(marks []Loss) Loss {
	all, u, named := marks[0], *marks[0].Unrestored, true
	writes := make([]extent.Extent, len(marks))
	for i, mark := range marks {
		all.MinTime, all.MaxTime = min(all.MinTime, mark.MinTime), max(all.MaxTime, mark.MaxTime)
		all.At, all.Settled = max(all.At, mark.At), all.Settled && mark.Settled
		u.Keys, writes[i] = u.Keys.Union(mark.Unrestored.Keys), mark.Unrestored.Writes
		u.Unaccepted = u.Unaccepted || mark.Unrestored.Unaccepted
		named = named && !writes[i].IsEmpty() && extent.DayOf(mark.MinTime) == extent.DayOf(marks[0].MinTime)
	}
	if u.Writes = (extent.Extent{}); named {
		u.Writes = extent.UnionAll(writes...)
	}
	all.Unrestored = &u
	return all
}

// Coarsen joins the marks of what each restore's backup lacks into one. No row loses its mark.
// Those of the lasting day are joined apart, or the one would cover all the future.
func (r *Record) Coarsen() {
	type kind struct {
		restore Restore
		lasting bool
	}
	var left []Loss
	var kinds []kind
	lacking := map[kind][]Loss{}
	for _, l := range r.Losses {
		if !l.IsMark() || l.Unrestored.Pending {
			left = append(left, l)
			continue
		}
		of := kind{l.Unrestored.Restore, l.IsLasting()}
		if lacking[of] = append(lacking[of], l); len(lacking[of]) == 1 {
			kinds = append(kinds, of)
		}
	}
	for _, of := range kinds {
		left = append(left, JoinMarks(lacking[of]))
	}
	r.Losses = left
}

func (u *Unrestored) equal(o *Unrestored) bool {
	return u.Restore == o.Restore && u.Pending == o.Pending && u.Unaccepted == o.Unaccepted && u.Entire == o.Entire &&
		slices.Equal(u.Keys, o.Keys) && u.Writes.Equal(o.Writes)
}

// SameMarks reports whether two records mark the same rows.
func (r *Record) SameMarks(o *Record) bool {
	within := func(a, b *Record) bool {
		return !slices.ContainsFunc(a.Losses, func(l Loss) bool {
			return l.IsMark() && !slices.ContainsFunc(b.Losses, func(m Loss) bool {
				return m.IsMark() && m.MinTime == l.MinTime && m.MaxTime == l.MaxTime && m.Unrestored.equal(l.Unrestored)
			})
		})
	}
	untouched := slices.EqualFunc(r.Losses, o.Losses, func(a, b Loss) bool {
		return a.Unrestored == b.Unrestored && a.MinTime == b.MinTime && a.MaxTime == b.MaxTime
	})
	return (untouched || within(r, o) && within(o, r)) && slices.ContainsFunc(r.Losses, Loss.Unsettled) == slices.ContainsFunc(o.Losses, Loss.Unsettled)
}

// Ending says that the gaps with some id hide nothing more on the days from From on. In control's state, that is because the
// cluster's own records answer for those rows. In a backup's manifest, it is because the backup's files and gaps do.
type Ending struct {
	Gaps string     `json:"gaps" cbor:"1,keyasint"`
	From extent.Day `json:"from" cbor:"2,keyasint"`
}

// Endings are sorted by id, and have each once. To forget one is safe: its gaps are then marked.
type Endings []Ending

// With returns the endings of both lists, each from its earliest day. It forgets those of the oldest backups to keep within some number.
func (es Endings) With(more Endings, most int) Endings {
	all := slices.Concat(es, more)
	slices.SortFunc(all, func(a, b Ending) int { return cmp.Or(cmp.Compare(a.Gaps, b.Gaps), cmp.Compare(a.From, b.From)) })
	all = slices.CompactFunc(all, func(a, b Ending) bool { return a.Gaps == b.Gaps })
	return all[max(0, len(all)-most):]
}

// Of returns the first day on which some gaps have ended, if they have.
func (es Endings) Of(gaps string) (from extent.Day, ended bool) {
	i, ended := slices.BinarySearchFunc(es, gaps, func(e Ending, gaps string) int { return cmp.Compare(e.Gaps, gaps) })
	if !ended {
		return 0, false
	}
	return es[i].From, true
}
