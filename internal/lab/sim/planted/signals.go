package main

// signalBugs each tell an operator that something is safe when it is not, or keep rows waiting for a copy.
var signalBugs = []bug{
	{"ready: closed days are not waited for, as the disks show", "TestEveryDiskIsReplacedInTurnUnderLateRowsAndMoves", []edit{
		{"node/repair/past.go", "pt.owed = append(pt.owed, c.owed)", ""},
	}},
	{"ready: later writes are waited for too", "TestWritesSinceItsStartDoNotKeepANodeUnready", []edit{
		{"node/admin/arrears.go", "a.owed.Intersect(short), ", "short, "},
	}},
	{"ready: a node that has lost rows leaves its shards' records", "TestAWipedNodeMakesUpForTheSuccessorToItsSeat", []edit{
		{"node/repair/release.go", " && !r.cfg.Refilling()", ""},
	}},
	{"keepers: a backfill's shortage is never believed", "TestABackfillThatLosesCopiesIsFetchedAtOnce", []edit{
		{"node/keep/examine.go", "s.delivered, s.landed = s.landed, nil", "s.landed = nil"},
	}},
	{"verify: a shortage that lasts is no problem", "TestVerifyFailsWhileABackfillIsShortOfACopy", []edit{
		{"node/admin/verify.go", "owed := left.owed.Keys()", "var owed extent.Ranges"},
	}},
}
