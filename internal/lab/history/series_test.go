package history

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// brokenBy returns the promises that some events break, leaving aside what a whole record must show.
func brokenBy(run Run, events ...Event) []Promise {
	c := newChecker()
	c.run = &run
	for _, e := range events {
		c.gather(e)
	}
	for _, e := range events {
		c.event(e)
	}
	return slices.Sorted(maps.Keys(c.report.Broken))
}

func TestTheCheckerNamesWhatADeletionOfSeriesGetsWrong(t *testing.T) {
	const ok, refused, noReply = http.StatusOK, http.StatusServiceUnavailable, 0
	row, other := Cell{1, 100, 1}, Cell{2, 100, 1}
	scope := &Scope{Number: 1, Series: []int{1}, From: 100, To: 100}
	// Each call takes 5.
	call := func(at time.Duration, code int, edit Edit) Event {
		return Event{Start: at, End: at + 5, Code: code, Edit: &edit}
	}
	write := func(at time.Duration, code int, cells ...Cell) Event {
		return call(at, code, Edit{Deed: WriteRow, Cells: cells})
	}
	remove := func(at time.Duration, code int) Event { return call(at, code, Edit{Deed: Delete, Scope: scope}) }
	undo := func(at time.Duration, code int) Event { return call(at, code, Edit{Deed: Undo, Scope: scope}) }
	saved := write(0, ok, row)

	const absent, either, present = "absent", "either", "present"
	for name, test := range map[string]struct {
		events []Event
		at100  string
	}{
		"deleted":                          {[]Event{saved, remove(10, ok)}, absent},
		"deleted after a refused write":    {[]Event{write(0, refused, row), remove(10, ok)}, absent},
		"deleted after a write that hangs": {[]Event{write(0, noReply, row), remove(10, ok)}, either},
		"deleted during the write":         {[]Event{write(7, ok, row), remove(10, ok)}, either},
		"deleted during the read":          {[]Event{saved, remove(97, ok)}, either},
		"deleted after the read":           {[]Event{saved, remove(110, ok)}, present},
		"the deletion fails":               {[]Event{saved, remove(10, refused)}, either},
		"sent after it fails":              {[]Event{remove(10, refused), write(20, ok, row)}, either},
		"sent before it is repeated":       {[]Event{remove(10, refused), write(20, ok, row), remove(30, ok)}, absent},
		"sent after it is repeated":        {[]Event{saved, remove(10, refused), remove(20, ok), write(30, ok, row)}, present},
		"sent again":                       {[]Event{saved, remove(10, ok), write(20, ok, row)}, present},
		"sent again, and refused":          {[]Event{saved, remove(10, ok), write(20, refused, row)}, either},
		"sent again after the read":        {[]Event{saved, remove(10, ok), write(110, ok, row)}, absent},
		"undone":                           {[]Event{saved, remove(10, ok), undo(20, ok)}, present},
		"undone during the read":           {[]Event{saved, remove(10, ok), undo(103, ok)}, either},
		"undone after the read":            {[]Event{saved, remove(10, ok), undo(110, ok)}, absent},
		"the undo fails":                   {[]Event{saved, remove(10, ok), undo(20, refused)}, either},
		"other times are deleted":          {[]Event{saved, call(10, ok, Edit{Deed: Delete, Scope: &Scope{1, []int{1}, 101, 200}})}, present},
		"another deletion stands":          {[]Event{saved, remove(10, ok), call(20, ok, Edit{Deed: Delete, Scope: &Scope{2, []int{1}, 0, 100}}), undo(30, ok)}, absent},
	} {
		for _, deed := range []Deed{ExportAll, CountAll} {
			answer := func(cells ...Cell) []Promise {
				return brokenBy(Run{}, append(slices.Clone(test.events), write(0, ok, other), call(100, ok, Edit{Deed: deed, Cells: cells}))...)
			}
			require.Equal(t, map[string][]Promise{absent: {SeriesStayDeleted}}[test.at100], answer(row, other), "%s: %s with the row", name, deed)
			require.Equal(t, map[string][]Promise{present: {NeverShort}}[test.at100], answer(other), "%s: %s without it", name, deed)
			require.Equal(t, []Promise{NeverShort}, answer(), "%s: %s without another series", name, deed)
		}
	}
	for promise, e := range map[Promise]Event{
		NeverTwice:      call(100, ok, Edit{Deed: ExportAll, Cells: []Cell{row, row}}),
		NothingInvented: call(100, ok, Edit{Deed: ExportAll, Cells: []Cell{row, other}}),
		ClearReplies:    remove(10, http.StatusInternalServerError),
	} {
		broken := brokenBy(Run{}, saved, e)
		require.Equal(t, []Promise{promise}, broken)
	}
	s := newStory(Export)
	s.add(saved)
	require.Equal(t, []Promise{Serves}, s.broken(t), "no command ever succeeded")
}

func TestTheCheckerNamesWhatALimitGetsWrong(t *testing.T) {
	const ok, rejected, failed = http.StatusOK, http.StatusBadRequest, http.StatusServiceUnavailable
	call := func(deed Deed, labels, code int) Event {
		return Event{Code: code, Limited: &Limited{Deed: deed, Labels: labels}}
	}
	late := Event{Code: ok, Limited: &Limited{Deed: SetLimit, Labels: 9, Late: true}}
	for name, test := range map[string]struct {
		after5 []Event
		broken bool
	}{
		"it holds":                        {[]Event{call(ListLimit, 5, ok), call(WriteRow, 5, ok), call(WriteRow, 6, rejected)}, false},
		"it is lost":                      {[]Event{call(ListLimit, 0, ok)}, true},
		"too many labels are saved":       {[]Event{call(WriteRow, 6, ok)}, true},
		"the same under many faults":      {[]Event{{Fault: &Fault{Episode: true}}, call(WriteRow, 6, ok)}, false},
		"an old limit rejects":            {[]Event{call(SetLimit, 9, ok), call(WriteRow, 9, rejected)}, true},
		"the same on a node that is late": {[]Event{late, call(WriteRow, 9, rejected)}, false},
		"a late node lists it":            {[]Event{late, call(ListLimit, 5, ok)}, true},
		"a failed change turns up":        {[]Event{call(SetLimit, 9, failed), call(ListLimit, 9, ok), call(WriteRow, 9, ok)}, false},
		"it beats a later one":            {[]Event{call(SetLimit, 9, failed), call(SetLimit, 3, ok), call(ListLimit, 9, ok)}, true},
	} {
		broken := brokenBy(Run{Faults: true}, append([]Event{call(SetLimit, 5, ok)}, test.after5...)...)
		require.Equal(t, map[bool][]Promise{true: {LimitsHold}}[test.broken], broken, name)
	}
}
