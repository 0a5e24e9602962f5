package main

// timeBugs each remove one guard against a wrong clock or a wrong retention.
var timeBugs = []bug{
	{"time: hidden days are deleted", "TestAShortenedRetentionCanBeUndone", []edit{
		{"node/repair/tidy.go", "purgeLine := r.view.PurgeLine()", "purgeLine := r.view.Horizon()"},
	}},
	{"time: the committed time may leap", "TestAllMachinesBootAYearAhead", []edit{
		{"control/calendar/calendar.go", "min(e.Now, e.Reached)", "e.Now"},
	}},
	{"time: the seconds before a jump count twice", "TestClocksThatStepAheadGainNoMoreTimeThanHasPassedSince", []edit{
		{"control/retention.go", "Reached: t.pacer.Reached()", "Reached: s.Time + 2*t.confirmedFor.Milliseconds()"},
	}},
	{"time: the purge line passes empty days", "TestALongerRetentionTakesOlderRowsUnlessTheirDayWasPurged", []edit{
		{"control/calendar/calendar.go", "if e.Oldest < c.Purgeable {", "if c.PurgeLine = c.Purgeable; false {"},
	}},
	{"time: a node takes any step at once", "TestAReplyThatWaitedForAPausedNodeDoesNotSetItsTimeBack", []edit{
		{"node/member/clock.go", "uptime-c.outOfStepSince < stepProbation", "false"},
	}},
	{"time: a node overlooks its own suspension", "TestANodeWhoseClockJumpsIsUnsureUntilItHearsControl", []edit{
		{"node/member/clock.go", "case c.rt.Now().UnixMilli()-carried >", "case false && carried >"},
	}},
	{"time: control's clock dates a doubt", "TestADoubtDoesNotEndByControlsSlowClock", []edit{
		{"control/time.go", "return undated", "return t.Runtime.Now().UnixMilli()"},
	}},
}
