package tenant

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A row is deleted if some deletion of series covers it, and it is not exempt from that one. So no part, log or backup
// needs to know which of its rows came before a deletion: the later ones say so themselves.

const (
	// MaxSeriesDeletions bounds those of one tenant.
	MaxSeriesDeletions = 100
	// MaxSeriesBytes bounds their selectors. A query may carry them all.
	MaxSeriesBytes = 256 << 10
	// keptUndone is how many undone deletions a policy remembers.
	keptUndone = 16
)

// SeriesDeletion hides some of a tenant's rows. A policy keeps it until all its times are purged in any case.
type SeriesDeletion struct {
	*Scope `cbor:"1,keyasint" json:"scope"`
	Stage  SeriesStage `cbor:"2,keyasint" json:"stage"`
	// At and Since are as in a Deletion.
	At    int64         `cbor:"3,keyasint" json:"at"`
	Since time.Duration `cbor:"4,keyasint" json:"since"`
}

// Endless is the Since of a deletion of series whose grace does not end by itself.
const Endless time.Duration = math.MaxInt64

// Held reports whether the deletion only hides its rows, until an operator says more.
func (d SeriesDeletion) Held() bool { return d.Stage == Hidden && d.Since == Endless }

// SeriesStage is how far a SeriesDeletion has come. The numbers are stored.
type SeriesStage uint8

const (
	// Hidden can still be undone.
	Hidden SeriesStage = iota + 1
	// GivenUp cannot, as with a floor. Rows may be missing from a node that has heard more.
	GivenUp
	// Purged has nodes erase the rows. It follows once so many have stored GivenUp that a rebuilt control would hear of it.
	Purged
)

// SeriesDeletions is sorted by ID. A change makes a new list.
type SeriesDeletions []SeriesDeletion

func (ds SeriesDeletions) search(id DeletionID) (int, bool) {
	return slices.BinarySearchFunc(ds, id, func(d SeriesDeletion, id DeletionID) int { return cmp.Compare(d.ID, id) })
}

// Find returns the deletion with an id. If there is none, its Stage is 0.
func (ds SeriesDeletions) Find(id DeletionID) SeriesDeletion {
	if i, found := ds.search(id); found {
		return ds[i]
	}
	return SeriesDeletion{}
}

// With returns the list with a deletion, unless it has that one at the same stage or a later one.
func (ds SeriesDeletions) With(d SeriesDeletion) SeriesDeletions {
	i, found := ds.search(d.ID)
	switch {
	case !found:
		return slices.Insert(slices.Clone(ds), i, d)
	case ds[i].Stage < d.Stage:
		ds = slices.Clone(ds)
		ds[i].Stage = d.Stage
	}
	return ds
}

// Without returns the list less the deletions that pass a test, or nil if none is left.
func (ds SeriesDeletions) Without(drop func(SeriesDeletion) bool) (left SeriesDeletions) {
	for _, d := range ds {
		if !drop(d) {
			left = append(left, d)
		}
	}
	return left
}

// Advanced returns the list after the deletions that pass a test have reached a stage.
func (ds SeriesDeletions) Advanced(to SeriesStage, due func(SeriesDeletion) bool) SeriesDeletions {
	for _, d := range ds {
		if due(d) {
			d.Stage = to
			ds = ds.With(d)
		}
	}
	return ds
}

// Any reports whether some deletion is at a stage.
func (ds SeriesDeletions) Any(stage SeriesStage) bool {
	return slices.ContainsFunc(ds, func(d SeriesDeletion) bool { return d.Stage == stage })
}

// Expressions counts the regular expressions in all their selectors.
func (ds SeriesDeletions) Expressions() (n int) {
	for _, d := range ds {
		n += d.Expressions()
	}
	return n
}

// Bytes returns the size of all their selectors.
func (ds SeriesDeletions) Bytes() (n int) {
	for _, d := range ds {
		n += d.Bytes()
	}
	return n
}

// AllSeries returns the policy's deletions of series as they would be if it were confirmed.
func (r *Policy) AllSeries() SeriesDeletions {
	all := r.Series
	if r.Unconfirmed != nil {
		for _, d := range r.Unconfirmed.Series {
			all = all.With(d)
		}
	}
	return all
}

// Scopes returns those of AllSeries that pass a test, or with nil of all.
func (r *Policy) Scopes(test func(SeriesDeletion) bool) (some Scopes) {
	for _, d := range r.AllSeries() {
		if test == nil || test(d) {
			some = append(some, d.Scope)
		}
	}
	return some
}

// mayApply returns the deletions that apply or may yet do so again, and that pass a test or are being undone.
func (r *Policy) mayApply(test func(SeriesDeletion) bool) Scopes {
	some := r.Scopes(test)
	for _, d := range r.Undoing {
		if r.AllSeries().Find(d.ID).Stage == 0 {
			some = append(some, d.Scope)
		}
	}
	return some
}

// Confirms reports whether the policy hides a deletion's rows without waiting for an operator's word.
func (r *Policy) Confirms(id DeletionID) bool { return r.Series.Find(id).Stage != 0 }

// Blocking returns the deletions for which rows are rejected.
func (r *Policy) Blocking() Scopes {
	return r.Scopes(func(d SeriesDeletion) bool { return d.Blocks && r.Confirms(d.ID) })
}

// SeriesPurges returns the policy's deletions of series that have reached a stage.
func (r *Policy) SeriesPurges(stage SeriesStage) (purges Purges) {
	for _, d := range r.Series {
		if d.Stage >= stage {
			purges = append(purges, PurgeOf(r.Name, d.Scope))
		}
	}
	return purges
}

// UndoSeries ends a deletion that is not given up.
func (r *Policy) UndoSeries(id DeletionID) {
	if d := r.AllSeries().Find(id); d.Stage != 0 {
		r.Undoing = r.Undoing.With(d)
	}
	r.Series = r.Series.Without(func(d SeriesDeletion) bool { return d.ID == id })
	r.noteUndone(id)
}

func (r *Policy) noteUndone(id DeletionID) {
	if !slices.Contains(r.UndoneSeries, id) {
		all := append(slices.Clone(r.UndoneSeries), id)
		r.UndoneSeries = all[max(len(all)-keptUndone, 0):]
	}
}

// givesUpSeries reports whether the policy has come as far as o with each deletion that o has given up.
func (r *Policy) givesUpSeries(o *Policy) bool {
	return !slices.ContainsFunc(o.Series, func(d SeriesDeletion) bool { return d.Stage > max(r.Series.Find(d.ID).Stage, Hidden) })
}

// lesserSeries returns the deletions that both lists have, each at the earlier stage, and those that are purged in any of some others.
func lesserSeries(a, b SeriesDeletions, trusted ...SeriesDeletions) (lesser SeriesDeletions) {
	for _, d := range a {
		if d.Stage, d.Since = min(d.Stage, b.Find(d.ID).Stage), 0; d.Stage != 0 {
			lesser = append(lesser, d)
		}
	}
	return lesser.withAll(Purged, slices.Concat(trusted...))
}

// withAll is With for each of some others that has reached a stage.
func (ds SeriesDeletions) withAll(stage SeriesStage, others SeriesDeletions) SeriesDeletions {
	for _, d := range others {
		if d.Stage >= stage {
			ds = ds.With(d)
		}
	}
	return ds
}

// unwitnessed returns the list with each purge taken back that none of some policies has, and reports whether there was any.
func (ds SeriesDeletions) unwitnessed(witnesses []*Policy) (_ SeriesDeletions, changed bool) {
	ds = slices.Clone(ds)
	for i, d := range ds {
		if d.Stage == Purged && !slices.ContainsFunc(witnesses, func(w *Policy) bool { return w.Series.Find(d.ID).Stage == Purged }) {
			ds[i].Stage, changed = GivenUp, true
		}
	}
	return ds, changed
}
