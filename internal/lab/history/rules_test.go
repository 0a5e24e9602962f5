package history

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
)

func TestTheCheckerNamesWhatARulerGetsWrong(t *testing.T) {
	change := func(revision, code int) Event {
		return Event{Code: code, Ruled: &Ruled{Deed: ChangeGroup, Revision: revision}}
	}
	list := func(revision int) Event {
		return Event{Code: http.StatusOK, Ruled: &Ruled{Deed: ListGroups, Revision: revision, Steady: true}}
	}
	export := func(alert string, values ...float64) Event {
		return Event{Code: http.StatusOK, Ruled: &Ruled{Deed: ExportAll, Series: []Series{{Labels: map[string]string{"alertname": alert}, Values: values}}}}
	}
	const saved, failed = http.StatusAccepted, http.StatusServiceUnavailable
	for name, test := range map[string]struct {
		events []Event
		broken []Promise
	}{
		"a failed change turns up":      {[]Event{change(1, saved), change(2, failed), list(1), list(2)}, nil},
		"right results":                 {[]Event{export("", countedRows, countedRows), export("Steady", 7, 7)}, nil},
		"it beats a later one":          {[]Event{change(1, failed), change(2, saved), list(1)}, []Promise{GroupsHold}},
		"a deleted group returns":       {[]Event{change(1, saved), change(0, saved), list(1)}, []Promise{GroupsHold}},
		"all groups are lost":           {[]Event{{Code: http.StatusNotFound, Ruled: &Ruled{Deed: ListGroups}}}, []Promise{GroupsHold}},
		"a short count is recorded":     {[]Event{export("", countedRows, 0)}, []Promise{RulesAreRight}},
		"an alert fires on a short one": {[]Event{export("Short", 7)}, []Promise{RulesAreRight}},
		"an alert begins again":         {[]Event{export("Steady", 7, 9)}, []Promise{RulesAreRight}},
	} {
		c := &checker{run: new(Run), report: Report{Broken: map[Promise]int{}}}
		for _, e := range test.events {
			c.event(e)
		}
		require.Equal(t, test.broken, slices.Collect(maps.Keys(c.report.Broken)), name)
	}
	require.NoError(t, gapIn([]int64{0, 2000, 4000}, 3000, nil))
	require.Error(t, gapIn([]int64{0, 4000}, 3000, nil))
	fault := rulegaps.Faults{{time.UnixMilli(3000), time.UnixMilli(3500)}}
	require.NoError(t, gapIn([]int64{0, 4000}, 3000, fault))
	require.Error(t, gapIn([]int64{0, 6000}, 3000, fault))
	require.Error(t, gapIn([]int64{0, 0, 4000}, 3000, fault))
	require.Error(t, gapIn([]int64{0, 2000}, 3000, nil))
}
