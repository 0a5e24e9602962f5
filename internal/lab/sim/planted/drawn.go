package main

import "regexp"

// drawnStory and drawnTest put the same drawn rule groups through faults, in the simulator and on real processes.
const drawnStory, drawnTest = "TestDrawnRulesStayRightThroughFaults", "TestDrawnRulesStayRightInAlertmanagerThroughFaults"

// drawnVerdict finds the complaints of their checks. Real processes may also fail for want of time, which catches nothing.
var drawnVerdict = regexp.MustCompile(`(an alert has [a-z ]+)|(\{__name__=.* differs)|(a slot is missing outside any fault)`)

// drawnBugs has one of each kind that those must catch.
var drawnBugs = []bug{
	{"drawn: an alert is falsely resolved", drawnStory, []edit{
		{"node/ruler/evaluate.go", "p.results[i].warnings = warnings", "if p.results[i].warnings = warnings; r.alerting != nil && p.slot == p.inherited {\nsamples = nil\n}"},
	}},
	{"drawn: a group takes another's alert", drawnStory, []edit{
		{"node/ruler/recall.go", " && !o.rivals.mayWrite(e.Metric, e.T)", ""},
	}},
	{"drawn: an alert begins again", drawnStory, []edit{
		{"node/ruler/restore.go", "o.rule.alerting.restore(alerts)", "o.rule.alerting.restore(alerts[:0])"},
	}},
	{"drawn: an alert's text changes", drawnStory, []edit{
		{"node/ruler/restore.go", "o.locked(func() {", `for _, a := range alerts {
				a.Annotations = valueless.annotations(ctx, o.rule.alerting, promql.Sample{Metric: a.Labels, F: math.NaN()})
			}
			o.locked(func() {`},
	}},
	{"drawn: a row has a later value", drawnStory, []edit{
		{"node/ruler/evaluate.go", "r.expr, time.UnixMilli(p.rowTime(p.slot)))", "r.expr, time.UnixMilli(p.rowTime(max(p.slot, p.r.wallTime().UnixMilli()-1000))))"},
	}},
	{"drawn: a takeover does not end a series", drawnStory, []edit{
		{"node/ruler/recall.go", "= own.live(), 0, nil, false, 0", "= seriesSet{}, 0, nil, false, 0"},
	}},
	{"drawn: a slot is missed with no fault", drawnStory, []edit{
		{"node/ruler/group.go", "if slot > g.done {", "if slot/g.interval()%40 == 0 {\ng.skipTo(slot)\nreturn\n} else if slot > g.done {"},
	}},
}
