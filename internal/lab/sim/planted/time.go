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
	{"time: a purge does not wait for its notice to be stored", "TestANodeThatAloneHearsOfAPurgeDeletesNothing", []edit{
		{"control/rebuild_confirm.go", "return 2*shards > len(s.table)", "return shards >= 0"},
	}},
	{"time: a rebuild outvotes the witness of a notice", "TestOneWitnessOfAPurgeKeepsItsDayClosed", []edit{
		{"control/calendar/calendar.go", "noticed.Heed(c.SoundNotice())", "_ = c"},
	}},
	{"time: an overruled notice counts", "TestAnOverruledNoticeHidesNothingAfterTheNextRebuild", []edit{
		{"control/calendar/calendar.go", "cmp.Compare(n.Generation, o.Generation), cmp.Compare(n.Line, o.Line)",
			"cmp.Compare(n.Line, o.Line), cmp.Compare(n.Generation, o.Generation)"},
	}},
	{"time: a full disk never reports a notice", "TestFullDisksDoNotHoldUpAPurge", []edit{
		{"node/member/memory.go", "if disk.Full(err) {", "if disk.Full(err) && false {"},
	}},
	{"time: a node that is cut off from control keeps its horizon", "TestANodeThatIsCutOffFromControlFollowsALongerRetention", []edit{
		{"node/member/hearsay.go", "s.View.Clock.overhear(heard)", "_ = heard"},
	}},
	{"time: a peer's word hides days", "TestANodeThatIsCutOffFromControlFollowsALongerRetention", []edit{
		{"node/member/clock.go", "min(own.Horizon, max(heard.Horizon, own.Floor()))", "max(heard.Horizon, own.Floor())"},
	}},
	{"time: a write to a purged day counts as stored", "TestANodeSavesNoWriteToADayThatItHasPurged", []edit{
		{"storage/store/append.go", "return w.Day < s.horizon }", "return false }"},
	}},
	{"time: a node takes any step at once", "TestAReplyThatWaitedForAPausedNodeDoesNotSetItsTimeBack", []edit{
		{"node/member/clock.go", "uptime-c.outOfStepSince < stepProbation", "false"},
	}},
	{"time: a node overlooks its own suspension", "TestANodeWhoseClockJumpsIsUnsureUntilItHearsControl", []edit{
		{"node/member/clock.go", "case c.rt.Now().UnixMilli()-carried >", "case false && carried >"},
	}},
	{"time: control's clock dates a doubt", "TestTheDoubtOfARebuildIsDatedByTheNodes", []edit{
		{"control/time.go", "return undated", "return t.Runtime.Now().UnixMilli()"},
	}},
}
