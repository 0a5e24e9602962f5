package main

const everyRead = "TestDeletedSeriesVanishFromEveryReadAndComeBackWithAnUndo"

// seriesBugs each remove one guard of deleting series. The numbers are those of journal/deleting-series.md.
var seriesBugs = []bug{
	{"series, D1: an id is known before the call", "TestRowsThatWereSentAfterOneDeletionGoWithTheNext", []edit{
		{"node/admin/series.go", "max(a.cfg.Runtime.Uint64(), 1)", "len(req.Selectors)"},
	}},
	{"series, D2: a saved row is not looked at again", "api.TestACoveredRowIsAcknowledgedOnlyIfItIsExempt", []edit{
		{"api/write.go", "if err := s.checkPolicy(q.lease.tenant, batch); err != nil {", "if err := error(nil); err != nil {"},
	}},
	{"series, D2: a row without its exemption is acknowledged", "TestANodeThatMissedADeletionOfSeriesNeitherShowsNorLosesRows", []edit{
		{"core/tenant/sieve.go", "return s.Takes(batch.Times[row], batch.Extra(row))", "return s.Blocks && row >= 0"},
	}},
	{"series, D2: rows are not exempt once an undo has begun", "TestRowsOutliveAnUndoThatIsLost", []edit{
		{"core/tenant/series.go", "r.Undoing = r.Undoing.With(d)", ""},
	}},
	{"series, D3: an erase rewrites rows without their exemptions", "TestCleaningClearsPartsLogsAndLabelFiles", []edit{
		{"storage/compact/erase.go", "		m.rowsIn += int64(run.Len())\n", "		m.rowsIn += int64(run.Len())\nrun.ForgetExemptions()\n"},
	}},
	{"series, D4: hidden rows are erased", "TestDeletedSeriesArePurgedOnlyAfterTheirGrace", []edit{
		{"core/tenant/purges.go", "r.SeriesPurges(Purged)", "r.SeriesPurges(Hidden)"},
	}},
	{"series, D4: a deletion has no grace", "TestDeletedSeriesArePurgedOnlyAfterTheirGrace", []edit{
		{"control/tenant_series.go", " && s.Since <= ripe", ""},
	}},
	{"series, D5: a purge does not wait until it is stored", "TestANodeThatAloneHearsOfACleaningErasesNothing", []edit{
		{"control/tenant_series.go", "tenant.GivenUp && stored", "tenant.GivenUp"},
	}},
	{"series, D6: a read goes on after a purge that it does not know", "TestAReadKeepsItsDeletionsOrIsRefused", []edit{
		{"node/query/lines.go", "return d.Stage >= tenant.GivenUp && ", "return false && "},
	}},
	{"series, D6: a cached result outlives a deletion", everyRead, []edit{
		{"node/query/cached.go", " || old.Deleted != due.deleted", ""},
	}},
	{"series, D7: clients see exemptions", everyRead, []edit{
		{"node/query/scan/deleted.go", "	run.ForgetExemptions()\n", ""},
	}},
	{"series, D8: a deletion is dropped once it is erased", "TestNothingBringsDeletedSeriesBack", []edit{
		{"control/tenant_series.go", "return s.MaxTime < max(", "return s.Stage == tenant.Purged && s.Since+25*time.Second < d.Waited || s.MaxTime < max("},
	}},
	{"series, trap 1: borrowed rows are filtered again", "TestAKeeperEvaluatesBorrowedRowsThatWereSentAfterADeletion", []edit{
		{"node/query/scan/deleted.go", "if from.lent != nil {", "if from == nil {"},
	}},
	{"series, trap 2: a block's bounds stand for its rows", everyRead, []edit{
		{"node/query/scan/gather.go", "if len(g.deleting) > 0 {", "if false {"},
	}},
	{"series, trap 2: a label file answers for itself", everyRead, []edit{
		{"node/query/scan/narrowwords.go", " || sc.mayListDeleted(s, from, section)", ""},
	}},
	{"series, trap 3: exemptions are forgotten only beside their deletion", everyRead, []edit{
		{"node/query/scan/deleted.go", "if from.lent != nil {", "if from.lent != nil || len(g.deleting) == 0 {"},
	}},
	{"series, trap 3: a row and its resent twin are both shown", everyRead, []edit{
		{"core/rows/exempt.go", "	s.Normalize()\n", ""},
	}},
	{"series, trap 4: a join drops purged deletions", "core/tenant.TestAJoinKeepsEveryPurgeAndLeavesWhatOneBranchDeletesUnconfirmed", []edit{
		{"core/tenant/join.go", "o.Series, r.Series, purging.Series)", "o.Series)"},
	}},
	{"series, trap 4: a rebuild in doubt drops deletions", "TestAnUnconfirmedDeletionOfSeriesRefusesItsRowsAndPurgesNone", []edit{
		{"core/tenant/join.go", "o.Floor, o.Series})", "o.Floor, nil})"},
	}},
	{"series: label files keep a deleted series", "TestDeletedSeriesArePurgedOnlyAfterTheirGrace", []edit{
		{"storage/labelindex/series.go", "return len(keys) > 0, nil", "return false, nil"},
	}},
	{"series: label files go for a series that has rows left", "TestCleaningClearsPartsLogsAndLabelFiles", []edit{
		{"storage/labelindex/series.go", "return survives", "return survives && false"},
	}},
	{"series: the log keeps deleted rows", "TestDeletedSeriesArePurgedOnlyAfterTheirGrace", []edit{
		{"node/eraser.go", "if has(news, true) || has(fresh, false) {", "if has(news, true) && false {"},
	}},
}
