package main

// statusBugs each let status, or a command that rests on it, count a copy that is not there.
var statusBugs = []bug{
	{"status: a keeper's damage leaves its stamp", "TestStatusNoticesWhatAKeeperLosesAfterItWasSeen", []edit{
		{"node/keep/census.go", "k.Store.Mishaps(), ", ""},
	}},
	{"status: leaving a shelf leaves the stamp", "TestStatusDoesNotCountACopyThatAFormerKeeperHasDeleted", []edit{
		{"node/keep/census.go", ", k.View.ShelvesLeft()", ""},
	}},
	{"status: a member need not hold what the others know", "TestStatusNoticesAMemberThatHasMissedAWrite", []edit{
		{"node/repair/glance.go", "extent.UnionByDay(a.Open, g.Open)", "a.Open.Intersect(g.Open)"},
	}},
	{"status: members need not know the same closed writes", "TestStatusNoticesAMemberThatHasMissedAWrite", []edit{
		{"node/repair/glance.go", "a.Closed == g.Closed", "true"},
	}},
	{"status: a return is a move for balance", "TestAMemberBackFromAStandInConvergesOnlyWithItsRows", []edit{
		{"node/repair/check.go", " && !r.returned(f.record)", ""},
	}},
	{"status: one keeper's absence hides another's damage", "TestStatusNoticesWhatAKeeperLostWhileAnotherWasAway", []edit{
		{"node/repair/past.go", "stamp != seen.stamps[i]", "seen.stamps[i] == 0"},
	}},
	{"status: members leave closed days to a stand-in", "TestStatusCountsLateRowsThatOnlyAStandInsPartnersHold", []edit{
		{"node/repair/past.go", " && !slices.ContainsFunc(f.record.Members[:], isStandIn)", ""},
	}},
	{"status: three holders that answer need no counting", "TestStatusCountsThePastDaysOfThreeHoldersThatDiffer", []edit{
		{"node/repair/past.go", "if c.Guessed {", "if true {"},
	}},
	{"status: copies are counted in the middle of a brief repair", "TestOneStatusSeesABriefRepairThroughAndCountsNothingMeanwhile", []edit{
		{"node/census/census.go", "if w.repairing {", "if false {"},
	}},
	{"status: held is not added up again after a loss", "TestStatusNoticesWhatAKeeperLosesAfterItWasSeen", []edit{
		{"storage/store/day.go", "if len(d.stale) > 0 {", "if d.stale.Covers(extent.All) && d.inParts.IsEmpty() {"},
	}},
	{"followers: none is sent late rows", "TestAFollowerIsSentLateRowsToo", []edit{
		{"node/ingest/replica.go", `seat.For == ""`, `seat.For == "" || p.write.Day < extent.DayOf(r.rt.Now().UnixMilli())-1`},
	}},
	{"status: a seat's return counts as a shortage", "TestStatusOutwaitsASeatsReturn", []edit{
		{"node/census/moves.go", "case c.changes(r):", "case c.changes(r) && !slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.For != \"\" }):"},
	}},
	{"status: a write that is short at every look counts as on its way", "TestBesideTwoStandInsOnlyWritesThatAFollowerHasMissedAreShort", []edit{
		{"node/census/moves.go", "terms.Keys.Subtract(left.keys())", "terms.Keys.Subtract(left.uncounted)"},
	}},
	{"status: a second look counts later writes too", "TestBesideTwoStandInsOnlyWritesThatAFollowerHasMissedAreShort", []edit{
		{"node/census/arrears.go", "a.owed.Intersect(short), ", "short, "},
	}},
	{"followers: an evicted node follows although its zone has the stand-in", "TestAnEvictedNodeFollowsOnlyWhileItsZoneNeedsIt", []edit{
		{"node/repair/following.go", "|| evicted &&", "|| evicted && false &&"},
	}},
	{"followers: the keepers are not told of earlier late rows", "TestLateRowsThatAFollowerHasMissedDoNotWaitForTheKeepersNextLook", []edit{
		{"node/repair/following.go", "; len(late) > 0 {", "; len(late) < 0 {"},
	}},
	{"status: a keeper answers for a day that it takes to be open", "TestAKeepersStampOutlastsAReleaseAndCoversOnlyClosedDays", []edit{
		{"node/keep/census.go", "pastDays.Open < req.Open", "false"},
	}},
	{"status: a write that is refused for its epoch is left to repair", "TestAMoveLeavesThreeCopiesThoughRepairIsSlow", []edit{
		{"node/ingest/arrears.go", "p.coordination != nil && p.record.Move == nil", "false"},
	}},
	{"status: the writes of a move are left to repair", "TestTheWritesOfAMoveReachTheJoinerWithoutRepair", []edit{
		{"node/ingest/coordinate.go", "if rec.Move != nil {", "if false {"},
	}},
	{"ok-to-stop: keepers do not count", "TestCommandsCountKeepers", []edit{
		{"node/census/risks.go", "case counted.Past.Scarce:", "case false:"},
	}},
	{"forget: keepers do not count", "TestCommandsCountKeepers", []edit{
		{"node/census/risks.go", "c.CopiesOf(r).Past.Stranded", "false"},
	}},
}
