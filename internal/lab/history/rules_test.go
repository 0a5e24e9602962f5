package history

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
}

func TestOnlyAFaultExcusesAMissedSlot(t *testing.T) {
	// recorded has a row every two seconds for 100 s, except at some.
	recorded := func(except ...int64) Event {
		series := Series{Labels: map[string]string{"__name__": "seen", "group": "0"}}
		for second := int64(0); second < 100; second += 2 {
			if !slices.Contains(except, second) {
				series.Times, series.Values = append(series.Times, 1000*second), append(series.Values, countedRows)
			}
		}
		return Event{Code: http.StatusOK, Ruled: &Ruled{Deed: ExportAll, Series: []Series{series}}}
	}
	// A takeover ends at 32 s, and the wait after an outage at 56 s.
	episode := func(tolerated bool) Event {
		return Event{Start: 20 * time.Second, End: 22 * time.Second, Fault: &Fault{Episode: true, Tolerated: tolerated}}
	}
	twice := recorded()
	twice.Ruled.Series[0].Times[12] = twice.Ruled.Series[0].Times[11]
	const broken = -1
	for name, test := range map[string]struct {
		rests   bool
		events  []Event
		checked int
	}{
		"no fault and no gap":        {false, []Event{recorded()}, 50},
		"a gap with no fault":        {false, []Event{recorded(40)}, broken},
		"a later export fills it":    {false, []Event{recorded(40), recorded()}, 50},
		"a gap in the wait":          {false, []Event{episode(false), recorded(20, 54)}, 32},
		"a wait that ends early":     {true, []Event{episode(false), recorded(30, 32, 34)}, 42},
		"a gap after its end":        {true, []Event{episode(false), recorded(30, 32, 34, 38)}, broken},
		"a wait that ends late":      {true, []Event{episode(false), recorded(32, 34, 36, 38, 40, 42, 44, 46, 48, 50, 52, 54, 56)}, broken},
		"a gap before the fault":     {false, []Event{episode(false), recorded(18)}, broken},
		"a gap after the wait":       {false, []Event{episode(false), recorded(56)}, broken},
		"a gap in a takeover":        {true, []Event{episode(true), recorded(30)}, 44},
		"a gap after a takeover":     {true, []Event{episode(true), recorded(32)}, broken},
		"a slot has two rows":        {false, []Event{episode(false), twice}, broken},
		"rests, and all are excused": {true, []Event{{End: time.Hour, Fault: &Fault{Episode: true}}, recorded()}, broken},
		"rests, and nothing is read": {true, nil, broken},
	} {
		s := newStory(Export)
		s.events[0].Run.Began, s.events[0].Run.Rests = time.UnixMilli(0), test.rests
		if s.add(test.events...); test.checked == broken {
			require.Equal(t, []Promise{RulesAreRight}, s.broken(t), name)
		} else {
			require.Empty(t, s.broken(t), name)
			require.Equal(t, test.checked, s.report(t).SlotsChecked, name)
		}
	}

	var groups []Series
	for group := range steadyGroups {
		groups = append(groups, Series{Labels: map[string]string{"__name__": "seen", "group": strconv.Itoa(group)}, Times: []int64{0, 2000}})
	}
	require.NoError(t, evaluatedUntil(groups, 2000))
	require.Error(t, evaluatedUntil(groups, 3000))
	require.Error(t, evaluatedUntil(groups[1:], 2000))
}
