package main

// signalBugs each tell an operator that something is safe when it is not, or keep rows waiting for a copy.
var signalBugs = []bug{
	{"ready: closed days are not waited for, as the disks show", "TestEveryDiskIsReplacedInTurnUnderLateRowsAndMoves", []edit{
		{"node/repair/past.go", "pt.owed = append(pt.owed, c.owed)", ""},
	}},
	{"ready: later writes are waited for too", "TestWritesSinceItsStartDoNotKeepANodeUnready", []edit{
		{"node/census/arrears.go", "a.owed.Intersect(short), ", "short, "},
	}},
	{"ready: a node that has lost rows leaves its shards' records", "TestAWipedNodeMakesUpForTheSuccessorToItsSeat", []edit{
		{"node/repair/release.go", " && !r.cfg.Refilling()", ""},
	}},
	{"forget: a last copy does not count, as the disks show", "TestForgetIsCheckedAgainstTheDisks", []edit{
		{"node/census/risks.go", "c.Seat(m.Node, r).NoCopy > 0 && c.mayHaveOpen(r, node)", "false"},
	}},
	{"holes: none is listed, as the disks show", "TestHolesAreCheckedAgainstTheDisks", []edit{
		{"node/admin/holes.go", "all.Holes = append(all.Holes, c.holesOf(r)...)", ""},
	}},
	{"holes: a silent holder has nothing, as the disks show", "TestHolesAreCheckedAgainstTheDisks", []edit{
		{"node/repair/check.go", "if len(f.silent) == 0 {", "if true {"},
		{"node/repair/holes.go", "lost, search := r.absent(ctx, f, suspected)", "lost, search := suspected, &keep.Search{}"},
	}},
	{"ready: recovered rows do not count, as the disks show", "TestRecoveredRowsCountBeforeControlHasHeardOfThem", []edit{
		{"node/repair/past.go", "short := exposed.Subtract(pt.unsaved(d.Day))", "short := exposed.Subtract(pt.record.Accepted(d.Day))"},
	}},
	{"keepers: a backfill's shortage is never believed", "TestABackfillThatLosesCopiesIsFetchedAtOnce", []edit{
		{"node/keep/examine.go", "s.delivered, s.landed = s.landed, nil", "s.landed = nil"},
	}},
	{"verify: a shortage that lasts is no problem", "TestVerifyFailsWhileABackfillIsShortOfACopy", []edit{
		{"node/census/arrears.go", "left.uncounted, left.owed.Keys()", "left.uncounted, nil"},
	}},
}
