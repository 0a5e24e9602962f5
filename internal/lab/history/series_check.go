package history

import (
	"net/http"
	"slices"
	"time"
)

// edits has every write and deletion of the edited tenant. It judges only by when calls began and ended.
type edits struct {
	writes    map[Cell][]attempt
	deletions map[int]*deletion
	covering  map[Cell][]*deletion // filled as it is needed
}

// attempt is one at writing a row. One that got no reply has never ended, since a frozen node may still take it up.
type attempt struct {
	began, ended time.Duration
	saved        bool
}

// deletion has the times of a deletion's calls. Each is never if there was no such call.
type deletion struct {
	*Scope
	// tried is the start of the first attempt. The one that succeeded lasted from began to ended.
	tried, began, ended time.Duration
	undoing, undone     time.Duration
}

func newEdits() *edits {
	return &edits{writes: map[Cell][]attempt{}, deletions: map[int]*deletion{}, covering: map[Cell][]*deletion{}}
}

func (all *edits) add(e Event) {
	if e.Edit.Deed == WriteRow {
		a := attempt{e.Start, e.End, e.succeeded()}
		if e.Code == 0 {
			a.ended = never
		}
		for _, cell := range e.Edit.Cells {
			all.writes[cell] = append(all.writes[cell], a)
		}
	}
	scope := e.Edit.Scope
	if scope == nil {
		return
	}
	d := all.deletions[scope.Number]
	if d == nil {
		d = &deletion{scope, e.Start, never, never, never, never}
		all.deletions[scope.Number] = d
	}
	switch {
	case e.Edit.Deed == Delete && e.succeeded():
		d.began, d.ended = e.Start, e.End
	case e.Edit.Deed == Undo:
		if d.undoing = e.Start; e.succeeded() {
			d.undone = e.End
		}
	}
}

// mayHide says that the deletion can have kept a write from a read, and hides that it must have.
func (d *deletion) mayHide(w attempt, read Event) bool {
	return w.began <= d.ended && d.tried <= read.End && read.Start <= d.undone
}

func (d *deletion) hides(w attempt, read Event) bool {
	return w.ended < d.began && d.ended < read.Start && read.End < d.undoing
}

// fate says whether a read must have a row, and whether it may. If it may not, by is a deletion that hides it, or nil if it was not sent.
func (all *edits) fate(cell Cell, read Event) (due, possible bool, by *deletion) {
	covering, known := all.covering[cell]
	if !known {
		for _, d := range all.deletions {
			if d.From <= cell.Time && cell.Time <= d.To && slices.Contains(d.Series, cell.Series) {
				covering = append(covering, d)
			}
		}
		all.covering[cell] = covering
	}
	for _, w := range all.writes[cell] {
		if w.began > read.End {
			continue
		}
		if i := slices.IndexFunc(covering, func(d *deletion) bool { return d.hides(w, read) }); i >= 0 {
			by = covering[i]
			continue
		}
		possible = true
		due = due || w.saved && w.ended < read.Start && !slices.ContainsFunc(covering, func(d *deletion) bool { return d.mayHide(w, read) })
	}
	return due, possible, by
}

func (c *checker) edited(e Event) {
	if e.Edit.Deed != Undo || e.Code != http.StatusPreconditionFailed { // which asks for the command again
		c.statusCode(e)
	}
	var w *wrong
	switch deed := e.Edit.Deed; {
	case e.Edit.Malformed != "":
		w = wrongf(ClearReplies, "%s", e.Edit.Malformed)
	case !e.succeeded():
	case deed == ExportAll:
		w = c.exportedEdits(e)
	case deed == CountAll:
		w = c.countedEdits(e)
	case deed != WriteRow:
		c.report.Edits[string(deed)]++
	}
	if w != nil {
		c.violate(e, w.promise, "%s: %s: %s", editedTenant, e.Edit.Deed, w.detail)
	}
}

func (c *checker) exportedEdits(e Event) *wrong {
	shown := map[Cell]bool{}
	for _, cell := range e.Edit.Cells {
		switch _, possible, by := c.edits.fate(cell, e); {
		case shown[cell]:
			return wrongf(NeverTwice, "it has %+v twice", cell)
		case !possible && by == nil:
			return wrongf(NothingInvented, "it has %+v, which was not sent", cell)
		case !possible:
			return wrongf(SeriesStayDeleted, "it has %+v, though the deletion %+v succeeded at %v", cell, *by.Scope, by.ended)
		}
		shown[cell] = true
	}
	for cell, writes := range c.edits.writes {
		switch due, possible, by := c.edits.fate(cell, e); {
		case due && !shown[cell]:
			return wrongf(NeverShort, "it lacks %+v, which no deletion can hide; its writes were %v", cell, writes)
		case due && by != nil:
			c.report.ResentChecked++
		case !possible && by != nil:
			c.report.HiddenChecked++
		}
	}
	return nil
}

// countedEdits checks that each series' number of times lies between that of the due rows and that of the possible ones.
func (c *checker) countedEdits(e Event) *wrong {
	times := map[Cell]bool{} // those that may count, and whether they must
	for cell := range c.edits.writes {
		if due, possible, _ := c.edits.fate(cell, e); possible {
			cell.Value = 0
			times[cell] = times[cell] || due
		}
	}
	least, most, got := map[int]int{}, map[int]int{}, map[int]int{}
	for cell, due := range times {
		if most[cell.Series]++; due {
			least[cell.Series]++
		}
	}
	for _, count := range e.Edit.Cells {
		if got[count.Series] += count.Value; got[count.Series] > most[count.Series] {
			return wrongf(SeriesStayDeleted, "series %d has %d rows, but at most %d are not deleted", count.Series, got[count.Series], most[count.Series])
		}
	}
	for series, want := range least {
		if got[series] < want {
			return wrongf(NeverShort, "series %d has %d rows, but no deletion can hide %d", series, got[series], want)
		}
	}
	return nil
}
